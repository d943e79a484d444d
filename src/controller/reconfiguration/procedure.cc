#include "controller/reconfiguration/procedure.h"

#include "base/units.h"

namespace walwitness {
namespace {

std::string_view get_step_name(Step step) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"probe", "authorize", "origin",      "precopy",  "verify",  "recheck", "claim", "mark",
       "fence", "seal",      "synchronize", "activate", "notify",  "check",   "join",  "adopt",
       "count", "catch_up",  "leave",       "barrier",  "confirm", "drop"});
  static_assert(kNames.size() == static_cast<size_t>(Step::kDrop) + 1);
  return kNames.at(static_cast<size_t>(step));
}

}  // namespace

Procedure::Procedure(const ClusterState& cluster, StreamRecord record, TimePoint now)
    : cluster_(cluster),
      record_(std::move(record)),
      base_(record_.active),
      now_(now),
      step_start_time_(now) {
  cluster_.refresh_addresses(base_);
}

void Procedure::handle_event(TimePoint now, AttemptEvent event) {
  now_ = now;
  dispatch_event(event);
}

void Procedure::report_progress(std::string message) {
  actions_.emplace_back(action::ReportProgress{std::move(message)});
}

void Procedure::set_timer(std::optional<Duration> delay) {
  is_timer_started_ = delay.has_value();
  actions_.emplace_back(action::SetTimer{delay});
}

void Procedure::enter_step(Step step) {
  if (step != get_step()) record_duration("", now_);
  result_.step = step;
  awaited_nodes_.clear();
  is_timer_started_ = false;
  actions_.emplace_back(action::CancelRequests{});
}

void Procedure::record_duration(std::string_view prefix, TimePoint end_time) {
  result_.end_time = end_time;
  result_.step_durations += fmt::format(
      "{}{}{}={}", result_.step_durations.empty() ? "" : " ", prefix, get_step_name(get_step()),
      format_duration(end_time - std::exchange(step_start_time_, end_time)));
}

void Procedure::succeed(TimePoint end_time) {
  record_duration("", end_time);
  has_ended_ = true;
}

void Procedure::fail(Error error, std::string failed_node) {
  record_duration("failed_", now_);
  result_.status = make_error(std::move(error));
  result_.failed_node = std::move(failed_node);
  has_ended_ = true;
}

}  // namespace walwitness
