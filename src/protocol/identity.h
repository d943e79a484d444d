#pragma once

#include <optional>
#include <string>

#include "walwitness/result.h"

namespace walwitness {

/// Who a peer is, from its certificate's common name: `operator:NAME`, `controller:NAME`,
/// `witness:NAME`, `monitor:NAME`, `database:STREAM:NAME` or `application:STREAM:NAME`.
struct Identity {
  enum class Role : uint8_t { kOperator, kController, kWitness, kDatabase, kMonitor, kApplication };
  Role role = Role::kOperator;
  std::string stream;
  std::string name;
};

/// A connection without TLS has no common name and acts as an operator.
Result<Identity> parse_identity(const std::optional<std::string>& common_name);

/// Sealing, synchronizing, configuring and host status: operators and controllers.
Status authorize_control(const Identity& identity);
/// The status of `stream`, or of all streams if it is empty: also that stream's database nodes.
Status authorize_status(const Identity& identity, std::string_view stream);
/// Reading metrics, which name every stream: also monitors.
Status authorize_monitoring(const Identity& identity);
/// Reading a stream's log or snapshot: operators, controllers, witnesses and the stream's own
/// database nodes.
Status authorize_read(const Identity& identity, std::string_view stream);
/// Opening a session as `node`: that database node of that stream, or an operator.
Status authorize_session(const Identity& identity, std::string_view stream, std::string_view node);
/// Using the client port of a database node of `stream`: also that stream's applications.
Status authorize_application(const Identity& identity, std::string_view stream);

/// Checks the certificate of a server that answers about `stream`: another stream's database node
/// must not stand in for a member. With an empty `stream`, no database node may answer.
Status authorize_server(const std::optional<std::string>& common_name, std::string_view stream);

}  // namespace walwitness
