#include "controller/detection/asynchrony_tracker.h"

#include <algorithm>

#include "base/check.h"
#include "base/logging.h"
#include "protocol/asynchronous_primary.h"
#include "protocol/database_traits.h"
#include "protocol/safety_fields.h"

namespace walwitness {
namespace {

/// Every attempt has an odd ID, and 0 stands for no attempt.
constexpr uint64_t kRevokedAttemptId = 2;

}  // namespace

void AsynchronyTracker::record_report(const Configuration& active, const std::string& host,
                                      const StreamStatus* status) {
  const std::pair version{active.term, active.revision};
  if (std::exchange(reported_version_, version) != version) confirming_hosts_.clear();
  const bool is_removable = is_marked_asynchronous(active) && !is_marked_detaching(active);
  if (is_removable && status && has_confirmed_synchronous(active, *status)) {
    confirming_hosts_.insert(host);
  } else {
    confirming_hosts_.erase(host);
  }
  // The mark has set the flag of each witness, and any flag forbids a promotion.
  is_confirmed_ =
      is_removable && std::ranges::all_of(list_witnesses(active), [this](const Member& witness) {
        return confirming_hosts_.contains(witness.name);
      });
  is_probed_ &= is_confirmed_;
}

std::function<void(const DatabaseStatus&)> AsynchronyTracker::begin_probe(
    const Configuration& active) {
  if (!get_database_traits(active).can_be_asynchronous) return [](const DatabaseStatus&) {};
  is_probed_ = is_confirmed_;
  const bool may_remove =
      is_confirmed_ && reported_version_ == std::pair{active.term, active.revision};
  return [this, active, may_remove](const DatabaseStatus& status) {
    if (!supervision_.may_act || status.system_id != active.system_id) return;
    if (status.is_primary_asynchronous) return set_mark(active);
    if (may_remove && status.is_serving_primary) remove_mark(active);
  };
}

void AsynchronyTracker::set_mark(const Configuration& probed) {
  // A new revision makes the witness confirm again, and makes a removal in flight conflict.
  if (update_ ? is_setting_ : is_marked_asynchronous(probed) && !is_confirmed_) return;
  is_setting_ = true;
  start_update(probed.stream, [probed](StoredStream& stored) -> Result<bool> {
    RETURN_IF_ERROR(check_stream_exists(probed.stream, stored));
    Configuration& active = stored.record.active;
    if (active.primary.name != probed.primary.name ||
        (is_marked_asynchronous(active) && is_newer(active, probed))) {
      return false;
    }
    mark_asynchronous(active);
    ++active.revision;
    // A running attempt would activate a configuration without the mark, so it loses its claim.
    if (stored.record.pending) stored.record.pending->attempt_id = kRevokedAttemptId;
    return true;
  });
}

void AsynchronyTracker::remove_mark(const Configuration& confirmed) {
  if (update_) return;
  is_setting_ = false;
  start_update(confirmed.stream,
               make_configuration_edit(confirmed.stream, [confirmed](Configuration& active) {
                 return active.term == confirmed.term && active.revision == confirmed.revision &&
                        kAsynchronyField.clear_value(active);
               }));
}

/// The witness follows the registry, and the other nodes ignore the mark.
void AsynchronyTracker::start_update(const std::string& stream, StreamUpdate::Edit edit) {
  auto on_updated = [this, stream](const Result<StoredStream>& updated) {
    if (!updated) {
      log_warning("stream {}: cannot update asynchronous_primary: {}", stream, updated.error());
    } else if (is_marked_asynchronous(updated->record.active)) {
      log_warning("stream {}: refusing promotions: the primary is asynchronous", stream);
    } else {
      log_info("stream {}: permitting promotions: the primary is synchronous", stream);
    }
    if (updated) supervision_.cluster.store_stream(*updated);
    update_.reset();
  };
  update_ =
      std::make_unique<StreamUpdate>(supervision_.context, stream, std::nullopt, std::move(edit),
                                     std::move(on_updated), ChangeOrigin{"maintenance"});
}

}  // namespace walwitness
