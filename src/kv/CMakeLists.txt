add_component(kv PROGRAM walkv DEPENDS walwitness_client)
target_link_libraries(walkv PRIVATE walwitness_program)
set_property(SOURCE session_input.cc PROPERTY COMPILE_DEFINITIONS
             WALWITNESS_VERSION="${PROJECT_VERSION}")
