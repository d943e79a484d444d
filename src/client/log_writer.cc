#include "walwitness/log_writer.h"

#include <algorithm>
#include <deque>
#include <list>

#include "base/check.h"
#include "base/logging.h"
#include "client/witness_link.h"

namespace walwitness {
namespace {

/// How long a new commit_lsn waits for an Append with records before it is sent alone.
constexpr Duration kCommitNoticeDelay = std::chrono::milliseconds(1);

/// While log is in flight, records are gathered for this long, since a send and its receipt cost
/// more than several commits, and the witness's lane is writing anyway. See journal/lanes.md.
constexpr Duration kSendInterval = std::chrono::microseconds(150);

/// Events only update positions. One deferred task per loop iteration then invokes the handlers
/// and submits the new records, so that they share a local write and a frame.
class NativeLogWriter final : public LogWriter {
 public:
  NativeLogWriter(EventLoop& loop, const Configuration& configuration, LogStore& log,
                  const LogWriterOptions& options, Handlers handlers)
      : loop_(loop),
        log_(log),
        options_(options),
        handlers_(std::make_shared<Handlers>(std::move(handlers))),
        term_(configuration.term),
        outgoing_(configuration.history.back().start_lsn),
        commit_timer_(loop.create_timer([this] { send_commit_notices(); })),
        send_timer_(loop.create_timer([this] { send_appends(); })) {
    CHECK(log.get_positions().write_lsn == outgoing_.commit_lsn,
          "write_lsn={} differs from start_lsn={} of term={}", log.get_positions().write_lsn,
          outgoing_.commit_lsn, configuration.term);
    set_configuration(configuration);
    log.set_handlers({.on_flushed = lifetime_.guard([this] { schedule_iteration(); }),
                      .on_failed = lifetime_.guard(
                          [this](const Error& error) { stop(error, handlers_->on_failed); })});
  }

  ~NativeLogWriter() override { close_block(); }

  Result<Lsn> append(std::string_view payload) override {
    if (payload.size() > kMaxRecordBytes) {
      return make_error(ErrorCode::kLimitExceeded, "record has size={}; the limit is {} bytes",
                        payload.size(), kMaxRecordBytes);
    }
    if (stop_error_) return make_error(*stop_error_);
    schedule_iteration();
    // A lone commit is not delayed by compression.
    const bool is_busy = outgoing_.records.get_end_lsn() > outgoing_.commit_lsn;
    was_at_cap_ |= is_at_cap();
    return outgoing_.records.append_record(payload, options_.compression,
                                           are_blocks_allowed_ && is_busy);
  }

  void allow_blocks(bool is_allowed) override { are_blocks_allowed_ = is_allowed; }

  bool is_full() const override {
    return outgoing_.records.get_end_lsn() - outgoing_.commit_lsn > options_.max_uncommitted_bytes;
  }
  bool is_at_cap() const override { return outgoing_.records.get_end_lsn() >= cap_lsn_; }
  Lsn get_commit_lsn() const override { return outgoing_.commit_lsn; }

  void set_stall(PrimaryStall stall) override {
    if (std::exchange(outgoing_.stall, stall) == stall) return;
    for (WitnessLink& link : links_) link.request_append();
    schedule_iteration();
  }

  Duration get_witness_silence() const override {
    return std::ranges::min_element(links_, {}, &WitnessLink::get_silence)->get_silence();
  }

  void set_configuration(const Configuration& configuration) override {
    if (configuration.term != term_ || configuration.revision < revision_ || stop_error_) return;
    revision_ = configuration.revision;
    owner_added_revision_ = configuration.witness.added_revision;
    const std::vector<Member> counted = list_counted_witnesses(configuration);
    CHECK(!counted.empty(), "stream {} has no counted witness", configuration.stream);
    std::erase_if(links_, [&](const WitnessLink& link) {
      return std::ranges::count(counted, link.get_added_revision(), &Member::added_revision) == 0;
    });
    for (const Member& witness : counted) {
      const auto link =
          std::ranges::find(links_, witness.added_revision, &WitnessLink::get_added_revision);
      link == links_.end() ? add_link(configuration, witness) : link->set_address(witness.address);
    }
    handle_message();
  }

  void confirm_term(Callback<void> on_done) override {
    confirmations_.push_back({outgoing_.confirm_sequence + 1, std::move(on_done)});
    schedule_iteration();
  }

 private:
  struct Confirmation {
    uint64_t sequence = 0;
    Callback<void> on_done;
  };

  void add_link(const Configuration& configuration, const Member& witness) {
    const auto on_refused = [this, stream = configuration.stream,
                             name = witness.name](const Error& error) {
      if (error.code == ErrorCode::kStaleTerm ||
          std::ranges::all_of(links_, &WitnessLink::is_refused))
        return stop(error, handlers_->on_fenced);
      log_warning("stream {}: committing without witness {}: {}", stream, name, error);
    };
    links_.emplace_back(loop_, configuration, witness, outgoing_,
                        WitnessLink::Handlers{.on_message = [this] { handle_message(); },
                                              .on_keepalive = [this] { send_keepalive(); },
                                              .on_refused = on_refused});
  }

  /// Returns the highest value that a counted witness has acknowledged.
  template <typename Value>
  Value get_acknowledged(Value Acknowledge::* field) const {
    Value value{};
    for (const WitnessLink& link : links_) value = std::max(value, link.get_progress().*field);
    return value;
  }

  void handle_message() {
    was_at_cap_ |= is_at_cap();
    // The cap of a witness that is not connected can be out of date. So can a mirror's copy of the
    // slots, while the owner knows that none is active.
    const auto rank_cap = [this](const WitnessLink& link) {
      const Lsn cap_lsn = link.get_progress().cap_lsn;
      const bool is_owner = link.get_added_revision() == owner_added_revision_;
      return std::tuple(link.is_open(), is_owner && cap_lsn == Lsn{}, cap_lsn);
    };
    cap_lsn_ = std::ranges::max_element(links_, {}, rank_cap)->get_progress().cap_lsn;
    schedule_iteration();
  }

  void schedule_iteration() {
    if (std::exchange(is_iteration_scheduled_, true)) return;
    loop_.defer(lifetime_.guard([this] {
      is_iteration_scheduled_ = false;
      if (!invoke_handlers()) return;
      append_to_log();
      send_appends();
    }));
  }

  /// Returns false if a handler destroyed the writer.
  bool invoke_handlers() {
    const std::weak_ptr<void> token = lifetime_.get_token();
    const auto handlers = handlers_;
    const Lsn witness_flush_lsn = get_acknowledged(&Acknowledge::flush_lsn);
    const Lsn commit_lsn = std::min(witness_flush_lsn, log_.get_positions().record_end_lsn);
    const bool has_committed = commit_lsn > outgoing_.commit_lsn && !stop_error_;
    if (has_committed) outgoing_.commit_lsn = commit_lsn;
    release_records();
    if (has_committed) {
      handlers->on_commit(commit_lsn);
      if (token.expired()) return false;
    }
    while (!confirmations_.empty() &&
           (stop_error_ ||
            confirmations_.front().sequence <= get_acknowledged(&Acknowledge::confirm_sequence))) {
      const Callback<void> on_done = std::move(confirmations_.front().on_done);
      confirmations_.pop_front();
      on_done(stop_error_ ? Status(make_error(*stop_error_)) : Status());
      if (token.expired()) return false;
    }
    if (std::exchange(was_at_cap_, false) && !is_at_cap() && handlers->on_below_cap) {
      handlers->on_below_cap();
      if (token.expired()) return false;
    }
    const auto owner =
        std::ranges::find(links_, owner_added_revision_, &WitnessLink::get_added_revision);
    if (owner == links_.end()) return true;
    if (const auto report = owner->take_slot_report(); report && handlers->on_slots) {
      handlers->on_slots(report->slots);
    }
    return !token.expired();
  }

  void release_records() {
    const Lsn min_lsn = std::max(outgoing_.records.get_start_lsn(),
                                 Lsn{outgoing_.commit_lsn - Lsn{options_.max_lag_bytes}});
    Lsn start_lsn = outgoing_.commit_lsn;
    for (const WitnessLink& link : links_)
      start_lsn = std::min(start_lsn, link.get_needed_lsn(min_lsn));
    outgoing_.records.get_queue().release(start_lsn);
  }

  void append_to_log() {
    const LogQueue& queue = outgoing_.records.get_queue();
    Lsn& submitted_lsn = outgoing_.submitted_lsn;
    while (submitted_lsn < queue.get_end_lsn()) {
      // Every slice of the queue ends at a record boundary.
      Bytes data = queue.get_slice(submitted_lsn, SIZE_MAX);
      submitted_lsn += data.size();
      log_.append(std::move(data),
                  {.record_end_lsn = submitted_lsn, .commit_lsn = outgoing_.commit_lsn});
    }
  }

  void close_block() {
    was_at_cap_ |= is_at_cap();
    outgoing_.records.close_block();
    append_to_log();
  }

  void send_keepalive() {
    if (const TimePoint now = loop_.get_time(); now >= next_idle_check_time_) {
      next_idle_check_time_ = now + kKeepaliveInterval;
      outgoing_.records.free_idle_slabs();
    }
    send_appends();
  }

  void send_commit_notices() {
    for (WitnessLink& link : links_) {
      if (link.has_unsent_commit()) link.request_append();
    }
    send_appends();
  }

  void send_appends() {
    if (!confirmations_.empty() && confirmations_.back().sequence > outgoing_.confirm_sequence) {
      ++outgoing_.confirm_sequence;
    }
    const bool is_due = std::ranges::any_of(links_, &WitnessLink::is_append_due);
    if (is_due || outgoing_.records.has_open_block() ||
        std::ranges::any_of(links_, &WitnessLink::has_unsent_log)) {
      const TimePoint now = loop_.get_time();
      if (!is_due && now < next_send_time_ && is_log_in_flight()) {
        if (!send_timer_->is_started()) send_timer_->start(next_send_time_ - now);
        return;
      }
      next_send_time_ = now + kSendInterval;
      send_timer_->cancel();
      close_block();
      for (WitnessLink& link : links_) link.send_appends();
    }
    if (!std::ranges::any_of(links_, &WitnessLink::has_unsent_commit))
      return commit_timer_->cancel();
    if (!commit_timer_->is_started()) commit_timer_->start(kCommitNoticeDelay);
  }

  /// Returns true if log was sent that no witness has acknowledged.
  bool is_log_in_flight() const {
    const Lsn flush_lsn = get_acknowledged(&Acknowledge::flush_lsn);
    return std::ranges::any_of(
        links_, [&](const WitnessLink& link) { return link.get_sent_lsn() > flush_lsn; });
  }

  void stop(const Error& error, std::function<void(Error)> on_stopped) {
    if (stop_error_) return;
    stop_error_ = error;
    for (WitnessLink& link : links_) link.stop();
    schedule_iteration();
    if (on_stopped) on_stopped(error);
  }

  EventLoop& loop_;
  LogStore& log_;
  const LogWriterOptions options_;
  /// Shared, so that a running handler survives the writer.
  const std::shared_ptr<Handlers> handlers_;
  const Term term_;
  uint64_t revision_ = 0;
  /// Identifies the witness whose slots count.
  uint64_t owner_added_revision_ = 0;
  OutgoingLog outgoing_;
  Lsn cap_lsn_;
  bool was_at_cap_ = false;
  bool are_blocks_allowed_ = false;
  std::deque<Confirmation> confirmations_;
  std::optional<Error> stop_error_;
  bool is_iteration_scheduled_ = false;
  TimePoint next_send_time_;
  TimePoint next_idle_check_time_;
  std::unique_ptr<Timer> commit_timer_;
  std::unique_ptr<Timer> send_timer_;
  /// One per counted witness.
  std::list<WitnessLink> links_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<LogWriter> create_log_writer(EventLoop& loop, const Configuration& configuration,
                                             LogStore& log, const LogWriterOptions& options,
                                             LogWriter::Handlers handlers) {
  CHECK(!configuration.history.empty(), "stream {} has no active term", configuration.stream);
  return std::make_unique<NativeLogWriter>(loop, configuration, log, options, std::move(handlers));
}

}  // namespace walwitness
