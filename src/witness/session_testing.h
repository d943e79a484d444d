#pragma once

#include <algorithm>
#include <optional>
#include <string>

#include "protocol/channel.h"

/// Minimal peers of the native protocol, which tests can make misbehave.
namespace walwitness {

/// Opens a session and sends a message every kKeepaliveInterval.
class TestSession {
 public:
  virtual ~TestSession() = default;

  bool is_answered() const { return is_open || error; }
  Channel& get_channel() { return channel_; }

  bool is_open = false;
  /// Suppresses keepalives and progress reports.
  bool is_silent = false;
  std::optional<Error> error;
  std::vector<Slot> slots;

 protected:
  template <typename Request>
  TestSession(EventLoop& loop, const std::string& address, const Request& request)
      : channel_(loop, loop.get_network().connect(address)), timer_(loop.create_timer([this] {
          timer_->start(kKeepaliveInterval);
          if (is_open && !is_silent) send_keepalive();
        })) {
    channel_.set_handlers({.on_frame = [this](const Frame& frame) { dispatch_frame(frame); },
                           .on_closed =
                               [this](const Error& cause) {
                                 is_open = false;
                                 if (!error) error = cause;
                               }});
    channel_.send(request, 1);
    timer_->start(kKeepaliveInterval);
  }

  Channel channel_;

 private:
  virtual void handle_frame(const Frame& frame) = 0;
  virtual void send_keepalive() = 0;

  void dispatch_frame(const Frame& frame) {
    if (frame.type == MessageType::kError) {
      error = *decode_struct<Error>(frame.body);
    } else if (frame.type == MessageType::kSlotReport) {
      slots = decode_struct<SlotReport>(frame.body)->slots;
    } else {
      is_open = true;
      handle_frame(frame);
    }
  }

  std::unique_ptr<Timer> timer_;
};

/// Sends `log`, which starts at LSN 0, as far as the credit allows.
class TestWriter final : public TestSession {
 public:
  TestWriter(EventLoop& loop, const std::string& address, const OpenWriter& request,
             const std::string& log)
      : TestSession(loop, address, request), term(request.term), log_(log) {}

  void send_log() {
    const Lsn end_lsn = std::min({Lsn{log_.size()}, progress.limit_lsn, stop_lsn});
    while (is_open && sent_lsn < end_lsn) {
      const size_t size = std::min(end_lsn - sent_lsn, kMiB);
      send_append(sent_lsn, log_.substr(sent_lsn.value, size));
      sent_lsn += size;
    }
  }

  void send_append(Lsn begin_lsn, std::string data) {
    const Bytes payload(std::move(data));
    channel_.send_with_payload(Append{term, begin_lsn, commit_lsn, confirm_sequence},
                               {&payload, 1});
  }

  Term term;
  Lsn sent_lsn;
  /// No log is sent past this position.
  Lsn stop_lsn = kMaxLsn;
  /// If set, commit_lsn follows the acknowledgements.
  bool is_committing = true;
  Lsn commit_lsn;
  uint64_t confirm_sequence = 0;
  Acknowledge progress;

 private:
  void handle_frame(const Frame& frame) override {
    if (frame.type == MessageType::kResponse) {
      const OpenWriterResponse response = *decode_struct<OpenWriterResponse>(frame.body);
      sent_lsn = response.write_lsn;
      progress = response.progress;
    } else {
      progress = *decode_struct<Acknowledge>(frame.body);
    }
    if (is_committing && progress.flush_lsn > commit_lsn) {
      commit_lsn = progress.flush_lsn;
      send_keepalive();
    }
    send_log();
  }

  void send_keepalive() override { send_append(sent_lsn, {}); }

  const std::string& log_;
};

/// Collects the forwarded log, and reports it as durable whenever it ends at a commit_lsn.
class TestReader final : public TestSession {
 public:
  TestReader(EventLoop& loop, const std::string& address, const OpenReader& request)
      : TestSession(loop, address, request),
        start_lsn(request.position.lsn),
        flush_lsn_(start_lsn) {}

  Lsn get_end_lsn() const { return start_lsn + received.size(); }

  Lsn start_lsn;
  std::string received;
  bool has_seen_gap = false;
  /// If false, the reader stays connected without reporting progress.
  bool is_reporting = true;

 private:
  void handle_frame(const Frame& frame) override {
    if (frame.type != MessageType::kLogData) return;
    const LogData data = *decode_struct<LogData>(frame.body);
    has_seen_gap |= data.begin_lsn + frame.payload_offset != get_end_lsn();
    received += frame.payload.view();
    if (is_reporting && get_end_lsn() == data.commit_lsn && flush_lsn_ < data.commit_lsn) {
      flush_lsn_ = data.commit_lsn;
      send_keepalive();
    }
  }

  void send_keepalive() override { channel_.send(ReaderProgress{flush_lsn_}); }

  Lsn flush_lsn_;
};

}  // namespace walwitness
