#include "base/check.h"
#include "base/codec.h"
#include "program/runtime.h"
#include "tools/bench/commands.h"
#include "tools/bench/harness.h"
#include "tools/bench/load_generator.h"
#include "tools/bench/payload.h"
#include "tools/bench/probe_server.h"
#include "tools/bench/process.h"

namespace walwitness::bench {
namespace {

constexpr uint64_t kMaxUnacknowledgedBytes = 32 * kMiB;
constexpr Duration kStartDelay = std::chrono::milliseconds(200);

struct ProbeOptions : LoadOptions {
  std::string directory;
  uint64_t file_bytes = kGiB;
  size_t receiver_count = 4;
  bool is_copying = false;
};

/// Sends bare payloads to a ProbeServer.
class ProbeClient {
 public:
  ProbeClient(EventLoop& loop, const std::string& address, const StreamLoad& load,
              const PayloadPool& payloads, StreamMeter& meter)
      : loop_(loop),
        seed_(load.seed),
        payloads_(payloads),
        meter_(meter),
        connection_(loop.get_plain_network().connect(address)),
        generator_(loop, load, meter, [this](TimePoint time) { return try_send(time); }) {
    connection_->set_handlers({.on_data = [this](const Bytes& data) { receive_data(data.view()); },
                               .on_closed = [](const Error&) {}});
  }

  bool is_finished() const { return generator_.is_finished(); }

  void finish() {
    connection_.reset();
    for (const PendingCommit& commit : pending_) meter_.record_failure(commit.scheduled_time);
    generator_.finish();
  }

 private:
  struct PendingCommit {
    TimePoint scheduled_time;
    uint64_t byte_count = 0;
  };

  bool try_send(TimePoint scheduled_time) {
    if (sent_bytes_ - committed_bytes_ > kMaxUnacknowledgedBytes) return false;
    const std::string_view payload = payloads_.get_payload(seed_, record_count_++);
    connection_->send_copy(payload);
    sent_bytes_ += payload.size();
    pending_.push_back({scheduled_time, payload.size()});
    return true;
  }

  void receive_data(std::string_view data) {
    input_ += data;
    const size_t complete_size = input_.size() - input_.size() % sizeof(uint64_t);
    if (complete_size == 0) return;
    const auto total = load_unaligned<uint64_t>(&input_[complete_size - sizeof(uint64_t)]);
    input_.erase(0, complete_size);
    const TimePoint now = loop_.get_time();
    while (!pending_.empty() && committed_bytes_ + pending_.front().byte_count <= total) {
      committed_bytes_ += pending_.front().byte_count;
      meter_.record_commit(pending_.front().scheduled_time, now, pending_.front().byte_count);
      generator_.release_slot(now);
      pending_.pop_front();
    }
    generator_.send_due();
  }

  EventLoop& loop_;
  const uint64_t seed_;
  const PayloadPool& payloads_;
  StreamMeter& meter_;
  std::unique_ptr<Connection> connection_;
  LoadGenerator generator_;
  std::deque<PendingCommit> pending_;
  std::string input_;
  uint64_t record_count_ = 0;
  uint64_t sent_bytes_ = 0;
  uint64_t committed_bytes_ = 0;
};

Result<Json> run_trial(Harness& harness, const ProbeServer& server, const ProbeOptions& options) {
  const Workload& workload = options.workload;
  const PayloadPool payloads(workload.groups.front(), workload.seed);
  const Measurement measurement(workload, get_time() + kStartDelay, harness.worker_loops.size(),
                                false);
  const LoopObjects<ProbeClient> clients(
      harness.worker_loops, measurement.get_streams().size(), [&](EventLoop& loop, size_t index) {
        return std::make_unique<ProbeClient>(loop, server.get_address(),
                                             measurement.get_streams()[index], payloads,
                                             measurement.get_meter(index));
      });
  RunFacts facts{.labels = {"probe: no checksums, replicas or primary disk"}};
  if (is_on_tmpfs(options.directory)) facts.labels.emplace_back("probe on tmpfs");
  const auto check_server = [&] { return server.get_status(); };
  RETURN_IF_ERROR(observe_interval(measurement.get_schedule(), facts, check_server, check_server));
  RETURN_IF_ERROR(poll_until(get_time() + workload.timing.commit_timeout,
                             [&] { return clients.is_true_for_all(&ProbeClient::is_finished); }));
  clients.visit(&ProbeClient::finish);
  return build_report(measurement, facts);
}

Status run_probe(ProbeOptions& options) {
  options.workload.groups = {options.group};
  RETURN_IF_ERROR(validate_workload(options.workload));
  const size_t thread_count = choose_thread_count(options.thread_count, options.group.stream_count);
  return run_harness({}, thread_count, [&](Harness& harness) -> Status {
    ASSIGN_OR_RETURN(const auto directory, TemporaryDirectory::create(options.directory));
    ASSIGN_OR_RETURN(const auto server,
                     start_probe_server(directory->get_path() + "/probe", options.file_bytes,
                                        options.receiver_count, options.is_copying));
    ASSIGN_OR_RETURN(const Json report,
                     search_rate(options.search, options.group.rate, [&](double rate) {
                       options.workload.groups.front().rate = rate;
                       return run_trial(harness, *server, options);
                     }));
    return print_report(report, options.is_json);
  });
}

}  // namespace

void add_probe_command(CLI::App& program) {
  CLI::App& command = *program.add_subcommand(
      "probe", "Measure the machine's limit: receive, write and acknowledge, and nothing else");
  const auto options = std::make_shared<ProbeOptions>();
  add_load_options(command, *options);
  command.add_option("--directory", options->directory, "Directory on the disk to measure")
      ->required();
  add_size_option(command, "--file-size", options->file_bytes, "Size of the overwritten file");
  command.add_option("--receivers", options->receiver_count, "Network threads of the server")
      ->check(CLI::Range(1, 64));
  command.add_flag("--copy", options->is_copying,
                   "Receive into a separate buffer and copy to the batch, as the witness does");
  set_action(command, [options] { return run_probe(*options); });
}

}  // namespace walwitness::bench
