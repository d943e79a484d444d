#include "client/membership.h"

#include "base/check.h"

namespace walwitness {

bool Membership::is_configured_primary() const {
  return configuration && configuration->primary.name == options_.name &&
         configuration->primary.incarnation == incarnation_;
}

bool Membership::is_configured_replica() const {
  return configuration && find_member(configuration->replicas, options_.name) != nullptr;
}

bool Membership::is_term_current() const {
  return !is_stopped() && configuration && configuration->term > Term{} &&
         configuration->term == log_.get_metadata().promised_term;
}

Status Membership::check_stream(std::string_view stream) const {
  if (stream == options_.stream) return {};
  RETURN_IF_ERROR(validate_name("stream", stream));
  return make_error(ErrorCode::kNotFound, "node {} does not belong to stream {}", options_.name,
                    stream);
}

Status Membership::check_system_id(std::string_view stream, SystemId system_id) const {
  RETURN_IF_ERROR(check_stream(stream));
  if (failure) return make_error(*failure);
  if (system_id == log_.get_metadata().system_id) return {};
  return make_error(ErrorCode::kWrongSystemId, "node {} has system_id={}, not {}", options_.name,
                    log_.get_metadata().system_id, system_id);
}

Status Membership::check_claim(const Configuration& base, Term term) const {
  const Term promised_term = log_.get_metadata().promised_term;
  if (term <= base.term) {
    return make_error(ErrorCode::kInvalidArgument, "term={} is not above the base's term={}", term,
                      base.term);
  }
  if (term < promised_term || base.term < log_.get_active_term()) {
    return make_error(ErrorCode::kStaleTerm,
                      "node {} has promised_term={} and active term={}; received term={} with a "
                      "base of term={}",
                      options_.name, promised_term, log_.get_active_term(), term, base.term);
  }
  // Only a rolled-back registry grants such a claim, and its base may omit a witness.
  if (configuration && is_newer(*configuration, base)) {
    return make_error(ErrorCode::kStaleTerm,
                      "node {} has revision={}; received term={} with a base of revision={}",
                      options_.name, configuration->revision, term, base.revision);
  }
  return {};
}

}  // namespace walwitness
