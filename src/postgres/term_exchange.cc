#include "postgres/term_exchange.h"

#include "base/logging.h"
#include "postgres/module_protocol.h"
#include "postgres/naming.h"

namespace walwitness::postgres {
namespace {

constexpr Duration kReplyTimeout = std::chrono::milliseconds(kMaxTermExchangeMs) + kSessionTimeout;

PqOptions disable_statement_timeout(PqOptions options) {
  options.parameters["options"] += " -c statement_timeout=0";
  return options;
}

}  // namespace

TermExchange::TermExchange(AdapterStream& stream, PqOptions options)
    : stream_(stream),
      term_(stream.get_configuration().term),
      statement_(fmt::format("SET {} = '{}'", kTermExchangeSetting, get_witness_name(term_))),
      connection_(stream.get_loop(), disable_statement_timeout(std::move(options))) {
  send_confirmation();
}

bool TermExchange::has_stopped() const {
  return connection_.is_idle() || stream_.get_loop().get_time() - send_time_ >= kReplyTimeout;
}

void TermExchange::send_confirmation() {
  const Configuration& configuration = stream_.get_configuration();
  if (!stream_.check_session(SessionKind::kWriter, configuration.system_id, term_)) return;
  send_time_ = stream_.get_loop().get_time();
  connection_.execute(statement_, [this](const Result<PqResult>& result) {
    if (result) return send_confirmation();
    log_info("stream {}: stopped confirming term={} for the primary's reads: {}",
             stream_.get_configuration().stream, term_, result.error().message);
  });
}

}  // namespace walwitness::postgres
