#include "witness/stream/stream.h"
#include "witness/witness_testing.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

class SessionTest : public WitnessTest {
 protected:
  SessionTest() { create_stream(stream_, host_); }

  std::optional<ErrorCode> wait_for_error(const TestSession& session) {
    wait_until([&] { return session.error.has_value(); });
    return get_error_code(session);
  }

  TestHost& host_ = start_host(add_host("host-a"));
  TestStream& stream_ = add_stream("ledger", {"east", "west"});
};

TEST_F(SessionTest, ForwardsAcknowledgedLogFromMemoryAndFromDisk) {
  const auto writer = open_writer(stream_);
  const auto east = open_reader(stream_, "east");
  commit_records(stream_, *writer, 6 * kMiB);
  expect_whole_log(stream_, *east);
  const auto west = open_reader(stream_, "west");
  expect_whole_log(stream_, *west);
}

TEST_F(SessionTest, ForwardsOnlyCommittedLog) {
  const auto writer = open_writer(stream_);
  const auto reader = open_reader(stream_, "east");
  const Lsn commit_lsn = commit_records(stream_, *writer, 5000);
  writer->is_committing = false;
  const Lsn end_lsn = stream_.add_records(5000);
  world_.run_for(1s);
  EXPECT_EQ(writer->progress.flush_lsn, end_lsn);
  EXPECT_EQ(reader->get_end_lsn(), commit_lsn);
}

TEST_F(SessionTest, DelaysForwardingOnlyUntilIntervalOrSizeIsReached) {
  host_.options.stream.forward_interval = 20s;
  restart_host(host_);
  const auto writer = open_writer(stream_);
  const auto reader = open_reader(stream_, "east");
  const auto commit_and_get_forwarded_lsn = [&](size_t byte_count) {
    commit_records(stream_, *writer, byte_count);
    world_.run_for(20ms);
    return reader->get_end_lsn();
  };
  EXPECT_EQ(commit_and_get_forwarded_lsn(1000), Lsn{1000});
  EXPECT_EQ(commit_and_get_forwarded_lsn(1000), Lsn{1000});
  EXPECT_GE(commit_and_get_forwarded_lsn(400'000), Lsn{host_.options.stream.forward_bytes});
  commit_records(stream_, *writer, 1000);
  world_.run_for(21s);
  EXPECT_EQ(reader->get_end_lsn(), stream_.get_end_lsn());
}

TEST_F(SessionTest, ShardWithManyActiveStreamsSpreadsItsForwardingOverFourIntervals) {
  host_.options.stream.forward_interval = 10s;
  restart_host(host_);
  // Each of the two shards gets 40 streams.
  std::vector<TestStream*> streams = {&stream_};
  while (streams.size() < 80) {
    streams.push_back(&add_stream(fmt::format("stream-{}", streams.size()), {"east"}));
    create_stream(*streams.back(), host_);
  }
  std::vector<decltype(open_writer(stream_))> writers;
  std::vector<decltype(open_reader(stream_, "east"))> readers;
  for (TestStream* stream : streams) {
    writers.push_back(open_writer(*stream));
    readers.push_back(open_reader(*stream, "east"));
  }
  for (int round = 0; round < 2; ++round) {
    for (size_t index = 0; index < streams.size(); ++index) {
      commit_records(*streams[index], *writers[index], 1000);
    }
  }
  const auto count_current_readers = [&](Duration delay) {
    world_.run_for(delay);
    return std::ranges::count_if(
        readers, [](const auto& reader) { return reader->get_end_lsn() == Lsn{2000}; });
  };
  EXPECT_EQ(count_current_readers(9s), 0);
  EXPECT_EQ(count_current_readers(10500ms), 20);
  EXPECT_EQ(count_current_readers(21s), 80);
}

TEST_F(SessionTest, RefusesEachInvalidWriterWithItsOwnError) {
  move_stream(stream_, host_, host_);
  const auto open_with = [&](const std::function<void(OpenWriter&)>& change) {
    OpenWriter request = make_open_writer(stream_);
    change(request);
    return get_error_code(*open_writer(stream_, request));
  };
  EXPECT_EQ(open_with([](auto& open) { open.system_id = SystemId{1}; }), ErrorCode::kWrongSystemId);
  EXPECT_EQ(open_with([](auto& open) { open.term = Term{1}; }), ErrorCode::kStaleTerm);
  EXPECT_EQ(open_with([](auto& open) { open.term = Term{3}; }), ErrorCode::kUnavailable);
  EXPECT_EQ(open_with([](auto& open) { open.incarnation = {}; }), ErrorCode::kWrongIncarnation);
  EXPECT_EQ(open_with([](auto& open) { open.primary = "east"; }), ErrorCode::kNotPrimary);
  EXPECT_EQ(open_with([](auto& open) { open.stream = "other"; }), ErrorCode::kNotFound);
  EXPECT_EQ(open_with([](auto& open) { open.stream = "a\nb"; }), ErrorCode::kInvalidArgument);
  EXPECT_EQ(open_with([](auto&) {}), std::nullopt);
}

TEST_F(SessionTest, RefusesEachInvalidAppendAndKeepsTheLog) {
  const Lsn end_lsn = commit_records(stream_, *open_writer(stream_), 3000);
  const auto send = [&](const std::function<void(TestWriter&)>& misbehave) {
    const auto writer = open_writer(stream_);
    EXPECT_EQ(writer->sent_lsn, end_lsn);
    misbehave(*writer);
    return wait_for_error(*writer);
  };
  const std::string first_record = stream_.log.substr(0, 1000);
  EXPECT_EQ(send([&](auto& writer) { writer.send_append(end_lsn + 1, "x"); }), ErrorCode::kLogGap);
  EXPECT_EQ(send([&](auto& writer) { writer.send_append(Lsn{}, first_record); }),
            ErrorCode::kLogOverwrite);
  EXPECT_EQ(send([&](auto& writer) { writer.send_append(end_lsn, first_record); }),
            ErrorCode::kCorruption);
  EXPECT_EQ(send([&](auto& writer) { writer.term = Term{}; }), ErrorCode::kStaleTerm);
  EXPECT_EQ(send([&](auto& writer) { writer.commit_lsn = end_lsn + 1; }), ErrorCode::kDataLoss);
  EXPECT_EQ(send([&](auto& writer) { writer.get_channel().send(ReaderProgress{}); }),
            ErrorCode::kProtocolError);
  EXPECT_EQ(
      send([&](auto& writer) { writer.get_channel().get_connection().send_copy(first_record); }),
      ErrorCode::kProtocolError);
  EXPECT_EQ(send([&](auto& writer) { writer.is_silent = true; }), ErrorCode::kTimeout);
  expect_whole_log(stream_, *open_reader(stream_, "east"));
}

TEST_F(SessionTest, RefusesAppendPastTheCredit) {
  host_.machine.get_disk().options.latency = {1s, 1s};
  const auto writer = open_writer(stream_);
  stream_.add_records(writer->progress.limit_lsn.value + 1000);
  writer->progress.limit_lsn = kMaxLsn;
  writer->send_log();
  EXPECT_EQ(wait_for_error(*writer), ErrorCode::kLimitExceeded);
}

TEST_F(SessionTest, DropsPartialRecordWhenWriterIsReplaced) {
  const auto first = open_writer(stream_);
  const Lsn boundary_lsn = commit_records(stream_, *first, 1000);
  first->stop_lsn = boundary_lsn + 500;
  stream_.add_records(1000);
  world_.run_for(1s);
  EXPECT_EQ(first->progress.flush_lsn, boundary_lsn);

  stream_.log.resize(boundary_lsn.value);
  const auto second = open_writer(stream_);
  EXPECT_EQ(second->sent_lsn, boundary_lsn);
  EXPECT_EQ(wait_for_error(*first), ErrorCode::kUnavailable);
  const auto reader = open_reader(stream_, "east");
  commit_records(stream_, *second, 3000, 300);
  expect_whole_log(stream_, *reader);
}

TEST_F(SessionTest, ResumesAtRecordBoundaryAfterProcessRestart) {
  const auto writer = open_writer(stream_);
  const Lsn boundary_lsn = commit_records(stream_, *writer, 100'000);
  writer->stop_lsn = boundary_lsn + 500;
  stream_.add_records(1000);
  world_.run_for(1s);

  restart_host(host_);

  EXPECT_EQ(get_status(stream_, host_).flush_lsn, boundary_lsn);
  commit_records(stream_, *open_writer(stream_), 5000);
  expect_whole_log(stream_, *open_reader(stream_, "west"));
}

TEST_F(SessionTest, ConfirmsTermOnlyUntilSealed) {
  const auto writer = open_writer(stream_);
  writer->confirm_sequence = 1;
  wait_until([&] { return writer->progress.confirm_sequence == 1; });
  get_value(call(host_, Seal{stream_.configuration, Term{2}}));
  writer->confirm_sequence = 2;
  world_.run_for(1s);
  EXPECT_EQ(writer->progress.confirm_sequence, 1);
  EXPECT_EQ(get_error_code(*writer), ErrorCode::kStaleTerm);
}

TEST_F(SessionTest, HoldsWriterThatArrivesJustBeforeItsTerm) {
  const Synchronize request = make_synchronize(stream_, Term{2}, Lsn{}, {});
  activate_term(stream_, host_, request, get_value(synchronize(host_, request)).incarnation);
  TestWriter writer(loop_, host_.options.listen_address, make_open_writer(stream_), stream_.log);
  world_.run_for(50ms);
  EXPECT_FALSE(writer.is_answered());
  get_value(call(host_, ApplyConfiguration{stream_.configuration}));
  world_.run_for(5ms);
  EXPECT_TRUE(writer.is_open);
}

TEST_F(SessionTest, RefusesReaderOutsideTheHistoryOrTheLog) {
  const Lsn end_lsn = commit_records(stream_, *open_writer(stream_), 3000);
  EXPECT_EQ(get_error_code(*open_reader(stream_, "east", end_lsn, Term{9})),
            ErrorCode::kHistoryDiverged);
  EXPECT_EQ(get_error_code(*open_reader(stream_, "east", end_lsn + 1)), ErrorCode::kLogGap);
  EXPECT_EQ(get_error_code(*open_reader(stream_, "north")), ErrorCode::kNotFound);
  const auto reader = open_reader(stream_, "east");
  reader->get_channel().send(ReaderProgress{end_lsn + 1});
  EXPECT_EQ(wait_for_error(*reader), ErrorCode::kProtocolError);
  EXPECT_EQ(get_slot(stream_, host_, "east").slot.state, SlotState::kActive);
}

TEST_F(SessionTest, ReaderThatStopsReadingDelaysNobody) {
  const auto writer = open_writer(stream_);
  const auto stalled = open_reader(stream_, "east");
  const auto healthy = open_reader(stream_, "west");
  stalled->get_channel().set_reading_paused(true);
  commit_records(stream_, *writer, 12 * kMiB);
  expect_whole_log(stream_, *healthy);
  EXPECT_LT(world_.get_fabric().get_sent_bytes(host_.machine, database_machine_), 13 * kMiB);
  stalled->get_channel().set_reading_paused(false);
  expect_whole_log(stream_, *stalled);
}

TEST_F(SessionTest, ReportsSlotsToPrimaryAndReplicas) {
  const auto writer = open_writer(stream_);
  const auto reader = open_reader(stream_, "east");
  const Lsn end_lsn = commit_records(stream_, *writer, 3000);
  world_.run_for(2s);
  const std::vector<Slot> expected = {{"east", SlotState::kActive, end_lsn},
                                      {"west", SlotState::kActive, Lsn{}}};
  EXPECT_EQ(writer->slots, expected);
  EXPECT_EQ(reader->slots, expected);
}

TEST_F(SessionTest, AddsAndRemovesReplicaWithoutNewTerm) {
  const auto writer = open_writer(stream_);
  const auto west = open_reader(stream_, "west");
  const Lsn pinned_lsn = commit_records(stream_, *writer, 3000);
  stream_.configuration.replicas[1].name = "north";
  revise_stream(stream_, host_);

  EXPECT_EQ(wait_for_error(*west), ErrorCode::kNotFound);
  EXPECT_EQ(get_slot(stream_, host_, "north").slot,
            (Slot{"north", SlotState::kResyncing, pinned_lsn}));
  commit_records(stream_, *writer, 3000);
  expect_whole_log(stream_, *open_reader(stream_, "north", pinned_lsn));
  EXPECT_EQ(get_slot(stream_, host_, "north").slot.state, SlotState::kActive);
}

TEST_F(SessionTest, KeepsTheSessionsOfManyIdleStreamsAliveWithFewMessages) {
  std::vector<std::unique_ptr<TestWriter>> writers;
  for (int index = 0; index < 70; ++index) {
    TestStream& stream = add_stream(fmt::format("idle-{}", index), {"east"});
    create_stream(stream, host_);
    writers.push_back(open_writer(stream));
  }
  world_.run_for(3s);
  std::map<uint64_t, size_t> sent_bytes;
  world_.get_fabric().on_send = [&](const simulation::Socket& source, auto&, const Bytes& data) {
    if (source.machine == &host_.machine) sent_bytes[source.connection_id] += data.size();
  };
  world_.run_for(10s);
  world_.get_fabric().on_send = nullptr;
  std::string frame;
  encode_frame(frame, Acknowledge::kType, 0, Acknowledge{}, 0);
  EXPECT_EQ(sent_bytes.size(), writers.size());
  for (const auto& [connection_id, byte_count] : sent_bytes) {
    EXPECT_NEAR(static_cast<int>(byte_count / frame.size()), 20, 1);
  }
}

TEST_F(SessionTest, ReportsMetricsAndPrimarySilence) {
  auto writer = open_writer(stream_);
  commit_records(stream_, *writer, 3000);
  std::optional<Result<WitnessMetrics>> metrics;
  host_.witness->collect_metrics([&](Result<WitnessMetrics> result) { metrics = result; });
  wait_until([&] { return metrics.has_value(); });
  EXPECT_GT((*metrics)->acknowledge_latency_ns.get_count(), 0);
  EXPECT_GE((*metrics)->journals.at(0).appended_bytes, 3000);
  EXPECT_TRUE((*metrics)->status.streams.at(0).is_primary_connected);

  writer.reset();
  world_.run_for(2s);
  EXPECT_FALSE(get_status(stream_, host_).is_primary_connected);
  EXPECT_GE(get_status(stream_, host_).primary_silence, 2s);
}

TEST_F(SessionTest, LimitsTheReadsThatClosedConnectionsLeaveBehind) {
  const Lsn end_lsn = commit_records(stream_, *open_writer(stream_), 5000);
  host_.machine.get_disk().options.latency = {2s, 2s};
  const ReadLog request{"ledger", kSystemId, stream_.configuration.history, {}, end_lsn};
  for (size_t read_count = 0; read_count < Stream::kMaxPendingReadCount;) {
    RpcClient client(loop_, host_.options.listen_address);
    for (int index = 0; index < 128; ++index, ++read_count)
      client.call(request, 1h, [](const auto&) {});
    world_.run_for(50ms);
  }
  EXPECT_EQ(get_error_code(call(host_, request)), ErrorCode::kUnavailable);
  world_.run_for(10s);
  EXPECT_TRUE(call(host_, request));
}

}  // namespace
}  // namespace walwitness
