#pragma once

#include <list>

#include "tools/bench/history_recorder.h"
#include "tools/bench/kv_connection.h"
#include "tools/bench/load_generator.h"
#include "tools/bench/payload.h"
#include "tools/bench/topology.h"

namespace walwitness::bench {

/// The clients of one walkv stream. They write to the current primary, read from it and from each
/// replica, and keep testing a deposed primary. A refused write is sent again as a new write with
/// the same scheduled time; a write with an unknown outcome has failed.
class StreamClient {
 public:
  /// The references must outlive the client.
  struct Context {
    const StreamLoad& load;
    const PayloadPool& payloads;
    const WeightedChoice& keys;
    StreamMeter& meter;
    HistoryRecorder& recorder;
  };

  StreamClient(EventLoop& loop, const Context& context);

  void apply_view(const StreamView& view);
  bool is_finished() const { return generator_.is_finished(); }
  /// Disconnects, and fails the outstanding commits.
  void finish();

 private:
  /// A connection to one node, which is reopened after it closes.
  struct Link {
    Endpoint endpoint;
    uint16_t node_index = 0;
    bool is_replica_link = false;
    std::optional<KvConnection> connection;
    /// The node said on this connection that it is the primary, so reads must be linearizable.
    bool has_seen_primary = false;
    /// The node is the primary and has refused nothing since it said so.
    bool is_ready = false;
    bool is_role_requested = false;
    /// Closed-loop slots that this link's outstanding writes hold.
    size_t slot_count = 0;
    /// Set when the node is deposed.
    std::optional<TimePoint> expiry_time;
    /// What this link sends to a deposed node.
    bool tests_writes = false;
    bool tests_reads = false;
  };
  struct Commit {
    TimePoint scheduled_time;
    bool holds_slot = true;
  };

  Link& add_link(std::list<Link>& links, const Endpoint& endpoint);
  void replace_primary(const Endpoint& primary);
  void open_link(Link& link);
  static void close_link(Link& link);
  void request_role(Link& link);
  void maintain_links();
  void test_deposed_nodes();
  void schedule_reconnect();

  Link* find_writable_link();
  bool try_send(const Commit& commit);
  /// A write without a commit is recorded, but not measured.
  void send_write(Link& link, const std::optional<Commit>& commit);
  void complete_commit(Link& link, Commit commit, checker::WriteOutcome outcome, size_t byte_count);
  void fail_commit(const Commit& commit);
  void resume_writes();

  void send_read(Link& link);
  void send_due_reads();

  EventLoop& loop_;
  const Context context_;
  const Schedule& schedule_;
  Random random_;
  PayloadSequence payloads_;
  LoadGenerator generator_;
  /// The first is for reads, which would otherwise delay the writes behind them.
  std::list<Link> primary_links_;
  std::list<Link> replica_links_;
  std::list<Link> deposed_links_;
  std::vector<Link*> write_links_;
  size_t next_link_index_ = 0;
  std::deque<Commit> refused_commits_;
  ArrivalSchedule primary_reads_;
  ArrivalSchedule replica_reads_;
  std::unique_ptr<Timer> read_timer_;
  std::unique_ptr<Timer> maintenance_timer_;
  std::unique_ptr<Timer> reconnect_timer_;
  bool is_resume_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace walwitness::bench
