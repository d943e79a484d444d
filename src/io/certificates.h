#pragma once

#include <string>
#include <vector>

#include "walwitness/event_loop.h"

namespace walwitness {

struct CertificateRequest {
  std::string directory;
  /// Common names: those of protocol/identity.h, or `etcd:NAME`.
  std::vector<std::string> identities;
  /// Host names and IP addresses at which the holders listen. If empty, a renewed certificate
  /// keeps its hosts, and a new one gets the loopback ones.
  std::vector<std::string> hosts;
  int validity_days = 730;
  /// Adds `hosts` to those of a renewed certificate, instead of replacing them.
  bool should_keep_hosts = false;
  /// Adds `OU=postgres-node` to the subject, which the pg_ident.conf of walwitness-setup requires
  /// of a `database:` identity. A renewed certificate keeps it.
  bool is_postgres_node = false;
};

/// Creates `ca.crt`, `ca.key` and `ca.crl` unless the directory has them, and a certificate and key
/// for each identity. Those of monitors and applications are invalid for servers and for etcd. An
/// identity that has a key is renewed with that key. Keeps a copy of each certificate in
/// `issued/STEM/`. Each file is replaced atomically, and an invalid request changes nothing.
Status create_certificates(const CertificateRequest& request);

/// Adds every certificate that `identities` have had to `ca.crl`. Renames their keys to
/// `STEM.key.revoked`, so that create_certificates makes new ones.
Status revoke_certificates(const std::string& directory,
                           const std::vector<std::string>& identities);

/// Returns `ca.crt`, `STEM.crt`, `STEM.key` and `ca.crl`, where STEM is `identity` with `+` for
/// each `:`.
TlsFiles get_certificate_files(const std::string& directory, std::string_view identity);

}  // namespace walwitness
