#pragma once

#include <gmock/gmock.h>

#include "client/witness_session.h"
#include "replication/record_format.h"
#include "tests/environment/world.h"

namespace walwitness {

/// A store whose appends become durable only while `is_stalled` is false.
class StallableLogStore final : public LogStore {
 public:
  explicit StallableLogStore(EventLoop& loop) : durable_log_(create_memory_log_store(loop)) {}

  void set_stalled(bool is_stalled) {
    is_stalled_ = is_stalled;
    if (is_stalled) return;
    for (const auto& [data, marks] : std::exchange(appends_, {})) durable_log_->append(data, marks);
  }

  void set_handlers(Handlers handlers) override { durable_log_->set_handlers(std::move(handlers)); }
  const LogPositions& get_positions() const override {
    positions_ = durable_log_->get_positions();
    for (const auto& append : appends_) positions_.write_lsn += append.first.size();
    return positions_;
  }
  void append(Bytes data, AppendMarks marks) override {
    appends_.emplace_back(std::move(data), marks);
    set_stalled(is_stalled_);
  }
  void truncate(Lsn end_lsn) override {
    appends_.clear();
    durable_log_->truncate(end_lsn);
  }
  void reset(Lsn start_lsn) override { durable_log_->reset(start_lsn); }
  void release(Lsn start_lsn) override { durable_log_->release(start_lsn); }
  void put_metadata(std::string metadata) override { durable_log_->put_metadata(metadata); }
  const std::string& get_metadata() const override { return durable_log_->get_metadata(); }
  void flush(Callback<void> on_done) override { durable_log_->flush(std::move(on_done)); }
  void read(Lsn begin_lsn, size_t max_bytes, Callback<Bytes> on_done) override {
    durable_log_->read(begin_lsn, max_bytes, std::move(on_done));
  }

 private:
  std::unique_ptr<LogStore> durable_log_;
  std::vector<std::pair<Bytes, AppendMarks>> appends_;
  mutable LogPositions positions_;
  bool is_stalled_ = false;
};

/// A witness that records what it receives and sends what the test says.
class ScriptedWitness {
 public:
  ScriptedWitness(simulation::World& world, const std::string& name)
      : simulation_(world), witness_loop_(world.add_machine(name).start_process().get_loop()) {
    listener_ = witness_loop_.get_network()
                    .listen(name + ":1", std::bind_front(&ScriptedWitness::accept_connection, this))
                    .value();
  }

  /// Runs until the next session has sent its open request.
  void wait_for_open_request() {
    ASSERT_TRUE(
        simulation_.run_until([&] { return open_request_count_ > answered_request_count_; }));
    answered_request_count_ = open_request_count_;
  }
  template <typename Response>
  void accept_session(const Response& response) {
    wait_for_open_request();
    channel_->send_response(WitnessSession::kOpenRequestId, Result<Response>(response));
    run_briefly();
  }
  void refuse_session(ErrorCode code) {
    wait_for_open_request();
    channel_->send_error({code, "refused"}, WitnessSession::kOpenRequestId);
  }
  template <typename Message>
  void send_message(const Message& message, std::string payload = {}) {
    channel_->send_with_payload(message, std::array{Bytes(std::move(payload))});
    run_briefly();
  }
  template <typename Message>
  Message get_last_message() {
    return decode_struct<Message>(last_bodies_.at(Message::kType)).value();
  }
  /// Runs for longer than a round trip and for less than kKeepaliveInterval.
  void run_briefly() { simulation_.run_for(std::chrono::milliseconds(20)); }

  std::unique_ptr<Channel> channel_;
  size_t open_request_count_ = 0;
  /// Both cover the current connection.
  size_t frame_count_ = 0;
  std::string received_payload_;

 private:
  void accept_connection(std::unique_ptr<Connection> connection) {
    frame_count_ = 0;
    received_payload_.clear();
    channel_ = std::make_unique<Channel>(witness_loop_, std::move(connection));
    channel_->set_handlers({.on_frame =
                                [this](const Frame& frame) {
                                  open_request_count_ += frame.request_id != 0;
                                  frame_count_ += frame.payload_offset == 0;
                                  last_bodies_[frame.type] = frame.body;
                                  received_payload_ += frame.payload.view();
                                },
                            .on_closed = [](const Error&) {}});
  }

  simulation::World& simulation_;
  EventLoop& witness_loop_;
  std::unique_ptr<Listener> listener_;
  size_t answered_request_count_ = 0;
  std::map<MessageType, std::string> last_bodies_;
};

struct WorldOwner {
  simulation::World world_;
};

/// A client's machine and one witness.
class SessionTest : public testing::Test, protected WorldOwner, protected ScriptedWitness {
 protected:
  SessionTest() : ScriptedWitness(world_, "witness") {}

  static std::string encode_records(Lsn begin_lsn, const std::vector<std::string>& payloads) {
    std::string log;
    for (const std::string& payload : payloads) {
      const size_t offset = log.size();
      log.resize(offset + get_max_record_size(payload.size()));
      encode_log_record(begin_lsn + offset, payload, Compression::kNone, log.data() + offset);
    }
    return log;
  }

  EventLoop& loop_ = world_.add_machine("client").start_process().get_loop();
  const Configuration configuration_{.stream = "stream",
                                     .system_id = SystemId{7},
                                     .term = Term{1},
                                     .primary = {"primary", "", Incarnation{9}},
                                     .witness = {"witness", "witness:1"},
                                     .history = {{Term{1}, Lsn{}}}};
  StallableLogStore log_{loop_};
};

}  // namespace walwitness
