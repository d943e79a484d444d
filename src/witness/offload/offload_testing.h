#pragma once

#include "object_store/object_key.h"
#include "object_store/store_marker.h"
#include "registry/offload_record.h"
#include "tests/environment/object_server.h"
#include "witness/witness_testing.h"

namespace walwitness {

/// A stream with the replicas "east" and "west" on `host_`, which has a journal of 8 MiB and an
/// object store. The test writes the registry's records in place of a controller.
class OffloadTest : public WitnessTest {
 protected:
  static constexpr uint64_t kClusterId = 11;
  static constexpr uint64_t kCapacityBytes = 8 * kMiB;
  static constexpr uint64_t kObjectBytes = 64 * kKiB;

  OffloadTest() {
    has_registry_ = true;
    get_value(world_.get_registry_server().write(
        {kClusterKey, encode_record(ClusterRecord{.cluster_id = kClusterId})}));
    start_host(host_);
    create_stream(stream_, host_);
    publish_stream(stream_);
    writer_ = open_writer(stream_);
  }

  TestHost& add_offloading_host(const std::string& name) {
    TestHost& host = add_host(name, kCapacityBytes);
    host.options.object_store = &server_.create_client(client_process_);
    host.options.stream.object_bytes = kObjectBytes;
    host.options.stream.offload_lag_bytes = 2 * kObjectBytes;
    return host;
  }

  void publish_stream(const TestStream& stream) {
    publish_record({.active = stream.configuration, .claimed_term = stream.configuration.term});
  }

  /// Does what the OffloadRecorder does with the status of `host`.
  void publish_offload_record(const TestStream& stream, const TestHost& host) {
    const StreamStatus status = get_status(stream, host);
    publish_offload_record(stream, {kSystemId, status.term, status.needed_lsn, status.offload});
  }
  void publish_offload_record(const TestStream& stream, const OffloadRecord& record) {
    get_value(world_.get_registry_server().write(
        {kOffloadKeyPrefix + stream.configuration.stream, encode_record(record)}));
    world_.run_for(std::chrono::seconds(1));
  }

  /// Commits at about 2 MB/s.
  void commit_steadily(uint64_t total_bytes) {
    for (uint64_t size = 0; size < total_bytes; size += 100'000) {
      commit_records(stream_, *writer_, 100'000, 10'000);
      world_.run_for(std::chrono::milliseconds(50));
    }
  }

  /// Keeps "west" offline while `total_bytes` are committed, and waits until they are offloaded.
  void offload_backlog(uint64_t total_bytes) {
    publish_offload_record(stream_, host_);
    east_ = open_reader(stream_, "east");
    commit_steadily(total_bytes);
    wait_for_uploads(host_);
  }

  void wait_for_uploads(const TestHost& host) {
    poll_until([&] {
      return stream_.log.size() - get_status(stream_, host).offloaded_bytes < kObjectBytes;
    });
  }

  std::string get_key(uint64_t object_index) const {
    return format_object_key({kClusterId, "ledger", kSystemId, Term{1},
                              Lsn{object_index * kObjectBytes},
                              Lsn{(object_index + 1) * kObjectBytes}});
  }
  /// Without the marker.
  size_t count_objects() const { return server_.objects.size() - 1; }
  HostStatus get_host_status(const TestHost& host) {
    return get_value(call(host, GetHostStatus{}));
  }
  SlotState get_state(const std::string& replica, const TestHost* host = nullptr) {
    return get_slot(stream_, host ? *host : host_, replica).slot.state;
  }
  /// Leaves the object store as the only source of the log so far.
  void release_database_log() { stream_.start_lsn = stream_.get_end_lsn(); }

  simulation::ObjectServer server_{world_};
  simulation::Process& client_process_ = world_.add_machine("store-client").start_process();
  TestHost& host_ = add_offloading_host("host-a");
  TestStream& stream_ = add_stream("ledger", {"east", "west"});
  std::unique_ptr<TestWriter> writer_;
  std::unique_ptr<TestReader> east_;
};

}  // namespace walwitness
