#include "base/check.h"
#include "operator/command.h"
#include "postgres_control/commands/commands.h"

namespace walwitness::postgres {
namespace {

/// Each request permits one attempt.
constexpr Duration kRequestInterval = std::chrono::milliseconds(500);
constexpr Duration kPollInterval = std::chrono::milliseconds(100);
/// A former primary that needs no rewind becomes usable once it replays its successor's log.
constexpr Duration kUnusableTimeout = std::chrono::seconds(3);

class PromotionRequester {
 public:
  PromotionRequester(ClusterClient& client, const std::string& stream, const std::string& node)
      : client_(client), stream_(stream), node_(node) {}

  Result<Configuration> run() {
    extend_deadline();
    for (;; client_.sleep_for(kPollInterval)) {
      const Result<StreamRecord> record = client_.read_stream_record(stream_);
      const Result<bool> is_prepared =
          record ? check_activation(*record) : make_error(record.error());
      if (is_prepared && *is_prepared) return record->active;
      if (!is_prepared && (!is_transient(is_prepared.error()) || get_time() >= deadline_)) {
        return make_error(is_prepared.error());
      }
      if (get_time() >= deadline_) return describe_timeout();
    }
  }

 private:
  TimePoint get_time() const { return client_.get_loop().get_time(); }
  void extend_deadline() { deadline_ = get_time() + client_.get_retry_timeout(); }

  /// Returns true once the cluster manager may promote the node.
  Result<bool> check_activation(const StreamRecord& record) {
    const Configuration& active = record.active;
    ASSIGN_OR_RETURN(const Member node, find_node(active));
    if (!first_term_) first_term_ = active.term;
    ASSIGN_OR_RETURN(const NodeState state, client_.read_state(active, node));
    const bool is_activated = active.primary.name == node_ && active.term != *first_term_;
    // The controller creates the term's slot last, after the history files of skipped timelines.
    if (is_activated && !list_term_slots(state, active.term).empty()) return true;
    const bool is_claimed = record.pending && record.pending->primary == node_;
    const std::pair progress(state.replay_lsn, is_activated);
    if ((is_claimed || is_activated) && std::exchange(progress_, progress) != progress) {
      extend_deadline();
    }
    if (is_activated || get_time() < request_time_) return false;
    request_time_ = get_time() + kRequestInterval;
    RETURN_IF_ERROR(check_usable(active, state));
    RETURN_IF_ERROR(write_request(active.term));
    return false;
  }

  Result<Member> find_node(const Configuration& active) const {
    if (!has_external_leader(active)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "stream {} was not attached with --patroni; use 'walwitness promote'",
                        stream_);
    }
    const std::vector<Member> nodes = list_database_nodes(active);
    if (const Member* node = find_member(nodes, node_)) return *node;
    return make_error(ErrorCode::kNotFound, "{} is not a node of stream {}", node_, stream_);
  }

  /// While the hook runs, the cluster manager neither rewinds the node nor elects another one.
  Status check_usable(const Configuration& active, const NodeState& state) {
    const std::string reason = make_database_status(active, node_, state).unusable_reason;
    if (reason.empty() || active.primary.name == node_) {
      unusable_time_.reset();
    } else if (!unusable_time_) {
      unusable_time_ = get_time();
    } else if (get_time() - *unusable_time_ >= kUnusableTimeout) {
      return make_error(ErrorCode::kInvalidArgument, "{} cannot be promoted: {}", node_, reason);
    }
    return {};
  }

  Status write_request(Term term) {
    return client_.edit_node_record(node_, [&](NodeRecord& record) {
      record.promotion_request = {term,
                                  record.promotion_request.value_or(PromotionRequest{}).id + 1};
      return true;
    });
  }

  Result<Configuration> describe_timeout() const {
    return make_error(ErrorCode::kTimeout,
                      "no controller has made {} the primary of stream {}; the leading "
                      "controller's log has the cause",
                      node_, stream_);
  }

  ClusterClient& client_;
  const std::string& stream_;
  const std::string& node_;
  std::optional<Term> first_term_;
  TimePoint deadline_;
  /// The node's replay_lsn, and whether its term is active.
  std::pair<Lsn, bool> progress_;
  TimePoint request_time_;
  std::optional<TimePoint> unusable_time_;
};

}  // namespace

Result<Configuration> request_promotion(ClusterClient& client, const std::string& stream,
                                        const std::string& node) {
  return PromotionRequester(client, stream, node).run();
}

}  // namespace walwitness::postgres
