#pragma once

#include <map>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "program/command_line.h"
#include "walwitness/registry.h"

namespace walwitness {

class LoopPool;

/// The options of every command that reaches other nodes.
struct RuntimeOptions {
  std::vector<std::string> etcd_urls;
  TlsFiles tls;
  bool is_insecure = false;
  Duration poll_duration{};
};

struct ServerOptions : RuntimeOptions {
  /// The default is the host name.
  std::string name;
  std::string zone = "default";
  /// A name within the zone, or empty.
  std::string failure_domain;
};

/// Adds --etcd, --tls-*, --insecure and --log-level.
void add_runtime_options(CLI::App& command, RuntimeOptions& options);
/// Also adds --config, --name, --zone, --failure-domain and --poll-duration.
void add_server_options(CLI::App& command, ServerOptions& options);

bool is_loopback_address(const std::string& address);
/// Refuses to listen outside loopback without TLS, unless --insecure was given.
Status check_listen_address(const RuntimeOptions& options, const std::string& address);

/// Refuses to publish a wildcard address in the registry. `advertise_address` may be empty.
Status check_advertised_address(const RuntimeOptions& options, const std::string& listen_address,
                                const std::string& advertise_address);

/// Returns `advertise_address`, unless it is empty and `listen_address` is a wildcard with a port.
/// The result is then that port on the host of `node_address`, at which other nodes reach the
/// process.
std::string derive_advertised_address(const std::string& listen_address,
                                      const std::string& advertise_address,
                                      const std::string& node_address);

/// A process's event loops, TLS context and registry client. Objects that use them are destroyed
/// after `run` has returned and before the runtime.
class Runtime {
 public:
  static Result<std::unique_ptr<Runtime>> create(const RuntimeOptions& options);
  /// Also calls check_certificate_name.
  static Result<std::unique_ptr<Runtime>> create(const ServerOptions& options);

  /// Refuses the certificate of another node than `name`, or of another stream than a nonempty
  /// `stream`. An operator may act as any node. A later reload must keep the identity.
  Status check_certificate_name(std::string_view name, std::string_view stream = {}) const;

  /// The loop that `run` drives on the calling thread.
  EventLoop& get_loop() { return *loops_.front().loop; }
  /// A background loop ignores RuntimeOptions::poll_duration.
  enum class LoopRole : uint8_t { kGeneral, kWriter, kBackground };
  /// Adds a loop, which gets its own thread during `run`.
  Result<EventLoop*> add_loop(std::string thread_name, LoopRole role = LoopRole::kGeneral);
  /// Adds a loop to the LoopPool `pool_name`.
  Result<EventLoop*> add_pooled_loop(const std::string& pool_name, LoopRole role);
  /// Returns nullptr without --etcd.
  Registry* find_registry() { return registry_.get(); }
  Result<Registry*> get_registry();
  /// Returns nullptr without TLS.
  const std::shared_ptr<TlsContext>& get_tls_context() const { return loop_options_.tls; }

  /// Runs every loop until `stop`, joins the threads and returns the status given to `stop`.
  /// SIGTERM and SIGINT run `on_terminate` on the main loop, which by default stops with success; a
  /// second signal ends the process. SIGHUP reloads the certificates, also if it has arrived since
  /// a server's `create`.
  Status run(Task on_terminate = {});
  /// Call it on the main loop. The first status is kept.
  void stop(const Status& status = {});

 private:
  struct NamedLoop {
    std::unique_ptr<SystemLoop> loop;
    /// Empty for a loop of a pool.
    std::string thread_name;
  };

  void reload_certificates();

  LoopOptions loop_options_;
  std::map<std::string, std::shared_ptr<LoopPool>> pools_;
  std::vector<NamedLoop> loops_;
  std::unique_ptr<Registry> registry_;
  std::optional<Status> exit_status_;
};

}  // namespace walwitness
