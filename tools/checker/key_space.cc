#include "tools/checker/key_space.h"

#include <charconv>

#include "base/checksum.h"
#include "base/codec.h"

namespace walwitness::checker {
namespace {

uint32_t compute_value_checksum(WriteId write_id, std::string_view filler) {
  return compute_checksum(filler, compute_checksum(view_as_bytes(write_id)));
}

}  // namespace

std::string KeySpace::get_word_key(uint64_t word_index) const {
  return fmt::format("{}applied:{}", prefix_, word_index);
}

std::string KeySpace::get_data_key(uint64_t key_index) const {
  return fmt::format("{}key:{}", prefix_, key_index);
}

std::vector<Command> KeySpace::build_write(WriteId write_id, uint32_t key_index,
                                           std::string_view filler) const {
  std::string value;
  value.reserve(kValueHeaderBytes + filler.size());
  value += view_as_bytes(write_id);
  value += view_as_bytes(compute_value_checksum(write_id, filler));
  value += filler;
  const uint64_t bit = uint64_t{1} << (write_id % kWritesPerWord);
  std::vector<Command> commands(5);
  commands[0] = {"MULTI"};
  commands[1] = {"INCRBY", get_sequence_key(), "1"};
  commands[2] = {"INCRBY", get_word_key(write_id / kWritesPerWord), std::to_string(bit)};
  commands[3] = {"MSET", get_last_key(), std::to_string(write_id), get_data_key(key_index), ""};
  commands[3].back() = std::move(value);
  commands[4] = {"EXEC"};
  return commands;
}

Command KeySpace::build_read(uint32_t key_index) const {
  return {"MGET", get_sequence_key(), get_last_key(), get_data_key(key_index)};
}

uint64_t parse_counter(const Value& value) {
  if (!value) return 0;
  uint64_t number = 0;
  const char* end = value->data() + value->size();
  const auto [next, error] = std::from_chars(value->data(), end, number);
  return error == std::errc() && next == end ? number : kInvalidWrite;
}

WriteId parse_data_value(const Value& value) {
  if (!value) return kNoWrite;
  if (value->size() < KeySpace::kValueHeaderBytes) return kInvalidWrite;
  const auto write_id = load_unaligned<WriteId>(value->data());
  const auto checksum = load_unaligned<uint32_t>(value->data() + sizeof write_id);
  const std::string_view filler = std::string_view(*value).substr(KeySpace::kValueHeaderBytes);
  const bool is_valid =
      write_id != kNoWrite && checksum == compute_value_checksum(write_id, filler);
  return is_valid ? write_id : kInvalidWrite;
}

void parse_read_reply(const std::vector<Value>& values, ReadOperation& read) {
  if (values.size() != 3) {
    read.key_write_id = kInvalidWrite;
    return;
  }
  read.sequence = parse_counter(values[0]);
  read.last_write_id = parse_counter(values[1]);
  read.key_write_id = parse_data_value(values[2]);
}

}  // namespace walwitness::checker
