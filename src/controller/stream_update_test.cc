#include "controller/stream_update.h"

#include <gtest/gtest.h>

#include "tests/environment/world.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

StreamRecord make_record(uint64_t claimed_term) {
  return {.active = {.stream = "s0", .primary = {"primary"}}, .claimed_term = Term{claimed_term}};
}

TEST(StreamUpdateTest, KeepsARecordThatARestoredRegistryWroteAtTheKnownRevision) {
  simulation::World world;
  simulation::RegistryServer& registry = world.get_registry_server();
  const std::string key = kStreamKeyPrefix + "s0";
  const simulation::RegistryServer::Image image = registry.copy_image();
  const StoredStream known{make_record(1), *registry.write({key, encode_record(make_record(1))})};
  registry.restore_image(image);
  ASSERT_EQ(registry.write({key, encode_record(make_record(1001))}), known.revision);

  simulation::Process& process = world.add_machine("controller").start_process();
  NodeClient nodes(process.get_loop(), {});
  const ReconfigurationOptions options;
  const ControlContext context{process.get_loop(), process.get_registry(), nodes, options};
  Term claimed_term;
  const StreamUpdate update(
      context, "s0", known,
      [](StoredStream& stream) { return ++stream.record.claimed_term.value > 0; },
      [&](const Result<StoredStream>& stream) {
        claimed_term = stream.value().record.claimed_term;
      });
  world.run_for(1s);
  EXPECT_EQ(claimed_term, Term{1002});
}

TEST(ClusterStateTest, IgnoresALateRecordFromBeforeARollback) {
  ClusterState cluster;
  cluster.store_stream({make_record(1001), 5});
  cluster.store_stream({make_record(1), 9});
  EXPECT_EQ(cluster.find_stream("s0")->record.claimed_term, Term{1001});
}

}  // namespace
}  // namespace walwitness
