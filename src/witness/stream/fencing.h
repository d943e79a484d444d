#pragma once

#include <optional>

#include "witness/adapter.h"
#include "witness/storage/stream_metadata.h"

/// The rules for terms and configurations. They perform no I/O. `newest` is the newest
/// configuration that the stream has accepted, which may not be installed in its metadata yet.
namespace walwitness {

/// Leaves room for slots and adapter metadata within LogStore::kMaxMetadataBytes.
/// Exceeds kMaxPrunedConfigurationBytes, so that edits fit.
inline constexpr size_t kMaxConfigurationBytes = 136 * kKiB;
/// Keeps the sum of a position and a cap from overflowing.
inline constexpr Lsn kMaxStreamLsn{uint64_t{1} << 62};

struct WitnessIdentity {
  std::string name;
  Incarnation incarnation;
  bool has_failed_device = false;
};

/// These check what a request says on its own, before any stream is looked up or created.
Status validate_request(const Seal& request);
Status validate_request(const Synchronize& request);
Status validate_request(const ApplyConfiguration& request);
Status validate_request(const PrepareRemoval& request);

bool is_configured_witness(const StreamMetadata& metadata, std::string_view witness_name);
/// Returns true if `next` has another term, or adds or drops the witness.
bool changes_membership(const StreamMetadata& metadata, const Configuration& next,
                        std::string_view witness_name);
WitnessRole compute_role(const StreamMetadata& metadata, const WitnessIdentity& witness);

/// See AdapterStream::check_session.
Status check_session_term(const StreamMetadata& metadata, const WitnessIdentity& witness,
                          SessionKind kind, SystemId system_id, Term term);

/// Succeeds if a Seal or Synchronize with `base` and `term` may proceed.
Status check_claim(const StreamMetadata& metadata, const Configuration& newest,
                   const Configuration& base, Term term);

/// Succeeds if a Synchronize with is_joining may proceed.
Status check_join(const StreamMetadata& metadata, const Configuration& newest,
                  std::string_view witness_name);

/// Returns true if `announced` must replace `newest`, and false if it is obsolete. Fails if the two
/// have the same term but differ in a field that only a new term may change.
Result<bool> should_adopt(const StreamMetadata& metadata, const Configuration& newest,
                          const Configuration& announced);

/// Returns the position from which the stored log is not part of the history of `next`, or nullopt
/// if none of it is.
std::optional<Lsn> find_truncation_lsn(const StreamMetadata& metadata, const Configuration& next);

/// Returns the result of find_truncation_lsn if an override may have dropped acknowledged commits
/// above it, and otherwise nullopt.
std::optional<Lsn> find_orphaning_lsn(const StreamMetadata& metadata, const Configuration& next);

/// Makes `next` the stream's configuration. The log must be truncated durably first.
void install_configuration(StreamMetadata& metadata, Configuration next,
                           std::string_view witness_name);

}  // namespace walwitness
