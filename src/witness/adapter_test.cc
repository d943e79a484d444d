#include "witness/adapter.h"

#include "witness/witness_testing.h"

namespace walwitness {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kSegmentBytes = 64 * kKiB;
/// A host of the default capacity has room for two such streams.
constexpr const char* kLargeSegmentMetadata = "segments of 16 MiB";

/// Has PostgreSQL's traits: it takes log from its primary without a session, all durable log is
/// committed, and readers start at a segment boundary.
class SegmentStreamAdapter final : public StreamAdapter {
 public:
  explicit SegmentStreamAdapter(AdapterStream& adapter_stream) : stream(adapter_stream) {}

  std::unique_ptr<RecordScanner> create_scanner(Lsn begin_lsn) override {
    return create_native_scanner(begin_lsn);
  }
  std::unique_ptr<LogSource> create_source(const Member& node, const std::string&) override {
    return create_native_source(stream.get_loop(), node);
  }
  void accept_session(std::unique_ptr<IncomingSession>) override { ADD_FAILURE(); }
  void handle_tick(TimePoint) override {}
  void handle_state_change() override {
    if (writer || stream.get_role() != WitnessRole::kServing) return;
    writer = get_value(stream.open_writer({.on_progress = [](const WriterProgress&) {},
                                           .on_closed = [this](const Error&) { writer.reset(); }}));
  }
  Lsn get_retained_lsn(Lsn slot_lsn) const override {
    return Lsn{slot_lsn.value / kSegmentBytes * kSegmentBytes};
  }
  uint64_t get_release_unit_bytes(const std::string& adapter_metadata) const override {
    return adapter_metadata == kLargeSegmentMetadata ? 16 * kMiB : 0;
  }
  bool is_durable_log_committed() const override { return true; }
  std::string get_unprotected_reason() const override { return "the probe is pending"; }

  AdapterStream& stream;
  std::unique_ptr<StreamWriter> writer;
  std::unique_ptr<StreamReader> reader;
};

class SegmentAdapter final : public Adapter {
 public:
  DatabaseKind get_database_kind() const override { return DatabaseKind::kPostgres; }
  Result<std::string> start_listening(AdapterHost&) override { return std::string(); }
  void stop_listening() override {}
  std::unique_ptr<StreamAdapter> create_stream_adapter(AdapterStream& stream) const override {
    auto adapter = std::make_unique<SegmentStreamAdapter>(stream);
    newest = adapter.get();
    return adapter;
  }

  mutable SegmentStreamAdapter* newest = nullptr;
};

class AdapterTest : public WitnessTest {
 protected:
  AdapterTest() {
    stream_.configuration.database = DatabaseKind::kPostgres;
    create_stream(stream_, start_adapter_host("host-a"));
    end_lsn_ = stream_.add_records(200'000);
    get_value(get_adapter().writer->append(Lsn{}, Bytes(stream_.log)));
    wait_until([&] { return get_adapter().writer->get_progress().flush_lsn == end_lsn_; });
  }

  TestHost& start_adapter_host(const std::string& name) {
    TestHost& host = add_host(name);
    host.options.adapters = {adapter_};
    return start_host(host);
  }

  SegmentStreamAdapter& get_adapter() { return *adapter_->newest; }

  Result<std::string> read_to_end(const ReaderRequest& request) {
    std::optional<Status> status;
    std::unique_ptr<StreamReader>& reader = get_adapter().reader;
    get_adapter().stream.open_reader(request, [&](Result<std::unique_ptr<StreamReader>> opened) {
      status = opened ? Status() : Status(make_error(opened.error()));
      if (!opened) return;
      reader = std::move(*opened);
      reader->set_handlers({.on_readable = [] {}, .on_closed = [](const Error&) {}});
    });
    wait_until([&] { return status.has_value(); });
    RETURN_IF_ERROR(*status);
    std::vector<Bytes> parts;
    poll_until(
        [&] { return reader->take_log(kMiB, parts) == 0 && reader->get_next_lsn() == end_lsn_; });
    std::string log;
    for (const Bytes& part : parts) log += part.view();
    return log;
  }

  void advance_slot_to_end() {
    EXPECT_TRUE(get_value(read_to_end({"east", Lsn{}, false})) == stream_.log);
    get_adapter().reader->report_flush_lsn(end_lsn_);
    world_.run_for(2s);
  }

  std::shared_ptr<SegmentAdapter> adapter_ = std::make_shared<SegmentAdapter>();
  TestStream& stream_ = add_stream("ledger", {"east"});
  Lsn end_lsn_;
  const Lsn segment_lsn_{3 * kSegmentBytes};
};

TEST_F(AdapterTest, KeepsMarginAndDoesNotBreakSlotForOneRequestBelowIt) {
  advance_slot_to_end();
  EXPECT_EQ(get_adapter().stream.get_start_lsn(), segment_lsn_);
  EXPECT_EQ(get_error_code(read_to_end({"east", Lsn{}, false})), ErrorCode::kLogNotRetained);
  EXPECT_EQ(get_error_code(read_to_end({"", Lsn{}})), ErrorCode::kLogNotRetained);
  EXPECT_EQ(get_value(read_to_end({"", segment_lsn_})), stream_.log.substr(segment_lsn_.value));
  EXPECT_EQ(get_slot(stream_, hosts_[0], "east").slot,
            (Slot{"east", SlotState::kActive, end_lsn_}));
}

TEST_F(AdapterTest, BackfillsMarginOnNewWitness) {
  advance_slot_to_end();
  move_stream(stream_, hosts_[0], start_adapter_host("host-b"));
  EXPECT_EQ(get_value(read_to_end({"east", segment_lsn_, false})),
            stream_.log.substr(segment_lsn_.value));
}

// A slot whose position no member knew starts at the oldest log, far below its replica.
TEST_F(AdapterTest, BackfillsAtReaderBeforeLogBelowIt) {
  TestHost& target = start_adapter_host("host-b");
  get_value(call(hosts_[0], Seal{stream_.configuration, Term{2}}));
  world_.get_fabric().partition(hosts_[0].machine, target.machine);
  stream_.start_lsn = segment_lsn_;
  auto request =
      make_synchronize(stream_, Term{2}, end_lsn_, {{"east", SlotState::kResyncing, Lsn{}}});
  request.start_lsn = end_lsn_;
  start_term(stream_, target, request);
  EXPECT_EQ(get_value(read_to_end({"east", segment_lsn_, false})),
            stream_.log.substr(segment_lsn_.value));

  get_adapter().reader->report_flush_lsn(end_lsn_);
  poll_until([&] { return !get_status(stream_, target).is_backfilling; });
  EXPECT_EQ(get_slot(stream_, target, "east").slot, (Slot{"east", SlotState::kActive, end_lsn_}));
}

TEST_F(AdapterTest, RecoversMetadataAndCommitsDurableLog) {
  std::optional<Status> saved;
  get_adapter().stream.put_adapter_metadata("timeline 2", [&](Status status) { saved = status; });
  wait_until([&] { return saved.has_value(); });
  restart_host(hosts_[0]);
  const StreamStatus status = get_status(stream_, hosts_[0]);
  EXPECT_EQ(status.commit_lsn, end_lsn_);
  EXPECT_EQ(status.unprotected_reason, "the probe is pending");
  EXPECT_EQ(get_adapter().stream.get_adapter_metadata(), "timeline 2");
}

TEST_F(AdapterTest, SealStopsWriterAndNativeSessionsAreRefused) {
  EXPECT_EQ(get_error_code(*open_writer(stream_)), ErrorCode::kNotFound);
  get_value(call(hosts_[0], Seal{stream_.configuration, Term{2}}));
  EXPECT_EQ(get_adapter().writer, nullptr);
}

TEST_F(AdapterTest, RefusesToStartWithoutAdapterOfStoredStream) {
  hosts_[0].process->crash();
  hosts_[0].options.adapters.clear();
  launch_host(hosts_[0]);
  wait_until([&] { return hosts_[0].start_status.has_value(); });
  EXPECT_EQ(get_error_code(*hosts_[0].start_status), ErrorCode::kInvalidArgument);
}

class SpaceReservationTest : public AdapterTest {
 protected:
  SpaceReservationTest() {
    for (TestStream* stream : {&first_, &second_, &third_})
      stream->configuration.database = DatabaseKind::kPostgres;
    for (TestStream* stream : {&first_, &second_})
      start_term(*stream, hosts_[0], make_request(*stream));
  }

  Synchronize make_request(const TestStream& stream) {
    Synchronize request =
        make_synchronize(stream, Term{stream.configuration.term.value + 1}, {}, {});
    request.adapter_metadata = kLargeSegmentMetadata;
    return request;
  }

  TestStream& first_ = add_stream("first", {});
  TestStream& second_ = add_stream("second", {});
  TestStream& third_ = add_stream("third", {});
};

TEST_F(SpaceReservationTest, RefusesAStreamUntilAnotherHasLeft) {
  for (const bool has_restarted : {false, true}) {
    if (has_restarted) restart_host(hosts_[0]);
    const Result<SynchronizeResponse> response = synchronize(hosts_[0], make_request(third_));
    ASSERT_EQ(get_error_code(response), ErrorCode::kNoSpace);
    EXPECT_THAT(response.error().message, testing::HasSubstr("raise --capacity"));
  }
  EXPECT_THAT(get_status(first_, hosts_[0]).unprotected_reason,
              testing::Not(testing::HasSubstr("journal")));
  move_stream(first_, hosts_[0], start_adapter_host("host-b"));
  world_.run_for(1s);
  EXPECT_TRUE(synchronize(hosts_[0], make_request(third_)));
}

TEST_F(SpaceReservationTest, RefusesAStreamThatLearnsItsSegmentSizeFromThePrimary) {
  create_stream(third_, hosts_[0]);
  std::optional<Status> saved;
  get_adapter().stream.put_adapter_metadata(kLargeSegmentMetadata,
                                            [&](Status status) { saved = status; });
  wait_until([&] { return saved.has_value(); });
  EXPECT_EQ(get_error_code(*saved), ErrorCode::kNoSpace);
}

TEST_F(SpaceReservationTest, KeepsAndReportsItsStreamsAfterTheCapacityHasShrunk) {
  hosts_[0].options.journal.capacity_bytes = 32 * kMiB;
  restart_host(hosts_[0]);
  get_value(call(hosts_[0], Seal{first_.configuration, Term{2}}));
  start_term(first_, hosts_[0], make_request(first_));
  const StreamStatus status = get_status(first_, hosts_[0]);
  EXPECT_EQ(status.role, WitnessRole::kServing);
  EXPECT_THAT(status.unprotected_reason, testing::HasSubstr("the journal is too small"));
}

}  // namespace
}  // namespace walwitness
