#include <list>

#include "base/check.h"
#include "registry/etcd_access.h"
#include "registry/etcd_watch.h"
#include "registry/member_monitor.h"
#include "registry/space_monitor.h"

namespace walwitness {
namespace etcd {
namespace {

/// May outlive the registry, which owns the watch itself.
class WatchHandle final : public RegistryWatch {
 public:
  explicit WatchHandle(Task remove_watch) : remove_watch_(std::move(remove_watch)) {}
  ~WatchHandle() override { remove_watch_(); }

 private:
  Task remove_watch_;
};

class EtcdRegistry final : public Registry {
 public:
  EtcdRegistry(EventLoop& loop, const EtcdOptions& options) : loop_(loop), client_(loop, options) {}

  void read(const std::string& key, Match match,
            Callback<std::vector<RegistryEntry>> on_done) override {
    client_.list_keys(make_key_range(key, match), [=](Result<Response> listing) {
      if (!listing) return on_done(make_error(listing.error()));
      on_done(std::move(listing->entries));
    });
  }

  void write(RegistryWrite request, Callback<int64_t> on_done) override {
    Request transaction = encode_write(request);
    // Such a write changes the value at most once, however often it is sent.
    transaction.may_hedge = request.value && !request.compared_key &&
                            (request.expected_value || request.expected_revision.value_or(0) != 0);
    auto on_response = [key = request.compared_key.value_or(request.key),
                        on_done = std::move(on_done)](const Result<Response>& response) {
      if (!response) return on_done(make_error(response.error()));
      if (response->has_succeeded) return on_done(response->revision);
      if (!response->is_hedged) {
        return on_done(make_error(ErrorCode::kConflict, "key {} has changed", key));
      }
      on_done(make_error(ErrorCode::kTimeout,
                         "the write of key {} was slow and sent twice, and may have succeeded",
                         key));
    };
    client_.queue_request(std::move(transaction), std::move(on_response));
  }

  std::unique_ptr<RegistryWatch> watch(const std::string& key, Match match,
                                       WatchHandler on_change) override {
    const auto watch = watches_.emplace(watches_.end(), loop_, client_, make_key_range(key, match),
                                        std::move(on_change));
    return std::make_unique<WatchHandle>(lifetime_.guard([this, watch] { watches_.erase(watch); }));
  }

  void share_with_controllers(const std::string& key, bool is_writable,
                              const Callback<void>& on_done) override {
    const Match match = key.ends_with('/') ? Match::kPrefix : Match::kKey;
    grant_to_controllers(client_, {make_key_range(key, match), is_writable}, on_done);
  }

  /// Lease requests bypass the queue, so that a burst of writes cannot make a lease expire.
  void grant_lease(Duration time_to_live, Callback<int64_t> on_done) override {
    client_.send_request(encode_lease_grant(time_to_live), [=](Result<Response> response) {
      if (!response) return on_done(make_error(response.error()));
      on_done(response->lease_id);
    });
  }

  void renew_lease(int64_t lease_id, Callback<void> on_done) override {
    client_.send_request(encode_lease_renewal(lease_id), [=](Result<Response> response) {
      if (!response) return on_done(make_error(response.error()));
      // For an unknown lease etcd reports success, with a TTL of 0.
      if (response->lease_seconds > 0) return on_done({});
      on_done(make_error(ErrorCode::kNotFound, "lease_id={} has expired", lease_id));
    });
  }

  uint64_t get_store_id() const override { return client_.get_cluster_id(); }

  void list_process_ids(const std::vector<uint64_t>& expected_ids,
                        const MemberMonitor::IdHandler& on_done) override {
    member_monitor_.list_process_ids(expected_ids, on_done);
  }

  std::vector<RegistryMember> get_members() const override { return member_monitor_.get_members(); }

  void check_health(const Callback<RegistryHealth>& on_done) override {
    client_.send_request(encode_quota_probe(), [on_done](const Result<Response>& response) {
      if (!response && response.error().code != ErrorCode::kNoSpace) {
        return on_done(make_error(response.error()));
      }
      on_done(RegistryHealth{.is_full = !response});
    });
  }

  void start_monitoring() override {
    if (space_monitor_) return;
    space_monitor_.emplace(loop_, client_);
    member_monitor_.start_listing();
  }

  RegistryHealth get_health() const override {
    return space_monitor_ ? space_monitor_->get_health() : RegistryHealth{};
  }

 private:
  EventLoop& loop_;
  Client client_;
  MemberMonitor member_monitor_{loop_, client_};
  std::optional<SpaceMonitor> space_monitor_;
  std::list<Watch> watches_;
  Lifetime lifetime_;
};

}  // namespace
}  // namespace etcd

Result<std::unique_ptr<Registry>> create_etcd_registry(EventLoop& loop,
                                                       const EtcdOptions& options) {
  if (options.urls.empty()) return make_error(ErrorCode::kInvalidArgument, "no etcd URL was given");
  for (const std::string& url : options.urls) RETURN_IF_ERROR(etcd::validate_url(url));
  if (options.tls && options.require_authentication && !etcd::are_all_https(options.urls)) {
    return make_error(ErrorCode::kInvalidArgument, "with TLS, every etcd URL must be https://");
  }
  if (options.request_timeout <= Duration::zero()) {
    return make_error(ErrorCode::kInvalidArgument, "request_timeout={}ns is not positive",
                      options.request_timeout.count());
  }
  return std::make_unique<etcd::EtcdRegistry>(loop, options);
}

}  // namespace walwitness
