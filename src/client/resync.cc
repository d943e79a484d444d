#include "client/resync.h"

#include <algorithm>

#include "base/logging.h"
#include "base/units.h"

namespace walwitness {
namespace {

constexpr Duration kWarningInterval = std::chrono::seconds(10);

}  // namespace

Resync::Resync(EventLoop& loop, CheckpointDirectory& directory, const Configuration& configuration,
               std::string replica_name, Incarnation incarnation, Lsn min_lsn,
               std::function<void(DownloadedSnapshot snapshot)> on_downloaded)
    : loop_(loop),
      directory_(directory),
      configuration_(configuration),
      replica_name_(std::move(replica_name)),
      incarnation_(incarnation),
      min_lsn_(min_lsn),
      on_downloaded_(std::move(on_downloaded)),
      retry_timer_(loop.create_timer([this] { pin_log(); })) {
  retry_timer_->start({});
}

std::string Resync::describe_progress() const {
  const uint64_t received_bytes = download_ ? download_->get_received_bytes() : 0;
  if (received_bytes == 0) return failure_messages_;
  return fmt::format("; received {} of a snapshot", format_size(received_bytes));
}

void Resync::pin_log() {
  witness_client_.emplace(loop_, configuration_.witness.address);
  witness_client_->call(
      BeginResync{configuration_.stream, configuration_.system_id, configuration_.term,
                  replica_name_, /*requires_substitute=*/false, incarnation_},
      kPinTimeout, [this](const Result<BeginResyncResponse>& response) {
        witness_client_.reset();
        if (!response) {
          failure_messages_ =
              fmt::format("; {}: {}", configuration_.witness.name, response.error());
          return schedule_retry();
        }
        pinned_lsn_ = response->pinned_lsn;
        failure_messages_.clear();
        std::ranges::copy_if(configuration_.replicas, std::back_inserter(donors_),
                             [this](const Member& member) { return member.name != replica_name_; });
        donors_.push_back(configuration_.primary);
        try_next_donor();
      });
}

void Resync::try_next_donor() {
  if (donors_.empty()) return schedule_retry();
  const Member donor = std::move(donors_.front());
  donors_.pop_front();
  download_.emplace(
      loop_, directory_, donor.address,
      OpenSnapshot{configuration_.stream, configuration_.system_id, replica_name_,
                   std::max(min_lsn_, pinned_lsn_)},
      configuration_.history, [this, donor_name = donor.name](Result<DownloadedSnapshot> snapshot) {
        download_.reset();
        if (!snapshot) {
          has_lacked_space_ |= snapshot.error().code == ErrorCode::kNoSpace;
          failure_messages_ += fmt::format("; {}: {}", donor_name, snapshot.error());
          return try_next_donor();
        }
        log_info("node {}: received a snapshot at lsn={} with size={} from {}", replica_name_,
                 snapshot->applied_lsn, snapshot->file->get_size(), donor_name);
        std::exchange(on_downloaded_, {})(std::move(*snapshot));
      });
}

void Resync::schedule_retry() {
  if (loop_.get_time() >= next_warning_time_) {
    next_warning_time_ = loop_.get_time() + kWarningInterval;
    log_warning("node {}: retrying the resync{}", replica_name_, failure_messages_);
  }
  retry_timer_->start(retry_delay_.record_failure());
}

}  // namespace walwitness
