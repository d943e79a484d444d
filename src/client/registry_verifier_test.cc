#include "client/registry_verifier.h"

#include <gtest/gtest.h>

#include "protocol/mark_messages.h"
#include "protocol/rpc_server.h"
#include "tests/environment/world.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;
using Entries = std::vector<RegistryEntry>;

/// Keeps the callbacks of reads, which the test completes.
class PendingRegistry final : public Registry {
 public:
  void read(const std::string&, Match, Callback<Entries> on_done) override {
    reads.push_back(on_done);
  }
  void write(RegistryWrite, Callback<int64_t>) override {}
  std::unique_ptr<RegistryWatch> watch(const std::string&, Match, WatchHandler) override {
    return nullptr;
  }
  void grant_lease(Duration, Callback<int64_t>) override {}
  void renew_lease(int64_t, Callback<void>) override {}

  std::vector<Callback<Entries>> reads;
};

class RegistryVerifierTest : public testing::Test {
 protected:
  RegistryVerifierTest() {
    witness_.add_request_handler<VerifyRecord>(
        [this](const Identity&, const VerifyRecord&, const auto& reply) { reply(verdict_); });
    EXPECT_TRUE(witness_.listen("host:1"));
  }

  /// Completes the read with the given number, with a record of `term`.
  void complete_read(size_t read_count, Term term) {
    ASSERT_TRUE(world_.run_until([&] { return registry_.reads.size() == read_count; }));
    const Configuration active{.stream = "stream",
                               .term = term,
                               .primary = {"node", "node:1"},
                               .witness = {"host", "host:1"},
                               .history = {{term, Lsn{}}}};
    registry_.reads.back()(Entries{{"key", encode_record(StreamRecord{active, term}), 1}});
  }

  simulation::World world_{1};
  PendingRegistry registry_;
  Result<EmptyResponse> verdict_;
  RpcServer witness_{world_.add_machine("host").start_process().get_loop()};
  std::vector<Term> verified_terms_;
  RegistryVerifier verifier_{
      world_.add_machine("node").start_process().get_loop(), registry_, "node", "stream",
      [this](const StreamRecord& record) { verified_terms_.push_back(record.active.term); }};
};

TEST_F(RegistryVerifierTest, RetriesUntilTheRollbackEndsAndThenSendsNoRequest) {
  verdict_ = make_error(ErrorCode::kConflict, "rollback");
  verifier_.request_record();
  for (size_t read_count = 1; read_count < 10; ++read_count) complete_read(read_count, Term{1});
  ASSERT_TRUE(world_.run_until([&] { return registry_.reads.size() == 10; }));
  EXPECT_TRUE(verified_terms_.empty());

  verdict_ = EmptyResponse{};
  complete_read(10, Term{2});
  world_.run_for(60s);
  EXPECT_EQ(verified_terms_, std::vector{Term{2}});
  EXPECT_EQ(registry_.reads.size(), 10);
}

TEST_F(RegistryVerifierTest, RequestsDuringAReadCauseOneMoreRead) {
  verifier_.request_record();
  ASSERT_TRUE(world_.run_until([&] { return registry_.reads.size() == 1; }));
  verifier_.request_record();
  verifier_.request_record();
  complete_read(1, Term{1});
  complete_read(2, Term{2});
  world_.run_for(60s);
  EXPECT_EQ(verified_terms_, std::vector{Term{2}});
  EXPECT_EQ(registry_.reads.size(), 2);
}

}  // namespace
}  // namespace walwitness
