#include <future>
#include <thread>

#include "object_store/store_testing.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

/// Runs a function of the test for each put.
class FakeStore final : public BlockingStore {
 public:
  explicit FakeStore(std::function<void(RequestMonitor&)> on_put) : on_put_(std::move(on_put)) {}

  Status put_object(RequestMonitor& monitor, const std::string&, const std::vector<Bytes>&,
                    PutMode) override {
    on_put_(monitor);
    return {};
  }
  Result<Bytes> get_object(RequestMonitor&, const std::string& key) override {
    if (key == "missing") return make_error(ErrorCode::kNotFound, "missing");
    return Bytes("12345");
  }
  Result<ObjectPage> list_objects(RequestMonitor&, const std::string&,
                                  const std::string&) override {
    return make_error(ErrorCode::kUnavailable, "down");
  }
  Status remove_object(RequestMonitor&, const std::string&) override { return {}; }

 private:
  const std::function<void(RequestMonitor&)> on_put_;
};

class ObjectStoreThreadingTest : public testing::Test, protected SynchronousClient {
 protected:
  void create_store(Duration timeout, std::function<void(RequestMonitor&)> on_put) {
    store = std::make_unique<ThreadedStore>(std::make_unique<FakeStore>(std::move(on_put)),
                                            ThreadedStore::Options{"fake://store", 1, timeout});
  }
  void start_put() {
    store->put_object(*loop, "key", {Bytes("x")}, PutMode::kReplace,
                      [this](const Status& status) { results_.push_back(get_error_code(status)); });
  }
  OperationCounters get_counters(StoreOperation operation) {
    return store->get_counters()[static_cast<size_t>(operation)];
  }

  std::vector<std::optional<ErrorCode>> results_;
};

TEST_F(ObjectStoreThreadingTest, FailsBlockedAndQueuedRequestsOnce) {
  std::promise<void> release;
  create_store(50ms, [future = release.get_future().share()](RequestMonitor&) { future.wait(); });
  start_put();
  start_put();
  ASSERT_TRUE(run_until(*loop, [&] { return results_.size() == 2; }));
  release.set_value();
  while (!put_object("key", "x")) {
  }
  EXPECT_EQ(results_, (std::vector<std::optional<ErrorCode>>(2, ErrorCode::kTimeout)));
  EXPECT_EQ(get_counters(StoreOperation::kPut).pending_count, 0);
}

TEST_F(ObjectStoreThreadingTest, LetsARequestAndItsQueueExceedTheTimeoutWhileItProgresses) {
  constexpr Duration kTimeout = 4s;
  create_store(kTimeout, [end_time = loop->get_time() + kTimeout * 5 / 4](RequestMonitor& monitor) {
    for (; std::chrono::steady_clock::now() < end_time; std::this_thread::sleep_for(1ms)) {
      monitor.record_progress();
    }
  });
  start_put();
  start_put();
  ASSERT_TRUE(run_until(*loop, [&] { return results_.size() == 2; }));
  EXPECT_EQ(results_, std::vector<std::optional<ErrorCode>>(2));
}

TEST_F(ObjectStoreThreadingTest, ReadsWhilePutsAreBlockedAndDropsTheirCallbacksOnDestruction) {
  create_store(1h, [](RequestMonitor& monitor) {
    while (!monitor.is_cancelled()) std::this_thread::sleep_for(1ms);
  });
  start_put();
  start_put();
  EXPECT_EQ(get_value(get_object("key")), "12345");
  EXPECT_EQ(get_counters(StoreOperation::kPut).pending_count, 2);
  store.reset();
  run_for(*loop, 10ms);
  EXPECT_TRUE(results_.empty());
}

TEST_F(ObjectStoreThreadingTest, CountsBytesAndErrorsButNoMissingObject) {
  create_store(1h, [](RequestMonitor& monitor) { monitor.record_retry(); });
  get_value(put_object("key", "123"));
  get_value(get_object("key"));
  EXPECT_FALSE(get_object("missing"));
  EXPECT_EQ(get_error_message(list_objects("v1/")), "cannot list fake://store/v1/: down");

  EXPECT_EQ(get_counters(StoreOperation::kPut).object_bytes, 3);
  EXPECT_EQ(get_counters(StoreOperation::kPut).retry_count, 1);
  EXPECT_EQ(get_counters(StoreOperation::kGet).object_bytes, 5);
  EXPECT_EQ(get_counters(StoreOperation::kGet).completed_count, 2);
  EXPECT_TRUE(get_counters(StoreOperation::kGet).error_counts.empty());
  EXPECT_EQ(get_counters(StoreOperation::kList).error_counts[ErrorCode::kUnavailable], 1);
}

}  // namespace
}  // namespace walwitness
