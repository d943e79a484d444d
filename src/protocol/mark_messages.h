#pragma once

#include <limits>

#include "protocol/messages.h"

/// Requests about the marks by which log hosts detect a rollback of the registry. See
/// docs/registry-format.md.
namespace walwitness {

/// The version of one registry record. (claimed_term, term, revision) never falls in a registry
/// that loses no write.
struct RegistryMark {
  /// Replaces a revision of which a log host has seen two versions. Only a higher claimed_term,
  /// which a recovery writes, is newer.
  static constexpr uint64_t kForkedRevision = std::numeric_limits<uint64_t>::max();

  /// A stream's name, or "shutdown/" and a log host's name.
  std::string subject;
  Term claimed_term;
  /// Of the active configuration.
  Term term;
  uint64_t revision = 0;
  /// The owner of claimed_term, or 0 if it is not known. A rolled-back registry grants a term
  /// twice.
  uint64_t attempt_id = 0;
  /// Of the active configuration. Set only by a log host that has read the record, else 0.
  uint64_t configuration_hash = 0;
  WALWITNESS_FIELDS(subject, claimed_term, term, revision, attempt_id, configuration_hash)
  bool operator==(const RegistryMark&) const = default;
};

struct CheckMarkResponse {
  /// The host's mark, if it supersedes the request's.
  std::optional<RegistryMark> conflict;
  /// The name of the host that answers. Empty before release 0.3.0.
  std::string host;
  /// How many of CheckMark::further_marks the response covers. Release 0.3.0 reads none.
  uint64_t further_mark_count = 0;
  WALWITNESS_FIELDS(conflict, host, further_mark_count)
};

/// Compares `mark` with the host's own.
struct CheckMark {
  static constexpr MessageType kType = MessageType::kCheckMark;
  static constexpr size_t kMaxFurtherMarkCount = 1000;
  using Response = CheckMarkResponse;
  RegistryMark mark;
  /// If true, a response without a conflict means that `mark` is durable on the host.
  bool should_store = false;
  /// Are treated like `mark`. After a conflict with any of them, the host stores none.
  std::vector<RegistryMark> further_marks;
  WALWITNESS_FIELDS(mark, should_store, further_marks)
};

struct ListMarksResponse {
  std::vector<RegistryMark> marks;
  /// The log hosts that had votes when this one last found the registry free of a rollback. nullopt
  /// if it never has, so that it may have lost its marks.
  std::optional<std::vector<std::string>> voters;
  WALWITNESS_FIELDS(marks, voters)
};

/// Returns the marks of streams whose names sort after `after_stream`, in order. An empty response
/// ends the listing.
struct ListMarks {
  static constexpr MessageType kType = MessageType::kListMarks;
  static constexpr size_t kMaxMarkCount = 1000;
  using Response = ListMarksResponse;
  std::string after_stream;
  WALWITNESS_FIELDS(after_stream)
};

/// Asks a log host to check a stream's mark with a quorum of log hosts, for a database node that
/// cannot list them. Fails with kConflict if the mark is superseded.
struct VerifyRecord {
  static constexpr MessageType kType = MessageType::kVerifyRecord;
  using Response = EmptyResponse;
  RegistryMark mark;
  /// If not empty, this log host must be among those that answer.
  std::string required_host;
  WALWITNESS_FIELDS(mark, required_host)
};

}  // namespace walwitness
