#include "registry/schema.h"

#include <array>

#include "base/check.h"
#include "base/codec.h"
#include "registry/event_log.h"
#include "registry/json_parser.h"
#include "registry/offload_record.h"

namespace walwitness {
namespace {

using Json = nlohmann::ordered_json;

constexpr auto get_enumerator_names(DatabaseKind) {
  return std::to_array<std::string_view>({"native", "postgres"});
}
constexpr auto get_enumerator_names(WitnessState) {
  return std::to_array<std::string_view>({"counted", "joining", "leaving"});
}
constexpr auto get_enumerator_names(SlotState) {
  return std::to_array<std::string_view>({"active", "resyncing", "broken"});
}
constexpr auto get_enumerator_names(NodeKind) {
  return std::to_array<std::string_view>({"witness", "database"});
}

/// Calls visit(name, field) for each field of a struct.
template <typename Struct, typename Visit>
void visit_fields(Struct& value, Visit visit) {
  std::string_view names = std::remove_const_t<Struct>::kFieldNames;
  const auto take_name = [&] {
    std::string name(names.substr(0, names.find(',')));
    names.remove_prefix(std::min(names.size(), name.size() + 2));
    return name;
  };
  std::apply([&](auto&... fields) { (visit(take_name(), fields), ...); }, value.tie_fields());
}

template <typename T>
concept IsOptional = requires(T value) { value.has_value(); };
template <typename T>
concept IsTagged = requires(T integer) { integer.value + 1; };
template <typename T>
concept IsStructList = HasFields<typename T::value_type> && requires(T list) { list.front(); };

template <typename T>
Json convert_to_json(const T& value) {
  if constexpr (HasFields<T>) {
    Json object = Json::object();
    visit_fields(value, [&](const std::string& name, const auto& field) {
      object[name] = convert_to_json(field);
    });
    return object;
  } else if constexpr (IsOptional<T>) {
    return value ? convert_to_json(*value) : Json();
  } else if constexpr (IsStructList<T>) {
    Json array = Json::array();
    for (const auto& element : value) array.push_back(convert_to_json(element));
    return array;
  } else if constexpr (std::is_enum_v<T>) {
    return get_enumerator_names(value).at(static_cast<size_t>(value));
  } else if constexpr (IsTagged<T>) {
    return value.value;
  } else if constexpr (std::is_same_v<T, Duration>) {
    return value.count();
  } else {
    return value;
  }
}

/// Throws if `json` does not have the type of `value`. Missing fields keep their defaults.
template <typename T>
void convert_from_json(const Json& json, T& value) {
  if constexpr (HasFields<T>) {
    if (!json.is_object()) throw std::invalid_argument("expected an object");
    visit_fields(value, [&](const std::string& name, auto& field) {
      if (json.contains(name)) convert_from_json(json.at(name), field);
    });
  } else if constexpr (IsOptional<T>) {
    if (!json.is_null()) convert_from_json(json, value.emplace());
  } else if constexpr (IsStructList<T>) {
    for (const Json& element : json.get_ref<const Json::array_t&>()) {
      convert_from_json(element, value.emplace_back());
    }
  } else if constexpr (std::is_enum_v<T>) {
    const auto names = get_enumerator_names(value);
    const auto name = std::ranges::find(names, json.get<std::string>());
    if (name == names.end()) throw std::invalid_argument("unknown value " + json.dump());
    value = static_cast<T>(name - names.begin());
  } else if constexpr (IsTagged<T>) {
    convert_from_json(json, value.value);
  } else if constexpr (std::is_same_v<T, Duration>) {
    value = Duration{json.get<int64_t>()};
  } else if constexpr (std::is_same_v<T, uint64_t>) {
    value = json.get_ref<const Json::number_unsigned_t&>();
  } else {
    json.get_to(value);
  }
}

template <typename Record>
constexpr uint64_t kMaxRecordVersion =
    std::is_same_v<Record, StreamRecord> ? kStreamRecordVersionOf040 : kRegistryVersion;

}  // namespace

template <typename Record>
std::string encode_record(const Record& record) {
  Json json = convert_to_json(record);
  json["version"] = kMaxRecordVersion<Record>;
  if constexpr (std::is_same_v<Record, StreamRecord>) {
    if (!record.active.has_parallel_flush) json["version"] = kStreamRecordVersion;
  }
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

template <typename Record>
Result<Record> decode_record(std::string_view value) {
  if (std::is_same_v<Record, NodeRecord> && value.size() > kMaxNodeRecordBytes) {
    return make_error(ErrorCode::kLimitExceeded, "node record has size={}; the limit is {} bytes",
                      value.size(), kMaxNodeRecordBytes);
  }
  Record record;
  try {
    const Json json = parse_json<Json>(value);
    uint64_t version = 0;
    convert_from_json(json.at("version"), version);
    if (version == 0 || version > kMaxRecordVersion<Record>) {
      return make_error(ErrorCode::kUnsupportedVersion,
                        "registry value has version={}, expected {}", version,
                        kMaxRecordVersion<Record>);
    }
    convert_from_json(json, record);
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::kCorruption, "registry value is malformed: {}", exception.what());
  }
  if constexpr (std::is_same_v<Record, StreamRecord>) {
    RETURN_IF_ERROR(validate_configuration(record.active));
  } else if constexpr (std::is_same_v<Record, OffloadRecord>) {
    RETURN_IF_ERROR(validate_offload_state(record.offload));
  } else if constexpr (std::is_same_v<Record, NodeRecord>) {
    // Controllers copy it into configurations, which an invalid one would make unwritable.
    if (!record.failure_domain.empty()) {
      RETURN_IF_ERROR(validate_failure_domain(record.zone + "/" + record.failure_domain));
    }
  }
  return record;
}

// NOLINTBEGIN(bugprone-macro-parentheses): a type cannot be parenthesized.
#define INSTANTIATE_RECORD_CODEC(Record)             \
  template std::string encode_record(const Record&); \
  template Result<Record> decode_record(std::string_view)
// NOLINTEND(bugprone-macro-parentheses)
INSTANTIATE_RECORD_CODEC(StreamRecord);
INSTANTIATE_RECORD_CODEC(NodeRecord);
INSTANTIATE_RECORD_CODEC(ShutdownRecord);
INSTANTIATE_RECORD_CODEC(DrainRecord);
INSTANTIATE_RECORD_CODEC(LeaderRecord);
INSTANTIATE_RECORD_CODEC(ControllerRecord);
INSTANTIATE_RECORD_CODEC(ClusterRecord);
INSTANTIATE_RECORD_CODEC(RollbackRecord);
INSTANTIATE_RECORD_CODEC(OffloadRecord);
INSTANTIATE_RECORD_CODEC(HistoryRecord);

std::string describe_rollback(const std::string& reason) {
  return fmt::format(
      "etcd has lost writes ({}); no stream is reconfigured until 'walwitness registry recover' "
      "has recovered every stream",
      reason);
}

}  // namespace walwitness
