add_component(protocol DEPENDS walwitness_base)
