#include "registry/etcd_client.h"

#include <algorithm>

#include "registry/etcd_credentials.h"

namespace walwitness::etcd {
namespace {

constexpr int64_t kPageKeyCount = 500;
constexpr Duration kElectionPollInterval = std::chrono::milliseconds(100);
/// A request waits in the queue for at most this multiple of request_timeout.
constexpr int kQueueTimeoutFactor = 4;
/// The intervals between the copies of a request, within one request_timeout.
constexpr int kHedgeIntervalCount = 8;
/// Each change of users or roles can invalidate a token that is in use.
constexpr size_t kMaxRefusedTokenCount = 8;

}  // namespace

Client::Client(EventLoop& loop, const EtcdOptions& options)
    : loop_(loop),
      options_(options),
      http_(loop, options.tls),
      election_timer_(loop.create_timer([this] {
        for (const auto& call : std::exchange(calls_awaiting_leader_, {})) {
          start_attempt(call, member_index_);
        }
      })) {
  for (std::string& url : options_.urls) url.erase(url.find_last_not_of('/') + 1);
  if (!options_.tls || !are_all_https(options_.urls)) token_.emplace();
}

void Client::send_request(Request request, Callback<Response> on_done) {
  const auto call = std::make_shared<Call>(
      Call{std::move(request), std::move(on_done), loop_.get_time() + options_.request_timeout});
  call->start_time = loop_.get_time();
  if (call->request.may_hedge) start_hedging(call);
  start_attempt(call, member_index_);
}

void Client::start_hedging(const std::shared_ptr<Call>& call) {
  const Duration interval = options_.request_timeout / kHedgeIntervalCount;
  call->hedge_timer = loop_.create_timer([this, interval, first_index = member_index_,
                                          weak_call = std::weak_ptr(call)] {
    const std::shared_ptr<Call> call = weak_call.lock();
    const TimePoint now = loop_.get_time();
    if (now >= call->deadline) return;
    call->hedge_timer->start(interval);
    // While etcd answers earlier calls it is only busy, and copies would add to its load.
    const bool is_busy = answered_start_time_ <= call->start_time && now - answer_time_ < interval;
    if (is_busy || !token_) return;
    send_hedge(call, (first_index + ++call->hedge_count) % options_.urls.size());
  });
  call->hedge_timer->start(interval);
}

/// Errors are left to the call's own attempts.
void Client::send_hedge(const std::shared_ptr<Call>& call, size_t member_index) {
  const auto on_done = [this, call, member_index](const HttpResponse& http_response) {
    Result<Response> response = decode_http_response(member_index, http_response);
    if (!response || !call->on_done) return;
    member_index_ = member_index;
    finish_call(*call, std::move(response));
  };
  http_.start_request(make_http_request(member_index, call->request), {.on_done = on_done});
}

void Client::finish_call(Call& call, Result<Response> response) {
  if (!call.on_done) return;
  call.hedge_timer.reset();
  if (response) {
    response->is_hedged = call.hedge_count > 0;
    answered_start_time_ = call.start_time;
    answer_time_ = loop_.get_time();
  } else if (call.hedge_count > 0 && !call.request.is_idempotent) {
    // A copy can still succeed.
    response.error().code = ErrorCode::kTimeout;
  }
  std::exchange(call.on_done, {})(std::move(response));
}

void Client::queue_request(Request request, Callback<Response> on_done) {
  const auto equal_read = std::ranges::find_if(queued_calls_, [&](const Call& call) {
    return request.is_read && call.request.is_read && call.request.body == request.body;
  });
  if (equal_read != queued_calls_.end()) {
    equal_read->on_done =
        [first = std::move(equal_read->on_done),
         second = lifetime_.guard(std::move(on_done))](const Result<Response>& response) mutable {
          first(response);
          second(response);
        };
    return;
  }
  queued_calls_.push_back({std::move(request), std::move(on_done),
                           loop_.get_time() + kQueueTimeoutFactor * options_.request_timeout});
  start_queued_calls();
}

void Client::start_queued_calls() {
  for (; !queued_calls_.empty(); queued_calls_.pop_front()) {
    Call& call = queued_calls_.front();
    if (loop_.get_time() > call.deadline) {
      loop_.defer(lifetime_.guard([on_done = std::move(call.on_done)] {
        on_done(make_error(ErrorCode::kTimeout, "etcd is too slow: the request was never sent"));
      }));
      continue;
    }
    if (running_call_count_ == (options_.tls ? kMaxMultiplexedRequests : kMaxConcurrentRequests)) {
      return;
    }
    ++running_call_count_;
    send_request(std::move(call.request),
                 [this, on_done = std::move(call.on_done)](Result<Response> response) {
                   --running_call_count_;
                   start_queued_calls();
                   on_done(std::move(response));
                 });
  }
}

void Client::start_attempt(const std::shared_ptr<Call>& call, size_t member_index) {
  if (!call->on_done) return;
  if (!token_ && !call->is_authentication) {
    calls_awaiting_token_.push_back(call);
    if (calls_awaiting_token_.size() == 1) loop_.defer(lifetime_.guard([this] { authenticate(); }));
    return;
  }
  call->token = token_.value_or("");
  http_.start_request(make_http_request(member_index, call->request),
                      {.on_done = [this, call, member_index](const HttpResponse& response) {
                        finish_attempt(call, member_index, response);
                      }});
}

void Client::finish_attempt(const std::shared_ptr<Call>& call, size_t member_index,
                            const HttpResponse& http_response) {
  if (!call->on_done) return;
  discard_token_after_timeout(call->token, http_response);
  Result<Response> response =
      decode_http_response(member_index, http_response, call->request.decode);
  if (!response && is_token_refused(response.error()) && options_.tls &&
      are_all_https(options_.urls) && ++call->refused_token_count <= kMaxRefusedTokenCount) {
    if (token_ == call->token) token_.reset();
    return start_attempt(call, member_index);
  }
  if (response || (response.error().code != ErrorCode::kUnavailable &&
                   response.error().code != ErrorCode::kTimeout)) {
    return finish_call(*call, std::move(response));
  }
  report_failure(member_index);
  const bool has_no_leader = is_leader_missing(response.error());
  call->has_found_election |= has_no_leader;
  if (call->request.is_idempotent || !http_response.was_sent || has_no_leader) {
    if (++call->attempt_count % options_.urls.size() != 0) {
      return start_attempt(call, (member_index + 1) % options_.urls.size());
    }
    if (call->has_found_election && loop_.get_time() < call->deadline) {
      calls_awaiting_leader_.push_back(call);
      if (!election_timer_->is_started()) election_timer_->start(kElectionPollInterval);
      return;
    }
  }
  finish_call(*call, std::move(response));
}

void Client::discard_token_after_timeout(const std::string& token, const HttpResponse& response) {
  const bool is_timeout =
      response.was_sent && response.error && response.error->code == ErrorCode::kTimeout;
  if (is_timeout && !token.empty() && token_ == token) token_.reset();
}

void Client::authenticate() {
  const Result<Credentials> credentials = load_credentials(*options_.tls);
  if (!credentials) return finish_authentication(make_error(credentials.error()));
  start_attempt(std::make_shared<Call>(
                    Call{.request = encode_authentication(credentials->user, credentials->password),
                         .on_done = std::bind_front(&Client::finish_authentication, this),
                         .deadline = loop_.get_time() + options_.request_timeout,
                         .is_authentication = true}),
                member_index_);
}

void Client::finish_authentication(Result<Response> response) {
  if (!response && is_authentication_disabled(response.error())) {
    response = Response();
    if (options_.require_authentication) {
      response = make_error(ErrorCode::kPermissionDenied,
                            "etcd has authentication disabled, so every certificate could change "
                            "every stream; run 'walwitness access grant'");
    }
  }
  if (response) token_ = response->token;
  const std::weak_ptr<void> lifetime_token = lifetime_.get_token();
  for (const auto& call : std::exchange(calls_awaiting_token_, {})) {
    if (lifetime_token.expired()) return;
    response ? start_attempt(call, member_index_) : finish_call(*call, response);
  }
}

void Client::report_failure(size_t member_index) {
  if (member_index == member_index_) member_index_ = (member_index + 1) % options_.urls.size();
}

void Client::list_keys(KeyRange range, Callback<Response> on_done) {
  list_next_page({.range = std::move(range), .limit = kPageKeyCount}, std::make_shared<Response>(),
                 std::move(on_done));
}

void Client::list_next_page(RangeQuery query, std::shared_ptr<Response> listing,
                            Callback<Response> on_done) {
  Request request = encode_range(query);
  request.is_read = true;
  queue_request(std::move(request), [=, this](Result<Response> page) mutable {
    if (!page) return on_done(std::move(page));
    if (query.revision == 0) query.revision = listing->revision = page->revision;
    const bool has_next_page = page->has_more && !page->entries.empty();
    std::ranges::move(page->entries, std::back_inserter(listing->entries));
    if (!has_next_page) return on_done(std::move(*listing));
    query.range.key = listing->entries.back().key + '\0';
    list_next_page(std::move(query), std::move(listing), std::move(on_done));
  });
}

HttpClient::RequestId Client::send_to_member(size_t member_index, const Request& request,
                                             Callback<Response> on_done) {
  const auto on_response = [=, this, token = token_.value_or(""),
                            decode = request.decode](const HttpResponse& response) {
    discard_token_after_timeout(token, response);
    on_done(decode_http_response(member_index, response, decode));
  };
  return http_.start_request(make_http_request(member_index, request), {.on_done = on_response});
}

void Client::send_to_url(const std::string& url, const Request& request,
                         Callback<Response> on_done) {
  HttpRequest http_request = make_http_request(member_index_, request);
  http_request.url = url + std::string(request.path);
  http_request.token.clear();
  auto on_response = [on_done = std::move(on_done),
                      decode = request.decode](const HttpResponse& response) {
    on_done(response.error ? make_error(*response.error) : decode(response.body));
  };
  http_.start_request(std::move(http_request), {.on_done = std::move(on_response)});
}

HttpClient::RequestId Client::open_stream(size_t member_index, const Request& request,
                                          Callback<Response> on_response) {
  HttpRequest http_request = make_http_request(member_index, request);
  http_request.timeout = {};
  const auto on_line = [=, this](const std::string& line) {
    on_response(decode_http_response(member_index, {.body = line}));
  };
  const auto on_done = [=, this](HttpResponse response) {
    // An error is the last line of a stream, and has no line break.
    if (!response.error && (response.body.empty() || decode_response(response.body))) {
      response.error = {ErrorCode::kUnavailable, "the stream ended"};
    }
    on_response(decode_http_response(member_index, response));
  };
  return http_.start_request(std::move(http_request), {on_line, on_done});
}

HttpRequest Client::make_http_request(size_t member_index, const Request& request) const {
  return {.url = options_.urls[member_index] + std::string(request.path),
          .body = request.body,
          .connect_timeout = options_.request_timeout / 2,
          .timeout = options_.request_timeout,
          .is_idempotent = request.is_idempotent,
          .token = token_.value_or("")};
}

Result<Response> Client::decode_http_response(size_t member_index, const HttpResponse& response,
                                              ResponseDecoder decode) {
  Result<Response> result = response.error ? make_error(*response.error) : decode(response.body);
  if (result && result->cluster_id != 0) cluster_id_ = result->cluster_id;
  if (result) return result;
  return make_error(result.error().code, "etcd at {}: {}", options_.urls[member_index],
                    result.error().message);
}

}  // namespace walwitness::etcd
