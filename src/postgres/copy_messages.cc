#include "postgres/copy_messages.h"

#include <algorithm>

#include "postgres/wire.h"

namespace walwitness::postgres {
namespace {

/// Returns microseconds since 2000-01-01. Peers only display the value.
uint64_t get_timestamp() {
  using std::chrono::sys_days;
  constexpr sys_days kEpoch = std::chrono::year(2000) / 1 / 1;
  return (std::chrono::system_clock::now() - kEpoch) / std::chrono::microseconds(1);
}

uint64_t read_transaction_id(FieldReader& reader) {
  const auto xid = reader.read_integer<uint32_t>();
  const auto epoch = reader.read_integer<uint32_t>();
  return xid == 0 ? 0 : uint64_t{epoch} << 32 | xid;
}

tl::unexpected<Error> make_message_error(std::string_view body) {
  return make_error(ErrorCode::kProtocolError,
                    "invalid replication message with type={:#04x} and size={}",
                    body.empty() ? 0 : static_cast<uint8_t>(body.front()), body.size());
}

}  // namespace

Result<Keepalive> parse_keepalive(std::string_view body) {
  FieldReader reader(body);
  const auto type = reader.read_integer<uint8_t>();
  const Lsn lsn{reader.read_integer<uint64_t>()};
  reader.read_integer<uint64_t>();
  const Keepalive keepalive{lsn, reader.read_integer<uint8_t>() != 0};
  if (type == 'k' && reader.is_complete()) return keepalive;
  return make_message_error(body);
}

Result<ReceiverMessage> parse_receiver_message(std::string_view body) {
  FieldReader reader(body);
  const auto type = reader.read_integer<uint8_t>();
  if (type == 'r') {
    StandbyStatus status;
    for (Lsn* lsn : {&status.write_lsn, &status.flush_lsn, &status.apply_lsn}) {
      lsn->value = reader.read_integer<uint64_t>();
    }
    reader.read_integer<uint64_t>();
    status.is_reply_requested = reader.read_integer<uint8_t>() != 0;
    if (reader.is_complete()) return ReceiverMessage(status);
  } else if (type == 'h') {
    reader.read_integer<uint64_t>();
    const Feedback feedback{read_transaction_id(reader), read_transaction_id(reader)};
    if (reader.is_complete()) return ReceiverMessage(feedback);
  }
  return make_message_error(body);
}

std::string encode_wal_header(Lsn begin_lsn, Lsn server_end_lsn) {
  FieldWriter writer;
  writer.write_bytes("w").write_integer(begin_lsn.value).write_integer(server_end_lsn.value);
  return writer.write_integer(get_timestamp()).take_output();
}

std::string encode_keepalive(const Keepalive& keepalive) {
  FieldWriter writer;
  writer.write_bytes("k").write_integer(keepalive.server_end_lsn.value);
  writer.write_integer(get_timestamp()).write_integer(uint8_t{keepalive.is_reply_requested});
  return writer.take_output();
}

std::string encode_status(const StandbyStatus& status, std::string buffer) {
  FieldWriter writer(std::move(buffer));
  writer.write_bytes("r").write_integer(status.write_lsn.value);
  writer.write_integer(status.flush_lsn.value).write_integer(status.apply_lsn.value);
  writer.write_integer(get_timestamp()).write_integer(uint8_t{status.is_reply_requested});
  return writer.take_output();
}

std::string encode_feedback(const Feedback& feedback) {
  FieldWriter writer;
  writer.write_bytes("h").write_integer(get_timestamp());
  for (const uint64_t value : {feedback.xmin, feedback.catalog_xmin}) {
    writer.write_integer(static_cast<uint32_t>(value));
    writer.write_integer(static_cast<uint32_t>(value >> 32));
  }
  return writer.take_output();
}

Feedback merge_feedback(const Feedback& left, const Feedback& right) {
  // Subtracting 1 makes 0 the highest value.
  const auto select_oldest = [](uint64_t a, uint64_t b) { return std::min(a - 1, b - 1) + 1; };
  return {select_oldest(left.xmin, right.xmin),
          select_oldest(left.catalog_xmin, right.catalog_xmin)};
}

}  // namespace walwitness::postgres
