#pragma once

#include "controller/reconfiguration/attempt_messages.h"

namespace walwitness {

/// The steps of an Attempt are in order. Nothing is fenced before kFence, and commits wait from
/// kSeal at the latest. A WitnessChange shares some of them, and pauses no commit.
enum class Step : uint8_t {
  kProbe,        ///< Asks the nodes, checks the record with the log hosts, and chooses the members.
  kAuthorize,    ///< Asks a cluster manager whether the chosen primary is its leader.
  kOrigin,       ///< Chooses where a new stream begins.
  kPrecopy,      ///< Copies committed log while the stream serves, and returns to kProbe.
  kVerify,       ///< Runs the readiness check on the chosen members.
  kRecheck,      ///< Runs it on the active members, before a running primary is deposed.
  kClaim,        ///< Takes the next term in the registry.
  kMark,         ///< Stores the claim on the log hosts, where a rolled-back registry meets it.
  kFence,        ///< Seals one member of each superseded claim, which may have been activated.
  kSeal,         ///< Seals the active members, which fixes the end of the log.
  kSynchronize,  ///< Copies the log to the chosen members.
  kActivate,     ///< Makes the configuration active in the registry.
  kNotify,       ///< Announces it to the nodes.
  kCheck,        ///< Checks the record with the log hosts, before kJoin or kLeave.
  kJoin,         ///< Lists a witness, so that each seal includes it.
  kAdopt,        ///< Waits until it serves, because it can have lost its copy before kJoin.
  kCount,        ///< Lets the primary commit through it.
  kCatchUp,      ///< Waits until a witness that stays is as fast as the others.
  kLeave,        ///< Marks a witness as leaving.
  kBarrier,      ///< Makes the primary stop counting it.
  kConfirm,  ///< Waits until a counted witness holds all that the leaving one was relied on for.
  kDrop,     ///< Unlists it.
};

struct AttemptResult {
  Status status;
  /// The step in which the attempt ended.
  Step step = Step::kProbe;
  /// The chosen primary, if the attempt got that far.
  std::string primary;
  std::string witness;
  /// They have passed the readiness check.
  bool is_checked = false;
  /// The chosen member because of which the attempt failed, if there is one.
  std::string failed_node;
  /// 0 unless the attempt claimed a term, after which nodes may be fenced.
  uint64_t attempt_id = 0;
  /// The members failed the readiness check, and must not be used without it.
  bool is_vetoed = false;
  /// The active primary reaches no log host in any zone.
  bool is_primary_isolated = false;
  /// The stream does not serve, or its nodes cannot change witnesses within a term.
  bool needs_new_term = false;
  /// With needs_new_term: the nodes whose probe has timed out.
  std::set<std::string> unreachable_nodes;
  /// The duration of each step, as "probe=31ms claim=60ms ...".
  std::string step_durations;
  /// When the last step ended.
  TimePoint end_time;
};

/// A state machine that changes one stream, and performs no I/O: its caller executes the actions,
/// and passes their results back as events.
class Procedure {
 public:
  virtual ~Procedure() = default;

  /// Requires that the procedure has not ended, and that an action asked for `event`.
  void handle_event(TimePoint now, AttemptEvent event);
  /// Returns the actions since the last call, in order.
  std::vector<AttemptAction> take_actions() { return std::exchange(actions_, {}); }

  Step get_step() const { return result_.step; }
  /// The active configuration, with the addresses that its members last registered.
  const Configuration& get_base() const { return base_; }
  /// Returns nullptr until the procedure has ended.
  const AttemptResult* find_result() const { return has_ended_ ? &result_ : nullptr; }

 protected:
  /// `cluster` outlives the procedure.
  Procedure(const ClusterState& cluster, StreamRecord record, TimePoint now);

  virtual void dispatch_event(AttemptEvent& event) = 0;

  Duration get_step_duration() const { return now_ - step_start_time_; }
  void report_progress(std::string message);
  void set_timer(std::optional<Duration> delay);
  /// Records the duration of the current step, and stops waiting for its nodes.
  void enter_step(Step step);
  void succeed(TimePoint end_time);
  void fail(Error error, std::string failed_node = "");

  const ClusterState& cluster_;
  StreamRecord record_;
  Configuration base_;
  TimePoint now_;
  TimePoint step_start_time_;
  std::vector<AttemptAction> actions_;
  AttemptResult result_;
  bool is_timer_started_ = false;
  /// The nodes whose answers the current step still needs.
  std::set<std::string> awaited_nodes_;

 private:
  void record_duration(std::string_view prefix, TimePoint end_time);

  bool has_ended_ = false;
};

}  // namespace walwitness
