# Defines walwitness::walwitness, the client library.
include(CMakeFindDependencyMacro)

foreach(walwitness_dependency CURL fmt nlohmann_json OpenSSL PkgConfig spdlog Threads)
  find_dependency(${walwitness_dependency})
endforeach()
pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(LZ4 REQUIRED IMPORTED_TARGET liblz4)
pkg_check_modules(ZSTD REQUIRED IMPORTED_TARGET libzstd)

include(${CMAKE_CURRENT_LIST_DIR}/walwitness-targets.cmake)
