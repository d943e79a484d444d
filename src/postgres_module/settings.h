#pragma once

namespace walwitness::postgres_module {

/// The values of `walwitness.enforce`. Only `kOn` enforces, and `kOff` is refused.
enum Enforcement : unsigned char { kOn, kOff, kDetached, kAllowDataLoss };

inline constexpr char kDetachHint[] =
    "To detach the cluster, run \"walwitness stream delete\". If walwitness is gone for good, set "
    "walwitness.enforce to allow_data_loss.";

/// The current values of the `walwitness.*` parameters. See docs/postgresql-module.md.
struct Settings {
  int enforce = kOn;
  bool administrative = false;
  bool confirm_reads = true;
  /// The value of `confirm_reads` in the server's configuration, which no user can change.
  bool confirms_logins = true;
  int confirmation_timeout_ms = 10'000;
  int deferral_window_ms = 20;
  int poll_duration_us = 200;
  bool compresses_wal = true;
  bool covers_replication = false;
  bool has_unverified_log = false;
  char* version = nullptr;
  char* witness_role = nullptr;
};

extern Settings settings;

/// Whether the module applies to this process now.
bool is_session_covered();

/// Registers the parameters with the server, which from then on updates `settings`.
void define_settings();

}  // namespace walwitness::postgres_module
