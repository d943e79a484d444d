#include "postgres_control/commands/standby_comparison.h"

#include "postgres_control/node/statements.h"
#include "postgres_control/promotion/wal_sample.h"

namespace walwitness::postgres {
namespace {

/// Reads the standbys concurrently, and then the primary. The callbacks own the object.
class Comparison : public std::enable_shared_from_this<Comparison> {
 public:
  Comparison(OperationContext context, Configuration base, NodeState primary,
             std::function<void(const StandbyComparison&)> on_done)
      : context_(std::move(context)),
        base_(std::move(base)),
        primary_(std::move(primary)),
        on_done_(std::move(on_done)) {}

  void start() {
    if (base_.replicas.empty()) return on_done_(result_);
    for (const Member& standby : base_.replicas) read_standby(standby);
  }

 private:
  struct Sample {
    std::string standby;
    /// 0 if the standby has no log that could contradict the primary's.
    Lsn end_lsn;
    std::string hash;
  };

  /// A disk of an earlier term is recognized by its settings, so older log needs no comparison.
  Lsn get_term_start() const { return base_.history.back().start_lsn; }

  std::string make_hash_query(const ClusterMetadata& node, Lsn end_lsn) const {
    return make_sample_hash_query(locate_wal_sample(base_, node, end_lsn, get_term_start()));
  }

  void read_standby(const Member& standby) {
    const auto self = shared_from_this();
    const Callback<Sample> on_sample =
        context_.session.guard([self, name = standby.name](const Result<Sample>& sample) {
          self->add_sample(name, sample);
        });
    NodeSession& session = context_.sessions.open_session(
        make_admin_options(base_, standby.address), context_.session.get_remaining_time() / 2,
        [on_sample](Error error) { on_sample(make_error(std::move(error))); });
    session.read_state([=, &session](const NodeState& state) {
      self->read_sample(session, standby.name, state, on_sample);
    });
  }

  void read_sample(NodeSession& session, const std::string& name, const NodeState& state,
                   const Callback<Sample>& on_sample) {
    const DatabaseStatus status = make_database_status(base_, name, state);
    if (status.system_id != base_.system_id) return session.finish(on_sample, Sample{});
    // Such a standby is unusable, but its log is the stream's.
    if (state.is_in_recovery && (state.is_shutting_down || !state.missing_tablespace.empty())) {
      return session.fail({ErrorCode::kUnavailable, status.unusable_reason});
    }
    if (!status.unusable_reason.empty()) return session.finish(on_sample, Sample{});
    if (!state.is_end_exact) return session.fail({ErrorCode::kUnavailable, "it is replaying"});
    const Lsn commit_lsn = status.commit_position.lsn;
    if (commit_lsn <= get_term_start()) return session.finish(on_sample, Sample{});
    auto on_end = [=, this, self = shared_from_this(), &session](const PqResult& result) {
      const Result<Lsn> end_lsn = parse_lsn(result.get_text(0, 0));
      if (!end_lsn) return session.fail(end_lsn.error());
      if (*end_lsn <= get_term_start()) return session.finish(on_sample, Sample{});
      session.run_query(make_hash_query(state.metadata, *end_lsn),
                        [=, &session](const PqResult& hash) {
                          session.finish(on_sample, Sample{name, *end_lsn, hash.get_text(0, 0)});
                        });
    };
    session.run_query(make_sample_end_query(state.metadata, commit_lsn), on_end);
  }

  void add_sample(const std::string& standby, const Result<Sample>& sample) {
    // A primary that has restarted as a standby writes no log, so the lengths show if it is behind.
    const bool is_behind = sample && primary_.is_in_recovery && sample->end_lsn > primary_.end_lsn;
    if (!sample || (is_behind && !primary_.is_end_exact)) {
      result_.uncompared_standbys.push_back(standby);
    } else if (!is_behind && sample->end_lsn > primary_.gapless_start_lsn &&
               !sample->hash.empty()) {
      // The primary's slot keeps the segment in which an old disk's log ended.
      samples_.push_back(*sample);
    }
    if (++answer_count_ == base_.replicas.size()) compare_sample(0);
  }

  void compare_sample(size_t index) {
    if (index == samples_.size()) return on_done_(result_);
    auto on_hash = [this, self = shared_from_this(), index](const PqResult& hash) {
      const Sample& sample = samples_[index];
      if (sample.end_lsn <= primary_.end_lsn && hash.get_text(0, 0) == sample.hash) {
        return compare_sample(index + 1);
      }
      result_.contradicting_standby = sample.standby;
      on_done_(result_);
    };
    context_.session.run_query(make_hash_query(primary_.metadata, samples_[index].end_lsn),
                               on_hash);
  }

  const OperationContext context_;
  const Configuration base_;
  const NodeState primary_;
  const std::function<void(const StandbyComparison&)> on_done_;
  size_t answer_count_ = 0;
  std::vector<Sample> samples_;
  StandbyComparison result_;
};

}  // namespace

void compare_with_standbys(const OperationContext& context, const Configuration& base,
                           const NodeState& primary,
                           std::function<void(const StandbyComparison&)> on_done) {
  std::make_shared<Comparison>(context, base, primary, std::move(on_done))->start();
}

}  // namespace walwitness::postgres
