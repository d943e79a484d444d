add_component(cli PROGRAM walwitness
              DEPENDS walwitness_program walwitness_controller walwitness_witness walwitness_journal
                      walwitness_metrics walwitness_postgres_agent)
