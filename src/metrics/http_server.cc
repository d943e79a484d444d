#include "metrics/http_server.h"

#include "base/check.h"

namespace walwitness {

std::optional<std::string_view> parse_request_path(std::string_view request) {
  const std::string_view method = request.substr(0, request.find(' ') + 1);
  if (method != "GET " && method != "HEAD " && method != "OPTIONS ") return std::nullopt;
  const std::string_view line = request.substr(0, request.find('\n')).substr(method.size());
  const std::string_view target = line.substr(0, line.find(' '));
  if (!line.substr(target.size()).starts_with(" HTTP/1.")) return std::nullopt;
  return target.substr(0, target.find('?'));
}

Status HttpServer::listen(Network& network, const std::string& address) {
  ASSIGN_OR_RETURN(listener_,
                   network.listen(address, std::bind_front(&HttpServer::accept_connection, this)));
  return {};
}

void HttpServer::accept_connection(std::unique_ptr<Connection> connection) {
  // Closing the oldest keeps idle connections from locking out health checks.
  const size_t limit = get_connection_limit(loop_, kMaxConnectionCount, 16);
  while (clients_.size() >= limit) remove_client(clients_.begin()->first);
  const uint64_t client_id = ++last_client_id_;
  const auto close_client = [this, client_id](auto&&...) { remove_client(client_id); };
  Client& client = clients_[client_id];
  client.connection = std::move(connection);
  client.timer = loop_.create_timer(close_client);
  client.timer->start(kConnectionTimeout);
  client.connection->set_handlers(
      {.on_data = [this, client_id](const Bytes& data) { receive_data(client_id, data.view()); },
       .on_closed = close_client});
}

void HttpServer::receive_data(uint64_t client_id, std::string_view data) {
  Client& client = clients_.at(client_id);
  if (client.is_request_complete) return;
  std::string& request = client.request;
  request += data.substr(0, kMaxRequestBytes - request.size());
  const bool has_header_end =
      request.find("\n\r\n") != std::string::npos || request.find("\n\n") != std::string::npos;
  client.is_request_complete = has_header_end || request.size() == kMaxRequestBytes;
  if (has_header_end) return handle_request(client_id);
  if (!client.is_request_complete) return;
  send_response(client_id, "431 Request Header Fields Too Large",
                fmt::format("the limit is {} bytes\n", kMaxRequestBytes));
}

void HttpServer::handle_request(uint64_t client_id) {
  const Client& client = clients_.at(client_id);
  const std::optional<std::string_view> path = parse_request_path(client.request);
  if (!path) return send_response(client_id, "400 Bad Request", "expected an HTTP/1 GET\n");
  handler_(*client.connection, std::string(*path),
           lifetime_.guard(std::bind_front(&HttpServer::send_response, this, client_id)));
}

void HttpServer::send_response(uint64_t client_id, std::string_view status, std::string body) {
  if (!clients_.contains(client_id)) return;
  Connection& connection = *clients_.at(client_id).connection;
  connection.send_copy(
      fmt::format("HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\n"
                  "Content-Length: {}\r\nConnection: close\r\n\r\n",
                  status, body.size()));
  if (!clients_.at(client_id).request.starts_with("HEAD ")) connection.send(Bytes(std::move(body)));
  connection.set_handlers(
      {.on_data = [](const Bytes&) {},
       .on_sent =
           [this, client_id, &connection] {
             if (connection.get_queued_bytes() == 0) remove_client(client_id);
           },
       .on_closed = [this, client_id](const Error&) { remove_client(client_id); }});
  response_memory_.set_usage(client_id, connection.get_queued_bytes());
  while (const auto excess_id = response_memory_.find_excess_client()) remove_client(*excess_id);
}

void HttpServer::remove_client(uint64_t client_id) {
  response_memory_.set_usage(client_id, 0);
  clients_.erase(client_id);
}

}  // namespace walwitness
