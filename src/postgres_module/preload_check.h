/// `attach` puts shared_preload_libraries into postgresql.auto.conf, which overrides every later
/// edit of postgresql.conf.
#pragma once

namespace walwitness::postgres_module {

/// At the postmaster's start, warns of each library that only the overridden list names.
void report_ignored_libraries();

}  // namespace walwitness::postgres_module
