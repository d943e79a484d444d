// The contract of ObjectStore, for every implementation. The cases for S3 need a server:
// tests/integration/test_object_store.py starts one, and sets WALWITNESS_TEST_S3_ENDPOINT.
#include <gmock/gmock.h>

#include <random>
#include <set>

#include "object_store/store_marker.h"
#include "object_store/store_testing.h"
#include "tests/environment/object_server.h"

namespace walwitness {
namespace {

using testing::UnorderedElementsAreArray;

constexpr size_t kPageObjectCount = 4;
constexpr uint64_t kClusterId = 7;

/// An empty store with its loop.
class StoreHarness {
 public:
  virtual ~StoreHarness() = default;
  virtual ObjectStore& get_store() = 0;
  virtual EventLoop& get_loop() = 0;
  virtual bool wait_until(const std::function<bool()>& condition) = 0;
};

class SystemHarness final : public StoreHarness {
 public:
  /// Without an `endpoint`, the store is a directory.
  explicit SystemHarness(const char* endpoint) {
    ObjectStoreOptions options{.url = "file://" + directory_.get_path(),
                               .max_page_object_count = kPageObjectCount};
    if (endpoint != nullptr) {
      // Such characters need an escape, which the signature covers.
      options.url = fmt::format("s3://walwitness/a=b+c d&é/{:x}", client_.loop->generate_random());
      options.endpoint = endpoint;
      options.environment = s3::get_process_environment();
      options.environment["AWS_EC2_METADATA_DISABLED"] = "true";
    }
    client_.open_store(options);
  }
  ObjectStore& get_store() override { return *client_.store; }
  EventLoop& get_loop() override { return *client_.loop; }
  bool wait_until(const std::function<bool()>& condition) override {
    return run_until(*client_.loop, condition, std::chrono::minutes(3));
  }

 private:
  TemporaryDirectory directory_;
  SynchronousClient client_;
};

class SimulatedHarness final : public StoreHarness {
 public:
  SimulatedHarness() { server_.options.max_page_size = kPageObjectCount; }
  ObjectStore& get_store() override { return store_; }
  EventLoop& get_loop() override { return process_.get_loop(); }
  bool wait_until(const std::function<bool()>& condition) override {
    return world_.run_until(condition);
  }

 private:
  simulation::World world_;
  simulation::ObjectServer server_{world_};
  simulation::Process& process_ = world_.add_machine("host").start_process();
  ObjectStore& store_ = server_.create_client(process_);
};

const char* get_s3_endpoint() {
  return std::getenv("WALWITNESS_TEST_S3_ENDPOINT");
}

std::vector<std::string> list_store_kinds() {
  if (get_s3_endpoint() != nullptr) return {"S3"};
  return {"Directory", "Simulated"};
}

std::string generate_content(size_t size, uint32_t seed) {
  std::string content(size, '\0');
  std::ranges::generate(content, std::minstd_rand(seed));
  return content;
}

class ObjectStoreConformanceTest : public testing::TestWithParam<std::string> {
 protected:
  /// Starts `count` requests at once, and returns their results in the order of their indexes.
  template <typename T>
  std::vector<Result<T>> run_requests(size_t count,
                                      const std::function<void(size_t, Callback<T>)>& start) {
    std::vector<Result<T>> results(count);
    size_t done_count = 0;
    for (size_t index = 0; index < count; ++index) {
      start(index, [&, index](Result<T> result) {
        results[index] = std::move(result);
        ++done_count;
      });
    }
    EXPECT_EQ(done_count, 0) << "a callback ran inside the call";
    CHECK(harness_->wait_until([&] { return done_count == count; }), "a request did not complete");
    return results;
  }
  template <typename T>
  Result<T> run_request(const std::function<void(Callback<T>)>& start) {
    return run_requests<T>(1, [&](size_t, const Callback<T>& on_done) { start(on_done); }).front();
  }

  Status put_parts(const std::string& key, const std::vector<Bytes>& parts,
                   PutMode mode = PutMode::kReplace) {
    return run_request<void>([&](auto done) { store_.put_object(loop_, key, parts, mode, done); });
  }
  Result<Bytes> get_object(const std::string& key) {
    return run_request<Bytes>([&](auto done) { store_.get_object(loop_, key, done); });
  }
  Result<ObjectPage> list_page(const std::string& prefix, const std::string& token) {
    return run_request<ObjectPage>(
        [&](auto done) { store_.list_objects(loop_, prefix, token, done); });
  }
  Status remove_object(const std::string& key) {
    return run_request<void>([&](auto done) { store_.remove_object(loop_, key, done); });
  }
  Result<uint64_t> read_id(uint64_t cluster_id) {
    return run_request<uint64_t>(
        [&](auto done) { read_store_id(store_, loop_, cluster_id, done); });
  }
  Result<uint64_t> create_id(uint64_t cluster_id = kClusterId) {
    return run_request<uint64_t>(
        [&](auto done) { read_or_create_store_id(store_, loop_, cluster_id, done); });
  }

  std::vector<ListedObject> list_all(const std::string& prefix, bool removes_objects = false) {
    std::vector<ListedObject> objects;
    std::string token;
    do {
      const ObjectPage page = get_value(list_page(prefix, token));
      EXPECT_LE(page.objects.size(), kPageObjectCount);
      for (const ListedObject& object : page.objects) {
        objects.push_back(object);
        if (removes_objects) get_value(remove_object(object.key));
      }
      token = page.continuation_token;
    } while (!token.empty());
    return objects;
  }

  static std::unique_ptr<StoreHarness> create_harness() {
    if (GetParam() == "Simulated") return std::make_unique<SimulatedHarness>();
    return std::make_unique<SystemHarness>(GetParam() == "S3" ? get_s3_endpoint() : nullptr);
  }

  const std::unique_ptr<StoreHarness> harness_ = create_harness();
  ObjectStore& store_ = harness_->get_store();
  EventLoop& loop_ = harness_->get_loop();
};

TEST_P(ObjectStoreConformanceTest, ReturnsTheConcatenatedParts) {
  get_value(create_id());
  for (const size_t size : {size_t{0}, size_t{1}, 300 * kKiB + 1, 16 * kMiB + 5}) {
    const Bytes content(generate_content(size, size + 1));
    const std::string key = fmt::format("v1/Size_{}.x-y", size);
    get_value(put_parts(key, {content.slice(0, size / 3), Bytes(), content.slice(size / 3)}));
    EXPECT_TRUE(get_value(get_object(key)).view() == content.view()) << size;
  }
}

TEST_P(ObjectStoreConformanceTest, ReplacesOnlyInModeReplace) {
  get_value(put_parts("key", {Bytes("first")}, PutMode::kCreate));
  EXPECT_EQ(get_error_code(put_parts("key", {Bytes("second")}, PutMode::kCreate)),
            ErrorCode::kAlreadyExists);
  EXPECT_EQ(get_value(get_object("key")).view(), "first");
  get_value(put_parts("key", {Bytes("new")}));
  EXPECT_EQ(get_value(get_object("key")).view(), "new");
}

TEST_P(ObjectStoreConformanceTest, RemovesIdempotentlyAndReportsAMissingObject) {
  get_value(create_id());
  EXPECT_EQ(get_error_code(get_object("v1/a/b")), ErrorCode::kNotFound);
  get_value(put_parts("v1/a/b", {Bytes("x")}));
  get_value(remove_object("v1/a/b"));
  get_value(remove_object("v1/a/b"));
  EXPECT_EQ(get_error_code(get_object("v1/a/b")), ErrorCode::kNotFound);
  EXPECT_THAT(list_all("v1/"), testing::IsEmpty());
}

TEST_P(ObjectStoreConformanceTest, ListsEachObjectOfThePrefixOnceWhileTheyAreRemoved) {
  get_value(create_id());
  std::vector<ListedObject> expected;
  for (const char* name :
       {"a/1", "a/2", "a/b/1", "a/b/2", "a/c", "a-1", "a.b/1", "a0", "b/1", "b/2", "b/3", "c"}) {
    expected.push_back({fmt::format("v1/s/{}", name), expected.size() + 1});
    get_value(put_parts(expected.back().key, {Bytes(std::string(expected.size(), 'x'))}));
  }
  get_value(put_parts("v1/s2/a", {Bytes("x")}));

  EXPECT_THAT(list_all("v1/s/"), UnorderedElementsAreArray(expected));
  EXPECT_EQ(list_all("").size(), expected.size() + 2);
  EXPECT_THAT(list_all("v1/s/", /*removes_objects=*/true), UnorderedElementsAreArray(expected));
  EXPECT_THAT(list_all("v1/"), testing::ElementsAre(ListedObject{"v1/s2/a", 1}));
}

TEST_P(ObjectStoreConformanceTest, RefusesInvalidKeysAndOversizedObjects) {
  if (GetParam() == "Simulated") GTEST_SKIP() << "the simulated store validates no argument";
  EXPECT_EQ(get_error_code(put_parts("../a", {Bytes("x")})), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(get_object("a?b")), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(remove_object("")), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(list_page("a", "")), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(list_page("../", "")), ErrorCode::kInvalidArgument);
  const std::vector<Bytes> parts(kMaxObjectBytes / kMiB + 1, Bytes(std::string(kMiB, 'x')));
  EXPECT_EQ(get_error_code(put_parts("a", parts)), ErrorCode::kLimitExceeded);
}

TEST_P(ObjectStoreConformanceTest, ReturnsOneWholeVersionDuringConcurrentPuts) {
  const std::array versions{Bytes(generate_content(kMiB, 1)), Bytes(generate_content(2 * kMiB, 2))};
  get_value(put_parts("key", {versions[0]}));
  const auto results = run_requests<Bytes>(16, [&](size_t index, const Callback<Bytes>& on_done) {
    store_.put_object(loop_, "key", {versions[index % 2]}, PutMode::kReplace,
                      [&, on_done](const Status& status) {
                        if (!status) return on_done(make_error(status.error()));
                        store_.get_object(loop_, "key", on_done);
                      });
  });
  for (const Result<Bytes>& result : results) {
    const std::string_view content = get_value(result).view();
    EXPECT_TRUE(content == versions[0].view() || content == versions[1].view());
  }
}

TEST_P(ObjectStoreConformanceTest, StoresObjectsWhileTheirNeighborsAreRemoved) {
  get_value(create_id());
  const auto results = run_requests<void>(100, [&](size_t index, const Callback<void>& on_done) {
    const std::string key = fmt::format("v1/a/b{}/{}", index % 8, index);
    store_.put_object(loop_, key, {Bytes("x")}, PutMode::kReplace,
                      [&, key, on_done](const Status& status) {
                        status ? store_.remove_object(loop_, key, on_done) : on_done(status);
                      });
  });
  for (const Status& status : results) EXPECT_TRUE(status) << get_error_message(status);
  EXPECT_THAT(list_all("v1/"), testing::IsEmpty());
}

TEST_P(ObjectStoreConformanceTest, GivesConcurrentLogHostsOneStoreId) {
  EXPECT_EQ(get_error_code(read_id(kClusterId)), ErrorCode::kNotFound);
  const auto results = run_requests<uint64_t>(3, [&](size_t, const Callback<uint64_t>& on_done) {
    read_or_create_store_id(store_, loop_, kClusterId, on_done);
  });
  for (const auto& result : results) EXPECT_EQ(get_value(result), get_value(read_id(kClusterId)));
}

TEST_P(ObjectStoreConformanceTest, KeepsAForeignOrDamagedMarker) {
  const uint64_t store_id = get_value(create_id());
  const Result<uint64_t> foreign = create_id(kClusterId + 1);
  EXPECT_EQ(get_error_code(foreign), ErrorCode::kWrongSystemId);
  EXPECT_THAT(get_error_message(foreign), testing::HasSubstr("belongs to another cluster"));
  EXPECT_EQ(get_value(read_id(kClusterId)), store_id);

  get_value(put_parts(kStoreMarkerKey, {Bytes("other")}));
  EXPECT_EQ(get_error_code(create_id()), ErrorCode::kCorruption);
  EXPECT_EQ(get_value(get_object(kStoreMarkerKey)).view(), "other");
}

INSTANTIATE_TEST_SUITE_P(Stores, ObjectStoreConformanceTest, testing::ValuesIn(list_store_kinds()),
                         [](const auto& parameter) { return parameter.param; });

}  // namespace
}  // namespace walwitness
