#include "witness/fencing.h"

#include "base/check.h"
#include "base/codec.h"
#include "protocol/asynchronous_primary.h"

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
  if (request.term < request.base.term || request.term == Term{} ||
      request.start_lsn > request.end_lsn || request.end_lsn > kMaxStreamLsn) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "stream {}: Synchronize has term={}, base.term={} and range [{}, {}); expected "
        "0 < term, base.term <= term and start_lsn <= end_lsn <= {}",
        request.base.stream, request.term, request.base.term, request.start_lsn, request.end_lsn,
        kMaxStreamLsn);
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
  return metadata.configuration.term != Term{} &&
         metadata.configuration.witness.name == witness_name;
}

WitnessRole compute_role(const StreamMetadata& metadata, const WitnessIdentity& witness) {
  const Configuration& configuration = metadata.configuration;
  const bool is_configured = is_configured_witness(metadata, witness.name);
  if (is_configured && (witness.has_failed_device || !metadata.is_synchronized ||
                        configuration.witness.incarnation != witness.incarnation)) {
    return WitnessRole::kStale;
  }
  if (metadata.promised_term > std::max(configuration.term, metadata.deleted_term)) {
    return WitnessRole::kSealed;
  }
  return is_configured ? WitnessRole::kServing : WitnessRole::kRetired;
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
  if (!is_configured_witness(metadata, witness.name)) {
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
                      configuration.witness.incarnation, metadata.is_synchronized);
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
  if (!is_creation) RETURN_IF_ERROR(should_adopt(metadata, newest, base));
  return {};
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
                      configuration.primary.incarnation, configuration.witness.name,
                      configuration.witness.incarnation);
    };
    if (tie_fenced_fields(announced) != tie_fenced_fields(newest)) {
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
  return find_divergence(current.history, next.history);
}

void install_configuration(StreamMetadata& metadata, Configuration next,
                           std::string_view witness_name) {
  if (next.term != metadata.configuration.term) {
    const Lsn start_lsn = next.history.back().start_lsn;
    metadata.is_synchronized = next.witness.name == witness_name && metadata.runs.head &&
                               is_synchronized_for(metadata, next);
    if (metadata.is_synchronized) {
      metadata.slot_table.take_over(std::move(metadata.pending->slots), start_lsn);
      metadata.adapter_metadata = std::move(metadata.pending->adapter_metadata);
      metadata.archive = metadata.pending->archive;
    } else {
      metadata.slot_table = {};
      metadata.is_log_complete = false;
    }
    metadata.pending.reset();
    metadata.commit_lsn = start_lsn;
    metadata.is_primary_asynchronous = false;
  }
  metadata.is_primary_asynchronous |= is_marked_asynchronous(next);
  if (metadata.is_synchronized)
    metadata.slot_table.match_replicas(next.replicas, metadata.commit_lsn);
  metadata.prepared_removals.clear();
  metadata.configuration = std::move(next);
}

}  // namespace walwitness
