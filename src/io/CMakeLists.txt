add_component(io DEPENDS walwitness_protocol OpenSSL::SSL PkgConfig::URING
              TEST_DEPENDS walwitness_environment)
