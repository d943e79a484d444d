#pragma once

#include <fcntl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <deque>

#include "io/file_descriptor.h"
#include "io/loop_testing.h"
#include "io/process.h"
#include "registry/etcd_credentials.h"

/// Real etcd members for tests.
namespace walwitness::etcd {

class TestCluster {
 public:
  /// With `tls`, clients and peers need certificates.
  TestCluster(EventLoop& loop, size_t member_count, std::optional<TlsFiles> tls = std::nullopt)
      : tls_(std::move(tls)), members_(member_count) {
    // A loopback host of its own keeps other processes off the ports while a member is down.
    const uint64_t random = loop.generate_random();
    const std::string host =
        tls_ ? "127.0.0.1" : fmt::format("127.77.{}.{}", random % 256, (random >> 8) % 254 + 1);
    std::vector<std::unique_ptr<Listener>> listeners;
    const auto allocate_url = [&] {
      listeners.push_back(get_value(loop.get_plain_network().listen(host + ":0", {})));
      return fmt::format("{}://{}", tls_ ? "https" : "http", listeners.back()->get_address());
    };
    for (size_t index = 0; index < member_count; ++index) {
      urls_.push_back(allocate_url());
      peer_urls_.push_back(allocate_url());
      initial_cluster_ += fmt::format("{}m{}={}", index > 0 ? "," : "", index, peer_urls_.back());
    }
    listeners.clear();
    for (size_t index = 0; index < member_count; ++index) start_member(index);
  }

  void start_member(size_t index) {
    const std::string name = fmt::format("m{}", index);
    std::vector<std::string> arguments = {"etcd",
                                          "--name=" + name,
                                          "--data-dir=" + directory_.get_path(name),
                                          "--listen-client-urls=" + urls_[index],
                                          "--advertise-client-urls=" + urls_[index],
                                          "--listen-peer-urls=" + peer_urls_[index],
                                          "--initial-advertise-peer-urls=" + peer_urls_[index],
                                          "--initial-cluster=" + initial_cluster_,
                                          "--pre-vote",
                                          "--max-txn-ops=1"};
    for (const std::string prefix : {"--", "--peer-"}) {
      if (!tls_) break;
      arguments.insert(arguments.end(), {prefix + "trusted-ca-file=" + tls_->ca_file,
                                         prefix + "cert-file=" + tls_->certificate_file,
                                         prefix + "key-file=" + tls_->key_file});
    }
    arguments.insert(arguments.begin(), {"setpriv", "--pdeathsig", "KILL"});
    const FileDescriptor log(::open(directory_.get_path(name + ".log").c_str(),
                                    O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
    members_[index] =
        get_value(ChildProcess::start(arguments, ProcessSession::kShared, log.get(), log.get()));
  }
  void kill_member(size_t index) { members_[index].reset(); }
  /// Returns once every thread has stopped. Until then, the member can still answer a request.
  void pause_member(size_t index) {
    ::kill(members_[index]->get_pid(), SIGSTOP);
    ::waitpid(members_[index]->get_pid(), nullptr, WUNTRACED);
  }
  void resume_member(size_t index) { ::kill(members_[index]->get_pid(), SIGCONT); }
  void delete_member_data(size_t index) {
    std::filesystem::remove_all(directory_.get_path(fmt::format("m{}", index)));
  }

  const std::vector<std::string>& get_urls() const { return urls_; }

 private:
  TemporaryDirectory directory_;
  std::optional<TlsFiles> tls_;
  std::vector<std::string> urls_;
  std::vector<std::string> peer_urls_;
  std::string initial_cluster_;
  std::vector<std::unique_ptr<ChildProcess>> members_;
};

/// Forwards TCP connections to an http:// URL, with faults.
class FaultyProxy {
 public:
  FaultyProxy(EventLoop& loop, const std::string& target_url) {
    const std::string target = target_url.substr(target_url.rfind('/') + 1);
    listener_ = get_value(loop.get_plain_network().listen(
        "127.0.0.1:0", [this, &loop, target](std::unique_ptr<Connection> client) {
          if (is_refusing) return;
          Link& link =
              links_.emplace_back(std::move(client), loop.get_plain_network().connect(target));
          const auto close_link = [&link](const Error&) { link = {}; };
          link.client->set_handlers({.on_data =
                                         [this, &link](Bytes data) {
                                           link.is_watch |=
                                               data.view().starts_with("POST /v3/watch");
                                           if (!is_discarding) link.server->send(std::move(data));
                                         },
                                     .on_closed = close_link});
          link.server->set_handlers({.on_data =
                                         [this, &link](Bytes data) {
                                           if (std::exchange(should_drop_next_response, false)) {
                                             link = {};
                                           } else if (!link.is_silent && !is_silent) {
                                             link.client->send(std::move(data));
                                           }
                                         },
                                     .on_closed = close_link});
        }));
  }

  std::string get_url() const { return "http://" + listener_->get_address(); }
  size_t get_connection_count() const { return links_.size(); }
  void close_connections() {
    std::ranges::for_each(links_, [](Link& link) { link = {}; });
  }
  /// Discards what etcd sends on the existing watch connections, and returns their count.
  size_t silence_watches() {
    return std::ranges::count_if(links_, [](Link& link) { return link.is_silent = link.is_watch; });
  }

  bool is_refusing = false;
  /// Discards requests, and keeps their connections open.
  bool is_discarding = false;
  /// Discards responses likewise.
  bool is_silent = false;
  /// Closes the connection on which etcd answers next.
  bool should_drop_next_response = false;

 private:
  struct Link {
    std::unique_ptr<Connection> client;
    std::unique_ptr<Connection> server;
    bool is_watch = false;
    bool is_silent = false;
  };

  std::deque<Link> links_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace walwitness::etcd
