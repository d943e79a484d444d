add_component(simulation PROGRAM walwitness-simulator
              DEPENDS walwitness_environment walwitness_bench walwitness_controller walwitness_kv
                      walwitness_witness)
target_link_libraries(walwitness-simulator PRIVATE walwitness_program)
