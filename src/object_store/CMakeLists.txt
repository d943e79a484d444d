add_component(object_store DEPENDS walwitness_base PkgConfig::ZSTD)
