#pragma once

namespace walwitness::postgres_module {

/// The current values of the `walwitness.*` parameters. See docs/postgresql-module.md.
struct Settings {
  bool enforce = true;
  bool administrative = false;
  bool confirm_reads = true;
  int confirmation_timeout_ms = 10'000;
  char* version = nullptr;
};

extern Settings settings;

/// Registers the parameters with the server, which from then on updates `settings`.
void define_settings();

}  // namespace walwitness::postgres_module
