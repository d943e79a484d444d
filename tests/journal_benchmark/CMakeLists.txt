add_component(journal_benchmark PROGRAM journal-benchmark
              DEPENDS walwitness_environment walwitness_program walwitness_witness)
