add_component(client DEPENDS walwitness_journal walwitness_registry walwitness_replication
              TEST_DEPENDS walwitness_environment walwitness_io walwitness_witness)
