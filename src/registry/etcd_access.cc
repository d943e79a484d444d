#include "registry/etcd_access.h"

#include <algorithm>
#include <set>

#include "base/check.h"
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
  return {{{kStreamKeyPrefix + identity.stream}, false}, registration};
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

/// etcd cannot keep a database node from writing kind=witness into its own record. Under a drained
/// name, that record gets no vote and no stream from any release.
std::deque<Request> plan_drains(const std::vector<Credentials>& users) {
  std::set<std::string> names;
  for (const Credentials& credentials : users) {
    const Result<Identity> identity = parse_identity(credentials.user);
    if (identity && identity->role == Role::kDatabase) names.insert(identity->name);
  }
  std::deque<Request> requests;
  for (const std::string& name : names) {
    requests.push_back(encode_write({kDrainKeyPrefix + name, encode_record(DrainRecord{name})}));
  }
  return requests;
}

Status check_distinct_names(const std::vector<Credentials>& new_users,
                            std::vector<std::string> users) {
  for (const Credentials& credentials : new_users) users.push_back(credentials.user);
  std::map<std::pair<Role, std::string>, std::string> holders;
  for (const std::string& user : users) {
    const Result<Identity> identity = parse_identity(user);
    if (identity) holders[{identity->role, identity->name}] = user;
  }
  for (const Credentials& credentials : new_users) {
    ASSIGN_OR_RETURN(const Identity identity, parse_identity(credentials.user));
    if (identity.role != Role::kDatabase && identity.role != Role::kWitness) continue;
    const Role other_role = identity.role == Role::kWitness ? Role::kDatabase : Role::kWitness;
    if (const auto holder = holders.find({other_role, identity.name}); holder != holders.end()) {
      return make_error(ErrorCode::kAlreadyExists,
                        "{} and {} have one node name; choose another, or revoke one's access",
                        credentials.user, holder->second);
    }
  }
  return {};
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
    // A grant that release 0.1.0 stored lacks the role.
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
  client_.send_request(encode_user_listing(), [=, this](const Result<Response>& response) {
    if (!response) return on_done(make_error(response.error()));
    if (const Status status = check_distinct_names(users, response->users); !status) {
      return on_done(status);
    }
    // These writes come first, because etcd refuses one that overlaps a change of users or roles.
    run_sequence(client_, plan_drains(users), [=, this](const Status& drain_status) {
      if (!drain_status) return on_done(drain_status);
      run_sequences(sequences, [this, on_done](const Status& status) {
        if (!status) return on_done(status);
        run_sequence(client_, {encode_authentication_start()}, on_done);
      });
    });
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
  // Each change of a user or role delays lease renewals, and restarts every login that is in
  // progress. Controllers keep their leader only if etcd is free of such changes most of the time.
  constexpr size_t kBatchSequenceCount = 12;
  static constexpr int kPauseFactor = 2;
  if (sequences.empty()) return on_done({});
  struct Batch {
    TimePoint start_time;
    size_t running_count;
    std::vector<Sequence> later_sequences;
    Status status;
  };
  const size_t count = std::min(sequences.size(), kBatchSequenceCount);
  const auto batch = std::make_shared<Batch>(Batch{loop_.get_time(), count});
  std::move(sequences.begin() + count, sequences.end(), std::back_inserter(batch->later_sequences));
  sequences.resize(count);
  for (Sequence& sequence : sequences) {
    run_sequence(client_, std::move(sequence), [this, batch, on_done](const Status& status) {
      if (batch->status) batch->status = status;
      if (--batch->running_count > 0) return;
      if (!batch->status || batch->later_sequences.empty()) return on_done(batch->status);
      batch_timer_ = loop_.create_timer(
          [this, batch, on_done] { run_sequences(std::move(batch->later_sequences), on_done); });
      batch_timer_->start(kPauseFactor * (loop_.get_time() - batch->start_time));
    });
  }
}

}  // namespace walwitness::etcd
