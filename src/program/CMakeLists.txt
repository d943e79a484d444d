add_component(program DEPENDS walwitness_io walwitness_registry CLI11::CLI11
              tomlplusplus::tomlplusplus)
target_compile_definitions(walwitness_program PUBLIC WALWITNESS_VERSION="${PROJECT_VERSION}")
