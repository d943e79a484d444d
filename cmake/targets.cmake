# Groups the commands, and the fuzzers, so that either can be built without the tests.
add_custom_target(programs)
add_custom_target(fuzzers)

# Defines the targets of the component in the current directory. Its files include those of every
# subdirectory that has no CMakeLists.txt.
#   walwitness_NAME  a static library of every *.cc file not listed below, linked to DEPENDS
#   PROGRAM          an executable of main.cc, if PROGRAM is given
#   NAME_test        a GoogleTest executable of every *_test.cc, also linked to TEST_DEPENDS
#   STEM_fuzz        a libFuzzer executable per STEM_fuzz.cc, also linked to TEST_DEPENDS
function(add_component name)
  cmake_parse_arguments(PARSE_ARGV 1 component "" "PROGRAM" "DEPENDS;TEST_DEPENDS")
  file(GLOB sources CONFIGURE_DEPENDS *.cc */*.cc)
  file(GLOB nested_component_files */CMakeLists.txt)
  foreach(nested_component_file IN LISTS nested_component_files)
    cmake_path(GET nested_component_file PARENT_PATH nested_directory)
    file(GLOB nested_sources ${nested_directory}/*.cc)
    list(REMOVE_ITEM sources ${nested_sources})
  endforeach()
  set(test_sources ${sources})
  set(fuzz_sources ${sources})
  list(FILTER test_sources INCLUDE REGEX "_test\\.cc$")
  list(FILTER fuzz_sources INCLUDE REGEX "_fuzz\\.cc$")
  list(FILTER sources EXCLUDE REGEX "(_test|_fuzz|/main)\\.cc$")

  set(library walwitness_${name})
  add_library(${library} STATIC ${sources})
  target_include_directories(${library} PUBLIC
    "$<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include;${PROJECT_SOURCE_DIR}/src;${PROJECT_SOURCE_DIR}>")
  target_link_libraries(${library} PUBLIC ${component_DEPENDS})

  if(component_PROGRAM)
    add_executable(${component_PROGRAM} main.cc)
    target_link_libraries(${component_PROGRAM} PRIVATE ${library})
    if(NOT WALWITNESS_SANITIZE)
      target_link_libraries(${component_PROGRAM} PRIVATE walwitness_allocator)
    endif()
    add_dependencies(programs ${component_PROGRAM})
  endif()
  if(WALWITNESS_TESTS AND test_sources)
    add_executable(${name}_test ${test_sources})
    set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
    target_link_libraries(${name}_test PRIVATE ${library} ${component_TEST_DEPENDS}
                          GTest::gmock GTest::gtest_main)
    gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
  endif()
  if(WALWITNESS_FUZZ)
    foreach(fuzz_source IN LISTS fuzz_sources)
      cmake_path(GET fuzz_source STEM fuzzer)
      add_executable(${fuzzer} ${fuzz_source})
      set_target_properties(${fuzzer} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/fuzz)
      target_link_options(${fuzzer} PRIVATE -fsanitize=fuzzer)
      target_link_libraries(${fuzzer} PRIVATE ${library} ${component_TEST_DEPENDS})
      add_dependencies(fuzzers ${fuzzer})
    endforeach()
  endif()
endfunction()
