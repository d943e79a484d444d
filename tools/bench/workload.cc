#include "tools/bench/workload.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <ranges>
#include <set>

#include "base/check.h"
#include "base/units.h"
#include "tools/bench/distributions.h"

namespace walwitness::bench {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kMaxStreamCount = 10000;
constexpr int64_t kMaxWindowCount = 100000;
constexpr size_t kMaxFaultCount = 1000;
constexpr Duration kMaxDuration = 24h;

template <typename T>
Status check_range(std::string_view name, T value, std::type_identity_t<T> minimum,
                   std::type_identity_t<T> maximum) {
  if (value >= minimum && value <= maximum) return {};
  const auto format = [](T bound) {
    if constexpr (std::is_same_v<T, Duration>) {
      return format_duration(bound);
    } else {
      return fmt::to_string(bound);
    }
  };
  return make_error(ErrorCode::kInvalidArgument, "{}={} must be between {} and {}", name,
                    format(value), format(minimum), format(maximum));
}

Status validate_group(const Group& group) {
  RETURN_IF_ERROR(check_range("streams", group.stream_count, 1, kMaxStreamCount));
  RETURN_IF_ERROR(check_range("rate", group.rate, 0, 1e8));
  RETURN_IF_ERROR(check_range("stream_skew", group.stream_skew, 0, 10));
  RETURN_IF_ERROR(check_range("key_skew", group.key_skew, 0, 10));
  RETURN_IF_ERROR(check_range("keys", group.key_count, 1, 10'000'000));
  RETURN_IF_ERROR(check_range("burst_factor", group.burst_factor, 1, 1000));
  RETURN_IF_ERROR(check_range("burst_period", group.burst_period, 1ms, 1h));
  RETURN_IF_ERROR(check_range("surge_factor", group.surge.factor, 1, 1000));
  RETURN_IF_ERROR(check_range("surge_at", group.surge.start_offset, 0ms, 24h));
  RETURN_IF_ERROR(check_range("surge_duration", group.surge.duration, 0ms, 24h));
  RETURN_IF_ERROR(check_range("concurrency", group.concurrency, 1, 65536));
  RETURN_IF_ERROR(check_range("connections", group.connection_count, 1, 1024));
  RETURN_IF_ERROR(check_range("primary_read_rate", group.primary_read_rate, 0, 1e6));
  RETURN_IF_ERROR(check_range("replica_read_rate", group.replica_read_rate, 0, 1e6));
  for (const SizeClass& size : group.sizes) {
    RETURN_IF_ERROR(check_range("record_size", size.byte_count, kMinRecordSize, kMaxRecordSize));
    RETURN_IF_ERROR(check_range("record_size weight", size.weight, 1e-12, 1e12));
  }
  return {};
}

Status validate_fault(const Fault& fault, const Workload& workload) {
  RETURN_IF_ERROR(check_range("at", fault.start_offset, 0s, workload.timing.duration));
  RETURN_IF_ERROR(check_range("duration", fault.duration.value_or(0s), 0s, kMaxDuration));
  RETURN_IF_ERROR(check_range("copy_age", fault.copy_age, 0s, kMaxDuration));
  if (!is_applicable(fault.action, fault.role)) {
    return make_error(ErrorCode::kInvalidArgument, "action={} does not apply to role={}",
                      get_name(kFaultActionNames, fault.action), get_name(kRoleNames, fault.role));
  }
  if (!fault.group.empty() && std::ranges::count(workload.groups, fault.group, &Group::name) == 0) {
    return make_error(ErrorCode::kInvalidArgument, "no group has name='{}'", fault.group);
  }
  return {};
}

Status validate_random_faults(const RandomFaults& faults) {
  RETURN_IF_ERROR(check_range("interval", faults.mean_interval, 1ms, kMaxDuration));
  RETURN_IF_ERROR(check_range("max_duration", faults.max_duration, 0s, kMaxDuration));
  for (const FaultAction action : faults.actions) {
    if (std::ranges::none_of(faults.roles,
                             [&](Role role) { return is_applicable(action, role); })) {
      return make_error(ErrorCode::kInvalidArgument, "action={} applies to none of the roles",
                        get_name(kFaultActionNames, action));
    }
  }
  return {};
}

Status add_context(const Status& status, std::string_view context) {
  if (status) return {};
  return make_error(status.error().code, "{}: {}", context, status.error().message);
}

}  // namespace

std::vector<StreamLoad> list_streams(const Workload& workload) {
  std::vector<StreamLoad> streams;
  Random random(workload.seed);
  for (size_t group_index = 0; group_index < workload.groups.size(); ++group_index) {
    const Group& group = workload.groups[group_index];
    const auto shares = WeightedChoice::create_zipf(group.stream_count, group.stream_skew);
    for (size_t index = 0; index < group.stream_count; ++index) {
      streams.push_back(
          {&group, group_index, group.rate * shares.get_probability(index), random.draw_integer()});
    }
  }
  return streams;
}

bool is_applicable(FaultAction action, Role role) {
  switch (action) {
    case FaultAction::kPromote:
      return role == Role::kPrimary;
    case FaultAction::kMove:
    case FaultAction::kDrain:
      return role == Role::kLogHost;
    case FaultAction::kDestroyDisk:
    case FaultAction::kRestoreDisk:
      return role != Role::kController && role != Role::kEtcd;
    default:
      return true;
  }
}

Status validate_workload(const Workload& workload) {
  const Timing& timing = workload.timing;
  RETURN_IF_ERROR(check_range("duration", timing.duration, 1ms, kMaxDuration));
  RETURN_IF_ERROR(check_range("warmup", timing.warmup, 0s, kMaxDuration));
  RETURN_IF_ERROR(check_range("commit_timeout", timing.commit_timeout, 1ms, 1h));
  RETURN_IF_ERROR(
      check_range("window", timing.window, timing.duration / kMaxWindowCount, kMaxDuration));
  std::set<std::string_view> names;
  uint64_t stream_count = 0;
  for (const Group& group : workload.groups) {
    RETURN_IF_ERROR(add_context(validate_group(group), fmt::format("group '{}'", group.name)));
    if (!names.insert(group.name).second) {
      return make_error(ErrorCode::kInvalidArgument, "two groups have name='{}'", group.name);
    }
    stream_count += group.stream_count;
  }
  RETURN_IF_ERROR(check_range("streams in all groups", stream_count, 1, kMaxStreamCount));
  RETURN_IF_ERROR(check_range("fault count", workload.faults.size(), 0, kMaxFaultCount));
  for (size_t index = 0; index < workload.faults.size(); ++index) {
    RETURN_IF_ERROR(add_context(validate_fault(workload.faults[index], workload),
                                fmt::format("fault {}", index + 1)));
  }
  return add_context(validate_random_faults(workload.random_faults), "random_faults");
}

Result<std::vector<SizeClass>> parse_size_mixture(std::string_view text) {
  std::vector<SizeClass> sizes;
  for (const auto part : std::views::split(text, ',')) {
    std::string_view entry(part.begin(), part.end());
    while (entry.starts_with(' ')) entry.remove_prefix(1);
    const size_t colon_index = entry.find(':');
    SizeClass& size = sizes.emplace_back();
    ASSIGN_OR_RETURN(size.byte_count, parse_size(entry.substr(0, colon_index)));
    if (colon_index == std::string_view::npos) continue;
    const char* end = entry.data() + entry.size();
    const auto [next, error] = std::from_chars(entry.data() + colon_index + 1, end, size.weight);
    if (error != std::errc() || next != end) {
      return make_error(ErrorCode::kInvalidArgument, "'{}' is not SIZE:WEIGHT", entry);
    }
  }
  if (sizes.empty()) return make_error(ErrorCode::kInvalidArgument, "the record size is empty");
  return sizes;
}

}  // namespace walwitness::bench
