#pragma once

#include "controller/cluster_testing.h"
#include "registry/offload_record.h"
#include "tests/environment/object_server.h"

namespace walwitness {

/// The stream s0 at 2 MB/s on log hosts with an object store, and with journals that hold 4 s of
/// it.
class OffloadClusterTest : public ClusterTest {
 protected:
  OffloadClusterTest() {
    configure_host_ = [this](WitnessOptions& options, simulation::Process& process) {
      options.object_store = &server_.create_client(process);
      options.stream.object_bytes = 256 * kKiB;
      options.stream.offload_lag_bytes = kMiB;
    };
    host_capacity_bytes_ = 8 * kMiB;
    record_bytes_ = 10'000;
    controller_options_.offload_record_interval = 1s;
    for (const char* name : {"host-home-0", "host-home-1", "host-east-0", "host-west-0"}) {
      replace_disk(name);
      start_host(name);
    }
    start_leader();
    create_streams();
    EXPECT_TRUE(wait_until([&] { return read_offload_entry().revision != 0; }));
  }

  RegistryEntry read_offload_entry() {
    const auto entries =
        world_.get_registry_server().read(kOffloadKeyPrefix + "s0", Registry::Match::kKey);
    return entries.empty() ? RegistryEntry{} : entries[0];
  }
  OffloadRecord get_offload_record() {
    return decode_record<OffloadRecord>(read_offload_entry().value).value();
  }

  /// Pauses the replica "west" until it lags by more than any other node keeps.
  void offload_backlog() {
    get_node("west").process->pause();
    const Lsn end_lsn = get_node("west").node->get_status().flush_lsn + 40 * kMiB;
    ASSERT_TRUE(wait_until([&] {
      const std::vector<OffloadedRun> runs = get_offload_record().offload.runs;
      return !runs.empty() && runs.back().end_lsn >= end_lsn;
    }));
  }

  void expect_catch_up_without_resync() {
    const int clear_count = get_node("west").clear_count;
    get_node("west").process->resume();
    expect_convergence();
    EXPECT_EQ(get_node("west").clear_count, clear_count);
  }

  simulation::ObjectServer server_{world_};
};

}  // namespace walwitness
