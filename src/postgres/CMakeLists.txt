add_component(postgres DEPENDS walwitness_witness walwitness_io PkgConfig::LIBPQ OpenSSL::SSL
              ZLIB::ZLIB TEST_DEPENDS walwitness_environment)
