#include "program/runtime.h"

#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <mutex>

#include "base/check.h"
#include "base/logging.h"
#include "io/loop_pool.h"
#include "io/tls_context.h"
#include "program/thread_scheduling.h"
#include "protocol/identity.h"

namespace walwitness {
namespace {

/// Covers the time from the end of a group to the lanes' next batch.
constexpr Duration kWriterPollDuration = std::chrono::microseconds(100);
/// Waking a forwarder would take a lane 10 us for each send to a replica. See journal/loop-pool.md.
constexpr Duration kBackgroundWakeInterval = std::chrono::milliseconds(1);

/// Turns signals into calls on a thread of its own, while it exists.
class SignalThread {
 public:
  /// Keeps the signal until an instance handles it.
  static void install_handler(int signal_number) {
    static std::once_flag initialization;
    std::call_once(initialization, sem_init, &semaphore, 0, 0);
    struct sigaction action{};
    action.sa_handler = [](int received_number) {
      pending_mask |= 1U << received_number;
      sem_post(&semaphore);
    };
    action.sa_flags = SA_RESTART | (signal_number == SIGHUP ? 0 : SA_RESETHAND);
    sigaction(signal_number, &action, nullptr);
  }

  explicit SignalThread(std::function<void(int signal_number)> on_signal) {
    for (const int signal_number : kSignals) install_handler(signal_number);
    thread_ = std::jthread([on_signal = std::move(on_signal)](const std::stop_token& stop_token) {
      const std::stop_callback wake_up(stop_token, [] { sem_post(&semaphore); });
      while (!stop_token.stop_requested()) {
        sem_wait(&semaphore);
        const unsigned mask = pending_mask.exchange(0);
        for (const int signal_number : kSignals) {
          if (mask & (1U << signal_number)) on_signal(signal_number);
        }
      }
    });
  }
  ~SignalThread() {
    for (const int signal_number : kSignals) std::signal(signal_number, SIG_DFL);
  }

 private:
  static constexpr std::array kSignals = {SIGHUP, SIGINT, SIGTERM};
  static inline sem_t semaphore;
  static inline std::atomic<unsigned> pending_mask;
  std::jthread thread_;
};

void raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  // Each doubling of the descriptor table would block every open and accept for 15 to 35 ms.
  constexpr rlim_t kDescriptorTableSize = 16384;
  close(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, std::min(limit.rlim_cur, kDescriptorTableSize) - 1));
}

}  // namespace

Result<std::unique_ptr<Runtime>> Runtime::create(const RuntimeOptions& options) {
  raise_open_file_limit();
  auto runtime = std::make_unique<Runtime>();
  runtime->loop_options_ = {.poll_duration = options.poll_duration};
  EtcdOptions etcd_options{.urls = options.etcd_urls,
                           .require_authentication = !options.is_insecure};
  const TlsFiles& tls = options.tls;
  if (tls.ca_file.empty() != tls.certificate_file.empty() ||
      tls.ca_file.empty() != tls.key_file.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--tls-ca, --tls-certificate and --tls-key must be set together");
  }
  if (tls.ca_file.empty() && !tls.crl_file.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "--tls-crl needs --tls-ca");
  }
  if (!tls.ca_file.empty()) {
    ASSIGN_OR_RETURN(runtime->loop_options_.tls, load_tls_context(tls));
    set_process_tls_context(runtime->loop_options_.tls);
    etcd_options.tls = tls;
  }
  RETURN_IF_ERROR(runtime->add_loop("main"));
  if (!options.etcd_urls.empty()) {
    ASSIGN_OR_RETURN(runtime->registry_, create_etcd_registry(runtime->get_loop(), etcd_options));
  }
  return runtime;
}

Result<std::unique_ptr<Runtime>> Runtime::create(const ServerOptions& options) {
  // A reload must not end a server that still recovers its data.
  SignalThread::install_handler(SIGHUP);
  ASSIGN_OR_RETURN(auto runtime, create(static_cast<const RuntimeOptions&>(options)));
  RETURN_IF_ERROR(runtime->check_certificate_name(options.name));
  return runtime;
}

Status Runtime::check_certificate_name(std::string_view name, std::string_view stream) const {
  if (!loop_options_.tls) return {};
  const std::string common_name = loop_options_.tls->pin_common_name();
  const Result<Identity> identity = parse_identity(common_name);
  if (identity && (identity->role == Identity::Role::kOperator ||
                   (identity->name == name && (stream.empty() || identity->stream == stream)))) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "--tls-certificate is that of {}, which does not match --name {}{}{}",
                    common_name, name, stream.empty() ? "" : " --stream ", stream);
}

Result<EventLoop*> Runtime::add_loop(std::string thread_name, LoopRole role) {
  LoopOptions options = loop_options_;
  if (role == LoopRole::kWriter) {
    options.blocks_on_writes = true;
    options.poll_duration = std::min(options.poll_duration, kWriterPollDuration);
  }
  if (role == LoopRole::kBackground) options.poll_duration = {};
  ASSIGN_OR_RETURN(auto loop, create_system_loop(options));
  if (role == LoopRole::kWriter) {
    // Commits also wait for the writer's workers, which make the further writes of a group.
    loop->post([] { request_time_slice(kWriterTimeSlice, /*is_inherited=*/true); });
  }
  return loops_.emplace_back(NamedLoop{std::move(loop), std::move(thread_name)}).loop.get();
}

Result<EventLoop*> Runtime::add_pooled_loop(const std::string& pool_name, LoopRole role) {
  ASSIGN_OR_RETURN(EventLoop* const loop, add_loop("", role));
  std::shared_ptr<LoopPool>& pool = pools_[pool_name];
  if (!pool) {
    pool = role == LoopRole::kBackground
               ? std::make_shared<LoopPool>(pool_name, request_batch_scheduling,
                                            kBackgroundWakeInterval)
               : std::make_shared<LoopPool>(pool_name, [] { request_time_slice(kLaneTimeSlice); });
  }
  RETURN_IF_ERROR(pool->add_loop(*loops_.back().loop));
  return loop;
}

Result<Registry*> Runtime::get_registry() {
  if (registry_) return registry_.get();
  return make_error(ErrorCode::kInvalidArgument,
                    "no registry: pass --etcd URL or set WALWITNESS_ETCD");
}

Status Runtime::run(Task on_terminate) {
  if (!on_terminate) on_terminate = [this] { stop(); };
  const SignalThread signal_thread([this, on_terminate](int signal_number) {
    get_loop().post(signal_number == SIGHUP ? [this] { reload_certificates(); } : on_terminate);
  });
  std::vector<std::jthread> threads;
  for (size_t index = 1; index < loops_.size(); ++index) {
    if (loops_[index].thread_name.empty()) continue;
    threads.emplace_back([&entry = loops_[index]](const std::stop_token& stop_token) {
      pthread_setname_np(pthread_self(), entry.thread_name.c_str());
      const std::stop_callback stop_loop(
          stop_token, [&] { entry.loop->post([&loop = *entry.loop] { loop.stop(); }); });
      entry.loop->run();
    });
  }
  for (const auto& [name, pool] : pools_) pool->start();
  if (!exit_status_) loops_.front().loop->run();
  for (const auto& [name, pool] : pools_) pool->stop();
  return *std::exchange(exit_status_, std::nullopt);
}

void Runtime::stop(const Status& status) {
  if (exit_status_) return;
  exit_status_ = status;
  loops_.front().loop->stop();
}

void Runtime::reload_certificates() {
  if (!loop_options_.tls) return;
  if (const Status status = reload_tls_context(*loop_options_.tls); !status) {
    return log_error("keeping the current certificates: {}", status.error());
  }
  log_info("reloaded the certificates");
}

}  // namespace walwitness
