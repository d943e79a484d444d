#include "io/socket_address.h"
#include "io/tls.h"

namespace walwitness {
namespace {

class TlsNetwork final : public Network {
 public:
  TlsNetwork(EventLoop& loop, std::shared_ptr<TlsContext> context)
      : loop_(loop), context_(std::move(context)) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptHandler on_accept) override {
    return loop_.get_plain_network().listen(
        address, [this, on_accept = std::move(on_accept)](std::unique_ptr<Connection> connection) {
          on_accept(start_tls(loop_, std::move(connection), *context_, {}));
        });
  }

  std::unique_ptr<Connection> connect(const std::string& address) override {
    // The plain connection reports a malformed address.
    return start_tls(loop_, loop_.get_plain_network().connect(address), *context_,
                     {.role = TlsOptions::Role::kClient,
                      .server_host = parse_address(address).value_or(HostAndPort{address}).host});
  }

 private:
  EventLoop& loop_;
  std::shared_ptr<TlsContext> context_;
};

}  // namespace

std::unique_ptr<Network> create_tls_network(EventLoop& loop, std::shared_ptr<TlsContext> context) {
  return std::make_unique<TlsNetwork>(loop, std::move(context));
}

}  // namespace walwitness
