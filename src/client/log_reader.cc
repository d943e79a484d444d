#include "walwitness/log_reader.h"

#include "base/check.h"
#include "client/log_receiver.h"

namespace walwitness {
namespace {

class NativeLogReader final : public LogReader {
 public:
  NativeLogReader(EventLoop& loop, const Configuration& configuration,
                  const std::string& replica_name, LogStore& log, Lsn applied_lsn,
                  Handlers handlers)
      : loop_(loop),
        handlers_(std::move(handlers)),
        applied_lsn_(applied_lsn),
        log_(log, 3 * LogReceiver::kWindowBytes,
             {.on_flushed = [this] { handle_flush(); },
              .on_failed = [this](const Error& error) { stop(error); }}) {
    applier_.emplace(
        loop, log_, applied_lsn,
        LogApplier::Handlers{
            .on_record =
                [this, on_record = handlers_.on_record](Lsn position, std::string_view payload) {
                  on_record(std::max(position, get_applied_lsn()), payload);
                },
            .on_progress = [this] { receiver_->handle_progress(); },
            .on_failed = [this](const Error& error) { stop(error); }});
    applier_->advance_commit_lsn(
        std::max(log.get_positions().commit_lsn, configuration.history.back().start_lsn));
    receiver_.emplace(
        loop, configuration, replica_name, Incarnation{}, log_, *applier_,
        LogReceiver::Handlers{
            .on_connected = [this](Lsn lsn) { defer_handler(handlers_.on_connected, lsn); },
            .on_slots = [this](const auto& slots) { defer_handler(handlers_.on_slots, slots); },
            .on_stopped = [this](const Error& error) { stop(error); }});
  }

  Lsn get_applied_lsn() const override {
    return applier_ ? applier_->get_applied_lsn() : applied_lsn_;
  }

  void set_configuration(const Configuration& configuration) override {
    if (receiver_) receiver_->set_configuration(configuration);
  }

 private:
  /// The receiver must not be destroyed by its handlers, but the reader may be.
  template <typename Handler, typename Argument>
  void defer_handler(const Handler& handler, const Argument& argument) {
    if (handler) loop_.defer(lifetime_.guard([handler, argument] { handler(argument); }));
  }

  void handle_flush() {
    if (!receiver_) return;
    applier_->schedule_delivery();
    receiver_->handle_progress();
  }

  void stop(const Error& error) {
    if (!receiver_) return;
    applied_lsn_ = get_applied_lsn();
    defer_handler(handlers_.on_stopped, error);
    receiver_.reset();
    applier_.reset();
  }

  EventLoop& loop_;
  const Handlers handlers_;
  /// Current only after the reader has stopped.
  Lsn applied_lsn_;
  CachedLogStore log_;
  std::optional<LogApplier> applier_;
  std::optional<LogReceiver> receiver_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<LogReader> create_log_reader(EventLoop& loop, const Configuration& configuration,
                                             const std::string& replica_name, LogStore& log,
                                             Lsn applied_lsn, LogReader::Handlers handlers) {
  CHECK(!configuration.history.empty(), "stream {} has no active term", configuration.stream);
  return std::make_unique<NativeLogReader>(loop, configuration, replica_name, log, applied_lsn,
                                           std::move(handlers));
}

}  // namespace walwitness
