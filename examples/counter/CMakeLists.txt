cmake_minimum_required(VERSION 3.25)
project(counter LANGUAGES CXX)

if(PROJECT_IS_TOP_LEVEL)
  find_package(walwitness 0.2 REQUIRED)
endif()

add_executable(counter counter.cc)
set_target_properties(counter PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(counter PRIVATE walwitness::walwitness)
