#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tools/checker/stream_history.h"

namespace walwitness::checker {

/// A Redis command and its arguments.
using Command = std::vector<std::string>;
/// A key's value, or nullopt if the key does not exist.
using Value = std::optional<std::string>;

/// Maps the operations of stream_history.h to Redis commands on keys with one prefix.
class KeySpace {
 public:
  /// A value is its write_id, a checksum and filler.
  static constexpr size_t kValueHeaderBytes = 12;

  explicit KeySpace(std::string prefix) : prefix_(std::move(prefix)) {}

  std::string get_sequence_key() const { return prefix_ + "sequence"; }
  std::string get_last_key() const { return prefix_ + "last"; }
  std::string get_word_key(uint64_t word_index) const;
  std::string get_data_key(uint64_t key_index) const;

  /// Returns MULTI, three commands and EXEC. The first element of EXEC's reply is the sequence.
  std::vector<Command> build_write(WriteId write_id, uint32_t key_index,
                                   std::string_view filler) const;
  /// Returns an MGET of three keys.
  Command build_read(uint32_t key_index) const;

 private:
  std::string prefix_;
};

/// Parses `sequence`, `last` or a word of the applied set. Returns 0 for a missing key, and
/// kInvalidWrite for anything but a decimal number.
uint64_t parse_counter(const Value& value);

/// Returns the write that stored a data key's value, kNoWrite or kInvalidWrite.
WriteId parse_data_value(const Value& value);

/// Sets the sequence and write ids of `read` from the reply to KeySpace::build_read.
void parse_read_reply(const std::vector<Value>& values, ReadOperation& read);

}  // namespace walwitness::checker
