#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "base/check.h"
#include "base/logging.h"
#include "io/loop_testing.h"
#include "protocol/rpc_client.h"
#include "protocol/rpc_server.h"
#include "registry/schema.h"
#include "replication/log_source.h"
#include "replication/record_format.h"
#include "tests/environment/world.h"
#include "witness/session_testing.h"
#include "witness/witness.h"

namespace walwitness {

inline void PrintTo(const Error& error, std::ostream* output) {
  *output << fmt::format("{}", error);
}
inline void PrintTo(ErrorCode code, std::ostream* output) {
  *output << get_error_name(code);
}
template <typename Tag>
void PrintTo(TaggedInteger<Tag> integer, std::ostream* output) {
  *output << integer.value;
}

inline std::optional<ErrorCode> get_error_code(const TestSession& session) {
  return session.error ? std::optional(session.error->code) : std::nullopt;
}

struct TestHost {
  simulation::Machine& machine;
  WitnessOptions options;
  simulation::Process* process = nullptr;
  Witness* witness = nullptr;
  std::optional<Status> start_status;
};

/// One stream, with its configuration and the primary's copy of its log.
struct TestStream {
  /// Appends records of `record_bytes` each, about `total_bytes` together. Returns the end.
  Lsn add_records(size_t total_bytes, size_t record_bytes = 1000) {
    for (size_t added = 0; added < total_bytes; added += record_bytes) {
      std::string payload(record_bytes - sizeof(RecordHeader), '\0');
      simulation::Random random(log.size());
      for (char& byte : payload) byte = static_cast<char>(random.generate());
      const Lsn begin_lsn = get_end_lsn();
      log.resize(log.size() + record_bytes);
      encode_log_record(begin_lsn, payload, Compression::kNone, log.data() + begin_lsn.value);
    }
    return get_end_lsn();
  }
  Lsn get_end_lsn() const { return Lsn{log.size()}; }

  Configuration configuration;
  std::string log;
  /// The primary answers ReadLog from here.
  Lsn start_lsn;
};

/// Runs witnesses on simulated machines, and acts as their controller and database nodes.
class WitnessTest : public testing::Test {
 protected:
  static constexpr SystemId kSystemId{77};

  WitnessTest() {
    set_log_level(std::getenv("WALWITNESS_TEST_LOG") ? LogLevel::kDebug : LogLevel::kOff);
    const auto read_primary_log = [this](const Identity&, const ReadLog& request,
                                         const Callback<ReadLogResponse>& reply) {
      const TestStream& stream = streams_.at(request.stream);
      if (request.begin_lsn < stream.start_lsn || request.end_lsn > stream.get_end_lsn()) {
        return reply(make_error(ErrorCode::kLogNotRetained, "not retained by the primary"));
      }
      reply(ReadLogResponse{
          stream.log.substr(request.begin_lsn.value, request.end_lsn - request.begin_lsn)});
    };
    database_server_.add_request_handler<ReadLog>(read_primary_log);
    replica_server_.add_request_handler<ReadLog>(read_primary_log);
    CHECK(database_server_.listen("database:7000") && replica_server_.listen("replicas:7000"),
          "cannot listen");
  }

  TestHost& add_host(const std::string& name, uint64_t capacity_bytes = 64 * kMiB) {
    return hosts_.emplace_back(
        TestHost{world_.add_machine(name),
                 {.name = name,
                  .listen_address = name + ":7000",
                  .data_directories = {"/data"},
                  .runtime_directory = "/dev/shm/walwitness",
                  .journal = {.capacity_bytes = capacity_bytes, .spare_bytes = kMiB}}});
  }

  void launch_host(TestHost& host) {
    simulation::Process& process = *(host.process = &host.machine.start_process());
    WitnessLoops loops{&process.get_loop(0), {&process.get_loop(1), &process.get_loop(2)}};
    for (size_t index = 0; index < host.options.data_directories.size(); ++index) {
      loops.devices.push_back(&process.add_loop());
    }
    loops.forwarders = {&process.add_loop()};
    host.start_status.reset();
    host.witness = &process.own(get_value(
        create_witness(loops, has_registry_ ? &process.get_registry() : nullptr, host.options,
                       [&host](const Status& status) { host.start_status = status; })));
  }

  TestHost& start_host(TestHost& host) {
    launch_host(host);
    wait_until([&] { return host.start_status.has_value(); });
    CHECK(host.start_status->has_value(), "{}", host.start_status->error());
    return host;
  }

  void restart_host(TestHost& host) {
    host.process->crash();
    start_host(host);
  }

  void wait_until(const std::function<bool()>& condition,
                  Duration timeout = std::chrono::seconds(60)) {
    if (!world_.run_until(condition, timeout)) throw std::runtime_error("wait_until timed out");
  }

  /// For conditions that send requests.
  void poll_until(const std::function<bool()>& condition) {
    for (int attempt = 0; !condition(); ++attempt) {
      if (attempt == 1200) throw std::runtime_error("poll_until timed out");
      world_.run_for(std::chrono::milliseconds(50));
    }
  }

  template <typename Request>
  Result<typename Request::Response> call(const TestHost& host, const Request& request) {
    std::optional<Result<typename Request::Response>> response;
    RpcClient client(loop_, host.options.listen_address);
    client.call(request, std::chrono::seconds(30), [&](auto result) { response = result; });
    wait_until([&] { return response.has_value(); });
    return *response;
  }

  Result<SynchronizeResponse> synchronize(const TestHost& host, const Synchronize& request) {
    while (true) {
      Result<SynchronizeResponse> response = call(host, request);
      if (!response || response->is_complete) return response;
    }
  }

  TestStream& add_stream(const std::string& name, const std::vector<std::string>& replicas) {
    TestStream& stream = streams_[name] = {{.stream = name,
                                            .system_id = kSystemId,
                                            .primary = {"primary", "database:7000", Incarnation{5}},
                                            .require_replica = !replicas.empty()}};
    for (const std::string& replica : replicas) {
      stream.configuration.replicas.push_back({replica, "replicas:7000"});
    }
    return stream;
  }

  /// Returns the request that makes a witness take over at `end_lsn` with `slots`.
  Synchronize make_synchronize(const TestStream& stream, Term term, Lsn end_lsn,
                               const std::vector<Slot>& slots) {
    const Configuration& base = stream.configuration;
    Synchronize request{.base = base, .term = term, .end_lsn = end_lsn, .slots = slots};
    request.start_lsn = slots.empty() ? end_lsn : Lsn{};
    for (const Slot& slot : slots) request.start_lsn = std::max(request.start_lsn, slot.flush_lsn);
    if (base.term != Term{}) request.witness_sources = {base.witness};
    request.database_sources = {base.primary};
    return request;
  }

  /// Makes the term of a completed `request` the stream's configuration, without announcing it.
  void activate_term(TestStream& stream, const TestHost& host, const Synchronize& request,
                     Incarnation incarnation) {
    Configuration& next = stream.configuration;
    if (next.term != Term{} && next.witness.name != host.options.name) {
      next.previous_witnesses.insert(next.previous_witnesses.begin(), next.witness);
    }
    next.term = request.term;
    next.history = extend_history(next.history, {request.term, request.end_lsn});
    next.witness = {host.options.name, host.options.listen_address, incarnation};
    stream.log.resize(request.end_lsn.value);
  }

  void start_term(TestStream& stream, const TestHost& host, const Synchronize& request) {
    activate_term(stream, host, request, get_value(synchronize(host, request)).incarnation);
    get_value(call(host, ApplyConfiguration{stream.configuration}));
  }

  /// Creates the stream on `host`, with an active slot per replica.
  void create_stream(TestStream& stream, const TestHost& host, Term term = Term{1}) {
    std::vector<Slot> slots;
    slots.reserve(stream.configuration.replicas.size());
    for (const Member& replica : stream.configuration.replicas) {
      slots.push_back({replica.name, SlotState::kActive, stream.get_end_lsn()});
    }
    start_term(stream, host, make_synchronize(stream, term, stream.get_end_lsn(), slots));
  }

  void move_stream(TestStream& stream, const TestHost& source, const TestHost& target) {
    const Term term{stream.configuration.term.value + 1};
    const SealResponse seal = get_value(call(source, Seal{stream.configuration, term}));
    start_term(stream, target, make_synchronize(stream, term, seal.flush_lsn, seal.slots));
    get_value(call(source, ApplyConfiguration{stream.configuration}));
  }

  void revise_stream(TestStream& stream, const TestHost& host) {
    ++stream.configuration.revision;
    get_value(call(host, ApplyConfiguration{stream.configuration}));
  }

  void publish_record(const StreamRecord& record) {
    get_value(world_.get_registry_server().write(
        {kStreamKeyPrefix + record.active.stream, encode_record(record)}));
  }

  static OpenWriter make_open_writer(const TestStream& stream) {
    const Configuration& active = stream.configuration;
    return {active.stream, active.system_id, active.term, active.primary.name,
            active.primary.incarnation};
  }

  std::unique_ptr<TestWriter> open_writer(const TestStream& stream,
                                          const std::optional<OpenWriter>& request = {}) {
    auto writer =
        std::make_unique<TestWriter>(loop_, stream.configuration.witness.address,
                                     request.value_or(make_open_writer(stream)), stream.log);
    wait_until([&] { return writer->is_answered(); });
    return writer;
  }

  std::unique_ptr<TestReader> open_reader(const TestStream& stream, const std::string& replica,
                                          Lsn lsn = {}, std::optional<Term> position_term = {}) {
    const Configuration& active = stream.configuration;
    LogPosition position = get_log_position(active.history, lsn);
    position.term = position_term.value_or(position.term);
    auto reader = std::make_unique<TestReader>(
        loop_, active.witness.address,
        OpenReader{active.stream, active.system_id, active.term, replica, position});
    wait_until([&] { return reader->is_answered(); });
    return reader;
  }

  /// Appends about `total_bytes` and waits until the witness knows that they are committed.
  Lsn commit_records(TestStream& stream, TestWriter& writer, size_t total_bytes,
                     size_t record_bytes = 1000) {
    const Lsn end_lsn = stream.add_records(total_bytes, record_bytes);
    writer.send_log();
    wait_until([&] { return writer.commit_lsn == end_lsn; });
    world_.run_for(std::chrono::milliseconds(2));
    return end_lsn;
  }

  void expect_whole_log(const TestStream& stream, const TestReader& reader) {
    wait_until([&] { return reader.error || reader.get_end_lsn() >= stream.get_end_lsn(); });
    EXPECT_EQ(reader.error, std::nullopt);
    EXPECT_FALSE(reader.has_seen_gap);
    EXPECT_TRUE(reader.received == stream.log.substr(reader.start_lsn.value));
  }

  Result<BeginResyncResponse> begin_resync(const TestStream& stream, const TestHost& host,
                                           const std::string& replica) {
    const Configuration& active = stream.configuration;
    return call(host, BeginResync{active.stream, active.system_id, active.term, replica});
  }

  Result<ReadLogResponse> read_log(const TestStream& stream, const TestHost& host, Lsn begin_lsn,
                                   Lsn end_lsn) {
    const Configuration& active = stream.configuration;
    return call(host, ReadLog{active.stream, active.system_id, active.history, begin_lsn, end_lsn});
  }

  bool is_listed(const TestStream& stream, const TestHost& host) {
    return !get_value(call(host, GetHostStatus{stream.configuration.stream})).streams.empty();
  }

  StreamStatus get_status(const TestStream& stream, const TestHost& host) {
    return get_value(call(host, GetHostStatus{stream.configuration.stream})).streams.at(0);
  }

  SlotStatus get_slot(const TestStream& stream, const TestHost& host, const std::string& replica) {
    for (const SlotStatus& entry : get_status(stream, host).slots) {
      if (entry.slot.replica == replica) return entry;
    }
    throw std::runtime_error("no slot of " + replica);
  }

  simulation::World world_;
  simulation::Machine& database_machine_ = world_.add_machine("database");
  EventLoop& loop_ = database_machine_.start_process().get_loop();
  RpcServer database_server_{loop_};
  RpcServer replica_server_{world_.add_machine("replicas").start_process().get_loop()};
  bool has_registry_ = false;
  std::deque<TestHost> hosts_;
  std::map<std::string, TestStream> streams_;
};

}  // namespace walwitness
