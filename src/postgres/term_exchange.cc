#include "postgres/term_exchange.h"

#include "base/logging.h"
#include "postgres/module_protocol.h"

namespace walwitness::postgres {
namespace {

constexpr Duration kReplyTimeout = std::chrono::milliseconds(kMaxTermExchangeMs) + kSessionTimeout;

}  // namespace

TermExchange::TermExchange(AdapterStream& stream, const std::string& witness_name,
                           PqOptions options)
    : stream_(stream),
      term_(stream.get_configuration().term),
      statement_(fmt::format("SET {} = '{}' {}", kTermExchangeSetting, witness_name,
                             kCopyExchangeComment)),
      connection_(stream.get_loop(), std::move(options)) {
  send_confirmation();
}

bool TermExchange::has_stopped() const {
  return connection_.is_idle() || stream_.get_loop().get_time() - send_time_ >= kReplyTimeout;
}

bool TermExchange::is_unsealed() const {
  const SystemId system_id = stream_.get_configuration().system_id;
  return stream_.check_session(SessionKind::kWriter, system_id, term_).has_value();
}

void TermExchange::send_confirmation() {
  if (!is_unsealed()) return;
  send_time_ = stream_.get_loop().get_time();
  auto on_request = [this](std::string_view body) {
    stream_.get_loop().allow_polling();
    if (is_unsealed()) connection_.send_copy_data(body);
  };
  auto on_done = [this](const Result<PqResult>& result) {
    if (result) return send_confirmation();
    log_info("stream {}: stopped confirming term={} for the primary's reads: {}",
             stream_.get_configuration().stream, term_, result.error().message);
  };
  connection_.start_copy(statement_, {.on_message = on_request, .on_done = on_done});
}

}  // namespace walwitness::postgres
