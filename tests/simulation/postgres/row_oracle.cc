#include "tests/simulation/postgres/row_oracle.h"

namespace walwitness::simulation {

void RowOracle::record_activation(Term term, bool allows_data_loss) {
  active_term_ = term;
  if (!allows_data_loss) return;
  data_loss_term_ = term;
  confirmed_row_ = 0;
}

uint64_t RowOracle::create_row(uint64_t parent_row, Term witness_term) {
  rows_.push_back(
      {parent_row, active_term_, witness_term != Term{} && witness_term == active_term_});
  return get_newest_row();
}

bool RowOracle::is_ancestor(uint64_t ancestor_row, uint64_t row) const {
  while (row > ancestor_row) row = rows_[row].parent_row;
  return row == ancestor_row;
}

void RowOracle::confirm_row(const std::string& node, uint64_t row) {
  if (rows_[row].term < data_loss_term_) return;
  if (!is_ancestor(std::min(row, confirmed_row_), std::max(row, confirmed_row_))) {
    report_.add_violation("lost_commit", "{} confirmed row {}, but no history has it and row {}",
                          node, row, confirmed_row_);
  }
  confirmed_row_ = std::max(confirmed_row_, row);
}

void RowOracle::check_acknowledgement(const std::string& node, uint64_t row, Term witness_term) {
  report_.add_count("total: commits");
  if (witness_term < rows_[row].term) {
    report_.add_violation("not_fenced", "{} committed row {} in term={} after term={} began", node,
                          row, witness_term, rows_[row].term);
  }
  confirm_row(node, row);
}

void RowOracle::check_replay(const std::string& node, uint64_t last_row, uint64_t row,
                             bool is_visible) {
  if (rows_.at(row).parent_row != last_row) {
    report_.add_violation("divergence", "{} applied row {} after row {}, expected after row {}",
                          node, row, last_row, rows_[row].parent_row);
  }
  if (rows_[row].is_flush_required && rows_[row].term == claimed_term_) {
    report_.add_violation("unflushed_row", "{} applied row {} before the primary flushed it", node,
                          row);
  }
  if (is_visible) confirm_row(node, row);
}

void RowOracle::check_promotion(const std::string& node, TimelineId timeline, uint64_t last_row) {
  report_.add_count("total: promotions");
  report_.add_trace("{} is promoted to timeline {} with row {}", node, timeline, last_row);
  if (!timelines_.insert(timeline).second) {
    report_.add_violation("timeline_reuse", "{} took timeline {} again", node, timeline);
  }
}

}  // namespace walwitness::simulation
