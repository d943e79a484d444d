add_component(cli PROGRAM walwitness DEPENDS walwitness_program)
