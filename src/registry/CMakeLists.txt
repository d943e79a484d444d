add_component(registry DEPENDS walwitness_io walwitness_journal walwitness_protocol
              nlohmann_json::nlohmann_json CURL::libcurl OpenSSL::Crypto PkgConfig::ZSTD
              TEST_DEPENDS walwitness_environment)
