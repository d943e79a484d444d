add_component(controller DEPENDS walwitness_registry
              TEST_DEPENDS walwitness_client walwitness_environment walwitness_operator
              walwitness_witness)
