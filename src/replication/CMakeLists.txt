add_component(replication DEPENDS walwitness_protocol PkgConfig::LZ4 PkgConfig::ZSTD
              TEST_DEPENDS walwitness_environment)
set_property(SOURCE record_format_test.cc PROPERTY COMPILE_DEFINITIONS
             WALWITNESS_WIRE_FORMAT_DOCUMENT="${PROJECT_SOURCE_DIR}/docs/wire-format.md")
