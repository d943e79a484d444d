add_component(checker DEPENDS walwitness_base)
