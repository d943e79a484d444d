#pragma once

#include "walwitness/configuration.h"

/// The setting that lists the terms of a PostgreSQL stream which may have dropped commits.
namespace walwitness {

inline constexpr char kDataLossesSetting[] = "data_losses";
inline constexpr size_t kMaxDataLossCount = 8;

struct DataLoss {
  Term term;
  /// Up to here the term's log is the one that was committed before.
  Lsn kept_lsn;
  Lsn end_lsn;

  Lsn get_replaced_start() const { return kept_lsn < end_lsn ? kept_lsn : kMaxLsn; }
};

/// Oldest first. A record that release 0.2.0 stored can have kDataLossLsnField without this list.
std::vector<DataLoss> list_data_losses(const Configuration& configuration,
                                       const char* key = kDataLossesSetting);
/// Merges the oldest entries beyond kMaxDataLossCount.
void set_data_losses(Configuration& configuration, std::vector<DataLoss> losses,
                     const char* key = kDataLossesSetting);

/// A primary that has restarted from an old disk writes other log below the end at which it is
/// sealed. Returns the lowest position above which a term after `promised_term` can have taken such
/// log, or kMaxLsn.
Lsn find_replaced_log_start(const Configuration& configuration, Term promised_term);

}  // namespace walwitness
