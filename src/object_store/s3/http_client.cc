#include "object_store/s3/http_client.h"

#include <curl/curl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "base/cpu_yield.h"
#include "object_store/store_url.h"

namespace walwitness::s3 {
namespace {

constexpr long kTransferBufferBytes = 256 * kKiB;
/// A slower trickle of bytes does not restart the timeout.
constexpr curl_off_t kMinProgressBytes = 64 * kKiB;
/// AWS closes a connection that is idle for 20 s.
constexpr long kMaxIdleSeconds = 15;

/// The state of libcurl's callbacks for one request.
struct Transfer {
  static size_t read_body(char* target, size_t, size_t max_bytes, void* argument) {
    auto& transfer = *static_cast<Transfer*>(argument);
    const std::vector<Bytes>& parts = transfer.request.parts;
    size_t size = 0;
    while (size < max_bytes && transfer.part_index < parts.size()) {
      const std::string_view part = parts[transfer.part_index].view();
      const size_t copied_bytes = part.copy(target + size, max_bytes - size, transfer.part_offset);
      size += copied_bytes;
      transfer.part_offset += copied_bytes;
      if (transfer.part_offset < part.size()) break;
      ++transfer.part_index;
      transfer.part_offset = 0;
    }
    return size;
  }

  /// libcurl sends the request again if a reused connection turns out to be closed.
  static int rewind_body(void* argument, curl_off_t offset, int origin) {
    if (offset != 0 || origin != SEEK_SET) return CURL_SEEKFUNC_CANTSEEK;
    auto& transfer = *static_cast<Transfer*>(argument);
    transfer.part_index = transfer.part_offset = 0;
    return CURL_SEEKFUNC_OK;
  }

  static size_t write_body(char* data, size_t, size_t size, void* argument) {
    auto& transfer = *static_cast<Transfer*>(argument);
    if (size == 0 || !transfer.reserve_body(transfer.body_bytes + size)) return 0;
    std::memcpy(transfer.body.data() + transfer.body_bytes, data, size);
    transfer.body_bytes += size;
    return size;
  }

  static int handle_progress(void* argument, curl_off_t, curl_off_t received_bytes, curl_off_t,
                             curl_off_t sent_bytes) {
    auto& transfer = *static_cast<Transfer*>(argument);
    if (std::abs(received_bytes + sent_bytes - transfer.progress_bytes) >= kMinProgressBytes) {
      transfer.progress_bytes = received_bytes + sent_bytes;
      transfer.monitor.record_progress();
    }
    yield_cpu();
    return transfer.monitor.is_cancelled() ? 1 : 0;
  }

  static curl_socket_t open_socket(void*, curlsocktype, curl_sockaddr* address) {
    return ::socket(address->family, address->socktype | SOCK_CLOEXEC, address->protocol);
  }

  bool reserve_body(size_t min_bytes) {
    if (min_bytes <= body.size()) return true;
    curl_off_t content_length = -1;
    curl_easy_getinfo(handle, CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &content_length);
    min_bytes = std::max<curl_off_t>(min_bytes, content_length);
    is_body_too_large = min_bytes > request.max_response_bytes;
    if (is_body_too_large) return false;
    const Buffer previous = std::exchange(body, Buffer(std::max(min_bytes, 2 * body_bytes)));
    std::copy_n(previous.data(), body_bytes, body.data());
    return true;
  }

  CURL* handle;
  RequestMonitor& monitor;
  const HttpRequest& request;
  size_t part_index = 0;
  size_t part_offset = 0;
  curl_off_t progress_bytes = 0;
  Buffer body;
  size_t body_bytes = 0;
  bool is_body_too_large = false;
  char error_text[CURL_ERROR_SIZE] = "";
};

using HeaderList = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

HeaderList create_header_list(const HttpRequest& request) {
  curl_slist* list = nullptr;
  for (const std::string& header : request.headers) list = curl_slist_append(list, header.c_str());
  if (request.credentials != nullptr && !request.credentials->session_token.empty()) {
    list = curl_slist_append(
        list, ("x-amz-security-token: " + request.credentials->session_token).c_str());
  }
  return {list, curl_slist_free_all};
}

void set_request_options(Transfer& transfer) {
  CURL* handle = transfer.handle;
  const HttpRequest& request = transfer.request;
  curl_easy_setopt(handle, CURLOPT_URL, request.url.c_str());
  if (request.method == "PUT") {
    curl_easy_setopt(handle, CURLOPT_UPLOAD, 1L);
    curl_easy_setopt(handle, CURLOPT_INFILESIZE_LARGE,
                     static_cast<curl_off_t>(count_bytes(request.parts)));
  } else if (request.method == "POST") {
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS, request.form.c_str());
  } else {
    curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  }
  if (const Credentials* credentials = request.credentials) {
    curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, ("aws:amz:" + request.signing_scope).c_str());
    curl_easy_setopt(handle, CURLOPT_USERNAME, credentials->access_key_id.c_str());
    curl_easy_setopt(handle, CURLOPT_PASSWORD, credentials->secret_access_key.c_str());
  }
  curl_easy_setopt(handle, CURLOPT_READFUNCTION, Transfer::read_body);
  curl_easy_setopt(handle, CURLOPT_SEEKFUNCTION, Transfer::rewind_body);
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, Transfer::write_body);
  curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, Transfer::handle_progress);
  for (const CURLoption option :
       {CURLOPT_READDATA, CURLOPT_SEEKDATA, CURLOPT_WRITEDATA, CURLOPT_XFERINFODATA}) {
    curl_easy_setopt(handle, option, &transfer);
  }
  curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, transfer.error_text);
}

void set_connection_options(CURL* handle, const HttpRequest& request, const HttpUrl& url,
                            const std::string& ca_file) {
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, static_cast<long>(CURL_HTTP_VERSION_1_1));
  curl_easy_setopt(handle, CURLOPT_OPENSOCKETFUNCTION, Transfer::open_socket);
  curl_easy_setopt(handle, CURLOPT_MAXAGE_CONN, kMaxIdleSeconds);
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT_MS,
                   std::chrono::ceil<std::chrono::milliseconds>(request.connect_timeout).count());
  curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, kTransferBufferBytes);
  curl_easy_setopt(handle, CURLOPT_UPLOAD_BUFFERSIZE, kTransferBufferBytes);
  if (request.bypasses_proxy || url.is_loopback()) curl_easy_setopt(handle, CURLOPT_PROXY, "");
  if (ca_file.empty()) return;
  curl_easy_setopt(handle, CURLOPT_CAINFO, ca_file.c_str());
  curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
}

HttpResponse read_response(const Transfer& transfer) {
  HttpResponse response{.body = transfer.body.share(0, transfer.body_bytes)};
  curl_easy_getinfo(transfer.handle, CURLINFO_RESPONSE_CODE, &response.status);
  for (curl_header* header = nullptr;
       (header = curl_easy_nextheader(transfer.handle, CURLH_HEADER, -1, header)) != nullptr;) {
    std::string name = header->name;
    for (char& character : name) character = std::tolower(static_cast<unsigned char>(character));
    response.headers[name] = header->value;
  }
  return response;
}

tl::unexpected<Error> make_transfer_error(const Transfer& transfer, const HttpUrl& url,
                                          CURLcode result) {
  if (transfer.is_body_too_large) {
    return make_error(ErrorCode::kLimitExceeded, "the response of {} exceeds {} bytes", url.origin,
                      transfer.request.max_response_bytes);
  }
  const char* cause =
      transfer.error_text[0] != '\0' ? transfer.error_text : curl_easy_strerror(result);
  if (result == CURLE_PEER_FAILED_VERIFICATION || result == CURLE_SSL_CACERT_BADFILE) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}: {}; AWS_CA_BUNDLE names the file of a private certificate authority",
                      url.origin, cause);
  }
  return make_error(
      result == CURLE_OPERATION_TIMEDOUT ? ErrorCode::kTimeout : ErrorCode::kUnavailable, "{}: {}",
      url.origin, cause);
}

}  // namespace

HttpClient::HttpClient(std::string ca_file) : ca_file_(std::move(ca_file)) {
  curl_global_init(CURL_GLOBAL_DEFAULT);
}

HttpClient::~HttpClient() {
  for (CURL* handle : idle_handles_) curl_easy_cleanup(handle);
  curl_global_cleanup();
}

Result<HttpResponse> HttpClient::send_request(RequestMonitor& monitor, const HttpRequest& request) {
  ASSIGN_OR_RETURN(const HttpUrl url, parse_http_url("the request's URL", request.url));
  if (monitor.is_cancelled()) return make_error(ErrorCode::kTimeout, "cancelled");
  Transfer transfer{take_handle(), monitor, request};
  const HeaderList headers = create_header_list(request);
  curl_easy_setopt(transfer.handle, CURLOPT_HTTPHEADER, headers.get());
  set_request_options(transfer);
  set_connection_options(transfer.handle, request, url, ca_file_);
  const CURLcode result = curl_easy_perform(transfer.handle);
  Result<HttpResponse> response = result == CURLE_OK ? Result<HttpResponse>(read_response(transfer))
                                                     : make_transfer_error(transfer, url, result);
  curl_easy_reset(transfer.handle);
  if (!response || response->status >= 500) {
    // A new handle resolves the name again, and may reach another server.
    curl_easy_cleanup(transfer.handle);
  } else {
    const std::lock_guard lock(mutex_);
    idle_handles_.push_back(transfer.handle);
  }
  return response;
}

void* HttpClient::take_handle() {
  const std::lock_guard lock(mutex_);
  if (idle_handles_.empty()) idle_handles_.push_back(curl_easy_init());
  CURL* handle = idle_handles_.back();
  CHECK(handle != nullptr, "curl_easy_init failed");
  idle_handles_.pop_back();
  return handle;
}

}  // namespace walwitness::s3
