#pragma once

#include "walwitness/event_loop.h"

namespace walwitness::etcd {

/// etcd's JSON gateway cannot identify a client by its certificate. So each identity is an etcd
/// user, whose password is a hash of its private key: there is no second secret to distribute.
struct Credentials {
  /// The certificate's common name.
  std::string user;
  std::string password;
};

Result<Credentials> load_credentials(const TlsFiles& files);
/// Returns a password that nobody can guess.
std::string generate_password();

}  // namespace walwitness::etcd
