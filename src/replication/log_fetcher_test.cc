#include "replication/log_fetcher.h"

#include <gmock/gmock.h>

#include <list>

#include "base/result_testing.h"
#include "protocol/rpc_server.h"
#include "replication/record_format.h"
#include "tests/environment/world.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

const History kHistory = {{Term{1}, Lsn{}}};

/// A machine that serves a range of the log.
struct SourceNode {
  SourceNode(simulation::Machine& machine, const Bytes& data, Lsn begin_lsn)
      : machine(machine),
        process(machine.start_process()),
        store(create_memory_log_store(process.get_loop())),
        server(process.get_loop()) {
    store->reset(begin_lsn);
    store->append(data, {});
    get_value(server.listen(machine.get_name() + ":1"));
    server.add_request_handler<ReadLog>([this](const Identity&, ReadLog request, auto reply) {
      serve_read_log(
          std::move(request), [this]() -> const History& { return history; },
          [this](Lsn lsn, size_t max_bytes, auto on_done) {
            if (do_reads_hang) return;
            store->read(lsn, std::min<size_t>(max_bytes, 100'000), on_done);
          },
          reply);
    });
  }

  simulation::Machine& machine;
  simulation::Process& process;
  std::unique_ptr<LogStore> store;
  History history = kHistory;
  bool do_reads_hang = false;
  RpcServer server;
};

class LogFetcherTest : public testing::Test {
 protected:
  SourceNode& add_source(size_t begin_offset = 0, size_t end_offset = SIZE_MAX) {
    return sources_.emplace_back(world_.add_machine(fmt::format("source-{}", sources_.size())),
                                 data_.slice(0, end_offset).slice(begin_offset), Lsn{begin_offset});
  }

  void start_fetch() {
    std::vector<std::unique_ptr<LogSource>> sources;
    for (const SourceNode& node : sources_) {
      const std::string& name = node.machine.get_name();
      sources.push_back(create_native_source(loop_, {name, name + ":1"}));
    }
    fetcher_.emplace(loop_, *log_, ReadLog{.history = kHistory, .end_lsn = Lsn{data_.size()}},
                     /*is_archive=*/false, std::move(sources), [this](Status status) {
                       status_ = status;
                       fetcher_.reset();
                     });
  }
  Status finish_fetch(Duration timeout = 60s) {
    if (!fetcher_) start_fetch();
    CHECK(world_.run_until([&] { return status_.has_value(); }, timeout), "the fetch hangs");
    return *status_;
  }

  void expect_complete_copy(Duration timeout = 60s) {
    const Status status = finish_fetch(timeout);
    ASSERT_TRUE(status) << status.error().message;
    EXPECT_EQ(log_->get_positions().record_end_lsn, Lsn{data_.size()});
    std::string copy;
    while (copy.size() < data_.size()) {
      log_->read(Lsn{copy.size()}, SIZE_MAX, [&](auto part) { copy += get_value(part).view(); });
      world_.run_for(1ms);
    }
    EXPECT_TRUE(copy == data_.view());
  }

  simulation::World world_;
  simulation::Machine& machine_ = world_.add_machine("target");
  EventLoop& loop_ = machine_.start_process().get_loop();
  Bytes data_{world_.get_random().draw_bytes(kMiB + 5)};
  std::list<SourceNode> sources_;
  std::unique_ptr<LogStore> log_ = create_memory_log_store(loop_);
  std::optional<LogFetcher> fetcher_;
  std::optional<Status> status_;
};

TEST_F(LogFetcherTest, CopiesMoreThanOneWindowOverASlowLink) {
  // The socket buffer limits this link to about 2.5 MB/s.
  data_ = Bytes(world_.get_random().draw_bytes(20 * kMiB));
  world_.get_fabric().set_latency(machine_, add_source().machine, {100ms, 100ms});
  expect_complete_copy();
}

TEST_F(LogFetcherTest, SkipsUnreachableAndDivergedSourcesWithinSeconds) {
  add_source().process.pause();
  SourceNode& diverged = add_source();
  diverged.history.push_back({Term{2}, Lsn{300'000}});
  diverged.store->truncate(Lsn{300'000});
  diverged.store->append(data_, {});
  add_source();
  expect_complete_copy(2s);
}

TEST_F(LogFetcherTest, LeavesASourceWhoseDiskHangsBeforeAReconfigurationTimesOut) {
  add_source().do_reads_hang = true;
  add_source();
  expect_complete_copy(5s);
}

TEST_F(LogFetcherTest, ContinuesFromNextSourceSoonAfterOneFallsSilent) {
  SourceNode& first = add_source();
  add_source();
  start_fetch();
  ASSERT_TRUE(world_.run_until([&] { return log_->get_positions().write_lsn > Lsn{}; }));
  world_.get_fabric().partition(machine_, first.machine);
  expect_complete_copy(kSessionTimeout + 2s);
}

TEST_F(LogFetcherTest, JoinsSourcesWhoseRangesMeetInsideAPart) {
  add_source(700'003);
  add_source(0, 300'001);
  add_source(300'001, 700'003);
  expect_complete_copy();
}

TEST_F(LogFetcherTest, ReportsTheFirstByteThatEverySourceLacks) {
  add_source(0, 300'001);
  add_source(300'002);
  const Status status = finish_fetch();
  ASSERT_EQ(get_error_code(status), ErrorCode::kLogNotRetained);
  EXPECT_THAT(status.error().message, testing::HasSubstr("supplies the log at lsn=300001"));
  EXPECT_EQ(log_->get_positions().record_end_lsn, Lsn{});
}

TEST_F(LogFetcherTest, CopiesEveryByteOfTheOnlySourceThatAnswers) {
  add_source().process.pause();
  add_source(0, 300'001);
  EXPECT_EQ(get_error_code(finish_fetch(3s)), ErrorCode::kUnavailable);
  EXPECT_EQ(log_->get_positions().write_lsn, Lsn{300'001});
}

TEST_F(LogFetcherTest, UnreachableSourceDoesNotProveThatLogIsLost) {
  add_source(10);
  add_source().process.pause();
  EXPECT_EQ(get_error_code(finish_fetch()), ErrorCode::kUnavailable);
}

TEST_F(LogFetcherTest, FailsWithoutSources) {
  EXPECT_EQ(get_error_code(finish_fetch()), ErrorCode::kLogNotRetained);
}

TEST_F(LogFetcherTest, MarksTheEndOfACompleteLogWithoutASource) {
  log_->append(data_, {});
  expect_complete_copy();
}

TEST_F(LogFetcherTest, ScannerKeepsInvalidRecordOutOfTheLog) {
  std::string record(get_max_record_size(5), '\0');
  encode_log_record(Lsn{1}, "debit", Compression::kNone, record.data());
  data_ = Bytes(record);
  add_source();
  start_fetch();
  fetcher_->set_scanner(create_native_scanner(Lsn{}));
  EXPECT_EQ(get_error_code(finish_fetch()), ErrorCode::kCorruption);
  EXPECT_EQ(log_->get_positions().write_lsn, Lsn{});
}

TEST(ServeReadLogTest, RejectsInvalidRangeAndHistoryThatChangesDuringTheRead) {
  const auto serve_range = [](Lsn begin_lsn, Lsn end_lsn) {
    History history = kHistory;
    std::optional<ErrorCode> code;
    serve_read_log(
        {.history = kHistory, .begin_lsn = begin_lsn, .end_lsn = end_lsn},
        [&]() -> const History& { return history; },
        [&](Lsn, size_t max_bytes, auto on_done) {
          history.push_back({Term{2}, Lsn{5}});
          on_done(Bytes(std::string(max_bytes, 'x')));
        },
        [&](const auto& response) { code = get_error_code(response); });
    return code;
  };
  EXPECT_EQ(serve_range(Lsn{0}, Lsn{5}), std::nullopt);
  EXPECT_EQ(serve_range(Lsn{0}, Lsn{6}), ErrorCode::kHistoryDiverged);
  EXPECT_EQ(serve_range(Lsn{1}, Lsn{0}), ErrorCode::kLimitExceeded);
  EXPECT_EQ(serve_range(Lsn{0}, Lsn{ReadLog::kMaxBytes + 1}), ErrorCode::kLimitExceeded);
}

}  // namespace
}  // namespace walwitness
