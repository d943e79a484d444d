#pragma once

#include <set>

#include "tests/simulation/postgres/wal_directory.h"
#include "tests/simulation/report.h"

namespace walwitness::simulation {

/// Checks the servers of one database. Each row's parent is the last row that its primary had, so
/// the rows form a tree. Row 0 is its root, and all confirmed rows must lie on one path from there.
class RowOracle {
 public:
  explicit RowOracle(Report& report) : report_(report) {}

  /// After a term with `allows_data_loss`, any earlier row may be missing.
  void record_activation(Term term, bool allows_data_loss);
  void record_claim(Term term) { claimed_term_ = term; }
  /// The row's commit waits for a witness of `witness_term`.
  uint64_t create_row(uint64_t parent_row, Term witness_term = {});
  void record_flush(uint64_t row) { rows_.at(row).is_flush_required = false; }
  /// A client was told of the commit, which a witness of `witness_term` has released.
  void check_acknowledgement(const std::string& node, uint64_t row, Term witness_term);
  /// With `is_visible`, the row came from a witness, so that clients of the standby may read it.
  void check_replay(const std::string& node, uint64_t last_row, uint64_t row, bool is_visible);
  /// Clients of `node` can read the row.
  void confirm_row(const std::string& node, uint64_t row);
  void check_promotion(const std::string& node, TimelineId timeline, uint64_t last_row);

  uint64_t get_newest_row() const { return rows_.size() - 1; }
  uint64_t get_confirmed_row() const { return confirmed_row_; }
  /// Returns true if `ancestor_row` is `row` or precedes it on its path.
  bool is_ancestor(uint64_t ancestor_row, uint64_t row) const;

 private:
  struct Row {
    uint64_t parent_row = 0;
    /// The active term when the row was written.
    Term term;
    /// The primary of `term` has not flushed it, so no standby may get it before a seal.
    bool is_flush_required = false;
  };

  Report& report_;
  std::vector<Row> rows_{1};
  Term active_term_;
  Term claimed_term_;
  Term data_loss_term_;
  uint64_t confirmed_row_ = 0;
  std::set<TimelineId> timelines_;
};

}  // namespace walwitness::simulation
