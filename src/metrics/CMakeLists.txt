add_component(metrics DEPENDS walwitness_controller walwitness_witness
              TEST_DEPENDS walwitness_environment)
