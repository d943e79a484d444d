#include "tools/bench/log_host.h"

#include <algorithm>
#include <csignal>
#include <set>

#include "base/check.h"
#include "base/trace.h"

namespace walwitness::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRequestTimeout = 30s;
constexpr Duration kStartTimeout = 10min;
/// The spare segments count as ready once the journals have not grown for this long.
constexpr Duration kQuietInterval = 500ms;
constexpr size_t kConcurrentRequestCount = 16;

Result<std::string> find_free_address(EventLoop& loop) {
  return call_on(loop, [&]() -> Result<std::string> {
    ASSIGN_OR_RETURN(const auto listener,
                     loop.get_plain_network().listen("127.0.0.1:0", [](auto) {}));
    return listener->get_address();
  });
}

Status prepare_streams(std::span<Configuration* const> configurations,
                       const std::function<Status(Configuration&)>& prepare_stream) {
  std::vector<Status> statuses(configurations.size());
  run_in_parallel(configurations.size(), kConcurrentRequestCount,
                  [&](size_t index) { statuses[index] = prepare_stream(*configurations[index]); });
  for (size_t index = 0; index < statuses.size(); ++index) {
    if (statuses[index]) continue;
    return make_error(statuses[index].error().code, "cannot create stream {}: {}",
                      configurations[index]->stream, statuses[index].error().message);
  }
  return {};
}

}  // namespace

LogHost::LogHost(EventLoop& loop, std::string address)
    : loop_(loop),
      witness_{.address = std::move(address)},
      client_(std::array{&loop}, 1, [&](EventLoop&, size_t) {
        return std::make_unique<RpcClient>(loop, witness_.address);
      }) {}

template <typename Request>
Result<typename Request::Response> LogHost::call(const Request& request) {
  using Response = typename Request::Response;
  return await_on<Response>(loop_, [&](Callback<Response> on_done) {
    client_.post(0, [=](RpcClient& client) { client.call(request, kRequestTimeout, on_done); });
  });
}

Result<std::unique_ptr<LogHost>> LogHost::open(EventLoop& loop, const LogHostOptions& options) {
  std::string address = options.address;
  if (address.empty()) {
    ASSIGN_OR_RETURN(address, find_free_address(loop));
  }
  auto host = std::make_unique<LogHost>(loop, address);
  if (options.address.empty()) RETURN_IF_ERROR(host->start_process(options));
  RETURN_IF_ERROR(host->wait_until_ready());
  return host;
}

Status LogHost::start_process(const LogHostOptions& options) {
  command_ = {get_sibling_program("walwitness"), "serve", "--listen", witness_.address};
  const auto add_directory = [&](const std::string& flag, const std::string& parent) -> Status {
    ASSIGN_OR_RETURN(directories_.emplace_back(), TemporaryDirectory::create(parent));
    command_.insert(command_.end(), {flag, directories_.back()->get_path()});
    return {};
  };
  for (const std::string& parent : options.directories) {
    RETURN_IF_ERROR(add_directory("--data-directory", parent));
  }
  RETURN_IF_ERROR(add_directory("--runtime-directory", "/dev/shm"));
  if (options.accepts_standbys) {
    do {
      ASSIGN_OR_RETURN(standby_address_, find_free_address(loop_));
    } while (standby_address_ == witness_.address);
    command_.insert(command_.end(), {"--postgres-listen", standby_address_});
  }
  command_.insert(command_.end(), options.arguments.begin(), options.arguments.end());
  if (options.is_traced) {
    ASSIGN_OR_RETURN(directories_.emplace_back(), TemporaryDirectory::create("/dev/shm"));
    command_.insert(command_.begin(), fmt::format("{}={}", kTraceVariable, get_trace_directory()));
  }
  // The witness must run standalone, whatever the environment names.
  command_.insert(command_.begin(), {"env", "--unset=WALWITNESS_ETCD"});
  ASSIGN_OR_RETURN(process_, start_server(command_));
  return {};
}

Status LogHost::wait_until_ready() {
  Status failure;
  std::pair<uint64_t, uint64_t> progress;
  TimePoint progress_time = get_time();
  RETURN_IF_ERROR(wait_until(kStartTimeout, [&]() -> Status {
    const Result<HostStatus> status = fetch_status();
    failure = status || process_ ? check_running() : make_error(status.error());
    if (!failure) return {};
    const std::pair current(status ? status->disk_bytes : 0,
                            read_usage().value_or(ProcessUsage{}).written_bytes);
    if (!status || std::exchange(progress, current) != current) progress_time = get_time();
    RETURN_IF_ERROR(status);
    witness_.name = status->name;
    // Other clients can keep a shared witness busy.
    if (get_time() - progress_time >= kQuietInterval || !status->streams.empty()) return {};
    return make_error(ErrorCode::kUnavailable, "the witness is still writing spare segments");
  }));
  return failure;
}

Result<Member> LogHost::synchronize(Synchronize request) {
  for (const Member& replica : request.base.replicas) {
    request.slots.push_back({.replica = replica.name, .flush_lsn = request.start_lsn});
  }
  SynchronizeResponse response;
  while (!response.is_complete) {
    RETURN_IF_ERROR(sleep_until({}));
    ASSIGN_OR_RETURN(response, call(request));
  }
  return Member{witness_.name, witness_.address, response.incarnation};
}

Status LogHost::create_stream(Configuration& configuration, Lsn start_lsn) {
  RETURN_IF_ERROR(validate_configuration(configuration));
  const Synchronize request{
      .base = configuration, .term = Term{1}, .start_lsn = start_lsn, .end_lsn = start_lsn};
  ASSIGN_OR_RETURN(configuration.witness, synchronize(request));
  configuration.term = request.term;
  configuration.history = {{request.term, start_lsn}};
  RETURN_IF_ERROR(call(ApplyConfiguration{configuration}));
  return {};
}

Status LogHost::join_stream(Configuration& configuration, LogHost& owner) {
  const Lsn start_lsn = configuration.history.back().start_lsn;
  const Synchronize request{.base = configuration,
                            .term = configuration.term,
                            .start_lsn = start_lsn,
                            .end_lsn = start_lsn,
                            .is_joining = true};
  ASSIGN_OR_RETURN(Member mirror, synchronize(request));
  mirror.added_revision = ++configuration.revision;
  configuration.mirrors.push_back(std::move(mirror));
  for (LogHost* host : {&owner, this})
    RETURN_IF_ERROR(host->call(ApplyConfiguration{configuration}));
  return {};
}

Status LogHost::create_streams(std::span<Configuration* const> configurations, Lsn start_lsn) {
  return prepare_streams(configurations, [&](Configuration& configuration) {
    return create_stream(configuration, start_lsn);
  });
}

Status LogHost::join_streams(std::span<Configuration* const> configurations, LogHost& owner) {
  return prepare_streams(configurations, [&](Configuration& configuration) {
    return join_stream(configuration, owner);
  });
}

Status LogHost::wait_for_sessions(std::span<Configuration* const> configurations) {
  return wait_until(kRequestTimeout, [&]() -> Status {
    ASSIGN_OR_RETURN(const HostStatus status, fetch_status());
    std::set<std::string_view> connected_streams;
    std::map<std::string_view, std::string_view> reasons;
    for (const StreamStatus& stream : status.streams) {
      reasons[stream.stream] = stream.unprotected_reason;
      if (stream.is_primary_connected &&
          std::ranges::all_of(stream.slots, &SlotStatus::is_connected)) {
        connected_streams.insert(stream.stream);
      }
    }
    for (const Configuration* configuration : configurations) {
      if (connected_streams.contains(configuration->stream)) continue;
      return make_error(ErrorCode::kUnavailable, "a node of stream {} is not connected: {}",
                        configuration->stream, reasons[configuration->stream]);
    }
    return {};
  });
}

void LogHost::set_frozen(bool is_frozen) const {
  ::kill(process_->get_pid(), is_frozen ? SIGSTOP : SIGCONT);
}

Status LogHost::restart_process(TimePoint start_time) {
  earlier_usage_ = *read_usage();
  process_.reset();
  RETURN_IF_ERROR(sleep_until(start_time));
  ASSIGN_OR_RETURN(process_, start_server(command_));
  return {};
}

Result<HostStatus> LogHost::fetch_status() {
  return call(GetHostStatus{});
}

std::optional<ProcessUsage> LogHost::read_usage() const {
  if (!process_) return std::nullopt;
  ProcessUsage usage = earlier_usage_;
  usage.merge(read_process_usage(process_->get_pid()));
  return usage;
}

Status LogHost::check_running() const {
  if (!process_ || !process_->has_exited()) return {};
  return make_error(ErrorCode::kUnavailable, "the witness exited; its messages are above");
}

}  // namespace walwitness::bench
