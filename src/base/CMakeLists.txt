add_component(base DEPENDS fmt::fmt spdlog::spdlog PkgConfig::ISAL Threads::Threads)

# The commands use jemalloc. The libraries leave the choice of allocator to their user.
add_library(walwitness_allocator OBJECT allocator_options.c)
target_link_libraries(walwitness_allocator PUBLIC PkgConfig::JEMALLOC)
target_link_options(walwitness_allocator PUBLIC LINKER:--export-dynamic-symbol=malloc_conf
                    LINKER:--no-as-needed)
