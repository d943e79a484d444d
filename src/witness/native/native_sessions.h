#pragma once

#include <memory>
#include <vector>

#include "protocol/channel.h"
#include "witness/adapter.h"
#include "witness/commit/payload_packer.h"
#include "witness/native/replica_verifier.h"

namespace walwitness {

/// What the writer and reader sessions of the native protocol share. Every method except the
/// constructor may invoke `on_ended`, which must destroy the session.
class NativeSession {
 public:
  NativeSession(AdapterStream& stream, std::unique_ptr<Channel> channel, uint32_t request_id,
                Task on_ended);
  virtual ~NativeSession() = default;

  /// Answers the request that opened the session.
  virtual void open() = 0;
  void handle_tick(TimePoint now);
  void handle_slots_change();
  virtual void handle_state_change() {}

 protected:
  /// Answers the request, and starts to receive.
  template <typename Response>
  void accept_request(const Response& response) {
    channel_->send_response<Response>(std::exchange(request_id_, 0), response);
    start_receiving();
  }
  /// Sends `error` to the peer and destroys this object.
  void end(const Error& error);
  /// Returns false while the peer does not read what was sent.
  bool can_send() const;

  AdapterStream& stream_;
  std::unique_ptr<Channel> channel_;

 private:
  virtual Status handle_frame(const Frame& frame) = 0;
  /// Called on every tick.
  virtual void send_keepalive() = 0;
  /// Sends what is due and was held back by can_send.
  virtual void send_pending() = 0;
  void start_receiving();
  void send_slot_report();

  /// 0 once the request is answered.
  uint32_t request_id_;
  Task on_ended_;
  TimePoint receive_time_;
  bool has_received_ = false;
  bool is_slot_report_due_ = true;
};

class NativeWriterSession final : public NativeSession {
 public:
  NativeWriterSession(AdapterStream& stream, std::unique_ptr<Channel> channel, uint32_t request_id,
                      Task on_ended, Lsn start_lsn)
      : NativeSession(stream, std::move(channel), request_id, std::move(on_ended)),
        start_lsn_(start_lsn) {}
  void open() override;

 private:
  Status handle_frame(const Frame& frame) override;
  void send_keepalive() override;
  void send_pending() override;
  void request_acknowledge();
  Acknowledge make_acknowledge() const;

  /// See OpenWriter::start_lsn.
  const Lsn start_lsn_;
  std::unique_ptr<StreamWriter> writer_;
  PayloadPacker packer_;
  Term term_;
  uint64_t confirm_sequence_ = 0;
  bool is_acknowledge_due_ = false;
  bool is_round_trip_due_ = false;
  Lsn sent_cap_lsn_;
  Duration idle_duration_{};
};

class NativeReaderSession final : public NativeSession {
 public:
  NativeReaderSession(AdapterStream& stream, std::unique_ptr<Channel> channel, uint32_t request_id,
                      Task on_ended, ReaderRequest request)
      : NativeSession(stream, std::move(channel), request_id, std::move(on_ended)),
        request_(std::move(request)),
        address_(get_replica_address(stream.get_configuration(), request_.replica)) {}
  void open() override;
  void handle_state_change() override;

 private:
  Status handle_frame(const Frame& frame) override;
  void send_keepalive() override;
  void send_pending() override;

  void send_available_log();
  void send_log_data(Lsn begin_lsn);

  ReaderRequest request_;
  /// The replica's address when the session was opened.
  const std::string address_;
  std::unique_ptr<StreamReader> reader_;
  std::vector<Bytes> parts_;
  Lsn sent_commit_lsn_;
  /// The log that precedes the session counts as held back.
  bool is_held_back_ = true;
  /// Time since the last LogData, in whole ticks.
  Duration idle_duration_{};
  Lifetime lifetime_;
};

}  // namespace walwitness
