#include "postgres/feedback_slot.h"

#include "base/units.h"
#include "postgres/naming.h"

namespace walwitness::postgres {
namespace {

constexpr Duration kUpdateInterval = std::chrono::seconds(2);
constexpr Duration kUpdateTimeout = std::chrono::seconds(10);
/// Replaces a catalog_xmin of 0 while a standby that has not reported may have a failover slot.
constexpr uint64_t kUnknownXmin = UINT64_MAX;

/// If the node has a failover slot, returns a transaction ID, with its epoch, that is at most the
/// catalog_xmin of each copy that the former primary has retained catalog rows for.
constexpr std::string_view kLowerBoundQuery = R"(
SELECT max(next_xid - ((next_xid - datfrozenxid::text::bigint) & 4294967295))
FROM pg_database, CAST(pg_snapshot_xmax(pg_current_snapshot())::text AS bigint) AS next_xid
WHERE EXISTS (SELECT FROM pg_replication_slots AS slot
              WHERE to_jsonb(slot) @> '{"failover": true, "temporary": false}'))";

}  // namespace

FeedbackSlot::FeedbackSlot(ClusterView& cluster, PqOptions sql_options,
                           PqOptions replication_options)
    : cluster_(cluster),
      sql_options_(std::move(sql_options)),
      replication_options_(std::move(replication_options)) {}

void FeedbackSlot::handle_tick(TimePoint now, const Feedback& feedback) {
  const bool is_complete = cluster_.has_complete_feedback();
  is_unused_ = is_complete && feedback.catalog_xmin == 0;
  const std::optional<FailoverSlots>& slots = cluster_.get_failover_slots();
  const bool is_unknown =
      feedback.catalog_xmin == 0 && !is_complete && slots && !slots->rows.empty();
  const uint64_t catalog_xmin = is_unknown ? kUnknownXmin : feedback.catalog_xmin;
  if (cluster_.is_mirror() || catalog_xmin == 0) {
    catalog_xmin_ = 0;
    return finish_update({});
  }
  if (connection_) {
    if (now - update_time_ < kUpdateTimeout) return;
    return finish_update(
        make_error(ErrorCode::kTimeout, "no answer within {}", format_duration(kUpdateTimeout)));
  }
  const bool is_urgent = catalog_xmin_ == 0 || catalog_xmin < catalog_xmin_;
  if (!is_urgent && now - update_time_ < kUpdateInterval) return;
  update_time_ = now;
  catalog_xmin_ = catalog_xmin;
  is_complete_ = is_complete;
  read_slot();
}

/// The slot keeps no WAL. It is created only beside the witness's own, so that a witness does not
/// undo the cleanup of a node that was detached or demoted.
void FeedbackSlot::read_slot() {
  const std::string query = fmt::format(
      R"(SELECT pg_create_physical_replication_slot('{0}', false) FROM pg_replication_slots
           WHERE slot_name = '{1}'
             AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = '{0}');
         SELECT catalog_xmin FROM pg_replication_slots WHERE slot_name = '{0}')",
      kFeedbackSlotName, cluster_.get_own_name());
  connection_ =
      std::make_unique<ReplicationConnection>(cluster_.get_stream().get_loop(), sql_options_);
  connection_->execute(query, [this](const Result<PqResult>& result) {
    if (!result) return finish_update(make_error(result.error()));
    const Result<uint64_t> stored_xmin = parse_unsigned("catalog_xmin", result->get_text(0, 0));
    if (!stored_xmin && !is_complete_) return read_lower_bound();
    if (catalog_xmin_ == kUnknownXmin) return finish_update({});
    if (!stored_xmin) return write_slot(/*is_lower=*/false);
    // The view shows no epoch. A standby that has not reported may still need the stored value.
    const auto distance = static_cast<int32_t>(catalog_xmin_ - *stored_xmin);
    if (distance == 0 || (distance > 0 && !is_complete_)) return finish_update({});
    write_slot(distance < 0);
  });
}

/// A promoted node lacks the former primary's value, which a silent standby may still need. The
/// witness's role may lack the right to read pg_database, which must not withhold a known value.
void FeedbackSlot::read_lower_bound() {
  connection_ =
      std::make_unique<ReplicationConnection>(cluster_.get_stream().get_loop(), sql_options_);
  connection_->execute(std::string(kLowerBoundQuery), [this](const Result<PqResult>& result) {
    if (result) {
      const Result<uint64_t> lower_bound = parse_unsigned("datfrozenxid", result->get_text(0, 0));
      catalog_xmin_ = std::min(catalog_xmin_, lower_bound.value_or(kUnknownXmin));
    }
    if (catalog_xmin_ != kUnknownXmin) return write_slot(/*is_lower=*/false);
    finish_update(result ? Status{} : make_error(result.error()));
  });
}

/// A slot ignores a lower value unless it was cleared first. The server handles messages in order,
/// so the reply to a status follows the feedback. It ignores a position of 0.
void FeedbackSlot::write_slot(bool is_lower) {
  AdapterStream& stream = cluster_.get_stream();
  connection_ = std::make_unique<ReplicationConnection>(stream.get_loop(), replication_options_);
  connection_->start_copy(
      fmt::format("START_REPLICATION SLOT {} {}", kFeedbackSlotName,
                  format_lsn(stream.get_commit_lsn())),
      {.on_started =
           [this, is_lower] {
             if (is_lower) connection_->send_copy_data(encode_feedback({}));
             connection_->send_copy_data(encode_feedback({.catalog_xmin = catalog_xmin_}));
             connection_->send_status({.is_reply_requested = true});
           },
       .on_message =
           [this](std::string_view body) {
             const Result<Keepalive> keepalive = parse_keepalive(body);
             if (keepalive && !keepalive->is_reply_requested) finish_update({});
           },
       .on_done =
           [this](const Result<PqResult>& result) {
             finish_update(result ? Status{} : make_error(result.error()));
           }});
}

void FeedbackSlot::finish_update(const Status& status) {
  connection_.reset();
  problem_ = status ? ""
                    : fmt::format("slot {} does not keep catalog rows for the standbys: {}",
                                  kFeedbackSlotName, status.error().message);
}

}  // namespace walwitness::postgres
