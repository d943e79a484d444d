# `cmake --install`, the CMake package of the client library, and the Debian package (`cpack`).
include(CMakePackageConfigHelpers)

install(TARGETS walwitness walkv walwitness-bench DESTINATION bin)
install(PROGRAMS packaging/walwitness-setup DESTINATION bin)
install(DIRECTORY docs DESTINATION share/doc/walwitness)
install(FILES README.md CHANGELOG.md DESTINATION share/doc/walwitness)
install(FILES LICENSE DESTINATION share/doc/walwitness RENAME copyright)
install(DIRECTORY examples workloads packaging/config packaging/monitoring
        DESTINATION share/walwitness PATTERN "*_test.yml" EXCLUDE)
install(DIRECTORY packaging/systemd/ DESTINATION lib/systemd/system)
install(DIRECTORY packaging/sysctl/ DESTINATION lib/sysctl.d)

# PostgreSQL loads modules from a directory of its own, outside the prefix. So only the Debian
# package and `cmake --install --component postgres_module` write there.
execute_process(COMMAND ${WALWITNESS_PG_CONFIG} --pkglibdir OUTPUT_VARIABLE module_directory
                OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
install(TARGETS postgres_module DESTINATION lib)
install(TARGETS postgres_module DESTINATION ${module_directory}
        COMPONENT postgres_module EXCLUDE_FROM_ALL)

add_library(walwitness_library INTERFACE)
add_library(walwitness::walwitness ALIAS walwitness_library)
set_target_properties(walwitness_library PROPERTIES EXPORT_NAME walwitness)
target_link_libraries(walwitness_library INTERFACE walwitness_client walwitness_io)
target_compile_features(walwitness_library INTERFACE cxx_std_20)
install(TARGETS walwitness_library walwitness_base walwitness_client walwitness_io
                walwitness_journal walwitness_protocol walwitness_registry walwitness_replication
        EXPORT walwitness ARCHIVE DESTINATION lib/walwitness INCLUDES DESTINATION include)
install(DIRECTORY include/walwitness DESTINATION include)
install(EXPORT walwitness NAMESPACE walwitness:: FILE walwitness-targets.cmake
        DESTINATION lib/cmake/walwitness)
write_basic_package_version_file(walwitness-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES cmake/walwitness-config.cmake ${PROJECT_BINARY_DIR}/walwitness-config-version.cmake
        DESTINATION lib/cmake/walwitness)

set(CPACK_GENERATOR DEB)
set(CPACK_INSTALL_CMAKE_PROJECTS ${PROJECT_BINARY_DIR} ${PROJECT_NAME} Unspecified /
                                 ${PROJECT_BINARY_DIR} ${PROJECT_NAME} postgres_module /)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The walwitness authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "log-only witness for synchronous database replication")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "Durably stores and forwards the write-ahead logs of many databases, so that each\nprimary has a second copy of every commit nearby.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, iproute2, procps")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "python3, openssl")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-client, etcd-server, postgresql, prometheus")
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA CONFIGURE_DEPENDS packaging/debian/*)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)

# The package of the module alone, for the major version of WALWITNESS_PG_CONFIG.
execute_process(COMMAND ${WALWITNESS_PG_CONFIG} --version OUTPUT_VARIABLE postgres_version
                COMMAND_ERROR_IS_FATAL ANY)
string(REGEX MATCH "[0-9]+" postgres_major_version "${postgres_version}")
configure_file(cmake/module_package.cmake.in CPackModuleConfig.cmake @ONLY)
