#pragma once

#include <deque>

#include "registry/etcd_codec.h"
#include "registry/etcd_http.h"

namespace walwitness::etcd {

/// Sends requests to the member that answered last, and fails over to the others. With TLS it
/// authenticates first, and again whenever its token is refused or a request with it times out.
/// A callback may destroy the client.
class Client {
 public:
  static constexpr size_t kMaxConcurrentRequests = 64;
  /// Applies with TLS, where a request needs no connection of its own.
  static constexpr size_t kMaxMultiplexedRequests = 192;

  Client(EventLoop& loop, const EtcdOptions& options);

  /// Tries each member once. A request that is not idempotent is repeated only if it certainly was
  /// not executed. With may_hedge, an unanswered request is also sent to the next members in turn:
  /// its member may be dead, or have forwarded it to a dead leader.
  void send_request(Request request, Callback<Response> on_done);
  /// Like send_request, but waits while the most requests are in flight. Equal reads
  /// that wait share one request. It is sent after each was made, so each stays linearizable.
  void queue_request(Request request, Callback<Response> on_done);
  /// Reads all keys in `range` at one revision, a page at a time.
  void list_keys(KeyRange range, Callback<Response> on_done);

  /// Makes a single attempt.
  HttpClient::RequestId send_to_member(size_t member_index, const Request& request,
                                       Callback<Response> on_done);
  /// Makes a single attempt without a login. `url` need not be a configured one.
  void send_to_url(const std::string& url, const Request& request, Callback<Response> on_done);
  /// Invokes `on_response` for each streamed message, and with an error when the stream ends.
  HttpClient::RequestId open_stream(size_t member_index, const Request& request,
                                    Callback<Response> on_response);
  void cancel_request(HttpClient::RequestId request_id) { http_.cancel_request(request_id); }

  /// Of the last response that had one.
  uint64_t get_cluster_id() const { return cluster_id_; }
  /// By member_index.
  const std::vector<std::string>& get_urls() const { return options_.urls; }
  size_t get_member_index() const { return member_index_; }
  /// Selects the next member, unless an earlier report already did.
  void report_failure(size_t member_index);
  Duration get_request_timeout() const { return options_.request_timeout; }

 private:
  struct Call {
    Request request;
    Callback<Response> on_done;
    /// Ends the wait in the queue, and then the wait for a leader.
    TimePoint deadline;
    size_t attempt_count = 0;
    /// The leader may be elected soon, which makes another round of attempts worthwhile.
    bool has_found_election = false;
    bool is_authentication = false;
    /// The token of the current attempt.
    std::string token;
    size_t refused_token_count = 0;
    TimePoint start_time;
    size_t hedge_count = 0;
    std::unique_ptr<Timer> hedge_timer;
  };

  HttpRequest make_http_request(size_t member_index, const Request& request) const;
  Result<Response> decode_http_response(size_t member_index, const HttpResponse& response,
                                        ResponseDecoder decode = decode_response);
  void start_attempt(const std::shared_ptr<Call>& call, size_t member_index);
  void finish_attempt(const std::shared_ptr<Call>& call, size_t member_index,
                      const HttpResponse& http_response);
  void start_hedging(const std::shared_ptr<Call>& call);
  void send_hedge(const std::shared_ptr<Call>& call, size_t member_index);
  void finish_call(Call& call, Result<Response> response);
  /// A token names the Raft index of its login, and etcd holds a request until it has applied that
  /// index. After a snapshot restore, an earlier token therefore causes timeouts, not a refusal.
  void discard_token_after_timeout(const std::string& token, const HttpResponse& response);
  void authenticate();
  void finish_authentication(Result<Response> response);
  void start_queued_calls();
  void list_next_page(RangeQuery query, std::shared_ptr<Response> listing,
                      Callback<Response> on_done);

  EventLoop& loop_;
  EtcdOptions options_;
  HttpClient http_;
  size_t member_index_ = 0;
  uint64_t cluster_id_ = 0;
  /// When the last answered call started, and when it ended.
  TimePoint answered_start_time_;
  TimePoint answer_time_;
  std::deque<Call> queued_calls_;
  size_t running_call_count_ = 0;
  std::vector<std::shared_ptr<Call>> calls_awaiting_leader_;
  std::unique_ptr<Timer> election_timer_;
  /// nullopt until the next authentication. Empty if none is needed.
  std::optional<std::string> token_;
  std::vector<std::shared_ptr<Call>> calls_awaiting_token_;
  Lifetime lifetime_;
};

}  // namespace walwitness::etcd
