add_component(kv DEPENDS walwitness_protocol)
