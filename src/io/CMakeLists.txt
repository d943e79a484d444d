add_component(io DEPENDS walwitness_protocol OpenSSL::SSL TEST_DEPENDS walwitness_environment)
