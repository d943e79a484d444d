#include "witness/host/rollback_detector.h"

#include "base/checksum.h"
#include "base/logging.h"

namespace walwitness {
namespace {

/// Lets the watch deliver a claim that has arrived as a request first.
constexpr Duration kCheckDelay = std::chrono::milliseconds(100);
constexpr Duration kRepeatDelay = std::chrono::milliseconds(500);
/// A report whose write had an unknown outcome can appear after it was found missing.
constexpr Duration kRecheckInterval = std::chrono::seconds(10);

/// Log hosts store the result across upgrades, so a new field must not change it by default.
uint64_t hash_configuration(const Configuration& active) {
  std::string text = fmt::format("{} {} {}", active.retention_cap_bytes, active.require_replica,
                                 active.witness_count);
  for (const std::vector<Member>& members : {std::vector{active.primary}, list_witnesses(active),
                                             active.replicas, active.previous_witnesses}) {
    for (const Member& member : members) {
      text += fmt::format(" {} {} {}", member.name, member.address, static_cast<int>(member.state));
    }
    text += '\n';
  }
  for (const auto& [name, value] : active.settings) text += fmt::format("{}={}\n", name, value);
  if (active.has_parallel_flush) text += "has_parallel_flush";
  return uint64_t{1} << 32 | compute_checksum(text);
}

RegistryMark make_hashed_mark(const StreamRecord& record) {
  RegistryMark mark = make_stream_mark(record);
  if (mark.term != Term{}) mark.configuration_hash = hash_configuration(record.active);
  return mark;
}

}  // namespace

RollbackDetector::RollbackDetector(EventLoop& loop, Registry& registry, MarkStore& store,
                                   std::string host)
    : registry_(registry),
      store_(store),
      host_(std::move(host)),
      check_timer_(loop.create_timer([this] { check_marks(); })),
      recheck_timer_(loop.create_timer([this] {
        may_have_report_ = true;
        schedule_check();
      })) {}

void RollbackDetector::observe_record(const std::string& stream, const StreamRecord* record) {
  observed_marks_.erase(stream);
  if (!record) return;
  store_.raise_mark(observed_marks_[stream] = make_hashed_mark(*record));
}

void RollbackDetector::schedule_check() {
  if (!is_checking_ && !check_timer_->is_started()) check_timer_->start(kCheckDelay);
}

void RollbackDetector::check_marks() {
  if (!is_enabled_) return;
  for (const auto& [subject, known] : store_.get_marks()) {
    const auto observed = observed_marks_.find(subject);
    if (observed == observed_marks_.end() ? !validate_name("stream", subject)
                                          : !supersedes(known, observed->second)) {
      continue;
    }
    return check_unless_recovering([this, known = known] { read_record(known); });
  }
  if (is_cluster_id_missing_) return check_unless_recovering([this] { read_cluster_id(); });
  if (may_have_report_) withdraw_report();
}

/// A recovery that has begun deletes every report, and replaces the records. One that begins during
/// the check makes the write of its report fail.
void RollbackDetector::check_unless_recovering(Task check) {
  is_checking_ = true;
  read_key(kRecoveryKey, [this, check = std::move(check)](const RegistryEntry& entry) {
    recovery_revision_ = entry.revision;
    decode_rollback_reason(entry).empty() ? check() : finish_check(kRepeatDelay);
  });
}

void RollbackDetector::read_cluster_id() {
  read_key(kClusterKey, [this](const RegistryEntry& entry) {
    if (decode_cluster_entry(entry).cluster_id != 0) return finish_check(kRepeatDelay);
    report_rollback(fmt::format("log host {} has a cluster_id, but the registry has none", host_));
  });
}

/// The read starts after `known` was in the registry, so only a rollback can return an older
/// record.
void RollbackDetector::read_record(const RegistryMark& known) {
  read_key(kStreamKeyPrefix + known.subject, [this, known](const RegistryEntry& entry) {
    if (entry.revision == 0) {
      return report_rollback(
          fmt::format("log host {} has seen stream {}, of which the registry has no record", host_,
                      known.subject));
    }
    const Result<StreamRecord> record = decode_record<StreamRecord>(entry.value);
    // A record of a later release or a malformed one permits no claim, and shows no rollback.
    const RegistryMark current = record ? make_stream_mark(*record) : known;
    if (supersedes(known, current))
      return report_rollback(describe_conflict(host_, known, current));
    observed_marks_[known.subject] = current;
    if (record && record->active.stream == known.subject)
      store_.raise_mark(make_hashed_mark(*record));
    finish_check({});
  });
}

void RollbackDetector::report_rollback(const std::string& reason) {
  may_have_report_ = true;
  if (!std::exchange(has_logged_report_, true)) log_error("{}", describe_rollback(reason));
  read_key(kShutdownKeyPrefix + host_, [this, reason](const RegistryEntry& entry) {
    if (!decode_rollback_reason(entry).empty()) return finish_check(kRepeatDelay);
    registry_.write(
        {.key = entry.key,
         .value = encode_record(ShutdownRecord{.rollback_reason = reason}),
         .expected_revision = recovery_revision_,
         .compared_key = kRecoveryKey},
        lifetime_.guard([this](const Result<int64_t>&) { finish_check(kRepeatDelay); }));
  });
}

/// A report that was delayed past the start of a recovery would otherwise outlast it.
void RollbackDetector::withdraw_report() {
  is_checking_ = true;
  read_key(kShutdownKeyPrefix + host_, [this](const RegistryEntry& entry) {
    has_logged_report_ = false;
    may_have_report_ = !decode_rollback_reason(entry).empty();
    recheck_timer_->start(kRecheckInterval);
    if (!may_have_report_) return finish_check({});
    registry_.write(
        {.key = entry.key, .expected_revision = entry.revision},
        lifetime_.guard([this](const Result<int64_t>&) { finish_check(kRepeatDelay); }));
  });
}

void RollbackDetector::read_key(const std::string& key,
                                std::function<void(const RegistryEntry&)> on_read) {
  auto on_entries =
      [this, key, on_read = std::move(on_read)](const Result<std::vector<RegistryEntry>>& entries) {
        if (!entries) return finish_check(kRepeatDelay);
        on_read(entries->empty() ? RegistryEntry{key} : entries->front());
      };
  registry_.read(key, Registry::Match::kKey, lifetime_.guard(std::move(on_entries)));
}

void RollbackDetector::finish_check(Duration delay) {
  is_checking_ = false;
  check_timer_->start(delay);
}

}  // namespace walwitness
