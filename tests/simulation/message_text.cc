#include "tests/simulation/message_text.h"

#include <algorithm>

#include "protocol/archive_messages.h"
#include "protocol/mark_messages.h"
#include "protocol/status_messages.h"

namespace walwitness::simulation {
namespace {

constexpr size_t kMaxStringBytes = 400;

template <typename T>
std::string describe_value(const T& value) {
  std::string text;
  if constexpr (HasFields<T>) {
    std::string_view names = T::kFieldNames;
    const auto add_field = [&](const auto& field) {
      const std::string_view name = names.substr(0, names.find(','));
      names.remove_prefix(std::min(names.size(), name.size() + 1));
      text += fmt::format("{}={}", name, describe_value(field));
    };
    std::apply([&](const auto&... fields) { (add_field(fields), ...); }, value.tie_fields());
    return "{" + text + "}";
  } else if constexpr (std::is_same_v<T, std::string>) {
    const bool is_text = std::ranges::all_of(value, [](char code) { return code >= ' '; });
    return is_text ? value.substr(0, kMaxStringBytes) : fmt::format("({} bytes)", value.size());
  } else if constexpr (std::ranges::range<T>) {
    for (const auto& element : value) text += describe_value(element);
    return "[" + text + "]";
  } else if constexpr (requires { value.second; }) {
    return describe_value(value.first) + ":" + describe_value(value.second);
  } else if constexpr (requires { value.has_value(); }) {
    return value ? describe_value(*value) : "none";
  } else if constexpr (std::is_same_v<T, Duration>) {
    return fmt::format("{}ms", value / std::chrono::milliseconds(1));
  } else if constexpr (std::is_same_v<T, ErrorCode>) {
    return std::string(get_error_name(value));
  } else if constexpr (std::is_same_v<T, SlotState>) {
    return std::string(get_slot_state_name(value));
  } else if constexpr (std::is_enum_v<T>) {
    return std::to_string(static_cast<int>(value));
  } else {
    return fmt::format("{}", value);
  }
}

template <typename Message>
std::string describe_body(const Frame& frame) {
  if constexpr (requires { typename Message::Response; }) {
    if (frame.type == MessageType::kResponse) {
      return describe_value(decode_struct<typename Message::Response>(frame.body).value());
    }
  }
  return describe_value(decode_struct<Message>(frame.body).value());
}

std::string describe_size(const Frame& frame) {
  return fmt::format("({} bytes)", frame.body.size());
}

struct MessageFormat {
  std::string_view name;
  std::string (*describe)(const Frame&);
};

MessageFormat get_message_format(MessageType type) {
  using enum MessageType;
  static const std::map<MessageType, MessageFormat> formats{
      {kError, {"Error", describe_body<Error>}},
      {kOpenWriter, {"OpenWriter", describe_body<OpenWriter>}},
      {kAppend, {"Append", describe_body<Append>}},
      {kAcknowledge, {"Acknowledge", describe_body<Acknowledge>}},
      {kOpenReader, {"OpenReader", describe_body<OpenReader>}},
      {kLogData, {"LogData", describe_body<LogData>}},
      {kReaderProgress, {"ReaderProgress", describe_body<ReaderProgress>}},
      {kSlotReport, {"SlotReport", describe_body<SlotReport>}},
      {kBeginResync, {"BeginResync", describe_body<BeginResync>}},
      {kReadLog, {"ReadLog", describe_body<ReadLog>}},
      {kUpdateArchive, {"UpdateArchive", describe_body<UpdateArchive>}},
      {kReportBusy, {"ReportBusy", describe_body<ReportBusy>}},
      {kGetProcessIdentity, {"GetProcessIdentity", describe_body<GetProcessIdentity>}},
      {kGetSlotTable, {"GetSlotTable", describe_body<GetSlotTable>}},
      {kDiscardOrphanedLog, {"DiscardOrphanedLog", describe_body<DiscardOrphanedLog>}},
      {kFenceWitnesses, {"FenceWitnesses", describe_body<FenceWitnesses>}},
      {kGetHostStatus, {"GetHostStatus", describe_body<GetHostStatus>}},
      {kGetDatabaseStatus, {"GetDatabaseStatus", describe_body<GetDatabaseStatus>}},
      {kSeal, {"Seal", describe_body<Seal>}},
      {kSynchronize, {"Synchronize", describe_body<Synchronize>}},
      {kApplyConfiguration, {"ApplyConfiguration", describe_body<ApplyConfiguration>}},
      {kGetConfiguration, {"GetConfiguration", describe_body<GetConfiguration>}},
      {kPrepareRemoval, {"PrepareRemoval", describe_body<PrepareRemoval>}},
      {kRequestResync, {"RequestResync", describe_body<RequestResync>}},
      {kCheckMark, {"CheckMark", describe_body<CheckMark>}},
      {kListMarks, {"ListMarks", describe_body<ListMarks>}},
      {kVerifyRecord, {"VerifyRecord", describe_body<VerifyRecord>}},
      {kCheckReadiness, {"CheckReadiness", describe_body<CheckReadiness>}},
      {kReportReadiness, {"ReportReadiness", describe_body<ReportReadiness>}},
      {kOpenSnapshot, {"OpenSnapshot", describe_size}},
      {kReadSnapshot, {"ReadSnapshot", describe_size}},
  };
  const auto found = formats.find(type);
  return found == formats.end() ? MessageFormat{"Unknown", describe_size} : found->second;
}

}  // namespace

std::string_view get_message_name(MessageType type) {
  return get_message_format(type).name;
}

std::string describe_frame(const Frame& frame, MessageType request_type) {
  const MessageFormat format = get_message_format(request_type);
  if (frame.type == MessageType::kError) {
    return fmt::format("{} failed {}", format.name, describe_body<Error>(frame));
  }
  return fmt::format("{}{} {}{}", format.name,
                     frame.type == MessageType::kResponse ? " response" : "",
                     format.describe(frame),
                     frame.payload.empty() ? "" : fmt::format(" +{}", frame.payload.size()));
}

}  // namespace walwitness::simulation
