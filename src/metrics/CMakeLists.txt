add_component(metrics DEPENDS walwitness_controller walwitness_object_store walwitness_witness
              TEST_DEPENDS walwitness_environment)
