add_component(kv PROGRAM walkv DEPENDS walwitness_client)
target_link_libraries(walkv PRIVATE walwitness_program)
