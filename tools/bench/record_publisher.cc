#include "tools/bench/record_publisher.h"

#include "base/check.h"
#include "base/logging.h"
#include "registry/offload_record.h"

namespace walwitness::bench {
namespace {

constexpr Duration kUpdateInterval = std::chrono::seconds(10);
constexpr Duration kStoreTimeout = std::chrono::seconds(30);

}  // namespace

Status RecordPublisher::write_key(const RegistryWrite& request) {
  RETURN_IF_ERROR(await_on<int64_t>(harness_.control_loop, [&](Callback<int64_t> on_done) {
    harness_.registry->write(request, std::move(on_done));
  }));
  return {};
}

Status RecordPublisher::publish_streams(std::span<Configuration* const> configurations) {
  const RegistryWrite cluster{kClusterKey, encode_record(ClusterRecord{.cluster_id = 1}), 0};
  if (const Status status = write_key(cluster); !status) {
    return make_error(status.error().code, "--scratch-etcd must be empty: {}",
                      status.error().message);
  }
  RETURN_IF_ERROR(wait_until(kStoreTimeout, [this]() -> Status {
    ASSIGN_OR_RETURN(const HostStatus host, owner_.fetch_status());
    if (host.object_store_id != 0) return {};
    return make_error(ErrorCode::kUnavailable,
                      "--scratch-etcd needs a witness with --object-store: {}",
                      host.object_store_error);
  }));
  for (const Configuration* active : configurations) {
    system_ids_[active->stream] = active->system_id;
    RETURN_IF_ERROR(
        write_key({kStreamKeyPrefix + active->stream,
                   encode_record(StreamRecord{.active = *active, .claimed_term = active->term})}));
  }
  return write_offload_records();
}

Status RecordPublisher::write_offload_records() {
  ASSIGN_OR_RETURN(const HostStatus host, owner_.fetch_status());
  for (const StreamStatus& status : host.streams) {
    if (!system_ids_.contains(status.stream)) continue;
    const OffloadRecord record{system_ids_.at(status.stream), status.term, status.needed_lsn,
                               status.offload};
    RETURN_IF_ERROR(write_key({kOffloadKeyPrefix + status.stream, encode_record(record)}));
  }
  return {};
}

void RecordPublisher::run_updates(const std::stop_token& stop_token) {
  while (poll_until(get_time() + kUpdateInterval, [&] { return stop_token.stop_requested(); }) &&
         !stop_token.stop_requested()) {
    if (const Status status = write_offload_records(); !status)
      log_error("cannot write the offload records: {}", status.error());
  }
}

}  // namespace walwitness::bench
