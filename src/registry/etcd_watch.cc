#include "registry/etcd_watch.h"

#include <algorithm>

#include "base/logging.h"

namespace walwitness::etcd {
namespace {

constexpr Duration kMinRetryDelay = std::chrono::milliseconds(25);
constexpr Duration kMaxRetryDelay = std::chrono::milliseconds(800);

}  // namespace

Watch::Watch(EventLoop& loop, Client& client, KeyRange range, Registry::WatchHandler on_change)
    : loop_(loop),
      client_(client),
      range_(std::move(range)),
      on_change_(std::make_shared<Registry::WatchHandler>(std::move(on_change))),
      retry_delay_(kMinRetryDelay, kMaxRetryDelay),
      step_timer_(loop.create_timer([this] { std::exchange(next_step_, nullptr)(); })) {
  list_keys();
}

void Watch::list_keys() {
  client_.list_keys(range_, lifetime_.guard([this](Result<Response> listing) {
    if (!listing) return handle_failure(listing.error());
    apply_listing(std::move(*listing));
  }));
}

void Watch::apply_listing(Response listing) {
  std::map<std::string, KeyVersion> previous_versions = std::exchange(key_versions_, {});
  std::vector<RegistryEntry> changes;
  for (RegistryEntry& entry : listing.entries) {
    const KeyVersion version(entry);
    key_versions_.emplace(entry.key, version);
    const auto previous = previous_versions.extract(entry.key);
    if (!previous || previous.mapped() != version) changes.push_back(std::move(entry));
  }
  for (const auto& [key, version] : previous_versions) changes.push_back({.key = key});
  revision_ = listing.revision;
  open_stream();
  if (std::exchange(has_reported_listing_, true)) {
    if (changes.empty()) return;
    // The revisions of the deletions are unknown, so they come first.
    std::ranges::sort(changes, {}, &RegistryEntry::revision);
  }
  report_entries(changes);
}

void Watch::open_stream() {
  member_index_ = client_.get_member_index();
  stream_id_ = client_.open_stream(member_index_, encode_watch(range_, *revision_ + 1),
                                   [this](Result<Response> message) {
                                     if (!message) return handle_failure(message.error());
                                     apply_events(std::move(*message));
                                   });
  schedule_probe();
}

void Watch::apply_events(Response message) {
  // etcd cancels a watch whose start revision was compacted.
  if (message.is_canceled) return restart_from_listing();
  std::vector<RegistryEntry> changes;
  const int64_t known_revision = *revision_;
  for (size_t index = 0; index < message.event_revisions.size(); ++index) {
    if (message.event_revisions[index] <= known_revision) continue;
    revision_ = message.event_revisions[index];
    const RegistryEntry& entry = changes.emplace_back(std::move(message.entries[index]));
    key_versions_.insert_or_assign(entry.key, KeyVersion(entry));
    if (entry.revision == 0) key_versions_.erase(entry.key);
  }
  if (changes.empty()) return;
  retry_delay_.reset();
  schedule_probe();
  report_entries(changes);
}

void Watch::schedule_probe() {
  client_.cancel_request(probe_id_);
  schedule_step(client_.get_request_timeout(), [this] { send_probe(!range_.range_end.empty()); });
}

void Watch::send_probe(bool is_revision_probe) {
  const RangeQuery query{.range = is_revision_probe ? KeyRange{range_.key} : range_,
                         .limit = 1,
                         .min_mod_revision = *revision_ + 1,
                         .keys_only = true};
  probe_id_ =
      client_.send_to_member(member_index_, encode_range(query), [=, this](Result<Response> probe) {
        if (!probe) return handle_failure(probe.error());
        check_probe(*probe, is_revision_probe);
      });
}

void Watch::check_probe(const Response& response, bool is_revision_probe) {
  // A lower revision means that etcd was restored from a snapshot.
  if (response.revision < *revision_) return restart_from_listing();
  if (response.revision > *revision_) {
    if (is_revision_probe) return send_probe(false);
    if (!response.entries.empty() || response.key_count != std::ssize(key_versions_)) {
      // An event cancels this step. A listing is right even if the event can no longer be replayed.
      return schedule_step(client_.get_request_timeout() / 4, [this] { restart_from_listing(); });
    }
  }
  revision_ = response.revision;
  retry_delay_.reset();
  schedule_probe();
}

void Watch::restart_from_listing() {
  cancel_requests();
  revision_.reset();
  schedule_step(kMinRetryDelay, [this] { list_keys(); });
}

void Watch::handle_failure(const Error& error) {
  cancel_requests();
  if (revision_) client_.report_failure(member_index_);
  revision_.reset();
  if (!retry_delay_.has_failure()) log_warning("watch of {} is retrying: {}", range_.key, error);
  const Duration delay = retry_delay_.record_failure();
  schedule_step(delay / 2 + Duration(loop_.generate_random() % delay.count()),
                [this] { list_keys(); });
}

void Watch::cancel_requests() {
  client_.cancel_request(stream_id_);
  client_.cancel_request(probe_id_);
}

void Watch::schedule_step(Duration delay, Task step) {
  next_step_ = std::move(step);
  step_timer_->start(delay);
}

void Watch::report_entries(const std::vector<RegistryEntry>& entries) {
  // The copy keeps the handler alive if it destroys this watch.
  const std::shared_ptr<Registry::WatchHandler> on_change = on_change_;
  (*on_change)(entries);
}

}  // namespace walwitness::etcd
