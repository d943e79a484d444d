add_component(object_store
              DEPENDS walwitness_io CURL::libcurl EXPAT::EXPAT nlohmann_json::nlohmann_json
                      OpenSSL::Crypto PkgConfig::LZ4
              TEST_DEPENDS walwitness_environment)
