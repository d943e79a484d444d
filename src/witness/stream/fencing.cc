#include "witness/stream/fencing.h"

#include "base/check.h"
#include "base/codec.h"
#include "protocol/asynchronous_primary.h"
#include "protocol/data_loss_list.h"
#include "protocol/override_term.h"

namespace walwitness {
namespace {

constexpr size_t kMaxSourceCount = 256;

Status validate_stored_configuration(const Configuration& configuration) {
  RETURN_IF_ERROR(validate_configuration(configuration));
  if (const size_t size = encode_struct(configuration).size(); size > kMaxConfigurationBytes) {
    return make_error(ErrorCode::kLimitExceeded,
                      "configuration of stream {} has size={}; the limit is {} bytes",
                      configuration.stream, size, kMaxConfigurationBytes);
  }
  return {};
}

bool is_obsolete(const StreamMetadata& metadata, Term term) {
  return term <= metadata.deleted_term || term < metadata.created_term;
}

bool is_synchronized_for(const StreamMetadata& metadata, const Configuration& next) {
  return metadata.pending && metadata.pending->term == next.term &&
         metadata.pending->end_lsn == next.history.back().start_lsn;
}

/// Returns true if the completed Synchronize was for the membership that `next` begins.
bool is_synchronized_as(const StreamMetadata& metadata, const Configuration& next,
                        const Member& member) {
  if (!metadata.runs.head || !metadata.pending || metadata.pending->term != next.term) return false;
  if (next.term == metadata.configuration.term) return member.added_revision > 0;
  return member.added_revision == 0 && is_synchronized_for(metadata, next);
}

bool has_conflicting_witness(const Configuration& left, const Configuration& right) {
  for (const Member& first : list_witnesses(left)) {
    for (const Member& second : list_witnesses(right)) {
      // A rollback of the registry can undo a joining witness, on which no commit rests.
      if (second.state == WitnessState::kJoining && is_newer(left, right)) continue;
      if (first.added_revision == second.added_revision &&
          (first.name != second.name || first.incarnation != second.incarnation)) {
        return true;
      }
    }
  }
  return false;
}

/// Ends the witness's membership, and begins the one that `next` lists, if any.
void begin_membership(StreamMetadata& metadata, const Configuration& next,
                      std::string_view witness_name) {
  const Member* member = find_witness(next, witness_name);
  const bool is_new_term = next.term != metadata.configuration.term;
  if (is_new_term) metadata.commit_lsn = next.history.back().start_lsn;
  // A host that was not listed has only inherited the flag from the mark of an earlier revision.
  if (is_new_term || !find_witness(metadata.configuration, witness_name))
    metadata.is_primary_asynchronous = false;
  metadata.is_synchronized = member && is_synchronized_as(metadata, next, *member);
  // A mirror's copy is no newer than the slots that it is given.
  if (!metadata.is_synchronized || metadata.configuration.witness.name != witness_name)
    metadata.slot_table = {};
  if (metadata.is_synchronized) {
    SynchronizedTerm& pending = *metadata.pending;
    metadata.commit_lsn = std::max(metadata.commit_lsn, pending.end_lsn);
    metadata.slot_table.take_over(std::move(pending.slots), pending.end_lsn);
    metadata.adapter_metadata = std::move(pending.adapter_metadata);
    metadata.archive = pending.archive;
  } else {
    metadata.is_log_complete = false;
  }
  metadata.pending.reset();
  metadata.has_final_slots = false;
}

auto make_stale_term_error(const StreamMetadata& metadata, Term term) {
  return make_error(
      ErrorCode::kStaleTerm,
      "stream {}: term={} is over (active term={}, promised_term={}, deleted_term={})",
      metadata.configuration.stream, term, metadata.configuration.term, metadata.promised_term,
      metadata.deleted_term);
}

auto make_system_id_error(const Configuration& configuration, SystemId system_id) {
  return make_error(ErrorCode::kWrongSystemId, "stream {} has system_id={}, not {}",
                    configuration.stream, configuration.system_id, system_id);
}

}  // namespace

Status validate_request(const Seal& request) {
  RETURN_IF_ERROR(validate_stored_configuration(request.base));
  if (request.term > request.base.term) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "stream {}: Seal has term={}, not above base.term={}", request.base.stream,
                    request.term, request.base.term);
}

Status validate_request(const Synchronize& request) {
  RETURN_IF_ERROR(validate_stored_configuration(request.base));
  RETURN_IF_ERROR(validate_slots(request.slots));
  RETURN_IF_ERROR(validate_offload_state(request.offload));
  if (request.term < request.base.term || request.term == Term{} ||
      request.start_lsn > request.end_lsn ||
      (request.should_load_offloaded_log ? request.start_lsn : request.end_lsn) > kMaxStreamLsn) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "stream {}: Synchronize has term={}, base.term={} and range [{}, {}); expected "
        "0 < term, base.term <= term and start_lsn <= end_lsn <= {}",
        request.base.stream, request.term, request.base.term, request.start_lsn, request.end_lsn,
        kMaxStreamLsn);
  }
  if (request.is_joining && request.term != request.base.term) {
    return make_error(ErrorCode::kInvalidArgument,
                      "stream {}: a joining Synchronize has term={}, not base.term={}",
                      request.base.stream, request.term, request.base.term);
  }
  const size_t source_count = request.witness_sources.size() + request.database_sources.size();
  if (request.adapter_metadata.size() > AdapterStream::kMaxAdapterMetadataBytes ||
      source_count > kMaxSourceCount) {
    return make_error(ErrorCode::kLimitExceeded,
                      "stream {}: Synchronize has {} bytes of adapter_metadata and {} sources; the "
                      "limits are {} and {}",
                      request.base.stream, request.adapter_metadata.size(), source_count,
                      AdapterStream::kMaxAdapterMetadataBytes, kMaxSourceCount);
  }
  return {};
}

Status validate_request(const ApplyConfiguration& request) {
  return validate_stored_configuration(request.configuration);
}

Status validate_request(const PrepareRemoval& request) {
  RETURN_IF_ERROR(validate_name("replica", request.replica));
  return validate_stored_configuration(request.base);
}

bool is_configured_witness(const StreamMetadata& metadata, std::string_view witness_name) {
  return find_witness(metadata.configuration, witness_name) != nullptr;
}

bool changes_membership(const StreamMetadata& metadata, const Configuration& next,
                        std::string_view witness_name) {
  const auto find_added_revision = [&](const Configuration& configuration) {
    const Member* member = find_witness(configuration, witness_name);
    return member ? std::optional(member->added_revision) : std::nullopt;
  };
  return next.term != metadata.configuration.term ||
         find_added_revision(next) != find_added_revision(metadata.configuration);
}

WitnessRole compute_role(const StreamMetadata& metadata, const WitnessIdentity& witness) {
  const Configuration& configuration = metadata.configuration;
  const Member* member = find_witness(configuration, witness.name);
  if (member && (witness.has_failed_device || !metadata.is_synchronized ||
                 member->incarnation != witness.incarnation)) {
    return WitnessRole::kStale;
  }
  if (metadata.promised_term > std::max(configuration.term, metadata.deleted_term)) {
    return WitnessRole::kSealed;
  }
  return member ? WitnessRole::kServing : WitnessRole::kRetired;
}

Status check_session_term(const StreamMetadata& metadata, const WitnessIdentity& witness,
                          SessionKind kind, SystemId system_id, Term term) {
  const Configuration& configuration = metadata.configuration;
  if (is_obsolete(metadata, term)) return make_stale_term_error(metadata, term);
  if (term <= configuration.term && system_id != configuration.system_id) {
    return make_system_id_error(configuration, system_id);
  }
  if (term < (kind == SessionKind::kWriter ? metadata.promised_term : configuration.term)) {
    return make_stale_term_error(metadata, term);
  }
  if (term > configuration.term) {
    return make_error(ErrorCode::kUnavailable,
                      "stream {}: term={} is not applied here yet (term={})", configuration.stream,
                      term, configuration.term);
  }
  const Member* member = find_witness(configuration, witness.name);
  if (!member) {
    return make_error(ErrorCode::kNotFound, "stream {}: the witness of term={} is {}, not {}",
                      configuration.stream, term, configuration.witness.name, witness.name);
  }
  if (witness.has_failed_device) {
    return make_error(ErrorCode::kIoError, "stream {}: the device of witness {} has failed",
                      configuration.stream, witness.name);
  }
  if (compute_role(metadata, witness) == WitnessRole::kStale) {
    return make_error(ErrorCode::kWrongIncarnation,
                      "stream {}: witness {} cannot serve term={}: it has incarnation={} (expected "
                      "{}) and is_synchronized={}",
                      configuration.stream, witness.name, term, witness.incarnation,
                      member->incarnation, metadata.is_synchronized);
  }
  const bool is_mirror = member != &configuration.witness;
  const bool is_sealed = metadata.promised_term > term;
  if (!is_sealed &&
      (member->state == WitnessState::kLeaving || (is_mirror && kind == SessionKind::kReader))) {
    return make_error(ErrorCode::kUnavailable, "stream {}: witness {} is {} in revision={}",
                      configuration.stream, witness.name,
                      member->state == WitnessState::kLeaving ? "leaving" : "a mirror",
                      configuration.revision);
  }
  return {};
}

Status check_claim(const StreamMetadata& metadata, const Configuration& newest,
                   const Configuration& base, Term term) {
  const bool is_creation = base.term == Term{};
  const bool is_fencing = term > base.term;
  if (is_obsolete(metadata, is_creation ? term : base.term) ||
      (is_fencing && (term < metadata.promised_term || term <= newest.term)) ||
      (!is_creation && base.term < newest.term)) {
    return make_stale_term_error(metadata, term);
  }
  const bool is_same_stream =
      is_creation ? term == metadata.created_term : base.term == newest.term;
  if (is_same_stream && base.system_id != newest.system_id) {
    return make_system_id_error(newest, base.system_id);
  }
  if (is_creation) return {};
  RETURN_IF_ERROR(should_adopt(metadata, newest, base));
  // Only a rolled-back registry grants such a claim, and its base may omit a witness.
  if (is_fencing && is_newer(newest, base)) {
    return make_error(ErrorCode::kStaleTerm,
                      "stream {}: term={} has a base of revision={}, below revision={}",
                      base.stream, term, base.revision, newest.revision);
  }
  return {};
}

Status check_join(const StreamMetadata& metadata, const Configuration& newest,
                  std::string_view witness_name) {
  if (metadata.promised_term > newest.term) return make_stale_term_error(metadata, newest.term);
  if (!find_witness(newest, witness_name)) return {};
  return make_error(ErrorCode::kConflict, "stream {}: revision={} already lists witness {}",
                    newest.stream, newest.revision, witness_name);
}

Result<bool> should_adopt(const StreamMetadata& metadata, const Configuration& newest,
                          const Configuration& announced) {
  if (is_obsolete(metadata, announced.term)) return false;
  if (announced.term == newest.term) {
    if (announced.system_id != newest.system_id) {
      return make_system_id_error(newest, announced.system_id);
    }
    const auto tie_fenced_fields = [](const Configuration& configuration) {
      return std::tie(configuration.database, configuration.history, configuration.primary.name,
                      configuration.primary.incarnation);
    };
    if (tie_fenced_fields(announced) != tie_fenced_fields(newest) ||
        has_conflicting_witness(announced, newest)) {
      return make_error(ErrorCode::kConflict,
                        "stream {}: term={} already has another database kind, history, primary or "
                        "witness; such a change needs a new term",
                        newest.stream, newest.term);
    }
  }
  return is_newer(announced, newest);
}

std::optional<Lsn> find_truncation_lsn(const StreamMetadata& metadata, const Configuration& next) {
  const Configuration& current = metadata.configuration;
  if (current.term == Term{}) {
    // The log that was copied at creation precedes every history.
    if (!is_synchronized_for(metadata, next)) return std::nullopt;
    return metadata.pending->end_lsn;
  }
  if (current.system_id != next.system_id || current.database != next.database) return std::nullopt;
  const Lsn divergence_lsn = find_divergence(current.history, next.history);
  if (!current.has_parallel_flush || is_synchronized_for(metadata, next)) return divergence_lsn;
  // An override can have kept a restarted primary, which has written other log in the position of
  // the unflushed log that only this witness had.
  return std::min(divergence_lsn, find_replaced_log_start(next, current.term));
}

std::optional<Lsn> find_orphaning_lsn(const StreamMetadata& metadata, const Configuration& next) {
  const Configuration& current = metadata.configuration;
  const bool is_creation = next.term == Term{};
  if (current.term == Term{} || (!is_creation && next.term <= current.term)) return std::nullopt;
  const std::optional<Lsn> fork_lsn =
      is_creation ? std::nullopt : find_truncation_lsn(metadata, next);
  // A stream that was created again no longer shows where the override forked, so all log is kept.
  if (get_override_term(next) > current.term) return fork_lsn.value_or(Lsn{});
  if (!fork_lsn) return std::nullopt;
  // A command of release 0.3.0 records no override, but nothing else drops committed log. The
  // history of a stream that was deleted and created again begins above current.term.
  const bool is_same_stream =
      are_comparable(current.history, next.history) && next.history.front().term <= current.term;
  return is_same_stream && *fork_lsn < metadata.commit_lsn ? fork_lsn : std::nullopt;
}

void install_configuration(StreamMetadata& metadata, Configuration next,
                           std::string_view witness_name) {
  const bool takes_over = next.witness.name == witness_name && next.witness.added_revision > 0 &&
                          metadata.configuration.witness.name != witness_name;
  if (changes_membership(metadata, next, witness_name))
    begin_membership(metadata, next, witness_name);
  if (takes_over && !metadata.has_final_slots)
    metadata.slot_table.reopen_broken_slots(metadata.commit_lsn);
  if (next.witness != metadata.configuration.witness) metadata.has_final_slots = false;
  metadata.is_primary_asynchronous |= is_marked_asynchronous(next);
  if (metadata.is_synchronized)
    metadata.slot_table.match_replicas(next.replicas, metadata.commit_lsn);
  metadata.prepared_removals.clear();
  metadata.configuration = std::move(next);
}

}  // namespace walwitness
