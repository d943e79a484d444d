add_component(operator DEPENDS walwitness_controller
              TEST_DEPENDS walwitness_client walwitness_environment walwitness_witness)
