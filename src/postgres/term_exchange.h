#pragma once

#include "postgres/replication_connection.h"
#include "witness/adapter.h"

namespace walwitness::postgres {

/// Confirms the witness's term for the reads of a primary that has the module, over an SQL
/// connection that repeats the statement of kTermExchangeSetting until the witness is sealed.
class TermExchange {
 public:
  TermExchange(AdapterStream& stream, const std::string& witness_name, PqOptions options);

  /// Returns true after an error, a timeout or the end of the term.
  bool has_stopped() const;

 private:
  bool is_unsealed() const;
  void send_confirmation();

  AdapterStream& stream_;
  const Term term_;
  const std::string statement_;
  ReplicationConnection connection_;
  TimePoint send_time_;
};

}  // namespace walwitness::postgres
