file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(journal-benchmark ${sources})
target_link_libraries(journal-benchmark PRIVATE walwitness_environment walwitness_journal
                      walwitness_program)
if(NOT WALWITNESS_SANITIZE)
  target_link_libraries(journal-benchmark PRIVATE walwitness_allocator)
endif()
