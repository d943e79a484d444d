#include "registry/etcd_http.h"

#include <fcntl.h>
#include <openssl/ssl.h>
#include <pthread.h>

#include <algorithm>

#include "base/check.h"
#include "io/address_cache.h"
#include "io/openssl.h"
#include "protocol/identity.h"

namespace walwitness::etcd {
namespace {

constexpr size_t kMaxResponseBytes = 256 * kMiB;
constexpr long kMaxIdleConnectionCount = 64;
constexpr long kMaxIdleSeconds = 30;
/// curl puts 100 streams on one connection. It then opens a connection for every further request
/// until a handshake has finished, despite CURLOPT_PIPEWAIT. A new pool opens only one.
constexpr long kMaxTransfersPerPool = 96;

long count_milliseconds(Duration duration) {
  return std::chrono::ceil<std::chrono::milliseconds>(duration).count();
}

curl_slist* create_headers(const std::string& token) {
  curl_slist* headers = nullptr;
  // With hasleader, a member that has no leader refuses requests and ends watches.
  for (const char* header :
       {"Content-Type: application/json", "Expect:", "Grpc-Metadata-hasleader: true"}) {
    headers = curl_slist_append(headers, header);
  }
  return token.empty() ? headers : curl_slist_append(headers, ("Authorization: " + token).c_str());
}

/// Returns HOST:PORT.
std::string get_authority(const std::string& url) {
  const size_t begin_index = url.find("//") + 2;
  return url.substr(begin_index, url.find('/', begin_index) - begin_index);
}

/// Returns a value of CURLOPT_RESOLVE, with which a new connection waits for no name server.
curl_slist* create_host_addresses(const std::string& url) {
  const std::string authority = get_authority(url);
  std::string entry;
  for (const SocketAddress& address : get_cached_addresses(authority)) {
    const std::string text = format_address(address);
    // curl refuses the whole entry if one address has an IPv6 zone index.
    if (text.find('%') != std::string::npos) continue;
    // "+" lets the entry expire once the name has no address.
    entry += (entry.empty() ? "+" + authority + ":" : ",") + text.substr(0, text.rfind(':'));
  }
  return entry.empty() ? nullptr : curl_slist_append(nullptr, entry.c_str());
}

/// Nodes on etcd's machines have certificates for the same host names.
Status check_server_certificate(CURL* handle) {
  const curl_tlssessioninfo* session = nullptr;
  curl_easy_getinfo(handle, CURLINFO_TLS_SSL_PTR, &session);
  if (!session || !session->internals) return {};
  CHECK(session->backend == CURLSSLBACKEND_OPENSSL, "libcurl must be built with OpenSSL");
  const X509* certificate = SSL_get0_peer_certificate(static_cast<SSL*>(session->internals));
  const std::string name = certificate ? get_common_name(*certificate) : "nobody";
  if (certificate && !parse_identity(name)) return {};
  return make_error(ErrorCode::kUnavailable, "the server has the certificate of {}, not etcd's",
                    name);
}

}  // namespace

struct HttpClient::Transfer {
  ~Transfer() {
    curl_multi_remove_handle(client.multi_, handle);
    curl_easy_cleanup(handle);
    curl_slist_free_all(headers);
    curl_slist_free_all(host_addresses);
  }

  static size_t handle_body(char* data, size_t, size_t size, void* argument) {
    auto& transfer = *static_cast<Transfer*>(argument);
    return transfer.client.receive_body(transfer, {data, size}) ? size : 0;
  }

  /// curl silently repeats a request whose reused connection closes without a response.
  static int handle_request_start(void* argument, char*, char*, int, int) {
    auto& transfer = *static_cast<Transfer*>(argument);
    if (const Status status = check_server_certificate(transfer.handle); !status) {
      transfer.response.error = status.error();
      return CURL_PREREQFUNC_ABORT;
    }
    const bool is_repeated = std::exchange(transfer.response.was_sent, true);
    return is_repeated && !transfer.request.is_idempotent ? CURL_PREREQFUNC_ABORT
                                                          : CURL_PREREQFUNC_OK;
  }

  static int handle_new_socket(void*, curl_socket_t socket, curlsocktype) {
    ::fcntl(socket, F_SETFD, FD_CLOEXEC);
    return CURL_SOCKOPT_OK;
  }

  HttpClient& client;
  RequestId request_id;
  HttpRequest request;
  bool is_streaming;
  CURL* handle = curl_easy_init();
  curl_slist* headers = create_headers(request.token);
  curl_slist* host_addresses = create_host_addresses(request.url);
  std::shared_ptr<CURLSH> connection_pool;
  HttpResponse response;
  char error_text[CURL_ERROR_SIZE] = "";
};

HttpClient::HttpClient(EventLoop& loop, std::optional<TlsFiles> tls)
    : loop_(loop), tls_(std::move(tls)) {
  curl_global_init(CURL_GLOBAL_DEFAULT);
  multi_ = curl_multi_init();
  CHECK(multi_ != nullptr, "curl_multi_init failed");
  curl_multi_setopt(multi_, CURLMOPT_MAXCONNECTS, kMaxIdleConnectionCount);
  thread_ = std::jthread([this](const std::stop_token& token) { run_transfers(token); });
}

HttpClient::~HttpClient() {
  thread_.request_stop();
  curl_multi_wakeup(multi_);
  thread_.join();
  transfers_.clear();
  connection_pools_.clear();
  curl_multi_cleanup(multi_);
  curl_global_cleanup();
}

HttpClient::RequestId HttpClient::start_request(HttpRequest request, Handlers handlers) {
  const RequestId request_id = ++last_request_id_;
  const bool is_streaming = handlers.on_line != nullptr;
  handlers_[request_id] = std::make_shared<Handlers>(std::move(handlers));
  post_command([this, request_id, request = std::move(request), is_streaming]() mutable {
    add_transfer(request_id, std::move(request), is_streaming);
  });
  return request_id;
}

void HttpClient::cancel_request(RequestId request_id) {
  if (handlers_.erase(request_id) == 0) return;
  post_command([this, request_id] { transfers_.erase(request_id); });
}

void HttpClient::post_command(Task command) {
  {
    const std::lock_guard lock(mutex_);
    commands_.push_back(std::move(command));
  }
  curl_multi_wakeup(multi_);
}

void HttpClient::run_transfers(const std::stop_token& stop_token) {
  ::pthread_setname_np(::pthread_self(), "etcd-client");
  while (!stop_token.stop_requested()) {
    std::unique_lock lock(mutex_);
    const std::vector<Task> commands = std::exchange(commands_, {});
    lock.unlock();
    for (const Task& command : commands) command();
    int count = 0;
    curl_multi_perform(multi_, &count);
    while (const CURLMsg* message = curl_multi_info_read(multi_, &count)) {
      finish_transfer(message->easy_handle, message->data.result);
    }
    curl_multi_poll(multi_, nullptr, 0, count_milliseconds(std::chrono::minutes(1)), nullptr);
  }
}

void HttpClient::add_transfer(RequestId request_id, HttpRequest request, bool is_streaming) {
  auto* transfer = new Transfer{*this, request_id, std::move(request), is_streaming};
  transfers_[request_id].reset(transfer);
  CURL* handle = transfer->handle;
  CHECK(handle != nullptr, "curl_easy_init failed");
  curl_easy_setopt(handle, CURLOPT_PRIVATE, transfer);
  curl_easy_setopt(handle, CURLOPT_URL, transfer->request.url.c_str());
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, transfer->headers);
  curl_easy_setopt(handle, CURLOPT_RESOLVE, transfer->host_addresses);
  curl_easy_setopt(handle, CURLOPT_POSTFIELDS, transfer->request.body.c_str());
  curl_easy_setopt(handle, CURLOPT_TIMEOUT_MS, count_milliseconds(transfer->request.timeout));
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT_MS,
                   count_milliseconds(transfer->request.connect_timeout));
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, transfer->error_text);
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, &Transfer::handle_body);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, transfer);
  curl_easy_setopt(handle, CURLOPT_PREREQFUNCTION, &Transfer::handle_request_start);
  curl_easy_setopt(handle, CURLOPT_PREREQDATA, transfer);
  set_connection_options(*transfer);
  curl_multi_add_handle(multi_, handle);
}

std::shared_ptr<CURLSH> HttpClient::choose_connection_pool(const std::string& url) {
  ConnectionPools& pools = connection_pools_[get_authority(url)];
  for (const std::shared_ptr<CURLSH>& pool : pools) {
    if (pool.use_count() <= kMaxTransfersPerPool) return pool;
  }
  pools.emplace_back(curl_share_init(), curl_share_cleanup);
  curl_share_setopt(pools.back().get(), CURLSHOPT_SHARE, CURL_LOCK_DATA_CONNECT);
  return pools.back();
}

void HttpClient::set_connection_options(Transfer& transfer) {
  CURL* handle = transfer.handle;
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_PROXY, "");
  curl_easy_setopt(handle, CURLOPT_SOCKOPTFUNCTION, &Transfer::handle_new_socket);
  curl_easy_setopt(handle, CURLOPT_TCP_KEEPALIVE, 1L);
  curl_easy_setopt(handle, CURLOPT_MAXAGE_CONN, kMaxIdleSeconds);
  if (transfer.is_streaming) {
    curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, static_cast<long>(CURL_HTTP_VERSION_1_1));
    curl_easy_setopt(handle, CURLOPT_FORBID_REUSE, 1L);
  } else {
    transfer.connection_pool = choose_connection_pool(transfer.request.url);
    curl_easy_setopt(handle, CURLOPT_SHARE, transfer.connection_pool.get());
    curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, static_cast<long>(CURL_HTTP_VERSION_2TLS));
    curl_easy_setopt(handle, CURLOPT_PIPEWAIT, static_cast<long>(tls_.has_value()));
  }
  if (!tls_) return;
  curl_easy_setopt(handle, CURLOPT_CAINFO, tls_->ca_file.c_str());
  if (!tls_->crl_file.empty()) curl_easy_setopt(handle, CURLOPT_CRLFILE, tls_->crl_file.c_str());
  curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
  curl_easy_setopt(handle, CURLOPT_CA_CACHE_TIMEOUT, 0L);
  curl_easy_setopt(handle, CURLOPT_SSLCERT, tls_->certificate_file.c_str());
  curl_easy_setopt(handle, CURLOPT_SSLKEY, tls_->key_file.c_str());
}

bool HttpClient::receive_body(Transfer& transfer, std::string_view data) {
  std::string& body = transfer.response.body;
  for (size_t line_size = 0;
       transfer.is_streaming && (line_size = data.find('\n')) != std::string_view::npos;) {
    body += data.substr(0, line_size);
    data.remove_prefix(line_size + 1);
    loop_.post(lifetime_.guard([this, id = transfer.request_id, line = std::exchange(body, {})] {
      const auto entry = handlers_.find(id);
      if (entry != handlers_.end()) std::shared_ptr<Handlers>(entry->second)->on_line(line);
    }));
  }
  body += data;
  return body.size() <= kMaxResponseBytes;
}

void HttpClient::finish_transfer(CURL* handle, CURLcode result) {
  Transfer* transfer = nullptr;
  curl_easy_getinfo(handle, CURLINFO_PRIVATE, &transfer);
  HttpResponse response = std::move(transfer->response);
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &response.status);
  if (response.body.size() > kMaxResponseBytes) {
    response.error = {ErrorCode::kLimitExceeded,
                      fmt::format("the response exceeds {} bytes", kMaxResponseBytes)};
  } else if (result == CURLE_ABORTED_BY_CALLBACK) {
    response.error = response.error.value_or(
        Error{ErrorCode::kUnavailable, "the connection closed before the response"});
  } else if (result != CURLE_OK) {
    response.error = {
        result == CURLE_OPERATION_TIMEDOUT ? ErrorCode::kTimeout : ErrorCode::kUnavailable,
        transfer->error_text[0] != '\0' ? transfer->error_text : curl_easy_strerror(result)};
  }
  if (response.was_sent && (response.error || response.status >= 500)) {
    ConnectionPools& pools = connection_pools_[get_authority(transfer->request.url)];
    if (transfer->is_streaming || std::ranges::count(pools, transfer->connection_pool) > 0) {
      pools.clear();
    }
  }
  const RequestId request_id = transfer->request_id;
  transfers_.erase(request_id);
  loop_.post(lifetime_.guard([this, request_id, response = std::move(response)]() mutable {
    if (const auto entry = handlers_.extract(request_id)) {
      entry.mapped()->on_done(std::move(response));
    }
  }));
}

Status validate_url(const std::string& url) {
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> parser(curl_url(), curl_url_cleanup);
  const bool has_scheme = url.starts_with("http://") || url.starts_with("https://");
  if (url.find('@') != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an etcd URL contains credentials; use a client certificate instead");
  }
  if (has_scheme && url.find_first_of("?#") == std::string::npos &&
      curl_url_set(parser.get(), CURLUPART_URL, url.c_str(), 0) == CURLUE_OK) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "etcd URL '{}' is not http://HOST:PORT or https://HOST:PORT", url);
}

bool are_all_https(const std::vector<std::string>& urls) {
  return std::ranges::all_of(urls, [](const auto& url) { return url.starts_with("https://"); });
}

}  // namespace walwitness::etcd
