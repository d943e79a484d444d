# The modelled disk and the modelled network of single_primary.py.
add_library(flush-delay MODULE flush_delay.c)
add_executable(delay-relay delay_relay.cc)
target_link_libraries(delay-relay PRIVATE walwitness_proxy CLI11::CLI11)
set_target_properties(flush-delay delay-relay PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/postgres_bench
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/postgres_bench)
