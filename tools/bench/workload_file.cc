#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/check.h"
#include "base/units.h"
#include "program/toml_document.h"
#include "tools/bench/workload.h"

namespace walwitness::bench {
namespace {

constexpr uint64_t kFormatVersion = 1;

/// Reads the keys of one table. The first error of any reader is kept in `status`.
class TableReader {
 public:
  TableReader(const toml::table& table, Status& status) : table_(table), status_(status) {}

  void read_number(std::string_view key, uint64_t& target) {
    const toml::node* node = find_node(key);
    if (node == nullptr) return;
    const int64_t value = node->value_exact<int64_t>().value_or(-1);
    if (value < 0) return fail(*node, fmt::format("{} must be a non-negative integer", key));
    target = value;
  }

  void read_number(std::string_view key, double& target) {
    const toml::node* node = find_node(key);
    if (node == nullptr) return;
    const std::optional<double> value = node->value<double>();
    if (!value) return fail(*node, fmt::format("{} must be a number", key));
    target = *value;
  }

  void read_flag(std::string_view key, bool& target) {
    const toml::node* node = find_node(key);
    if (node == nullptr) return;
    if (!node->is_boolean()) return fail(*node, fmt::format("{} must be true or false", key));
    target = node->as_boolean()->get();
  }

  /// Passes a string, or the digits of an integer, to `parse`. Returns true if it set `target`.
  template <typename T, typename Parse>
  bool read_parsed(std::string_view key, T& target, Parse parse) {
    const toml::node* node = find_node(key);
    return node != nullptr && parse_node(key, *node, target, parse);
  }

  bool read_text(std::string_view key, std::string& target) {
    return read_parsed(key, target, [](std::string text) { return Result<std::string>(text); });
  }

  template <typename T>
  bool read_choice(std::string_view key, T& target, const std::map<std::string, T>& names) {
    return read_parsed(key, target,
                       [&](const std::string& text) { return find_name(names, text); });
  }

  template <typename T>
  void read_choices(std::string_view key, std::vector<T>& targets,
                    const std::map<std::string, T>& names) {
    const toml::node* node = find_node(key);
    if (node == nullptr) return;
    if (!node->is_array()) return fail(*node, fmt::format("{} must be an array", key));
    targets.clear();
    for (const toml::node& element : *node->as_array()) {
      parse_node(key, element, targets.emplace_back(),
                 [&](const std::string& text) { return find_name(names, text); });
    }
  }

  /// Calls `read` for `[key]`, or for each `[[key]]`.
  void read_tables(std::string_view key, const std::function<void(TableReader&)>& read) {
    const auto read_table = [&](const toml::node& node) {
      if (!node.is_table()) return fail(node, fmt::format("{} must be a table", key));
      TableReader reader(*node.as_table(), status_);
      read(reader);
      reader.refuse_unknown_keys();
    };
    const toml::node* node = find_node(key);
    if (node == nullptr) return;
    if (!node->is_array()) return read_table(*node);
    for (const toml::node& element : *node->as_array()) read_table(element);
  }

  void require_key(std::string_view key) {
    if (!table_.contains(key)) missing_key_ = key;
  }

  /// A misspelled key is reported before the required key that it was meant to be.
  void refuse_unknown_keys() {
    for (const auto& [key, node] : table_) {
      if (std::ranges::count(known_keys_, key.str()) > 0) continue;
      fail(node, fmt::format("unknown key '{}'; expected one of: {}", key.str(),
                             fmt::join(known_keys_, ", ")));
    }
    if (!missing_key_.empty()) fail(table_, fmt::format("the key '{}' is required", missing_key_));
  }

 private:
  const toml::node* find_node(std::string_view key) {
    known_keys_.push_back(key);
    return table_.get(key);
  }

  template <typename T>
  static Result<T> find_name(const std::map<std::string, T>& names, const std::string& text) {
    if (names.contains(text)) return names.at(text);
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not one of: {}", text,
                      fmt::join(std::views::keys(names), ", "));
  }

  template <typename T, typename Parse>
  bool parse_node(std::string_view key, const toml::node& node, T& target, Parse parse) {
    if (!node.is_string() && !node.is_integer()) {
      fail(node, fmt::format("{} must be a string", key));
      return false;
    }
    auto value = parse(node.is_string() ? node.as_string()->get()
                                        : std::to_string(node.as_integer()->get()));
    if (!value) {
      fail(node, fmt::format("{}: {}", key, value.error().message));
      return false;
    }
    target = std::move(*value);
    return true;
  }

  void fail(const toml::node& node, const std::string& message) {
    if (!status_) return;
    status_ =
        make_error(ErrorCode::kInvalidArgument, "line {}: {}", node.source().begin.line, message);
  }

  const toml::table& table_;
  Status& status_;
  std::vector<std::string_view> known_keys_;
  std::string_view missing_key_;
};

void read_group(TableReader& reader, Group& group) {
  reader.read_text("name", group.name);
  reader.read_number("streams", group.stream_count);
  reader.read_number("rate", group.rate);
  reader.read_number("stream_skew", group.stream_skew);
  reader.read_number("keys", group.key_count);
  reader.read_number("key_skew", group.key_skew);
  reader.read_choice("arrival", group.arrival, kArrivalNames);
  reader.read_number("burst_factor", group.burst_factor);
  reader.read_parsed("burst_period", group.burst_period, parse_duration);
  reader.read_number("surge_factor", group.surge.factor);
  reader.read_parsed("surge_at", group.surge.start_offset, parse_duration);
  reader.read_parsed("surge_duration", group.surge.duration, parse_duration);
  reader.read_number("concurrency", group.concurrency);
  reader.read_parsed("record_size", group.sizes, parse_size_mixture);
  reader.read_choice("payload", group.payload, kPayloadNames);
  reader.read_number("connections", group.connection_count);
  reader.read_number("primary_read_rate", group.primary_read_rate);
  reader.read_number("replica_read_rate", group.replica_read_rate);
  reader.read_parsed("cap", group.cap_bytes, parse_size);
  if (group.arrival != Arrival::kClosed) reader.require_key("rate");
}

Result<uint64_t> parse_target_count(const std::string& text) {
  if (text == "all") return 0;
  if (const Result<uint64_t> count = parse_size(text); count && *count > 0) return count;
  return make_error(ErrorCode::kInvalidArgument, "'{}' is not a positive integer or \"all\"", text);
}

void read_fault(TableReader& reader, Fault& fault) {
  reader.require_key("at");
  reader.require_key("action");
  reader.read_parsed("at", fault.start_offset, parse_duration);
  reader.read_choice("action", fault.action, kFaultActionNames);
  if (!is_applicable(fault.action, Role::kPrimary)) fault.role = Role::kLogHost;
  reader.read_choice("role", fault.role, kRoleNames);
  reader.read_text("group", fault.group);
  reader.read_text("region", fault.region);
  reader.read_parsed("count", fault.target_count, parse_target_count);
  reader.read_flag("random", fault.is_random);
  if (fault.action == FaultAction::kRestart) fault.duration = Duration{};
  reader.read_parsed("duration", fault.duration, parse_duration);
  if (fault.action == FaultAction::kRestoreDisk) {
    reader.read_parsed("copy_age", fault.copy_age, parse_duration);
  } else if (fault.action == FaultAction::kPartition) {
    reader.read_text("peer", fault.peer);
    reader.read_flag("one_way", fault.is_one_way);
  }
}

void read_random_faults(TableReader& reader, RandomFaults& faults) {
  reader.require_key("actions");
  reader.read_choices("actions", faults.actions, kFaultActionNames);
  reader.read_choices("roles", faults.roles, kRoleNames);
  reader.read_parsed("interval", faults.mean_interval, parse_duration);
  reader.read_parsed("max_duration", faults.max_duration, parse_duration);
}

/// Each key names a flag of `walwitness-lab up`, with `_` for `-`.
void read_cluster(TableReader& reader, std::vector<std::string>& arguments) {
  const auto read_arguments = [&](std::initializer_list<std::string_view> keys, auto parse) {
    for (const std::string_view key : keys) {
      std::string value;
      const auto check_text = [&](const std::string& text) -> Result<std::string> {
        RETURN_IF_ERROR(parse(text));
        return text;
      };
      if (!reader.read_parsed(key, value, check_text)) continue;
      std::string flag(key);
      std::ranges::replace(flag, '_', '-');
      arguments.push_back(fmt::format("--{}={}", flag, value));
    }
  };
  read_arguments({"log_hosts", "witnesses", "replicas", "capacity", "stream_cap",
                  "region_bandwidth", "zone_bandwidth"},
                 parse_size);
  read_arguments({"region_rtt", "zone_rtt", "region_jitter", "zone_jitter", "timeout"},
                 parse_duration);
  read_arguments({"database_directory", "replica_directory", "witness_directory", "witness_flags",
                  "database_flags", "controller_flags"},
                 [](const std::string&) { return Status(); });
  bool has_tls = false;
  reader.read_flag("tls", has_tls);
  if (has_tls) arguments.emplace_back("--tls");
  bool has_auto_failover = true;
  reader.read_flag("auto_failover", has_auto_failover);
  if (!has_auto_failover) arguments.emplace_back("--no-auto-failover");
}

Result<Workload> read_workload(const toml::table& table) {
  Workload workload;
  Status status;
  TableReader reader(table, status);
  uint64_t version = kFormatVersion;
  reader.read_number("version", version);
  if (version != kFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, "version={} is not supported; expected {}",
                      version, kFormatVersion);
  }
  reader.read_number("seed", workload.seed);
  reader.read_parsed("duration", workload.timing.duration, parse_duration);
  reader.read_parsed("warmup", workload.timing.warmup, parse_duration);
  reader.read_parsed("window", workload.timing.window, parse_duration);
  reader.read_parsed("commit_timeout", workload.timing.commit_timeout, parse_duration);
  reader.read_tables("cluster",
                     [&](TableReader& cluster) { read_cluster(cluster, workload.lab_arguments); });
  reader.require_key("group");
  reader.read_tables(
      "group", [&](TableReader& group) { read_group(group, workload.groups.emplace_back()); });
  reader.read_tables(
      "fault", [&](TableReader& fault) { read_fault(fault, workload.faults.emplace_back()); });
  reader.read_tables("random_faults", [&](TableReader& faults) {
    read_random_faults(faults, workload.random_faults);
  });
  reader.refuse_unknown_keys();
  RETURN_IF_ERROR(status);
  RETURN_IF_ERROR(validate_workload(workload));
  return workload;
}

Result<Workload> parse_text(std::string_view text) {
  ASSIGN_OR_RETURN(const toml::table table, parse_toml(text));
  return read_workload(table);
}

}  // namespace

Result<Workload> parse_workload(std::string_view text, const std::string& source_name) {
  Result<Workload> workload = parse_text(text);
  if (workload) return workload;
  return make_error(workload.error().code, "{}: {}", source_name, workload.error().message);
}

}  // namespace walwitness::bench
