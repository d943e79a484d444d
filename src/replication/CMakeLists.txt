add_component(replication DEPENDS walwitness_protocol PkgConfig::LZ4)
