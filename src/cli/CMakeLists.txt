add_component(cli PROGRAM walwitness
              DEPENDS walwitness_program walwitness_operator walwitness_witness walwitness_journal
                      walwitness_metrics walwitness_object_store walwitness_postgres_agent)
