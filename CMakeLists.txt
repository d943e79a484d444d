cmake_minimum_required(VERSION 3.25)
project(walwitness VERSION 0.4.0 LANGUAGES C CXX)

option(WALWITNESS_TESTS "Build the tests" ON)
option(WALWITNESS_FUZZ "Build the libFuzzer targets (requires clang)" OFF)
set(WALWITNESS_SANITIZE "" CACHE STRING "Value of -fsanitize, such as address,undefined or thread")

include(cmake/compiler.cmake)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

file(GLOB component_files CONFIGURE_DEPENDS src/*/CMakeLists.txt tools/*/CMakeLists.txt
     examples/*/CMakeLists.txt)
if(WALWITNESS_TESTS)
  enable_testing()
  file(GLOB test_component_files CONFIGURE_DEPENDS tests/*/CMakeLists.txt spec/CMakeLists.txt)
endif()
foreach(component_file IN LISTS component_files test_component_files)
  cmake_path(GET component_file PARENT_PATH component_directory)
  add_subdirectory(${component_directory})
endforeach()

include(cmake/install.cmake)
