#include "postgres_control/node/node_operations.h"

#include "base/check.h"
#include "base/logging.h"
#include "postgres/module_protocol.h"
#include "postgres/naming.h"
#include "postgres_control/archive/archive_barrier.h"
#include "postgres_control/archive/archive_position.h"
#include "postgres_control/commands/standby_comparison.h"
#include "postgres_control/node/statements.h"
#include "postgres_control/node/witness_plans.h"
#include "postgres_control/patroni/patroni.h"
#include "postgres_control/patroni/patroni_login.h"
#include "postgres_control/postgres_driver.h"
#include "postgres_control/promotion/demotion_operations.h"
#include "postgres_control/promotion/demotion_plans.h"
#include "postgres_control/promotion/owner_fill.h"
#include "postgres_control/promotion/segment_fill.h"
#include "postgres_control/promotion/timeline_plan.h"
#include "postgres_control/promotion/wal_sample.h"
#include "postgres_control/readiness/failover_slots.h"
#include "protocol/archive_messages.h"

namespace walwitness::postgres {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(3);
constexpr Duration kMaxPollInterval = std::chrono::milliseconds(100);
constexpr int kRecoveryPollCount = 6;
/// A standby whose log does not grow for this long has received what its source has.
constexpr Duration kSettleInterval = std::chrono::milliseconds(50);
/// A node whose backend answers this often has had the CPU time for a reload too.
constexpr int kMinReloadPollCount = 10;
constexpr char kDroppedLogCause[] = "it holds log that a promotion has dropped";

/// The session's callbacks own the operation.
template <typename Request, typename Response>
class Operation : public std::enable_shared_from_this<Operation<Request, Response>> {
 public:
  Operation(OperationContext context, Request request, Callback<Response> on_done)
      : context_(std::move(context)),
        session_(context_.session),
        request_(std::move(request)),
        on_done_(std::move(on_done)) {}
  virtual ~Operation() = default;

  void start() {
    session_.lock_and_read_state(keep_alive([this](const NodeState& state) {
      state_ = state;
      run_statements(plan_sender_eviction(state_), [this] { handle_state(); });
    }));
  }

 protected:
  virtual void handle_state() = 0;

  template <typename Function>
  auto keep_alive(Function function) {
    return [self = this->shared_from_this(), function](const auto&... arguments) {
      function(arguments...);
    };
  }
  void run_statements(Statements statements, const Task& on_done) {
    session_.run_statements(std::move(statements), keep_alive(on_done));
  }
  void run_query(std::string text, const std::function<void(const PqResult&)>& on_result) {
    session_.run_query(std::move(text), keep_alive(on_result));
  }
  /// The delay grows with the wait, or polls would keep a saturated machine from ending it.
  Duration extend_poll_delay(Duration delay) const {
    const Duration stall_duration = context_.timeout - session_.get_remaining_time();
    return std::max(delay, std::min(stall_duration / 6, kMaxPollInterval));
  }
  void read_state(const Task& on_done) {
    session_.read_state(keep_alive([this, on_done](const NodeState& state) {
      state_ = state;
      on_done();
    }));
  }
  /// Updates state_ after at least `delay`.
  void refresh_state(Duration delay, const Task& on_done) {
    session_.run_after(extend_poll_delay(delay), keep_alive([=, this] { read_state(on_done); }));
  }
  /// Like refresh_state, but first removes what keeps a standby from replaying.
  void advance_replay(Duration delay, const Task& on_done) {
    run_statements(plan_replay_unblock(state_), [=, this] { refresh_state(delay, on_done); });
  }
  /// Reports whether the node's last bytes below `end_lsn` equal the witness's, whose log begins at
  /// `start_lsn`.
  void compare_log(const Configuration& configuration, const Member& witness, Lsn end_lsn,
                   const Callback<bool>& on_done, Lsn start_lsn = {}) {
    run_query(make_sample_end_query(state_.metadata, end_lsn), [=, this](const PqResult& result) {
      const Result<Lsn> sample_end_lsn = parse_lsn(result.get_text(0, 0));
      if (!sample_end_lsn) return on_done(make_error(sample_end_lsn.error()));
      compare_sample(
          witness,
          locate_wal_sample(configuration, state_.metadata,
                            *sample_end_lsn > start_lsn ? *sample_end_lsn : end_lsn, start_lsn),
          on_done);
    });
  }
  void compare_sample(const Member& witness, const WalSample& sample,
                      const Callback<bool>& on_done) {
    auto on_log = [this, sample, on_done](const Result<ReadLogResponse>& log) {
      if (!log) return on_done(make_error(log.error()));
      run_query(make_comparison_query(sample, log->data),
                [on_done](const PqResult& result) { on_done(result.get_text(0, 0) == "t"); });
    };
    context_.witnesses.call(witness, sample.request, context_.timeout,
                            session_.guard(keep_alive(on_log)));
  }
  /// Only the attach command makes commits start to wait, once the witness has caught up.
  void promise_term(const Task& on_done) {
    if (state_.promised_term == Term{}) return on_done();
    run_statements(plan_promise(request_.term, state_), on_done);
  }
  /// Call once for each state that lacks a reloaded value. Time alone does not tell, because slow
  /// answers can have used it up before the reload was even sent.
  bool is_reload_overdue() {
    return ++reload_poll_count_ > kMinReloadPollCount &&
           session_.get_remaining_time() < context_.timeout / 2;
  }
  /// Fails for a node that ignores reloads, on which a new list or term would release no commit.
  void fail_reload(const std::string& expected_names) {
    run_query(std::string(get_configuration_error_query()), [=, this](const PqResult& result) {
      finish(make_error(ErrorCode::kInvalidArgument,
                        "it has not loaded synchronous_standby_names={}: {}", expected_names,
                        result.get_text(0, 0)));
    });
  }
  /// Makes the counted witnesses, and no others, able to receive WAL and release commits. The list
  /// changes first, because it records the revision. Requires !has_superseding_witnesses.
  void adopt_witnesses(const Configuration& configuration, const Task& on_done) {
    const WitnessList list = get_expected_list(configuration, state_);
    run_statements(plan_witness_list(configuration, state_),
                   [=, this] { wait_for_list(list, on_done); });
  }
  void wait_for_list(const WitnessList& list, const Task& on_done) {
    if (state_.required_list == list) {
      return run_statements(plan_primary_slots(list, state_), on_done);
    }
    if (is_reload_overdue()) return fail_reload(format_witness_list(list));
    refresh_state(kPollInterval, [=, this] { wait_for_list(list, on_done); });
  }
  void write_end_record(Term term, const std::function<void(Lsn)>& on_written) {
    run_query(make_end_record_query(get_witness_name(term)), [=, this](const PqResult& result) {
      const Result<Lsn> end_lsn = parse_lsn(result.get_text(0, 0));
      end_lsn ? on_written(*end_lsn) : session_.fail(end_lsn.error());
    });
  }
  void read_metadata(const std::function<void(std::string)>& on_encoded) {
    run_query(make_history_query(state_.metadata), [this, on_encoded](const PqResult& result) {
      const Result<ClusterMetadata> metadata = add_history_files(state_.metadata, result);
      metadata ? on_encoded(encode_metadata(*metadata)) : session_.fail(metadata.error());
    });
  }
  void repoint(const Configuration& configuration, const std::string& application_name,
               const WalSource& source, const Task& on_done) {
    const Result<Statements> statements =
        plan_repoint(configuration, application_name, source, state_);
    statements ? run_statements(*statements, on_done) : session_.fail(statements.error());
  }
  void read_witness_address(const Member& witness,
                            const std::function<void(const std::string&)>& on_address) {
    auto on_read = [this, on_address](const Result<std::string>& address) {
      address ? on_address(*address) : session_.fail(address.error());
    };
    read_client_address(context_.registry, witness.name, session_.guard(keep_alive(on_read)));
  }
  void repoint_to_witness(const Configuration& configuration, const Member& witness,
                          const Task& on_done) {
    read_witness_address(witness, [=, this](const std::string& address) {
      const WalSource source = make_witness_source(configuration, address, context_.node.name);
      has_external_leader(configuration)
          ? repoint_with_patroni_login(configuration, source, on_done)
          : repoint(configuration, context_.node.name, source, on_done);
    });
  }
  void repoint_with_patroni_login(const Configuration& configuration, const WalSource& source,
                                  const Task& on_done) {
    run_query(std::string(get_patroni_conninfo_query()), [=, this](const PqResult& result) {
      const std::string& name = context_.node.name;
      const std::optional<PatroniLogin> login = parse_patroni_login(result.get_text(0, 0));
      if (!login) return repoint(configuration, name, source, on_done);
      const Result<Statements> changes =
          plan_repoint(configuration, name, apply_patroni_login(source, *login), state_);
      if (!changes) return session_.fail(changes.error());
      Statements statements = changes->empty() ? Statements{} : plan_password_copy(*login);
      std::ranges::copy(*changes, std::back_inserter(statements));
      run_statements(statements, on_done);
    });
  }
  void finish(Result<Response> result) { session_.finish(on_done_, std::move(result)); }

  const OperationContext context_;
  NodeSession& session_;
  const Request request_;
  NodeState state_;

 private:
  Callback<Response> on_done_;
  int reload_poll_count_ = 0;
};

class OriginChoice final : public Operation<Configuration, StreamOrigin> {
  using Operation::Operation;

  void handle_state() override {
    if (request_.system_id != SystemId{}) {
      const Status status = check_system_id(request_, state_);
      if (!status) return session_.fail(status.error());
    }
    if (state_.is_in_recovery || state_.is_attached()) {
      return finish(make_error(ErrorCode::kInvalidArgument, "the node {}",
                               state_.is_in_recovery ? "is a standby" : "is already attached"));
    }
    run_statements(plan_handover(state_, /*is_primary=*/true), [this] {
      run_query(fmt::format("SELECT restart_lsn, least(pg_current_wal_flush_lsn(), (SELECT "
                            "min(replay_lsn) FROM pg_stat_replication)) FROM pg_replication_slots "
                            "WHERE slot_name = {}",
                            quote_literal(kHandoverSlotName)),
                [this](const PqResult& result) { handle_positions(result); });
    });
  }

  /// Starts as late as the standbys allow, because the witness must catch up before it protects.
  void handle_positions(const PqResult& result) {
    const Result<Lsn> reserved_lsn = parse_lsn(result.get_text(0, 0));
    const Result<Lsn> replay_lsn = parse_lsn(result.get_text(0, 1));
    if (!reserved_lsn || !replay_lsn) {
      return session_.fail((reserved_lsn ? replay_lsn : reserved_lsn).error());
    }
    const Lsn start_lsn =
        get_segment_start(std::max(*reserved_lsn, *replay_lsn), state_.metadata.segment_bytes);
    read_metadata([this, start_lsn](std::string metadata) {
      finish(StreamOrigin{state_.metadata.system_id, start_lsn, std::move(metadata)});
    });
  }
};

class NodeSeal final : public Operation<Seal, SealResponse> {
  using Operation::Operation;

  void handle_state() override {
    const Status status = check_claim(request_.base, request_.term, state_);
    if (!status && status.error().code != ErrorCode::kWrongSystemId) {
      return session_.fail(status.error());
    }
    const DatabaseStatus node = make_database_status(request_.base, context_.node.name, state_);
    if (status && node.fork_lsn != Lsn{}) {
      // As the last copy, it can be the only node that knows the history.
      response_ = {.incarnation = state_.incarnation, .is_log_intact = false};
      return respond(Lsn{});
    }
    if (!status || !node.unusable_reason.empty()) return reject_log();
    response_ = {.incarnation = state_.incarnation,
                 .start_lsn = state_.gapless_start_lsn,
                 .commit_lsn = node.commit_position.lsn,
                 .is_primary_asynchronous = node.is_primary_asynchronous};
    first_replay_lsn_ = state_.replay_lsn;
    const bool is_restarted_primary = context_.node.name == request_.base.primary.name &&
                                      state_.incarnation != request_.base.primary.incarnation;
    is_restarted_primary ? compare_witnesses(list_witnesses(request_.base)) : fence_node();
  }

  void reject_log() {
    finish(SealResponse{.incarnation = state_.incarnation, .is_log_intact = false});
  }

  /// A primary that restarted from an old disk can have written other log past the end of a
  /// witness's. Nothing may be copied from it then.
  void compare_witnesses(std::vector<Member> witnesses) {
    if (witnesses.empty()) {
      const bool is_verified = current_witness_count_ == list_witnesses(request_.base).size();
      return is_verified ? fence_node() : compare_standbys();
    }
    const Member witness = witnesses.back();
    witnesses.pop_back();
    const Callback<bool> on_compared = [=, this](const Result<bool>& is_equal) {
      if (!is_equal.value_or(true)) return reject_old_disk(witness.name);
      if (!is_equal.has_value() && (is_equal.error().code == ErrorCode::kUnavailable ||
                                    is_equal.error().code == ErrorCode::kTimeout)) {
        response_.uncompared_witnesses.push_back(witness.name);
      }
      compare_witnesses(witnesses);
    };
    auto on_status = [=, this](const Result<HostStatus>& host) {
      if (!host) return on_compared(make_error(host.error()));
      if (host->streams.empty()) return on_compared(true);
      const StreamStatus& stream = host->streams.front();
      current_witness_count_ +=
          stream.incarnation == witness.incarnation && stream.role != WitnessRole::kStale;
      // The node's slot keeps the segment in which an old disk's log ended. A standby can be
      // behind, and is compared when it is synchronized.
      if (state_.is_in_recovery || stream.term != request_.base.term ||
          stream.flush_lsn <= state_.gapless_start_lsn) {
        return on_compared(true);
      }
      if (stream.flush_lsn > state_.end_lsn) return on_compared(false);
      compare_log(request_.base, witness, stream.flush_lsn, on_compared, stream.start_lsn);
    };
    context_.witnesses.get_host_status(witness, request_.base.stream,
                                       session_.get_remaining_time() / 3,
                                       session_.guard(keep_alive(on_status)));
  }

  /// A witness that has restarted can have an old or empty disk too.
  void compare_standbys() {
    auto on_compared = [this](const StandbyComparison& comparison) {
      const std::string standby = comparison.contradicting_standby;
      response_.uncompared_replicas = comparison.uncompared_standbys;
      standby.empty() ? fence_node() : reject_old_disk(standby);
    };
    compare_with_standbys(context_, request_.base, state_, keep_alive(on_compared));
  }

  void reject_old_disk(const std::string& other_node) {
    log_warning("stream {}: {} has restarted from an old disk: it lacks log that {} has",
                request_.base.stream, context_.node.name, other_node);
    // No probe would show this, so controllers would claim one term after another.
    run_statements(plan_old_disk_marker(), [this] { reject_log(); });
  }

  void fence_node() {
    promise_term([this] {
      // The slot of its term shows describe_divergence whether the node needs a rewind.
      if (state_.is_in_recovery && has_external_leader(request_.base)) return wait_for_log_end();
      const bool is_primary = context_.node.name == request_.base.primary.name;
      run_statements(plan_handover(state_, is_primary), [this] {
        if (!state_.is_in_recovery) return end_log();
        run_statements(plan_handover_end(state_), [this] { wait_for_log_end(); });
      });
    });
  }

  void end_log() {
    write_end_record(request_.term, [this](Lsn end_lsn) { respond(end_lsn); });
  }

  /// Only replay finds the last complete record after a restart, or before a page boundary.
  void wait_for_log_end() {
    const Task on_state = [this, previous = std::pair(state_.end_lsn, state_.flush_lsn)] {
      if (!state_.is_in_recovery) return end_log();
      if (state_.is_end_exact && previous == std::pair(state_.end_lsn, state_.flush_lsn)) {
        return respond(state_.end_lsn);
      }
      if (session_.get_remaining_time() > context_.timeout / 3) return wait_for_log_end();
      if (state_.replay_lsn == first_replay_lsn_) return respond(state_.end_lsn);
      finish(make_error(ErrorCode::kDataLoss,
                        "{} has replayed up to {} and holds more log; retry when it has finished",
                        context_.node.name, format_lsn(state_.replay_lsn)));
    };
    state_.is_end_exact ? refresh_state(kSettleInterval, on_state)
                        : advance_replay(kPollInterval, on_state);
  }

  void respond(Lsn end_lsn) {
    response_.flush_lsn = end_lsn;
    read_metadata([this](std::string metadata) {
      response_.adapter_metadata = std::move(metadata);
      finish(response_);
    });
  }

  SealResponse response_;
  Lsn first_replay_lsn_;
  size_t current_witness_count_ = 0;
};

class NodeSynchronization final : public Operation<Synchronize, SynchronizeResponse> {
  using Operation::Operation;

  void handle_state() override {
    const Configuration& base = request_.base;
    if (const Status status = check_claim(base, request_.term, state_); !status) {
      return session_.fail(status.error());
    }
    const DatabaseStatus node = make_database_status(base, context_.node.name, state_);
    // The term drops all log that a former primary's own contradicts.
    const bool is_fork_kept = node.fork_lsn != Lsn{} && request_.end_lsn <= node.fork_lsn;
    const Result<bool> is_complete = is_fork_kept ? true : has_complete_log(request_, state_);
    if (!is_complete) return session_.fail(is_complete.error());
    if (base.term == Term{} || request_.term == base.term) return respond(*is_complete);
    if (!node.unusable_reason.empty() && !is_fork_kept) {
      return session_.fail({ErrorCode::kUnavailable, node.unusable_reason});
    }
    promise_term(
        [this, is_complete = *is_complete] { is_complete ? wait_for_promise() : choose_source(); });
  }

  /// A node that ignores reloads would never wait for the new term's witness.
  void wait_for_promise() {
    if (state_.promised_term == Term{} || state_.required_term == request_.term) {
      const bool is_restarted_primary =
          !state_.is_in_recovery && state_.incarnation != request_.base.primary.incarnation;
      // Unlike the log of a handover or a witness, that of a copy has an unknown origin.
      const bool is_leading_standby =
          state_.is_in_recovery && state_.end_lsn > request_.end_lsn && !is_in_handover(state_);
      return is_restarted_primary || is_leading_standby ? compare_with_witness() : respond(true);
    }
    if (is_reload_overdue()) return fail_reload(get_witness_name(request_.term));
    // The caller repeats the request, and has a longer timeout.
    if (session_.get_remaining_time() < context_.timeout / 2) return respond(false);
    refresh_state(kPollInterval, [this] { wait_for_promise(); });
  }

  /// Returns the sealed witnesses that can supply log, longest first.
  std::vector<Member> list_witness_sources() const {
    std::vector<Member> witnesses = request_.witness_sources;
    std::erase_if(witnesses, [&](const Member& source) {
      // An unlisted host serves standbys only after it has loaded offloaded log.
      return !find_witness(request_.base, source.name) && !request_.should_load_offloaded_log;
    });
    return witnesses;
  }

  /// Log that is not known to be committed ends where the old primary was sealed.
  void choose_source() {
    const Configuration& base = request_.base;
    const bool has_witness = !list_witness_sources().empty();
    const Member* primary = find_member(request_.database_sources, base.primary.name);
    if (request_.database_sources.empty() ||
        (has_witness && (!primary || request_.commit_lsn == request_.end_lsn))) {
      return catch_up_from_witness();
    }
    const WalSource source =
        make_database_source(base, primary ? *primary : request_.database_sources.front());
    // Without metadata, no timeline is known to be skipped.
    const Result<ClusterMetadata> stream = decode_metadata(request_.adapter_metadata);
    Statements statements = stream ? plan_history_copy(*stream, state_) : Statements{};
    if (!is_in_handover(state_) || !state_.has_unverified_log) {
      std::ranges::copy(plan_log_marker(/*has_unverified_log=*/true),
                        std::back_inserter(statements));
    }
    run_statements(statements, [this, source] {
      repoint(request_.base, kHandoverApplicationName, source, [this] { respond(false); });
    });
  }

  CatchUpPosition get_catch_up_position() const {
    return {context_.node, state_.end_lsn,
            get_segment_start(state_.end_lsn, state_.metadata.segment_bytes)};
  }

  void catch_up_from_witness() {
    const std::vector<Member> witnesses = list_witness_sources();
    const std::string& owner = request_.base.witness.name;
    if (!find_member(witnesses, owner) || witnesses.front().name == owner ||
        request_.commit_lsn != request_.end_lsn || request_.is_forced || is_in_handover(state_)) {
      return choose_witness(0);
    }
    fill_owner_log(context_.witnesses, request_, get_catch_up_position(), witnesses.front(),
                   context_.timeout / 6, session_.guard(keep_alive([this](bool is_filled) {
                     is_filled ? respond(false) : choose_witness(0);
                   })));
  }

  /// Takes the longest log that reaches back to the standby's. An added witness can start later.
  void choose_witness(size_t index) {
    const std::vector<Member> witnesses = list_witness_sources();
    const Member witness = witnesses.empty() ? request_.base.witness : witnesses[index];
    const CatchUpPosition position = get_catch_up_position();
    const Task on_chosen = [=, this] {
      if (!witnesses.empty()) {
        start_segment_fill(context_.witnesses, request_, position, witness, witnesses.front(),
                           context_.timeout);
      }
      repoint_to_witness(request_.base, witness, [this] { respond(false); });
    };
    if (index + 1 >= witnesses.size()) return on_chosen();
    auto on_status = [=, this](const Result<HostStatus>& host) {
      const bool has_log =
          host && !host->streams.empty() && host->streams.front().start_lsn <= position.segment_lsn;
      has_log ? on_chosen() : choose_witness(index + 1);
    };
    context_.witnesses.get_host_status(witness, request_.base.stream, context_.timeout / 2,
                                       session_.guard(keep_alive(on_status)));
  }

  /// A primary that restarted from an old disk can have written past the end of the stream's log.
  void compare_with_witness() {
    const std::vector<Member> witnesses = list_witness_sources();
    if (witnesses.empty() || request_.commit_lsn <= state_.gapless_start_lsn) return respond(true);
    compare_log(
        request_.base, witnesses.front(), request_.commit_lsn,
        [this](const Result<bool>& is_equal) {
          if (!is_equal.has_value()) {
            const bool has_no_sample = is_equal.error().code == ErrorCode::kLogNotRetained;
            return has_no_sample ? respond(true) : session_.fail(is_equal.error());
          }
          if (*is_equal) return respond(true);
          session_.fail({ErrorCode::kHistoryDiverged,
                         fmt::format("its log below {} differs from the witness's, so it has "
                                     "restarted from an old disk, or written log of its own",
                                     format_lsn(request_.commit_lsn))});
        });
  }

  void respond(bool is_complete) {
    run_statements(is_complete ? Statements{} : plan_replay_unblock(state_), [=, this] {
      finish(SynchronizeResponse{state_.incarnation, is_complete, state_.replay_lsn});
    });
  }
};

class ConfigurationChange final : public Operation<Configuration, void> {
  using Operation::Operation;

  void handle_state() override {
    if (const Status status = check_claim(request_, request_.term, state_); !status) {
      return finish(status.error().code == ErrorCode::kStaleTerm ? Status{} : status);
    }
    context_.node.name == request_.primary.name ? configure_primary() : configure_standby();
  }

  void configure_primary() {
    if (state_.incarnation != request_.primary.incarnation) {
      return finish(make_error(ErrorCode::kWrongIncarnation, "{} has restarted since term={} began",
                               context_.node.name, request_.term));
    }
    if (has_superseding_witnesses(request_, state_)) return finish({});
    const bool has_list = get_expected_list(request_, state_).revision > 0;
    if (state_.promised_term == Term{}) {
      // The node is being attached, and has the handover slot, or it was detached.
      if (state_.is_in_recovery || list_primary_slots(state_).empty() || has_list) {
        return finish({});
      }
    } else if (has_list && !state_.is_in_recovery) {
      return adopt_witnesses(request_, [this] { reset_standby_settings(); });
    } else if (state_.required_term != request_.term) {
      return promise_term([this] { refresh_state(kPollInterval, [this] { handle_state(); }); });
    }
    if (state_.is_in_recovery && !has_replayed(state_, request_.history.back().start_lsn)) {
      return advance_replay(kPollInterval, [this] { handle_state(); });
    }
    receive_final_log(context_, request_, state_, keep_alive([this](const NodeState& state) {
                        state_ = state;
                        run_statements(plan_timeline_skip(request_, state_),
                                       [this] { start_term(); });
                      }));
  }

  void start_term() {
    Statements statements = plan_primary_slots(make_witness_list(request_), state_);
    // Patroni promotes the node once its pre_promote hook has returned.
    if (has_external_leader(request_)) {
      std::ranges::copy(plan_slot_worker_restart(state_), std::back_inserter(statements));
      return run_statements(statements, [this] { finish({}); });
    }
    if (state_.is_in_recovery) {
      statements.resize(1);
      statements.front() += "; SELECT pg_promote(wait => false) WHERE pg_is_in_recovery()";
    }
    run_statements(statements, [this] { wait_for_promotion(); });
  }

  void wait_for_promotion() {
    if (!state_.is_in_recovery) return reset_standby_settings();
    Statements statements = plan_slot_worker_restart(state_);
    std::ranges::copy(plan_replay_unblock(state_), std::back_inserter(statements));
    run_statements(statements, [this] { poll_recovery(kRecoveryPollCount); });
  }

  /// This query costs a hundredth of the state's, which alone shows what blocks a promotion.
  void poll_recovery(int remaining_count) {
    run_query("SELECT pg_is_in_recovery()", [=, this](const PqResult& result) {
      if (result.get_text(0, 0) != "t" || remaining_count == 0) {
        return read_state([this] { wait_for_promotion(); });
      }
      session_.run_after(extend_poll_delay(kPollInterval),
                         keep_alive([=, this] { poll_recovery(remaining_count - 1); }));
    });
  }

  void reset_standby_settings() {
    run_statements(has_external_leader(request_) ? Statements{} : plan_standby_reset(state_),
                   [this] { clear_log_marker(); });
  }

  void clear_log_marker() {
    if (!state_.has_unverified_log) return finish({});
    run_statements(plan_log_marker(/*has_unverified_log=*/false), [this] { finish({}); });
  }

  void configure_standby() {
    if ((state_.promised_term == Term{} && list_primary_slots(state_).empty()) ||
        !list_term_slots(state_, request_.term).empty()) {
      return finish({});
    }
    // The primary begins its term only after this, and is in recovery until then.
    if (is_awaiting_demotion(request_, context_.node.name, state_)) return demote_node();
    state_.incarnation == request_.primary.incarnation ? compare_with_primary() : follow_witness();
  }

  /// Either the node's address now leads to the primary, which must not be stopped, or two servers
  /// started in the same microsecond. The node has no slot of the term, and gets none while this
  /// session holds its lock, so a primary that has one is another server.
  void compare_with_primary() {
    const Callback<NodeState> on_state =
        session_.guard(keep_alive([this](const Result<NodeState>& primary) {
          if (!primary) return session_.fail(primary.error());
          if (!list_term_slots(*primary, request_.term).empty()) return follow_witness();
          finish(make_error(ErrorCode::kUnavailable,
                            "{} has the start time of primary {}, which has not begun term={}",
                            context_.node.name, request_.primary.name, request_.term));
        }));
    NodeSession& session = context_.sessions.open_session(
        make_admin_options(request_, request_.primary.address), session_.get_remaining_time(),
        [on_state](Error error) { on_state(make_error(std::move(error))); });
    session.read_state(
        [on_state, &session](const NodeState& state) { session.finish(on_state, state); });
  }

  void follow_witness() {
    if (has_external_leader(request_)) return publish_witness();
    verify_history(
        [this] { repoint_to_witness(request_, request_.witness, [this] { accept_standby(); }); });
  }

  /// The successor archives what this node does not, if the witness has that log.
  void demote_node() {
    if (!state_.has_archive) return shut_down_node(/*must_archive=*/false);
    auto on_status = [this](const Result<HostStatus>& host) {
      const bool is_known = host && !host->streams.empty();
      const ArchiveState archive = is_known ? host->streams.front().archive : ArchiveState{};
      shut_down_node(/*must_archive=*/!archive.archived_lsn || archive.is_disabled ||
                     archive.retained_lsn > *archive.archived_lsn);
    };
    context_.witnesses.get_host_status(request_.witness, request_.stream, context_.timeout / 3,
                                       session_.guard(keep_alive(on_status)));
  }

  void shut_down_node(bool must_archive) {
    read_witness_address(request_.witness, [=, this](const std::string& address) {
      const auto on_successor = [=, this](bool may_demote) {
        if (!may_demote) return reject_standby(describe_divergence(state_));
        const std::string& name = context_.node.name;
        const Result<Statements> statements = plan_demotion(
            request_, name, make_witness_source(request_, address, name), state_, must_archive);
        if (!statements) return session_.fail(statements.error());
        log_info("stream {}: shutting down {}, which starts again as a standby", request_.stream,
                 name);
        // On PostgreSQL 15, the shutdown program keeps the socket of the ended session open.
        session_.close_at_end();
        run_statements(*statements, [this] { finish({}); });
      };
      wait_for_successor(context_, request_, keep_alive(on_successor));
    });
  }

  /// A standby's promised term records that it was verified.
  void accept_standby() {
    Statements statements = plan_client_slot_removal(state_);
    std::ranges::copy(plan_slot_removal(state_), std::back_inserter(statements));
    std::ranges::copy(plan_slot_worker_restart(state_), std::back_inserter(statements));
    // A former primary keeps its archive barrier, and pg_rewind copies that of its source.
    if (state_.has_archive) statements.push_back(make_remove_barriers_statement());
    promise_term([=, this] { run_statements(statements, [this] { verify_handover_log(); }); });
  }

  /// The log of a handover can grow until another WAL receiver runs. The controller repeats a
  /// failed request, whereas a wait with the node's lock would delay a failover.
  void verify_handover_log() {
    if (!state_.has_unverified_log) return finish({});
    const Task on_unconfirmed = [this] {
      finish(make_error(ErrorCode::kUnavailable, "{} can hold unconfirmed log of a handover",
                        context_.node.name));
    };
    if (is_in_handover(state_) || !state_.has_own_receiver) return on_unconfirmed();
    // Replay can lag, and then end_lsn omits received records.
    verify_log_end(
        state_.flush_lsn, [this] { clear_log_marker(); },
        [this] { reject_unless_needed(kDroppedLogCause); }, on_unconfirmed);
  }

  /// Calls `on_verified` only if the node's log is a prefix of the stream's.
  void verify_history(const Task& on_verified) {
    if (const std::string cause = describe_divergence(request_, state_); !cause.empty()) {
      const bool is_promotable = find_fork_lsn(request_, state_) != Lsn{};
      return is_promotable ? reject_unless_needed(cause) : reject_standby(cause);
    }
    if (may_replay_dropped_log(request_, state_)) {
      return finish(
          make_error(ErrorCode::kUnavailable, "{} is replaying its local WAL", context_.node.name));
    }
    if (!may_hold_dropped_log(request_, state_)) return on_verified();
    const Task compare_end = [=, this] {
      const Task reject = [this] { reject_standby(kDroppedLogCause); };
      verify_log_end(state_.end_lsn, on_verified, reject, reject);
    };
    state_.end_lsn > find_kept_log_end(request_, state_) ? verify_resume_position(compare_end)
                                                         : compare_end();
  }

  /// If the primary has kept its timeline, the WAL receiver overwrites dropped log that the node
  /// has already replayed, so no comparison would find it. Only its position at its connection
  /// tells.
  void verify_resume_position(const Task& on_verified) {
    auto on_status = [=, this](const Result<HostStatus>& host) {
      if (!host) return session_.fail(host.error());
      Lsn resume_lsn;
      for (const StreamStatus& stream : host->streams) {
        for (const SlotStatus& entry : stream.slots) {
          if (entry.slot.replica == context_.node.name) resume_lsn = entry.resume_lsn;
        }
        if (stream.term == request_.term && stream.flush_lsn < state_.end_lsn) resume_lsn = kMaxLsn;
      }
      if (resume_lsn == Lsn{} && state_.has_own_receiver) {
        return finish(make_error(ErrorCode::kUnavailable, "{} has not reported to {} yet",
                                 context_.node.name, request_.witness.name));
      }
      const bool was_behind =
          resume_lsn != Lsn{} && resume_lsn <= find_kept_log_end(request_, state_);
      was_behind ? on_verified() : reject_standby(kDroppedLogCause);
    };
    context_.witnesses.get_host_status(request_.witness, request_.stream, context_.timeout,
                                       session_.guard(keep_alive(on_status)));
  }

  /// While the stream has no primary, an operator can need the node for an override.
  void reject_unless_needed(const std::string& cause) {
    auto on_status = [=, this](const Result<HostStatus>& host) {
      const bool has_primary =
          host && !host->streams.empty() && host->streams.front().is_primary_connected;
      if (has_primary || has_external_leader(request_)) return reject_standby(cause);
      finish(make_error(ErrorCode::kUnavailable, "{} keeps running until stream {} has a primary",
                        context_.node.name, request_.stream));
    };
    context_.witnesses.get_host_status(request_.witness, request_.stream, context_.timeout / 2,
                                       session_.guard(keep_alive(on_status)));
  }

  /// Compares the node's last bytes below `end_lsn` with the witness's.
  void verify_log_end(Lsn end_lsn, const Task& on_verified, const Task& on_different,
                      const Task& on_beyond_end) {
    const Callback<bool> on_compared = [this, on_verified,
                                        on_different](const Result<bool>& is_equal) {
      if (!is_equal.has_value()) return session_.fail(is_equal.error());
      *is_equal ? on_verified() : on_different();
    };
    auto on_status = [=, this](const Result<HostStatus>& host) {
      if (!host) return session_.fail(host.error());
      const bool is_beyond_end = !host->streams.empty() &&
                                 host->streams.front().term == request_.term &&
                                 host->streams.front().flush_lsn < end_lsn;
      if (is_beyond_end) return on_beyond_end();
      compare_log(request_, request_.witness, end_lsn, on_compared);
    };
    context_.witnesses.get_host_status(request_.witness, request_.stream, context_.timeout,
                                       session_.guard(keep_alive(on_status)));
  }

  void publish_witness() {
    auto on_published = session_.guard(keep_alive([this](const Status& status) {
      status ? verify_history([this] { accept_standby(); }) : session_.fail(status.error());
    }));
    read_witness_address(request_.witness, [this, on_published](const std::string& address) {
      publish_witness_member(context_.registry, request_, address, on_published);
    });
  }

  /// Its commits would wait forever, and its reads would show a history that the stream has left.
  void reject_standby(const std::string& cause) {
    // The node keeps the slots that show its divergence, until Patroni rewinds it. Patroni would
    // let a running primary lead without the hook, but starts a stopped one as a standby.
    const bool is_deposed_primary = !state_.is_in_recovery && !list_primary_slots(state_).empty();
    if (has_external_leader(request_) && !is_deposed_primary) return finish({});
    const std::string message = fmt::format(
        "stream {}: stopping {}: {}; {} rewinds it", request_.stream, context_.node.name, cause,
        has_external_leader(request_) ? "Patroni" : "its agent or 'walwitness postgres rejoin'");
    // Every switchover of a stream with several standbys ends like this.
    is_deposed_primary ? log_info("{}", message) : log_warning("{}", message);
    // It can have archived the history file of a timeline that no other node knows.
    context_.witnesses.call(request_.witness,
                            UpdateArchive{request_.stream,
                                          request_.system_id,
                                          request_.term,
                                          UpdateArchive::Action::kReportTimeline,
                                          {.foreign_timeline = state_.newest_metadata.timeline}},
                            context_.timeout, [](const Result<EmptyResponse>&) {});
    Statements statements = plan_shutdown(request_, state_);
    const Task send_signal = keep_alive([this, statement = statements.back()] {
      run_statements({statement}, [this] { finish({}); });
    });
    statements.pop_back();
    run_statements(statements, [=, this] {
      pass_on_archive_position(context_, request_, state_, send_signal);
    });
  }
};

class WitnessFence final : public Operation<Configuration, FenceWitnessesResponse> {
  using Operation::Operation;

  void handle_state() override {
    if (const Status status = check_primary(); !status) return session_.fail(status.error());
    // A witness forwards all that it has stored, so the barrier follows all WAL that was sent.
    adopt_witnesses(request_, [this] {
      write_end_record(request_.term,
                       [this](Lsn end_lsn) { finish(FenceWitnessesResponse{end_lsn}); });
    });
  }

  Status check_primary() const {
    RETURN_IF_ERROR(check_claim(request_, request_.term, state_));
    if (state_.incarnation != request_.primary.incarnation) {
      return make_error(ErrorCode::kWrongIncarnation, "{} has restarted since term={} began",
                        context_.node.name, request_.term);
    }
    if (state_.is_in_recovery || state_.required_term != request_.term) {
      return make_error(ErrorCode::kUnavailable, "commits on {} wait for no witness of term={}",
                        context_.node.name, request_.term);
    }
    if (!has_superseding_witnesses(request_, state_)) return {};
    return make_error(ErrorCode::kConflict, "{} has adopted other witnesses than revision={}: {}",
                      context_.node.name, request_.revision,
                      format_witness_list(state_.promised_list));
  }
};

}  // namespace

void run_choose_origin(const OperationContext& context, const Configuration& configuration,
                       Callback<StreamOrigin> on_done) {
  std::make_shared<OriginChoice>(context, configuration, std::move(on_done))->start();
}

void run_seal(const OperationContext& context, const Seal& request,
              Callback<SealResponse> on_done) {
  std::make_shared<NodeSeal>(context, request, std::move(on_done))->start();
}

void run_synchronize(const OperationContext& context, const Synchronize& request,
                     Callback<SynchronizeResponse> on_done) {
  std::make_shared<NodeSynchronization>(context, request, std::move(on_done))->start();
}

void run_apply_configuration(const OperationContext& context, const Configuration& configuration,
                             Callback<void> on_done) {
  std::make_shared<ConfigurationChange>(context, configuration, std::move(on_done))->start();
}

void run_fence_witnesses(const OperationContext& context, const Configuration& configuration,
                         Callback<FenceWitnessesResponse> on_done) {
  std::make_shared<WitnessFence>(context, configuration, std::move(on_done))->start();
}

}  // namespace walwitness::postgres
