#include <fmt/format.h>

#include "controller/reconfiguration/status_snapshot.h"
#include "operator/commands.h"
#include "operator/record_recovery.h"

namespace walwitness {
namespace {

/// Each recovery sends one request to every log host, which accepts 256 per connection.
constexpr size_t kMaxRunningRecoveryCount = 32;

/// Blocks reconfigurations, deletes the shutdown records, lists the streams of the registry and of
/// the log hosts, recovers each record, permits reconfigurations, and checks that every member has
/// registered.
class RecoverCommand final : public Command {
 public:
  RecoverCommand(const ControlContext& context, const OperatorOptions& options,
                 std::set<std::string> ignored_nodes, Callback<void> on_done)
      : Command(context, options),
        ignored_nodes_(std::move(ignored_nodes)),
        on_done_(std::move(on_done)) {}

  void run() override {
    cluster_ = {};
    waiting_streams_.clear();
    outstanding_count_ = 0;
    problem_count_ = 0;
    auto on_read = [this](const Result<std::vector<RegistryEntry>>& entries) {
      if (!entries) return retry_or_fail(entries.error(), on_done_);
      recovery_revision_ = entries->empty() ? 0 : entries->front().revision;
      write_recovery_key("a recovery was started and has not finished", [this] {
        delete_key(kRollbackKey, [this] { delete_shutdown_records(); });
      });
    };
    context_.registry.read(kRecoveryKey, Registry::Match::kKey, lifetime_.guard(on_read));
  }

 private:
  void write_recovery_key(const std::string& reason, const Task& on_written) {
    context_.registry.write(
        {kRecoveryKey, encode_record(RollbackRecord{reason}), recovery_revision_},
        lifetime_.guard([=, this](const Result<int64_t>& revision) {
          if (!revision) return retry_or_fail(revision.error(), on_done_);
          recovery_revision_ = *revision;
          on_written();
        }));
  }

  void delete_key(const std::string& key, const Task& on_deleted) {
    context_.registry.write({.key = key},
                            lifetime_.guard([=, this](const Result<int64_t>& revision) {
                              revision ? on_deleted() : retry_or_fail(revision.error(), on_done_);
                            }));
  }

  void delete_shutdown_records() {
    auto on_read = [this](const Result<std::vector<RegistryEntry>>& entries) {
      if (!entries) return retry_or_fail(entries.error(), on_done_);
      if (entries->empty()) return read_registry([this] { poll_hosts(); });
      // A restored watermark would validate a disk that lacks what the host acknowledged later.
      delete_key(entries->front().key, [this] { delete_shutdown_records(); });
    };
    context_.registry.read(kShutdownKeyPrefix, Registry::Match::kPrefix, lifetime_.guard(on_read));
  }

  void read_registry(Task on_read) {
    read_cluster(cluster_, {kRootKeyPrefix}, [this, on_read](const Status& status) {
      status ? on_read() : retry_or_fail(status.error(), on_done_);
    });
  }

  void poll_hosts() {
    for (const auto& [name, stream] : cluster_.get_streams()) waiting_streams_.try_emplace(name);
    for (const auto& [name, host] : cluster_.get_hosts()) {
      if (!host.node) continue;
      ++outstanding_count_;
      list_streams({name, host.node->address});
    }
    if (outstanding_count_ > 0) return;
    report_problem("no log host has registered; restart the log hosts, one at a time");
    finish();
  }

  void list_streams(const Member& host) {
    auto on_status = [this, host](const Result<HostStatus>& status) {
      if (!status) return finish_host(host, make_error(status.error()));
      cluster_.record_host_status(host.name, status);
      for (const StreamStatus& stream : status->streams)
        waiting_streams_[stream.stream].statuses[host.name] = stream;
      list_marks(host);
    };
    context_.nodes.get_host_status(host, "", context_.options.request_timeout,
                                   lifetime_.guard(on_status));
  }

  void list_marks(const Member& host) {
    auto on_listed = [this, host](const Result<ListMarksResponse>& listing) {
      if (!listing) return finish_host(host, make_error(listing.error()));
      for (const RegistryMark& mark : listing->marks) {
        RegistryMark& newest = waiting_streams_[mark.subject].mark;
        if (supersedes(mark, newest)) newest = mark;
      }
      finish_host(host, {});
    };
    context_.nodes.list_marks(host, context_.options.request_timeout, lifetime_.guard(on_listed));
  }

  void finish_host(const Member& host, const Status& status) {
    if (!status && !ignored_nodes_.contains(host.name)) {
      return retry_or_fail(
          {ErrorCode::kUnavailable,
           fmt::format(
               "log host {0} does not answer ({1}); start it, or stop it and pass --ignore {0}",
               host.name, status.error().message)},
          on_done_);
    }
    if (--outstanding_count_ == 0) write_cluster_record();
  }

  /// Restores a lost cluster_id from the log hosts, and accepts the store with any process.
  void write_cluster_record() {
    ClusterRecord record{cluster_.get_cluster_record().cluster_id,
                         context_.registry.get_store_id()};
    std::string source = "etcd";
    for (const auto& [name, host] : cluster_.get_hosts()) {
      const uint64_t cluster_id = host.cluster_id.value_or(0);
      if (cluster_id == 0 || cluster_id == record.cluster_id) continue;
      if (record.cluster_id != 0) {
        report_problem(fmt::format(
            "log host {} has cluster_id={}, but {} has cluster_id={}; restore this cluster's own "
            "snapshot, or stop each log host of another cluster and pass --ignore for it",
            name, cluster_id, source, record.cluster_id));
        return finish();
      }
      record.cluster_id = cluster_id;
      source = "log host " + name;
    }
    if (record == cluster_.get_cluster_record()) return start_recoveries();
    context_.registry.write(
        {kClusterKey, encode_record(record), cluster_.get_cluster_entry().revision},
        lifetime_.guard([this](const Result<int64_t>& revision) {
          revision ? start_recoveries() : retry_or_fail(revision.error(), on_done_);
        }));
  }

  void start_recoveries() {
    while (!waiting_streams_.empty() && recoveries_.size() < kMaxRunningRecoveryCount) {
      const auto stream = waiting_streams_.extract(waiting_streams_.begin());
      const std::string& name = stream.key();
      auto on_recovered = [this, name](const Result<std::string>& description) {
        if (description) {
          report_progress(fmt::format("stream {}: {}", name, *description));
        } else {
          report_problem(
              fmt::format("stream {} is not recovered: {}", name, description.error().message));
        }
        recoveries_.erase(name);
        start_recoveries();
      };
      recoveries_[name] = std::make_unique<RecordRecovery>(
          context_, cluster_, name, stream.mapped(), ignored_nodes_, on_recovered);
    }
    if (recoveries_.empty()) permit_reconfigurations();
  }

  /// Precedes the check of the registrations, because some of its remedies change stream records.
  void permit_reconfigurations() {
    const Task continue_recovery = [this] { read_registry([this] { check_registrations(); }); };
    if (problem_count_ > 0) return continue_recovery();
    write_recovery_key("", [=, this] {
      report_progress("every stream is recovered and can be reconfigured");
      continue_recovery();
    });
  }

  /// A controller takes a log host without a node record for silent, and needs each node's zone.
  void check_registrations() {
    std::set<std::string> names;
    for (const auto& [name, stream] : cluster_.get_streams()) {
      const Configuration& active = stream.record.active;
      if (stream.record.is_deleted || active.term == Term{}) continue;
      for (const Member& witness : list_witnesses(active)) names.insert(witness.name);
      for (const Member& node : list_database_nodes(active)) names.insert(node.name);
    }
    for (const std::string& name : names) {
      if (cluster_.find_node(name) || ignored_nodes_.contains(name)) continue;
      report_problem(fmt::format(
          "{} has no node record; restart it, or repeat 'walwitness postgres add-standby' for it",
          name));
    }
    finish();
  }

  void report_problem(const std::string& message) {
    report_progress(message);
    ++problem_count_;
  }

  void finish() {
    if (problem_count_ == 0) return std::exchange(on_done_, {})({});
    std::exchange(on_done_, {})(make_error(
        ErrorCode::kUnavailable,
        "the recovery is incomplete (problem_count={}); resolve the problems above and repeat it",
        problem_count_));
  }

  std::set<std::string> ignored_nodes_;
  Callback<void> on_done_;
  ClusterState cluster_;
  int64_t recovery_revision_ = 0;
  size_t outstanding_count_ = 0;
  size_t problem_count_ = 0;
  std::map<std::string, StreamEvidence> waiting_streams_;
  std::map<std::string, std::unique_ptr<RecordRecovery>> recoveries_;
};

}  // namespace

CommandPointer start_recover_registry(const ControlContext& context, const OperatorOptions& options,
                                      std::set<std::string> ignored_nodes, Callback<void> on_done) {
  return std::make_unique<RecoverCommand>(context, options, std::move(ignored_nodes),
                                          std::move(on_done));
}

}  // namespace walwitness
