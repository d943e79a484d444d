#pragma once

#include <deque>
#include <map>

#include "object_store/store_testing.h"

namespace walwitness::s3 {

struct MockRequest {
  /// "METHOD TARGET".
  std::string line;
  /// The names are in lower case.
  std::map<std::string, std::string> headers;
  std::string body;
};

struct MockResponse {
  enum class Fault : uint8_t { kNone, kClose, kTruncate, kStall };

  int status = 200;
  std::string body;
  /// Each line ends with CRLF.
  std::string headers = "ETag: \"1\"\r\n";
  Fault fault = Fault::kNone;
};

inline MockResponse create_error_response(int status, std::string_view code,
                                          std::string_view message = "text") {
  return {
      status,
      fmt::format("<?xml version=\"1.0\"?>\n<Error><Code>{}</Code><Message>{}</Message></Error>",
                  code, message)};
}

/// An HTTP server on loopback that gives the queued responses in order, and then the last again.
class MockServer {
 public:
  explicit MockServer(EventLoop& loop)
      : listener_(get_value(loop.get_plain_network().listen(
            "127.0.0.1:0", std::bind_front(&MockServer::accept_connection, this)))) {}

  std::string get_url() const { return "http://" + listener_->get_address(); }
  size_t get_connection_count() const { return clients_.size(); }

  std::deque<MockResponse> responses{1};
  std::vector<MockRequest> requests;

 private:
  struct Client {
    std::unique_ptr<Connection> connection;
    std::string input;
    /// Set while the body is incomplete.
    std::optional<MockRequest> request;
  };

  void accept_connection(std::unique_ptr<Connection> connection) {
    Client& client = clients_.emplace_back(Client{std::move(connection)});
    client.connection->set_handlers(
        {.on_data = [this, &client](const Bytes& data) { receive_data(client, data.view()); },
         .on_closed = [](const Error&) {}});
  }

  static MockRequest parse_head(std::string_view head) {
    MockRequest request{std::string(head.substr(0, head.find(" HTTP/")))};
    for (size_t index = 0; (index = head.find("\r\n")) != std::string_view::npos;) {
      head.remove_prefix(index + 2);
      const std::string_view line = head.substr(0, head.find("\r\n"));
      std::string name(line.substr(0, line.find(':')));
      for (char& character : name) character = std::tolower(character);
      request.headers[name] = trim_text(line.substr(name.size() + 1));
    }
    return request;
  }

  void receive_data(Client& client, std::string_view data) {
    client.input += data;
    if (!client.request) {
      const size_t head_bytes = client.input.find("\r\n\r\n");
      if (head_bytes == std::string::npos) return;
      client.request = parse_head(client.input.substr(0, head_bytes));
      client.input.erase(0, head_bytes + 4);
      if (client.request->headers.contains("expect")) {
        client.connection->send_copy("HTTP/1.1 100 Continue\r\n\r\n");
      }
    }
    const std::string length = get_setting(client.request->headers, "content-length");
    if (client.input.size() < std::stoul("0" + length)) return;
    client.request->body = std::exchange(client.input, {});
    requests.push_back(*std::exchange(client.request, std::nullopt));
    send_response(client);
  }

  void send_response(Client& client) {
    using Fault = MockResponse::Fault;
    const MockResponse response = responses.front();
    if (responses.size() > 1) responses.pop_front();
    if (response.fault == Fault::kStall) return;
    if (response.fault == Fault::kClose) return client.connection.reset();
    const bool is_truncated = response.fault == Fault::kTruncate;
    client.connection->send_copy(fmt::format("HTTP/1.1 {} Mock\r\nContent-Length: {}\r\n{}\r\n{}",
                                             response.status, response.body.size() + is_truncated,
                                             response.headers, response.body));
    if (!is_truncated) return;
    client.connection->set_handlers({.on_data = [](const Bytes&) {},
                                     .on_sent = [&client] { client.connection.reset(); },
                                     .on_closed = [](const Error&) {}});
  }

  std::deque<Client> clients_;
  const std::unique_ptr<Listener> listener_;
};

/// A store whose S3 server and credential services are mocks. It sees no variable of this process.
class MockStoreTest : public testing::Test, protected SynchronousClient {
 protected:
  void open_mock_store(Environment environment, std::optional<Duration> progress_timeout = {}) {
    environment.emplace("AWS_EC2_METADATA_DISABLED", "true");
    environment["AWS_EC2_METADATA_SERVICE_ENDPOINT"] = credential_service_.get_url();
    environment["AWS_ENDPOINT_URL_STS"] = credential_service_.get_url();
    open_store({"s3://bucket/pre fix", server_.get_url(), environment, progress_timeout});
  }

  MockServer server_{*loop};
  MockServer credential_service_{*loop};
};

}  // namespace walwitness::s3
