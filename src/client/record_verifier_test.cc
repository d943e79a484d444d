#include "client/record_verifier.h"

#include <gtest/gtest.h>

#include "tests/environment/world.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;
using Entries = std::vector<RegistryEntry>;

/// Keeps the callbacks of guarded reads, which the test completes.
class PendingRegistry final : public Registry {
 public:
  void read_guarded(const std::string&, const Callback<Entries>& on_done) override {
    reads.push_back(on_done);
  }
  void read(const std::string&, Match, Callback<Entries>) override {}
  void write(RegistryWrite, Callback<int64_t>) override {}
  std::unique_ptr<RegistryWatch> watch(const std::string&, Match, WatchHandler) override {
    return nullptr;
  }
  void grant_lease(Duration, Callback<int64_t>) override {}
  void renew_lease(int64_t, Callback<void>) override {}

  std::vector<Callback<Entries>> reads;
};

class RecordVerifierTest : public testing::Test {
 protected:
  void wait_for_read(size_t read_count) {
    ASSERT_TRUE(world_.run_until([&] { return registry_.reads.size() == read_count; }));
  }
  static Entries make_entries(bool is_deleted) {
    const Configuration active{
        .stream = "stream", .system_id = SystemId{7}, .primary = {"node", "node:1"}};
    return {{"key", encode_record(StreamRecord{.active = active, .is_deleted = is_deleted}), 1}};
  }

  simulation::World world_{1};
  PendingRegistry registry_;
  int record_count_ = 0;
  RecordVerifier verifier_{world_.add_machine("node").start_process().get_loop(), registry_, "node",
                           "stream", [this](const StreamRecord&) { ++record_count_; }};
};

TEST_F(RecordVerifierTest, RetriesUntilTheRollbackEndsAndThenSendsNoRequest) {
  verifier_.request_record();
  for (size_t read_count = 1; read_count < 10; ++read_count) {
    wait_for_read(read_count);
    registry_.reads.back()(make_error(ErrorCode::kDataLoss, "rollback"));
  }
  world_.run_for(4s);
  EXPECT_EQ(registry_.reads.size(), 9);
  wait_for_read(10);
  EXPECT_EQ(record_count_, 0);

  registry_.reads.back()(make_entries(/*is_deleted=*/false));
  EXPECT_EQ(record_count_, 1);
  world_.run_for(60s);
  EXPECT_EQ(registry_.reads.size(), 10);
}

TEST_F(RecordVerifierTest, RequestsDuringAReadCauseOneMoreRead) {
  verifier_.request_record();
  wait_for_read(1);
  verifier_.request_record();
  verifier_.request_record();
  registry_.reads.back()(Entries{});
  wait_for_read(2);
  registry_.reads.back()(make_entries(/*is_deleted=*/true));
  world_.run_for(60s);
  EXPECT_EQ(registry_.reads.size(), 2);
  EXPECT_EQ(record_count_, 0);
}

}  // namespace
}  // namespace walwitness
