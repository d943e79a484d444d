#include "base/check.h"
#include "operator/command.h"
#include "postgres_control/commands.h"

namespace walwitness::postgres {
namespace {

/// Each request permits one attempt.
constexpr Duration kRequestInterval = std::chrono::milliseconds(500);
constexpr Duration kPollInterval = std::chrono::milliseconds(50);
/// A former primary that needs no rewind becomes usable once it replays its successor's log.
constexpr Duration kUnusableTimeout = std::chrono::seconds(3);

class PromotionRequester {
 public:
  PromotionRequester(ClusterClient& client, const std::string& stream, const std::string& node)
      : client_(client), stream_(stream), node_(node) {}

  Result<Configuration> run(Duration timeout) {
    const TimePoint deadline = get_time() + timeout;
    for (;; client_.sleep_for(kPollInterval)) {
      const Result<StreamRecord> record = client_.read_stream_record(stream_);
      if (!record) {
        if (!is_transient(record.error()) || get_time() >= deadline)
          return make_error(record.error());
        continue;
      }
      const Configuration& active = record->active;
      RETURN_IF_ERROR(check_membership(active));
      if (!first_term_) first_term_ = active.term;
      if (active.primary.name == node_ && active.term != *first_term_) return active;
      // After a failure of the hook, the cluster manager would not promote the node of a new term.
      const bool is_claimed = record->pending && record->pending->primary == node_;
      if (get_time() >= deadline + (is_claimed ? timeout : Duration{})) return describe_timeout();
      if (get_time() < request_time_ || get_time() >= deadline) continue;
      RETURN_IF_ERROR(check_usable(active));
      const Status status = write_request(active.term);
      if (!status && !is_transient(status.error())) return make_error(status.error());
      request_time_ = get_time() + kRequestInterval;
    }
  }

 private:
  TimePoint get_time() const { return client_.get_loop().get_time(); }

  Status check_membership(const Configuration& active) const {
    if (!has_external_leader(active)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "stream {} was not attached with --patroni; use 'walwitness promote'",
                        stream_);
    }
    if (find_member(list_database_nodes(active), node_)) return {};
    return make_error(ErrorCode::kNotFound, "{} is not a node of stream {}", node_, stream_);
  }

  /// While the hook runs, the cluster manager neither rewinds the node nor elects another one.
  Status check_usable(const Configuration& active) {
    const Member* node = find_member(active.replicas, node_);
    if (!node) return {};
    const Result<NodeState> state = client_.read_state(active, *node);
    const std::string reason =
        state ? make_database_status(active, node_, *state).unusable_reason : "";
    if (reason.empty()) {
      unusable_time_.reset();
    } else if (get_time() - unusable_time_.value_or(get_time()) >= kUnusableTimeout) {
      return make_error(ErrorCode::kUnavailable, "{} cannot be promoted: {}", node_, reason);
    } else if (!unusable_time_) {
      unusable_time_ = get_time();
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
  TimePoint request_time_;
  std::optional<TimePoint> unusable_time_;
};

}  // namespace

Result<Configuration> request_promotion(ClusterClient& client, const std::string& stream,
                                        const std::string& node) {
  return PromotionRequester(client, stream, node).run(client.get_retry_timeout());
}

}  // namespace walwitness::postgres
