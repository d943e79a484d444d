#include <gmock/gmock.h>

#include "io/connection_testing.h"
#include "registry/etcd_client.h"
#include "registry/etcd_testing.h"

namespace walwitness::etcd {
namespace {

using namespace std::chrono_literals;
using Entries = std::vector<RegistryEntry>;
using Match = Registry::Match;
using Values = std::map<std::string, std::string>;

class EtcdTest : public testing::Test {
 protected:
  /// Returns once registry_ can read from the new cluster.
  void start_cluster(size_t member_count, std::optional<TlsFiles> member_files = std::nullopt,
                     std::optional<TlsFiles> client_files = std::nullopt) {
    cluster_.emplace(*loop_, member_count, member_files);
    for (const std::string& url : cluster_->get_urls()) {
      registry_ = get_value(create_etcd_registry(*loop_, {{url}, client_files, 30s, false}));
      wait_until_readable(*registry_);
    }
  }

  std::unique_ptr<Registry> connect_registry(std::vector<std::string> urls, Duration timeout) {
    return get_value(create_etcd_registry(*loop_, {std::move(urls), std::nullopt, timeout}));
  }

  void wait_until_readable(Registry& registry) {
    const TimePoint deadline = loop_->get_time() + 60s;
    for (Result<Entries> result; !(result = read_keys(registry, "key")); run_for(*loop_, 20ms)) {
      CHECK(loop_->get_time() < deadline, "etcd did not start: {}", result.error());
    }
  }

  Result<Entries> read_keys(Registry& registry, const std::string& key, Match match = Match::kKey) {
    return wait_for_result<Entries>(*loop_, [&](auto done) { registry.read(key, match, done); });
  }
  Result<int64_t> write_key(Registry& registry, const RegistryWrite& write) {
    return wait_for_result<int64_t>(*loop_, [&](auto done) { registry.write(write, done); });
  }
  int64_t write_key(const RegistryWrite& write) { return get_value(write_key(*registry_, write)); }
  Status renew_lease(int64_t lease_id) {
    return wait_for_result<void>(*loop_,
                                 [&](auto done) { registry_->renew_lease(lease_id, done); });
  }

  /// Mirrors the keys under "w/" into watched_values_.
  void start_watch(Registry& registry) {
    watch_ = registry.watch("w/", Match::kPrefix, [this](const Entries& entries) {
      for (const RegistryEntry& entry : entries) {
        watched_keys_.push_back(entry.key);
        watched_values_[entry.key] = entry.value;
        if (entry.revision == 0) watched_values_.erase(entry.key);
      }
      ++watch_call_count_;
    });
    ASSERT_TRUE(run_until(*loop_, [&] { return watch_call_count_ == 1; }));
  }
  bool wait_for_values(const Values& expected) {
    return run_until(*loop_, [&] { return watched_values_ == expected; });
  }

  std::unique_ptr<SystemLoop> loop_ = get_value(create_system_loop());
  std::optional<TestCluster> cluster_;
  std::unique_ptr<Registry> registry_;
  std::unique_ptr<RegistryWatch> watch_;
  Values watched_values_;
  std::vector<std::string> watched_keys_;
  int watch_call_count_ = 0;
};

TEST_F(EtcdTest, RejectsInvalidOptions) {
  EXPECT_EQ(get_error_code(create_etcd_registry(*loop_, {})), ErrorCode::kInvalidArgument);
  for (const char* url : {"", "127.0.0.1:2379", "ftp://localhost", "http://", "http://localhost:x",
                          "http://user:secret@localhost"}) {
    const auto registry = create_etcd_registry(*loop_, {.urls = {url}});
    ASSERT_EQ(get_error_code(registry), ErrorCode::kInvalidArgument) << url;
    EXPECT_THAT(registry.error().message, testing::Not(testing::HasSubstr("secret")));
  }
}

TEST_F(EtcdTest, ComparesRevisionsAndStoresBinaryValues) {
  start_cluster(1);
  const std::string key("k\xff\0", 3);
  const std::string value("\0\x80\"\n", 4);
  const int64_t revision = write_key({key, value, 0});
  EXPECT_EQ(get_error_code(write_key(*registry_, {key, "other", 0})), ErrorCode::kConflict);
  EXPECT_EQ(get_error_code(write_key(*registry_, {key, {}, revision + 1})), ErrorCode::kConflict);
  EXPECT_THAT(get_value(read_keys(*registry_, "k\xff", Match::kPrefix)),
              testing::ElementsAre(testing::FieldsAre(key, value, revision)));
  EXPECT_EQ(get_error_code(write_key(*registry_, {key, "other", revision, 0, "wrong"})),
            ErrorCode::kConflict);
  EXPECT_EQ(write_key({key, "", revision, 0, value}), revision + 1);
  EXPECT_EQ(get_value(read_keys(*registry_, "", Match::kPrefix)).at(0).value, "");
  EXPECT_EQ(write_key({key, std::nullopt, revision + 1}), revision + 2);
  EXPECT_TRUE(get_value(read_keys(*registry_, key)).empty());
  for (const size_t size : {1600 * kKiB, 3 * kMiB}) {
    EXPECT_EQ(get_error_code(write_key(*registry_, {key, std::string(size, 'x')})),
              ErrorCode::kLimitExceeded);
  }
}

TEST_F(EtcdTest, ComparesTheRevisionOfAnotherKey) {
  start_cluster(1);
  const auto write_if_unchanged = [&](int64_t revision) {
    return write_key(
        *registry_,
        {.key = "key", .value = "value", .expected_revision = revision, .compared_key = "other"});
  };
  EXPECT_TRUE(write_if_unchanged(0));
  const int64_t revision = write_key({"other", "value"});
  EXPECT_EQ(get_error_code(write_if_unchanged(0)), ErrorCode::kConflict);
  EXPECT_EQ(write_if_unchanged(revision), revision + 1);
  EXPECT_EQ(get_value(read_keys(*registry_, "key")).at(0).revision, revision + 1);
}

TEST_F(EtcdTest, ReusesConnectionsForConcurrentWritesAndReadsAllPages) {
  start_cluster(1);
  FaultyProxy proxy(*loop_, cluster_->get_urls()[0]);
  ::setenv("http_proxy", proxy.get_url().c_str(), 1);
  write_key({"p0", "outside the prefix"});
  EXPECT_EQ(proxy.get_connection_count(), 0);
  ::unsetenv("http_proxy");

  const auto registry = connect_registry({proxy.get_url() + "/"}, 30s);
  constexpr int kKeyCount = 1201;
  std::vector<std::string> keys;
  int success_count = 0;
  for (int index = 0; index < kKeyCount; ++index) {
    registry->write({keys.emplace_back(fmt::format("p/{:04}", index)), "value"},
                    [&](Result<int64_t> revision) { success_count += revision.has_value(); });
  }
  ASSERT_TRUE(run_until(*loop_, [&] { return success_count == kKeyCount; }));
  const Entries entries = get_value(read_keys(*registry, "p/", Match::kPrefix));
  EXPECT_TRUE(std::ranges::equal(entries, keys, {}, &RegistryEntry::key));
  EXPECT_LE(proxy.get_connection_count(), 64);
}

TEST_F(EtcdTest, ExpiredLeaseDeletesKeyAndCannotBeRenewed) {
  start_cluster(1);
  const auto grant_lease = [&](Duration time_to_live) {
    return get_value(wait_for_result<int64_t>(
        *loop_, [&](auto done) { registry_->grant_lease(time_to_live, done); }));
  };
  EXPECT_TRUE(renew_lease(grant_lease(10min)));
  start_watch(*registry_);
  const int64_t lease_id = grant_lease(3s);
  write_key({.key = "w/leader", .value = "a", .lease_id = lease_id});
  ASSERT_TRUE(run_until(*loop_, [&] { return watched_keys_.size() == 2; }));
  EXPECT_TRUE(watched_values_.empty());
  EXPECT_EQ(get_error_code(renew_lease(lease_id)), ErrorCode::kNotFound);
  EXPECT_EQ(get_error_code(write_key(*registry_, {.key = "k", .value = "", .lease_id = lease_id})),
            ErrorCode::kNotFound);
}

TEST_F(EtcdTest, DoesNotRepeatWriteWhoseResponseWasLost) {
  start_cluster(1);
  FaultyProxy proxy(*loop_, cluster_->get_urls()[0]);
  const auto registry = connect_registry({proxy.get_url(), cluster_->get_urls()[0]}, 30s);
  const int64_t revision = get_value(write_key(*registry, {"key", "first"}));
  proxy.should_drop_next_response = true;
  EXPECT_EQ(get_error_code(write_key(*registry, {"key", "second"})), ErrorCode::kUnavailable);
  EXPECT_EQ(get_value(read_keys(*registry, "key")).at(0).revision, revision + 1);
}

TEST_F(EtcdTest, HedgesReplacementsAndRenewalsToTheNextMember) {
  start_cluster(1);
  FaultyProxy proxy(*loop_, cluster_->get_urls()[0]);
  const auto connect = [&] {
    return connect_registry({proxy.get_url(), cluster_->get_urls()[0]}, 8s);
  };
  const int64_t revision = write_key({"key", "first"});
  proxy.is_discarding = true;
  EXPECT_EQ(get_value(write_key(*connect(), {"key", "second", revision})), revision + 1);

  const auto registry = connect();
  const int64_t lease_id = get_value(
      wait_for_result<int64_t>(*loop_, [&](auto done) { registry_->grant_lease(10min, done); }));
  EXPECT_TRUE(
      wait_for_result<void>(*loop_, [&](auto done) { registry->renew_lease(lease_id, done); }));
  EXPECT_TRUE(write_key(*registry, {"other", "not hedged"})) << "the member that answered is kept";

  // The copy conflicts with the original, which is no reason to report that the write has failed.
  proxy.is_discarding = false;
  proxy.is_silent = true;
  EXPECT_EQ(get_error_code(write_key(*connect(), {"key", "third", revision + 1})),
            ErrorCode::kTimeout);
  EXPECT_EQ(get_value(read_keys(*registry_, "key")).at(0).value, "third");
}

TEST_F(EtcdTest, ConcurrentReplacementsSucceedOrConflictIndependently) {
  start_cluster(1);
  constexpr size_t kKeyCount = 300;
  std::vector<RegistryWrite> writes;
  writes.reserve(kKeyCount);
  for (size_t index = 0; index < kKeyCount; ++index) {
    writes.push_back({fmt::format("w/{:03}", index), "old"});
  }
  std::vector<Result<int64_t>> results;
  const auto run_writes = [&] {
    results.assign(writes.size(), 0);
    size_t done_count = 0;
    for (size_t index = 0; index < writes.size(); ++index) {
      registry_->write(writes[index], [&, index](Result<int64_t> revision) {
        results[index] = std::move(revision);
        ++done_count;
      });
    }
    ASSERT_TRUE(run_until(*loop_, [&] { return done_count == writes.size(); }));
  };
  run_writes();
  start_watch(*registry_);
  Values expected;
  for (size_t index = 0; index < kKeyCount; ++index) {
    const bool is_stale = index % 7 == 0;
    writes[index] = {writes[index].key, "new", get_value(results[index]) - is_stale};
    expected[writes[index].key] = is_stale ? "old" : "new";
  }
  writes.push_back(writes.back());
  writes.push_back({"w/000", std::string(3 * kMiB, 'x'), 1});
  run_writes();

  const Entries entries = get_value(read_keys(*registry_, "w/", Match::kPrefix));
  for (size_t index = 0; index < kKeyCount - 1; ++index) {
    if (index % 7 == 0) {
      EXPECT_EQ(get_error_code(results[index]), ErrorCode::kConflict) << index;
    } else {
      EXPECT_EQ(get_value(results[index]), entries.at(index).revision);
    }
  }
  EXPECT_NE(results[kKeyCount - 1].has_value(), results[kKeyCount].has_value());
  EXPECT_EQ(get_error_code(results.back()), ErrorCode::kLimitExceeded);
  EXPECT_TRUE(wait_for_values(expected));
}

TEST_F(EtcdTest, SendsWriteToNextUrlAfterRefusedConnection) {
  start_cluster(1);
  const std::string closed_url = FaultyProxy(*loop_, cluster_->get_urls()[0]).get_url();
  EXPECT_EQ(get_error_code(read_keys(*connect_registry({closed_url}, 30s), "key")),
            ErrorCode::kUnavailable);
  EXPECT_TRUE(write_key(*connect_registry({closed_url, cluster_->get_urls()[0]}, 30s), {"k", "v"}));
}

TEST_F(EtcdTest, WatchReportsEachMissedChangeOnceAfterRestart) {
  start_cluster(1);
  write_key({"w/a", "1"});
  FaultyProxy proxy(*loop_, cluster_->get_urls()[0]);
  const auto registry = connect_registry({proxy.get_url()}, 30s);
  start_watch(*registry);
  proxy.is_refusing = true;
  proxy.close_connections();
  cluster_->kill_member(0);
  cluster_->start_member(0);
  wait_until_readable(*registry_);
  write_key({"w/c", "2"});
  write_key({"w/a", std::nullopt});
  write_key({"w/b", "3"});
  proxy.is_refusing = false;
  ASSERT_TRUE(wait_for_values({{"w/b", "3"}, {"w/c", "2"}}));
  EXPECT_THAT(watched_keys_, testing::ElementsAre("w/a", "w/a", "w/c", "w/b"));
}

TEST_F(EtcdTest, WatchReportsDeletionsThatWereCompacted) {
  start_cluster(1);
  write_key({"w/deleted", "1"});
  write_key({"w/unchanged", "2"});
  FaultyProxy proxy(*loop_, cluster_->get_urls()[0]);
  const auto registry = connect_registry({proxy.get_url()}, 30s);
  start_watch(*registry);
  proxy.is_refusing = true;
  proxy.close_connections();
  write_key({"w/deleted", std::nullopt});
  const int64_t revision = write_key({"w/created", "3"});
  Client client(*loop_, {cluster_->get_urls(), std::nullopt, 30s});
  get_value(wait_for_result<Response>(
      *loop_, [&](auto done) { client.send_request(encode_compaction(revision), done); }));
  watched_keys_.clear();
  proxy.is_refusing = false;
  ASSERT_TRUE(wait_for_values({{"w/created", "3"}, {"w/unchanged", "2"}}));
  EXPECT_THAT(watched_keys_, testing::ElementsAre("w/deleted", "w/created"));
}

TEST_F(EtcdTest, WatchReconnectsOnlyIfSilentStreamMissesChange) {
  start_cluster(1);
  write_key({"w/a", "1"});
  FaultyProxy proxy(*loop_, cluster_->get_urls()[0]);
  const auto registry = connect_registry({proxy.get_url()}, 300ms);
  start_watch(*registry);
  write_key({"unrelated", "1"});
  run_for(*loop_, 1s);
  EXPECT_EQ(watch_call_count_, 1);
  for (const auto& [value, expected] :
       {std::pair<std::optional<std::string>, Values>{"2", {{"w/a", "2"}}}, {std::nullopt, {}}}) {
    ASSERT_TRUE(run_until(*loop_, [&] { return proxy.silence_watches() > 0; }));
    write_key({"w/a", value});
    ASSERT_TRUE(wait_for_values(expected));
  }
}

TEST_F(EtcdTest, WatchListsAgainAfterRevisionGoesBackward) {
  start_cluster(1);
  for (int count = 0; count < 5; ++count) write_key({"w/old", "1"});
  const auto registry = connect_registry(cluster_->get_urls(), 300ms);
  start_watch(*registry);
  cluster_->kill_member(0);
  cluster_->delete_member_data(0);
  cluster_->start_member(0);
  wait_until_readable(*registry_);
  write_key({"w/new", "2"});
  EXPECT_TRUE(wait_for_values({{"w/new", "2"}}));
}

TEST_F(EtcdTest, WatchReportsValuesOfARestoredStoreWhoseRevisionHasCaughtUp) {
  start_cluster(1);
  const int64_t revision = write_key({"w/same_revision", "lost"});
  write_key({"unrelated", "1"});
  write_key({"w/lower_revision", "lost"});
  FaultyProxy proxy(*loop_, cluster_->get_urls()[0]);
  const auto registry = connect_registry({proxy.get_url()}, 300ms);
  start_watch(*registry);
  proxy.is_refusing = true;
  proxy.close_connections();
  cluster_->kill_member(0);
  cluster_->delete_member_data(0);
  cluster_->start_member(0);
  wait_until_readable(*registry_);
  ASSERT_EQ(write_key({"w/same_revision", "new"}), revision);
  write_key({"w/lower_revision", "new"});
  for (int count = 0; count < 5; ++count) write_key({"unrelated", "1"});
  proxy.is_refusing = false;
  EXPECT_TRUE(wait_for_values({{"w/lower_revision", "new"}, {"w/same_revision", "new"}}));
}

TEST_F(EtcdTest, WatchAndReadsLeavePausedMember) {
  start_cluster(3);
  const auto registry = connect_registry(cluster_->get_urls(), 1s);
  start_watch(*registry);
  cluster_->pause_member(0);
  wait_until_readable(*connect_registry({cluster_->get_urls()[2]}, 1s));
  write_key({"w/a", "1"});
  EXPECT_TRUE(wait_for_values({{"w/a", "1"}}));
  wait_until_readable(*registry);
}

TEST_F(EtcdTest, MemberWithoutLeaderRefusesRequestsAndEndsWatches) {
  start_cluster(3);
  Client client(*loop_, {cluster_->get_urls(), std::nullopt, 30s});
  std::vector<Result<Response>> messages;
  client.open_stream(0, encode_watch({"key"}, 1),
                     [&](auto message) { messages.push_back(message); });
  ASSERT_TRUE(run_until(*loop_, [&] { return !messages.empty(); }));
  cluster_->kill_member(1);
  cluster_->kill_member(2);
  ASSERT_TRUE(run_until(*loop_, [&] { return messages.size() > 1; }));
  ASSERT_FALSE(messages[1]);
  EXPECT_TRUE(is_leader_missing(messages[1].error())) << messages[1].error().message;

  // The refusal shows that the write was not executed, so it is repeated after the election.
  std::optional<Result<int64_t>> revision;
  const auto registry = connect_registry({cluster_->get_urls()[0]}, 30s);
  registry->write({"key", "value", 0}, [&](Result<int64_t> result) { revision = result; });
  run_for(*loop_, 200ms);
  EXPECT_FALSE(revision);
  cluster_->start_member(1);
  ASSERT_TRUE(run_until(*loop_, [&] { return revision.has_value(); }));
  EXPECT_EQ(get_error_code(*revision), std::nullopt);
}

TEST_F(EtcdTest, CallbackMayDestroyRegistryBeforeItsWatch) {
  start_cluster(1);
  start_watch(*registry_);
  int callback_count = 0;
  for (int count = 0; count < 100; ++count) {
    registry_->read("key", Match::kKey, [&](const Result<Entries>&) {
      registry_.reset();
      ++callback_count;
    });
  }
  ASSERT_TRUE(run_until(*loop_, [&] { return registry_ == nullptr; }));
  run_for(*loop_, 50ms);
  EXPECT_EQ(callback_count, 1);
}

TEST_F(EtcdTest, FindsADeadMemberThatNoUrlNames) {
  start_cluster(3);
  registry_->start_monitoring();
  const auto wait_for_reachable = [&](int64_t expected_count) {
    const TimePoint deadline = loop_->get_time() + 60s;
    while (std::ranges::count(registry_->get_members(), true, &RegistryMember::is_reachable) !=
           expected_count) {
      ASSERT_LT(loop_->get_time(), deadline);
      registry_->list_process_ids({}, [](const std::vector<uint64_t>&) {});
      run_for(*loop_, 100ms);
    }
  };
  wait_for_reachable(3);
  cluster_->kill_member(0);
  wait_for_reachable(2);
}

TEST_F(EtcdTest, BurstOfWritesOverTlsOpensFewConnections) {
  TestCertificates certificates;
  const TlsFiles client_files = certificates.create_files("controller:leader");
  start_cluster(1, certificates.create_files("etcd:member"), client_files);
  FaultyProxy proxy(*loop_, cluster_->get_urls()[0]);
  const std::string url = "https" + proxy.get_url().substr(std::string_view("http").size());
  const auto registry = get_value(create_etcd_registry(*loop_, {{url}, client_files, 60s, false}));
  wait_until_readable(*registry);
  // Keeps every request that the client starts in flight.
  cluster_->pause_member(0);
  size_t written_count = 0;
  for (size_t index = 0; index < 400; ++index) {
    registry->write({fmt::format("key{}", index), "value"}, [&](const Result<int64_t>& revision) {
      written_count += revision.has_value();
    });
  }
  ASSERT_TRUE(run_until(*loop_, [&] { return proxy.get_connection_count() > 1; }));
  cluster_->resume_member(0);
  ASSERT_TRUE(run_until(*loop_, [&] { return written_count == 400; }));
  EXPECT_LE(proxy.get_connection_count(), 3);
}

TEST_F(EtcdTest, GeneratedCertificatesServeMembersPeersAndClients) {
  TestCertificates certificates;
  const TlsFiles client_files = certificates.create_files(
      fmt::format("database:{}:{}", std::string(63, 's'), std::string(63, 'n')));
  start_cluster(2, certificates.create_files("etcd:member"), client_files);
  start_watch(*registry_);
  write_key({"w/a", "1"});
  EXPECT_TRUE(wait_for_values({{"w/a", "1"}}));

  TestCertificates other_certificates;
  const TlsFiles other_files = other_certificates.create_files("operator:other");
  for (const TlsFiles& files :
       {TlsFiles{client_files.ca_file, other_files.certificate_file, other_files.key_file},
        TlsFiles{other_files.ca_file, client_files.certificate_file, client_files.key_file}}) {
    const auto registry =
        get_value(create_etcd_registry(*loop_, {cluster_->get_urls(), files, 30s}));
    EXPECT_EQ(get_error_code(read_keys(*registry, "w/a")), ErrorCode::kUnavailable);
  }
}

}  // namespace
}  // namespace walwitness::etcd
