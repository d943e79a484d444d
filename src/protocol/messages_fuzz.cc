#include "base/check.h"
#include "base/codec.h"
#include "protocol/identity.h"
#include "protocol/mark_messages.h"
#include "protocol/status_messages.h"

namespace walwitness {
namespace {

template <typename Message>
void check_message(const std::string& body) {
  const Result<Message> message = decode_struct<Message>(body);
  if (!message) return;
  const std::string encoding = encode_struct(*message);
  const Result<Message> copy = decode_struct<Message>(encoding);
  CHECK(copy && encode_struct(*copy) == encoding, "{{{}}} changes in a round trip",
        Message::kFieldNames);
  if constexpr (std::is_same_v<Message, Seal>) std::ignore = validate_configuration(message->base);
  if constexpr (requires { message->offload; }) {
    std::ignore = validate_offload_state(message->offload);
  }
}

template <typename... Messages>
void check_messages(std::string_view fields) {
  const auto size = static_cast<uint32_t>(fields.size());
  const std::string body = std::string(view_as_bytes(size)).append(fields);
  (check_message<Messages>(body), ...);
}

}  // namespace
}  // namespace walwitness

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace walwitness;
  const std::string input(reinterpret_cast<const char*>(data), size);
  check_messages<Error, OpenWriter, OpenWriterResponse, Append, SlotReport, OpenReader, ReadLog,
                 Seal, SealResponse, Synchronize, HostStatus, DatabaseStatus, PrepareRemoval,
                 CheckReadiness, NodeReadiness, ReportReadiness, GetConfigurationResponse,
                 CheckMark, CheckMarkResponse, ListMarksResponse, VerifyRecord,
                 GetSlotTableResponse, FenceWitnesses>(input);
  if (const Result<Identity> identity = parse_identity(input)) {
    CHECK(input.find('/') == std::string::npos, "identity '{}' contains a slash", input);
  }
  return 0;
}
