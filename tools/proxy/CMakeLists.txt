add_component(proxy PROGRAM walwitness-proxy DEPENDS walwitness_base)
target_link_libraries(walwitness-proxy PRIVATE CLI11::CLI11)

add_library(walwitness-redirect MODULE redirect.c)
add_dependencies(programs walwitness-redirect)

# Both are private to walwitness-lab, which finds them relative to its own package.
set_target_properties(walwitness-proxy walwitness-redirect PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/walwitness
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/walwitness)
install(TARGETS walwitness-proxy walwitness-redirect DESTINATION lib/walwitness)
