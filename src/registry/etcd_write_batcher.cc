#include "registry/etcd_write_batcher.h"

#include <set>

namespace walwitness::etcd {
namespace {

/// Both are well below etcd's default limits of 128 operations and 1.5 MiB.
constexpr size_t kMaxBatchWriteCount = 64;
constexpr size_t kMaxBatchBytes = 256 * kKiB;

/// Such a write takes effect at most once, however often it is sent.
bool is_replacement(const RegistryWrite& request) {
  return request.value && request.expected_revision.value_or(0) != 0;
}

}  // namespace

void WriteBatcher::write(RegistryWrite request, Callback<int64_t> on_done) {
  // An expired lease would fail the whole transaction.
  const bool may_wait = is_replacement(request) && request.lease_id == 0;
  Write write{std::move(request), std::move(on_done)};
  if (!may_wait) return send_writes({std::move(write)});
  queued_writes_.push_back(std::move(write));
  send_queued_writes();
}

void WriteBatcher::send_queued_writes() {
  while (!queued_writes_.empty() && running_count_ < kMaxRunningCount) {
    std::vector<Write> writes;
    // etcd refuses a transaction that can write one key twice.
    std::set<std::string> keys;
    size_t byte_count = 0;
    while (!queued_writes_.empty() && writes.size() < kMaxBatchWriteCount) {
      const RegistryWrite& request = queued_writes_.front().request;
      byte_count += request.value->size() + request.expected_value.value_or("").size();
      if (!keys.insert(request.key).second || (!writes.empty() && byte_count > kMaxBatchBytes)) {
        break;
      }
      writes.push_back(std::move(queued_writes_.front()));
      queued_writes_.pop_front();
    }
    send_writes(std::move(writes));
  }
}

void WriteBatcher::send_writes(std::vector<Write> writes) {
  std::vector<RegistryWrite> requests;
  requests.reserve(writes.size());
  for (const Write& write : writes) requests.push_back(write.request);
  Request request =
      requests.size() == 1 ? encode_writes(requests) : encode_independent_writes(requests);
  request.may_hedge = is_replacement(requests.front());
  ++running_count_;
  client_.queue_request(std::move(request),
                        [this, writes = std::move(writes)](const Result<Response>& response) {
                          finish_writes(writes, response);
                        });
}

void WriteBatcher::finish_writes(const std::vector<Write>& writes,
                                 const Result<Response>& response) {
  --running_count_;
  send_queued_writes();
  const std::weak_ptr<void> lifetime_token = lifetime_.get_token();
  for (size_t index = 0; index < writes.size() && !lifetime_token.expired(); ++index) {
    const auto& [request, on_done] = writes[index];
    if (!response) {
      on_done(make_error(response.error()));
    } else if (writes.size() > 1 && response->nested_successes.size() != writes.size()) {
      on_done(make_error(ErrorCode::kUnavailable, "etcd answered {} of {} writes",
                         response->nested_successes.size(), writes.size()));
    } else if (writes.size() > 1 ? response->nested_successes[index] : response->has_succeeded) {
      on_done(response->revision);
    } else if (response->is_hedged) {
      on_done(make_error(ErrorCode::kTimeout,
                         "the write of key {} was slow and sent twice, and may have succeeded",
                         request.key));
    } else {
      on_done(make_error(ErrorCode::kConflict, "key {} does not have expected_revision={}",
                         request.key, request.expected_revision.value_or(0)));
    }
  }
}

}  // namespace walwitness::etcd
