add_component(io DEPENDS walwitness_protocol OpenSSL::SSL TEST_DEPENDS walwitness_environment)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  target_link_libraries(walwitness_io PUBLIC IPSec_MB)
endif()
