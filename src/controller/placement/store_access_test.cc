#include "controller/placement/store_access.h"

#include "controller/decision_testing.h"
#include "controller/placement/placement.h"

namespace walwitness {
namespace {

using testing::HasSubstr;

constexpr uint64_t kStoreId = 7;

class StoreAccessTest : public testing::Test {
 protected:
  StoreAccessTest() {
    for (const char* name : {"host-home-0", "host-home-1", "host-east-0"}) add_host(cluster_, name);
    cluster_.store_stream({{.active = base_, .claimed_term = base_.term}, 1});
    set_store("host-home-0", kStoreId);
    store_record();
  }

  void set_store(const std::string& host, uint64_t store_id, const std::string& error = "") {
    cluster_.record_host_status(
        host,
        HostStatus{.usable_bytes = 1000, .object_store_id = store_id, .object_store_error = error});
  }
  void store_record() {
    EXPECT_TRUE(cluster_.apply_entry({kOffloadKeyPrefix + "ledger", encode_record(record_), 1}));
  }
  std::string choose_successor() const {
    return choose_host(cluster_, {"ledger", "home", "", {"host-home-0"}}).value();
  }

  ClusterState cluster_;
  Configuration base_ = make_base();
  OffloadRecord record_{
      .system_id = base_.system_id,
      .term = base_.term,
      .offload = {kStoreId, {{base_.term, Lsn{100}, Lsn{500}, Lsn{500}}}},
      .slots = {{"east", SlotState::kActive, Lsn{499}}, {"west", SlotState::kResyncing, Lsn{600}}}};
};

TEST_F(StoreAccessTest, HostThatCannotReadTheRunsIsChosenLast) {
  EXPECT_EQ(choose_successor(), "host-home-1");
  set_store("host-east-0", kStoreId);
  EXPECT_EQ(choose_successor(), "host-east-0");
  set_store("host-home-1", kStoreId + 1);
  EXPECT_EQ(choose_successor(), "host-east-0");
  set_store("host-home-1", kStoreId, "access denied");
  EXPECT_EQ(choose_successor(), "host-east-0");
  set_store("host-home-1", kStoreId);
  EXPECT_EQ(choose_successor(), "host-home-1");
}

TEST_F(StoreAccessTest, StoreIsIrrelevantWithoutRunsOfThisStream) {
  set_store("host-east-0", kStoreId);
  ++record_.system_id.value;
  store_record();
  EXPECT_EQ(choose_successor(), "host-home-1");
  record_ = {base_.system_id, base_.term, Lsn{}, {kStoreId}};
  store_record();
  EXPECT_EQ(choose_successor(), "host-home-1");
}

TEST_F(StoreAccessTest, ReportsThatNoSuccessorCanReadTheLogOfEveryReplica) {
  EXPECT_THAT(describe_store_problem(cluster_, base_), HasSubstr("no usable log host but"));
  set_store("host-east-0", kStoreId);
  EXPECT_EQ(describe_store_problem(cluster_, base_), "");
  cluster_.set_draining("host-east-0", true);
  EXPECT_THAT(describe_store_problem(cluster_, base_), HasSubstr("no usable log host but"));
  record_.slots[0].flush_lsn = Lsn{500};
  store_record();
  EXPECT_EQ(describe_store_problem(cluster_, base_), "");
}

}  // namespace
}  // namespace walwitness
