#include <algorithm>

#include "base/check.h"
#include "base/logging.h"
#include "base/units.h"
#include "controller/cluster_keys.h"
#include "controller/scheduler.h"
#include "operator/commands.h"
#include "operator/evacuation/evacuation_plan.h"
#include "operator/evacuation/node_survey.h"
#include "operator/reconfigure_command.h"
#include "protocol/colocation.h"
#include "protocol/override_term.h"

namespace walwitness {
namespace {

/// The defaults of EvacuateRequest::concurrency. journal/evacuation.md has the measurements.
constexpr size_t kPlannedConcurrency = 256;
constexpr size_t kFailoverConcurrency = 1024;
/// More would lengthen the pauses on a slow machine, and not raise its throughput.
constexpr size_t kPlannedCountPerMachine = 20;
/// A check logs in to every node of its stream. More logins at once would delay each other.
constexpr size_t kCheckConcurrency = 128;
constexpr size_t kCheckCountPerMachine = 32;
/// A switchover that has waited longer for its turn repeats the readiness check.
constexpr Duration kCheckValidity = std::chrono::seconds(10);
/// A lost site can return. No override starts on an older survey.
constexpr Duration kSurveyValidity = std::chrono::seconds(10);
/// A stream whose failure has paused no commit gets this many passes.
constexpr int kMaxPassCount = 2;

/// Promotes a replica of one stream, and waits until it serves.
class StreamCommand final : public ReconfigureCommand {
 public:
  /// `request` applies only to the `surveyed` members. Any others get one that loses nothing.
  StreamCommand(const ControlContext& context, const OperatorOptions& options,
                ClusterState& cluster, const EvacuationScope& scope, Configuration surveyed,
                ReconfigurationRequest request, Callback<Configuration> on_done)
      : ReconfigureCommand(context, options, surveyed.stream, std::move(on_done), &cluster),
        scope_(scope),
        surveyed_(std::move(surveyed)),
        request_(std::move(request)) {}

 private:
  bool is_goal_reached(const Configuration&, const Configuration& active) const override {
    return scope_.is_target(active.primary.name);
  }

  bool awaits_primary() const override { return true; }
  bool awaits_election() const override { return true; }

  Result<ReconfigurationRequest> make_request(const StreamRecord& record) const override {
    if (is_same_configuration(record.active, surveyed_)) return request_;
    return scope_.make_request(record.active);
  }

  const EvacuationScope& scope_;
  const Configuration surveyed_;
  const ReconfigurationRequest request_;
};

/// Works in passes. Each reads the registry, surveys the nodes, and reconfigures the streams that
/// have no final result. A later pass is needed only after a failure, or if a survey has expired.
///
/// A stream that commits is first checked, by a dry run of its reconfiguration. That takes longer
/// than the switchover and pauses no commit, so it has its own limits, and runs ahead.
class EvacuateCommand final : public Command {
 public:
  EvacuateCommand(const ControlContext& context, const OperatorOptions& options,
                  EvacuateRequest request, Callback<std::vector<StreamEvacuation>> on_done)
      : Command(context, options),
        request_(std::move(request)),
        on_done_(std::move(on_done)),
        stream_options_(options),
        check_scheduler_(context.loop, make_limits()),
        scheduler_(context.loop, make_limits()),
        start_time_(context.loop.get_time()) {
    stream_options_.on_progress = [](const std::string& line) { log_debug("evacuate: {}", line); };
  }

  void run() override {
    survey_.reset();
    cluster_ = {};
    read_cluster(cluster_, list_cluster_key_prefixes(), [this](Status status) {
      if (status) status = cluster_.check_no_rollback();
      if (status) status = start_survey();
      if (status) return;
      streams_.empty() ? retry_or_fail(status.error(), on_done_) : finish();
    });
  }

 private:
  struct Stream {
    StreamEvacuation result;
    int pass_count = 0;
    bool is_final = false;
    ReconfigurationRequest request;
    TimePoint check_time;
    /// Of the expected primary. Set while the stream counts in target_counts_.
    std::optional<std::string> target_machine;
    std::unique_ptr<Scheduler::Ticket> ticket;
    std::unique_ptr<Reconfiguration> check;
    CommandPointer command;
  };

  SchedulerLimits make_limits() const {
    const auto make_limit = [this](size_t default_count, size_t machine_count) {
      const size_t count = request_.concurrency == 0 ? default_count : request_.concurrency;
      return ClassLimits{.total = {0, count}, .per_machine = {0, machine_count}};
    };
    SchedulerLimits limits;
    limits[static_cast<size_t>(WorkClass::kFailover)] =
        make_limit(kFailoverConcurrency, Scheduler::kMaxPromotionsPerMachine);
    limits[static_cast<size_t>(WorkClass::kPlanned)] =
        make_limit(kPlannedConcurrency, kPlannedCountPerMachine);
    limits[static_cast<size_t>(WorkClass::kCheck)] =
        make_limit(kCheckConcurrency, kCheckCountPerMachine);
    return limits;
  }

  Status start_survey() {
    ASSIGN_OR_RETURN(scope_, EvacuationScope::create(request_, cluster_));
    std::vector<Configuration> surveyed;
    for (const auto& [name, stored] : cluster_.get_streams()) {
      const Configuration& active = stored.record.active;
      const bool is_open = streams_.contains(name)
                               ? !streams_.at(name).is_final
                               : !stored.record.is_deleted && scope_->selects_stream(active);
      if (!is_open) continue;
      streams_.try_emplace(name, Stream{{name, active.primary.name}});
      if (get_operable_stream(cluster_, context_.nodes, name)) surveyed.push_back(active);
    }
    survey_ = std::make_unique<NodeSurvey>(context_, cluster_, std::move(surveyed),
                                           request_.allow_data_loss, [this] { start_pass(); });
    return {};
  }

  /// An interrupted run can have activated a term whose primary has not been told.
  void add_unfinished_streams() {
    for (const auto& [name, stored] : cluster_.get_streams()) {
      const Configuration& active = stored.record.active;
      if (!stored.record.is_deleted &&
          stored.record.activation_cause == get_cause_name(Cause::kPromote) &&
          scope_->is_evacuated(active) && !survey_->is_committing(active)) {
        streams_.try_emplace(name, Stream{{name, active.primary.name}});
      }
    }
  }

  void start_pass() {
    survey_time_ = context_.loop.get_time();
    unreachable_nodes_ = survey_->list_unreachable_nodes();
    if (!request_.is_dry_run) add_unfinished_streams();
    report_progress(fmt::format("{} streams to evacuate; {} nodes do not answer",
                                streams_.size() - final_count_, unreachable_nodes_.size()));
    // Keeps the pass open while streams end inside this loop.
    open_count_ = 1;
    std::vector<std::pair<WorkClass, std::string>> queue;
    for (const auto& [name, stream] : streams_) {
      if (stream.is_final) continue;
      ++open_count_;
      const StoredStream* stored = cluster_.find_stream(name);
      const bool is_committing = stored && survey_->is_committing(stored->record.active);
      const bool needs_check = is_committing || request_.is_dry_run;
      queue.emplace_back(needs_check ? WorkClass::kCheck : WorkClass::kFailover, name);
    }
    std::ranges::sort(queue);
    for (const auto& [work_class, name] : queue) {
      Stream& stream = streams_.at(name);
      Scheduler& scheduler = work_class == WorkClass::kCheck ? check_scheduler_ : scheduler_;
      stream.ticket = scheduler.request_ticket_for_any(work_class, list_target_addresses(name),
                                                       [this, &stream] { start_stream(stream); });
      if (stream.ticket->is_granted()) start_stream(stream);
    }
    close_stream();
  }

  std::vector<std::string> list_target_addresses(const std::string& name) const {
    const StoredStream* stored = cluster_.find_stream(name);
    if (!stored) return {};
    std::vector<std::string> addresses;
    for (const Member& replica : stored->record.active.replicas) {
      if (scope_->is_target(replica.name)) addresses.push_back(replica.address);
    }
    return addresses;
  }

  void start_stream(Stream& stream) {
    const Result<StoredStream> stored =
        get_operable_stream(cluster_, context_.nodes, stream.result.stream);
    if (!stored) return end_stream(stream, make_error(stored.error()));
    const Configuration& active = stored->record.active;
    Result<ReconfigurationRequest> request = plan_stream(active, stream);
    if (!request) return end_stream(stream, make_error(request.error()));
    stream.request = std::move(*request);
    if (stream.ticket->get_class() != WorkClass::kCheck) return promote_replica(stream, *stored);
    stream.request.is_dry_run = true;
    stream.check = std::make_unique<Reconfiguration>(
        context_, cluster_, *stored, stream.request, stream_options_.on_progress,
        [this, &stream, first = *stored](const ReconfigurationResult& check) {
          handle_check(stream, first, check);
        });
  }

  void handle_check(Stream& stream, const StoredStream& stored,
                    const ReconfigurationResult& check) {
    stream_options_.on_progress(check.summary);
    const Configuration& active = stored.record.active;
    const Member* target = nullptr;
    if (check.configuration) {
      target = find_member(active.replicas, check.choice.primary);
      stream.result.primary = check.choice.primary;
      stream.result.log_host = check.choice.witness;
      cluster_.reserve_host(active.stream, check.choice.witness);
    }
    if (request_.is_dry_run) {
      return end_stream(stream,
                        check.configuration ? Status{} : make_error(check.configuration.error()));
    }
    // After a failed check the switchover decides, because it also retries and copies log.
    stream.request.is_dry_run = false;
    if (target) stream.request.assignments = {check.choice};
    if (check.is_checked) stream.request.checked_members = check.choice;
    stream.check_time = context_.loop.get_time();
    set_target(stream, target);
    stream.ticket = scheduler_.request_ticket_for_any(
        WorkClass::kPlanned,
        target ? std::vector{target->address} : list_target_addresses(active.stream),
        [this, &stream, stored] { promote_replica(stream, stored); });
    if (stream.ticket->is_granted()) promote_replica(stream, stored);
  }

  void promote_replica(Stream& stream, const StoredStream& stored) {
    const TimePoint now = context_.loop.get_time();
    if (stream.request.policy.allow_data_loss && now - survey_time_ > kSurveyValidity) {
      stream.result.status = make_error(ErrorCode::kUnavailable, "it was not tried");
      return release_stream(stream);
    }
    if (now - stream.check_time > kCheckValidity) stream.request.checked_members = {};
    auto on_done = [this, &stream, first = stored.record](const Result<Configuration>& next) {
      handle_result(stream, first, next);
    };
    stream.command =
        std::make_unique<StreamCommand>(context_, stream_options_, cluster_, *scope_,
                                        stored.record.active, stream.request, std::move(on_done));
  }

  void set_target(Stream& stream, const Member* target) {
    if (stream.target_machine) --target_counts_.at(*stream.target_machine);
    stream.target_machine.reset();
    if (!target) return;
    ++target_counts_[stream.target_machine.emplace(get_machine_name(target->address))];
    stream.ticket->assign_machine(target->address);
  }

  /// Returns the targets that another one is preferred to, and counts the stream for that one.
  std::set<std::string> choose_busy_nodes(const Configuration& active,
                                          const StatusSnapshot& snapshot, Stream& stream) {
    std::map<std::string, size_t> counts;
    for (const Member& replica : active.replicas) {
      if (!scope_->is_target(replica.name) || snapshot.find_error(replica.name)) continue;
      counts[replica.name] = target_counts_[std::string(get_machine_name(replica.address))];
    }
    std::set<std::string> names = list_costlier_targets(counts, active, snapshot);
    const auto target = std::ranges::find_if(active.replicas, [&](const Member& replica) {
      return counts.contains(replica.name) && !names.contains(replica.name);
    });
    if (target != active.replicas.end()) set_target(stream, &*target);
    return names;
  }

  /// Stores the predicted members and loss in stream.result, if the survey has probed the stream's
  /// nodes.
  Result<ReconfigurationRequest> plan_stream(const Configuration& active, Stream& stream) {
    ASSIGN_OR_RETURN(ReconfigurationRequest request, scope_->make_request(active));
    request.policy.allow_store_loss = request_.allow_store_loss;
    const StatusSnapshot snapshot = survey_->build_snapshot(active);
    request.busy_nodes = choose_busy_nodes(active, snapshot, stream);
    for (const auto& [name, host] : cluster_.get_hosts()) {
      if (unreachable_nodes_.contains(name)) request.unreachable_nodes.insert(name);
    }
    for (const auto& [name, status] : snapshot.databases) {
      if (!status) request.unreachable_nodes.insert(name);
    }
    if (scope_->is_target(active.primary.name)) return request;
    const bool is_probed = snapshot.databases.size() == active.replicas.size() + 1;
    const Result<EvacuationPlan> plan =
        is_probed ? plan_evacuation(request, active, snapshot, cluster_)
                  : make_error(ErrorCode::kUnavailable, "its nodes were not surveyed");
    if (!plan || !plan->request.policy.allow_data_loss) {
      RETURN_IF_ERROR(scope_->check_no_cluster_manager(active));
    }
    // The attempt has newer answers.
    if (!plan) return request;
    if (plan->request.policy.allow_data_loss && !request_.allow_data_loss) {
      return make_error(
          ErrorCode::kDataLoss, "{}; --allow-data-loss would promote {} and give up {}",
          describe_unreachable_nodes(active), plan->choice.primary.name, plan->data_loss);
    }
    set_target(stream, &plan->choice.primary);
    stream.result.primary = plan->choice.primary.name;
    stream.result.data_loss = plan->data_loss;
    return plan->request;
  }

  std::string describe_unreachable_nodes(const Configuration& active) const {
    std::vector<std::string> names;
    for (const std::vector<Member>& members :
         {list_database_nodes(active), list_witnesses(active)}) {
      for (const Member& member : members) {
        if (unreachable_nodes_.contains(member.name)) names.push_back(member.name);
      }
    }
    return fmt::format("no node can continue with all commits, and [{}] do not answer",
                       fmt::join(names, ", "));
  }

  void handle_result(Stream& stream, const StreamRecord& first, const Result<Configuration>& next) {
    StreamEvacuation& result = stream.result;
    const StoredStream* stored = cluster_.find_stream(result.stream);
    const Configuration& active = next ? *next : stored ? stored->record.active : first.active;
    const Term override_term = get_override_term(active);
    // A later term that starts at the same position replaces the override's in the history.
    const auto timeline =
        std::ranges::lower_bound(active.history, override_term, {}, &Timeline::term);
    const bool is_forced = override_term > first.active.term && timeline != active.history.end();
    if (is_forced) {
      result.data_loss = describe_lost_commits(active.database, timeline->start_lsn) +
                         describe_offloaded_log(cluster_, first.active, timeline->start_lsn);
    } else if (stream.request.policy.allow_data_loss || active.primary.name != result.primary) {
      result.data_loss.clear();
    }
    if (next) {
      result.primary = next->primary.name;
      result.log_host = next->witness.name;
      return end_stream(stream, {});
    }
    Error error = next.error();
    if (is_forced) error.message += "; the promotion has given up " + result.data_loss;
    // After a claim, each further try would pause commits again.
    const bool has_claimed = stored && stored->record.claimed_term != first.claimed_term &&
                             error.code != ErrorCode::kConflict;
    if (has_claimed || is_forced) stream.pass_count = kMaxPassCount;
    end_stream(stream, make_error(std::move(error)));
  }

  void end_stream(Stream& stream, const Status& status) {
    StreamEvacuation& result = stream.result;
    result.status = status;
    if (!status) result.primary = result.log_host = "";
    stream.is_final =
        status || !is_transient(status.error()) || ++stream.pass_count >= kMaxPassCount;
    final_count_ += stream.is_final;
    if (!request_.is_dry_run) {
      report_progress(fmt::format(
          "{} of {} after {}: stream {}: {}", final_count_, streams_.size(),
          format_duration(context_.loop.get_time() - start_time_), result.stream,
          status ? result.primary + " serves"
                 : (stream.is_final ? "failed: " : "will be retried: ") + status.error().message));
    }
    release_stream(stream);
  }

  void release_stream(Stream& stream) {
    set_target(stream, nullptr);
    stream.ticket.reset();
    close_stream();
  }

  /// The pass ends in a later event, because the caller can be one of its commands.
  void close_stream() {
    if (--open_count_ > 0) return;
    context_.loop.defer(lifetime_.guard([this] {
      for (auto& [name, stream] : streams_) {
        stream.check.reset();
        stream.command.reset();
      }
      final_count_ == streams_.size() ? finish() : run_after({});
    }));
  }

  void finish() {
    std::vector<StreamEvacuation> results;
    results.reserve(streams_.size());
    for (const auto& [name, stream] : streams_) results.push_back(stream.result);
    std::exchange(on_done_, {})(std::move(results));
  }

  const EvacuateRequest request_;
  Callback<std::vector<StreamEvacuation>> on_done_;
  /// Without the progress of single steps.
  OperatorOptions stream_options_;
  ClusterState cluster_;
  std::optional<EvacuationScope> scope_;
  /// Separate, so that checks do not wait for switchovers.
  Scheduler check_scheduler_;
  Scheduler scheduler_;
  /// By machine: the started and unfinished streams whose primary it is expected to get.
  std::map<std::string, size_t> target_counts_;
  const TimePoint start_time_;
  std::unique_ptr<NodeSurvey> survey_;
  TimePoint survey_time_;
  std::set<std::string> unreachable_nodes_;
  std::map<std::string, Stream> streams_;
  size_t final_count_ = 0;
  /// The streams that wait or run in this pass.
  size_t open_count_ = 0;
};

}  // namespace

CommandPointer start_evacuate(const ControlContext& context, const OperatorOptions& options,
                              EvacuateRequest request,
                              Callback<std::vector<StreamEvacuation>> on_done) {
  return std::make_unique<EvacuateCommand>(context, options, std::move(request),
                                           std::move(on_done));
}

}  // namespace walwitness
