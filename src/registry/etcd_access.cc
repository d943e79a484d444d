#include "registry/etcd_access.h"

#include <algorithm>

#include "protocol/identity.h"
#include "registry/schema.h"

namespace walwitness::etcd {
namespace {

using Match = Registry::Match;
using Role = Identity::Role;

/// etcd's built-in role, and a user that it requires.
const std::string kRoot = "root";
/// Holds the keys that controllers need outside the registry, such as Patroni's.
const std::string kControllerRole = "walwitness-controllers";

std::vector<Permission> list_permissions(const Identity& identity) {
  const KeyRange all_keys = make_key_range(kRootKeyPrefix, Match::kPrefix);
  const Permission registration{{kNodeKeyPrefix + identity.name}, true};
  if (identity.role == Role::kController) return {{all_keys, true}};
  if (identity.role == Role::kWitness) {
    return {{all_keys, false}, registration, {{kShutdownKeyPrefix + identity.name}, true}};
  }
  if (identity.role != Role::kDatabase) return {};
  // Only a database node of release 0.1.0 reads this range, and cannot start without it.
  const KeyRange evidence{kPositionKey,
                          make_key_range(kShutdownKeyPrefix, Match::kPrefix).range_end};
  return {{{kStreamKeyPrefix + identity.stream}, false}, {evidence, false}, registration};
}

std::deque<Request> plan_grant(const Credentials& credentials, const Identity& identity) {
  const std::string& user = credentials.user;
  std::deque requests = {encode_user_creation(user, credentials.password),
                         encode_password_change(user, credentials.password)};
  if (identity.role == Role::kOperator) {
    requests.push_back(encode_role_assignment(user, kRoot));
    return requests;
  }
  requests.push_back(encode_role_creation(user));
  for (const Permission& permission : list_permissions(identity)) {
    requests.push_back(encode_permission_grant(user, permission));
  }
  requests.push_back(encode_role_assignment(user, user));
  if (identity.role == Role::kController) {
    requests.push_back(encode_role_creation(kControllerRole));
    requests.push_back(encode_role_assignment(user, kControllerRole));
  }
  return requests;
}

void run_sequence(Client& client, std::deque<Request> requests, Callback<void> on_done) {
  if (requests.empty()) return on_done({});
  Request request = std::move(requests.front());
  requests.pop_front();
  client.send_request(std::move(request), [=, &client](const Result<Response>& response) {
    if (!response && response.error().code != ErrorCode::kAlreadyExists) {
      return on_done(make_error(response.error()));
    }
    run_sequence(client, requests, on_done);
  });
}

}  // namespace

void grant_to_controllers(Client& client, const Permission& permission, Callback<void> on_done) {
  client.send_request(encode_user_listing(), [=, &client](const Result<Response>& response) {
    if (!response) return on_done(make_error(response.error()));
    std::deque requests = {encode_role_creation(kControllerRole),
                           encode_permission_grant(kControllerRole, permission)};
    // A controller that release 0.1.0 has granted access lacks the role.
    for (const std::string& user : response->users) {
      const Result<Identity> identity = parse_identity(user);
      if (!identity || identity->role != Role::kController) continue;
      requests.push_back(encode_role_assignment(user, kControllerRole));
    }
    run_sequence(client, std::move(requests), on_done);
  });
}

void AccessControl::grant_access(const std::vector<Credentials>& users, Callback<void> on_done) {
  std::vector<Sequence> sequences = {
      {encode_user_creation(kRoot, generate_password()), encode_role_assignment(kRoot, kRoot)}};
  for (const Credentials& credentials : users) {
    const Result<Identity> identity = parse_identity(credentials.user);
    if (!identity) return on_done(make_error(identity.error()));
    sequences.push_back(plan_grant(credentials, *identity));
  }
  run_sequences(std::move(sequences), [this, on_done](const Status& status) {
    if (!status) return on_done(status);
    run_sequence(client_, {encode_authentication_start()}, on_done);
  });
}

void AccessControl::revoke_access(const std::vector<std::string>& identities,
                                  Callback<void> on_done) {
  std::vector<Sequence> sequences;
  for (const std::string& name : identities) {
    const Result<Identity> identity = parse_identity(name);
    if (!identity) return on_done(make_error(identity.error()));
    sequences.push_back({encode_user_deletion(name)});
    if (identity->role != Role::kOperator) sequences.back().push_back(encode_role_deletion(name));
  }
  run_sequences(std::move(sequences), std::move(on_done));
}

void AccessControl::run_sequences(std::vector<Sequence> sequences, Callback<void> on_done) {
  // etcd hashes passwords on its only apply thread, so a longer queue would delay lease renewals.
  constexpr size_t kMaxConcurrentCount = 16;
  std::vector<Sequence> queues(std::min(sequences.size(), kMaxConcurrentCount));
  for (size_t index = 0; index < sequences.size(); ++index) {
    std::ranges::move(sequences[index], std::back_inserter(queues[index % queues.size()]));
  }
  const auto progress = std::make_shared<std::pair<size_t, Status>>(queues.size(), Status());
  for (Sequence& queue : queues) {
    run_sequence(client_, std::move(queue), [progress, on_done](const Status& status) {
      auto& [running_count, first_status] = *progress;
      if (first_status) first_status = status;
      if (--running_count == 0) on_done(first_status);
    });
  }
}

}  // namespace walwitness::etcd
