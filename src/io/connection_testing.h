#pragma once

#include "io/certificates.h"
#include "io/loop_testing.h"

namespace walwitness {

/// Records what a connection reports.
struct Endpoint {
  void attach(std::unique_ptr<Connection> new_connection) {
    connection = std::move(new_connection);
    connection->set_handlers({.on_data = [this](Bytes data) { received += data.view(); },
                              .on_sent = [this] { ++sent_count; },
                              .on_closed =
                                  [this](Error close_error) {
                                    EXPECT_FALSE(error) << "on_closed was invoked twice";
                                    error = std::move(close_error);
                                  }});
  }

  std::unique_ptr<Connection> connection;
  std::string received;
  int sent_count = 0;
  std::optional<Error> error;
};

/// A CA in a temporary directory.
class TestCertificates {
 public:
  TlsFiles create_files(const std::string& identity, std::vector<std::string> hosts = {}) {
    get_value(create_certificates(
        {.directory = directory_.get_path(), .identities = {identity}, .hosts = std::move(hosts)}));
    return get_certificate_files(directory_.get_path(), identity);
  }
  std::shared_ptr<TlsContext> load_context(const std::string& identity) {
    return get_value(load_tls_context(create_files(identity)));
  }

 private:
  TemporaryDirectory directory_;
};

}  // namespace walwitness
