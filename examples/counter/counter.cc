// A replicated counter. The primary commits one increment per second, and every node prints the
// value that it may serve. See docs/client-library.md.

#include <walwitness/database_node.h>

#include <charconv>
#include <cstdio>
#include <utility>

namespace {

using namespace walwitness;

class CounterSnapshot final : public Snapshot {
 public:
  explicit CounterSnapshot(uint64_t value) : chunk_(std::to_string(value)) {}
  std::optional<std::string> read_chunk() override { return std::exchange(chunk_, std::nullopt); }

 private:
  std::optional<std::string> chunk_;
};

class Counter final : public StateMachine {
 public:
  explicit Counter(SystemLoop& loop)
      : loop_(loop), timer_(loop.create_timer([this] { append_increment(); })) {}

  /// Returns only on failure.
  Error run(Registry& registry, const DatabaseNodeOptions& options) {
    auto node = open_database_node(loop_, registry, *this, options);
    if (!node) return node.error();
    node_ = std::move(*node);
    append_increment();
    loop_.run();
    node_.reset();
    return failure_;
  }

  void apply_record(Lsn /*end_lsn*/, std::string_view /*payload*/) override {
    ++value_;
    if (role_ != NodeRole::kPrimary && role_ != NodeRole::kReplica) return;
    fmt::print("{} value={}\n", role_ == NodeRole::kPrimary ? "primary" : "replica", value_);
    std::fflush(stdout);
  }
  // A database with clients would fail their abandoned writes here, and resume their waiting ones.
  void abandon_records(Lsn /*end_lsn*/) override {}
  void handle_space_available() override {}
  void handle_role_change(NodeRole role) override { role_ = role; }
  void handle_failure(const Error& error) override {
    failure_ = error;
    loop_.stop();
  }

  std::unique_ptr<Snapshot> create_snapshot() override {
    return std::make_unique<CounterSnapshot>(value_);
  }
  void clear_state() override { value_ = 0; }
  Status restore_chunk(std::string_view chunk) override {
    if (std::from_chars(chunk.begin(), chunk.end(), value_).ec == std::errc()) return {};
    return make_error(ErrorCode::kInvalidArgument, "chunk '{}' is not a number", chunk);
  }

 private:
  void append_increment() {
    timer_->start(std::chrono::seconds(1));
    if (role_ != NodeRole::kPrimary || node_->is_full()) return;
    if (const Result<Lsn> end_lsn = node_->append("increment"); !end_lsn) {
      fmt::print(stderr, "cannot append: {}\n", end_lsn.error());
    }
  }

  SystemLoop& loop_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<DatabaseNode> node_;
  NodeRole role_ = NodeRole::kLoading;
  uint64_t value_ = 0;
  Error failure_;
};

Error run_counter(const std::string& etcd_url, const DatabaseNodeOptions& options) {
  const auto loop = create_system_loop();
  if (!loop) return loop.error();
  const auto registry = create_etcd_registry(**loop, {.urls = {etcd_url}});
  if (!registry) return registry.error();
  return Counter(**loop).run(**registry, options);
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 5) {
    fmt::print(stderr, "usage: counter ETCD_URL STREAM NODE DATA_DIRECTORY\n");
    return 2;
  }
  const DatabaseNodeOptions options{
      .name = arguments[3], .stream = arguments[2], .data_directory = arguments[4]};
  fmt::print(stderr, "counter: {}\n", run_counter(arguments[1], options));
  return 1;
}
