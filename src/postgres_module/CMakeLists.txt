# lib/walwitness.so, a preload module for the PostgreSQL server that WALWITNESS_PG_CONFIG describes.
find_program(WALWITNESS_PG_CONFIG pg_config REQUIRED
             DOC "pg_config of the PostgreSQL major version that loads walwitness.so")
execute_process(COMMAND ${WALWITNESS_PG_CONFIG} --includedir-server --includedir
                OUTPUT_VARIABLE include_directories OUTPUT_STRIP_TRAILING_WHITESPACE
                COMMAND_ERROR_IS_FATAL ANY)
string(REPLACE "\n" ";" include_directories "${include_directories}")
# The headers of a server built against glibc before 2.26 include this file, which glibc removed.
file(CONFIGURE OUTPUT include/xlocale.h CONTENT "#include <locale.h>\n")
list(APPEND include_directories ${CMAKE_CURRENT_BINARY_DIR}/include)

add_library(postgres_module MODULE assigned_ids.cc archive_barrier.cc base_backup.cc commit_wait.cc confirmation.cc
            coverage.cc decoding.cc deferral.cc early_sender.cc identity_columns.cc module.cc output.cc
            override_record.cc own_logins.cc postmaster_activity.cc preload_check.cc
            replay.cc reply_log.cc rewind_filter.cc roles.cc
            routing.cc sender.cc settings.cc shared_memory.cc silent_write.cc
            status_query.cc subscription.cc
            table_synchronization.cc tablespaces.cc term.cc term_exchange.cc wait_groups.cc
            wakeup.cc wal_backup.cc wal_buffers.cc wal_decompression.cc wal_range.cc)
target_link_libraries(postgres_module PRIVATE PkgConfig::LZ4 PkgConfig::ZSTD)
target_sources(postgres_module PRIVATE ../base/record_delta.cc ../base/zero_suppression.cc)
# The server has neither a C++ runtime nor a sanitizer runtime.
set_target_properties(postgres_module PROPERTIES
  PREFIX "" OUTPUT_NAME walwitness LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib
  LINKER_LANGUAGE C CXX_VISIBILITY_PRESET hidden)
target_compile_options(postgres_module PRIVATE
  -fno-sanitize=all -fno-exceptions -fno-rtti -fno-strict-aliasing -fwrapv)
target_compile_definitions(postgres_module PRIVATE WALWITNESS_VERSION="${PROJECT_VERSION}")
target_include_directories(postgres_module PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_include_directories(postgres_module SYSTEM PRIVATE ${include_directories})
add_dependencies(programs postgres_module)
