#pragma once

#include <optional>

#include "walwitness/configuration.h"

/// The typed state that a configuration carries from term to term. Each field is stored as text in
/// Configuration::settings, because release 0.3.0 reads it there, and drops any other field that it
/// does not know. See docs/registry-format.md.
namespace walwitness {

/// Why a primary counts as asynchronous. See protocol/asynchronous_primary.h.
enum class Asynchrony : uint8_t {
  kObserved,   ///< A node has seen it. A controller clears the field.
  kDetaching,  ///< A detach is about to change the primary. Only a new attach clears the field.
};

struct DemotedPrimary {
  std::string name;
  Incarnation incarnation;
  bool operator==(const DemotedPrimary&) const = default;
};

/// An optional value of type T in a configuration. Defined for the types of the fields below.
template <typename T>
class SafetyField {
 public:
  /// `make_fallback` returns the value of malformed text, which must be the safe one.
  constexpr explicit SafetyField(
      const char* key, T (*make_fallback)() = [] { return T{}; })
      : key_(key), make_fallback_(make_fallback) {}

  bool has_value(const Configuration& configuration) const;
  std::optional<T> get_value(const Configuration& configuration) const;
  /// nullopt clears the field. Returns true if `configuration` has changed.
  bool set_value(Configuration& configuration, const std::optional<T>& value) const;
  bool clear_value(Configuration& configuration) const { return set_value(configuration, {}); }
  /// Returns the entry of Configuration::settings for `value`.
  std::pair<std::string, std::string> encode_value(const T& value) const;

 private:
  const char* key_;
  T (*make_fallback_)();
};

/// See protocol/override_term.h.
inline constexpr SafetyField<Term> kOverrideTermField("override_term");

/// The primary is asynchronous, or has been. A witness that applies such a configuration sets
/// StreamStatus::is_primary_asynchronous.
inline constexpr SafetyField<Asynchrony> kAsynchronyField("asynchronous_primary");

/// The position at which a gap ends; see protocol/log_gap.h. While it is set, a witness
/// acknowledges nothing without an active replica, whatever require_replica says.
inline constexpr SafetyField<Lsn> kLogGapEndField("log_gap_end_lsn");

/// ArchiveState::archived_lsn at the start of the term.
inline constexpr SafetyField<Lsn> kArchivedLsnField("archived_lsn");

/// The end of the log at the last promotion that may have lost commits. A node that was left behind
/// can hold their only copy. Not set for kNative.
inline constexpr SafetyField<Lsn> kDataLossLsnField("data_loss_lsn", [] { return kMaxLsn; });

/// The timeline ID of the last promotion.
inline constexpr SafetyField<uint32_t> kTimelineField("timeline");

/// The primary that the last promotion demotes.
inline constexpr SafetyField<DemotedPrimary> kDemotedPrimaryField("demoted_primary");

}  // namespace walwitness
