add_component(postgres DEPENDS walwitness_witness walwitness_io PkgConfig::LIBPQ OpenSSL::SSL
              ZLIB::ZLIB PkgConfig::LZ4 PkgConfig::ZSTD TEST_DEPENDS walwitness_environment)
