#include "object_store/object_key.h"

#include <algorithm>
#include <charconv>

#include "base/check.h"

namespace walwitness {
namespace {

/// Removes the text up to and including the first `separator` from `input`, and returns it without
/// the separator.
std::string_view take_field(std::string_view& input, char separator = '/') {
  const std::string_view field = input.substr(0, input.find(separator));
  input.remove_prefix(std::min(field.size() + 1, input.size()));
  return field;
}

/// Returns 0 for an invalid number.
uint64_t take_number(std::string_view& input, char separator = '/') {
  const std::string_view field = take_field(input, separator);
  uint64_t value = 0;
  std::from_chars(field.data(), field.data() + field.size(), value, 16);
  return value;
}

}  // namespace

std::string format_stream_prefix(uint64_t cluster_id, std::string_view stream) {
  return fmt::format("v1/{:016x}/{}/", cluster_id, stream);
}

std::string format_object_key(const ObjectId& id) {
  return fmt::format("{}{:016x}/{:016x}/{:016x}-{:016x}",
                     format_stream_prefix(id.cluster_id, id.stream), id.system_id.value,
                     id.term.value, id.begin_lsn.value, id.end_lsn.value);
}

std::optional<ObjectId> parse_object_key(std::string_view key) {
  std::string_view input = key;
  take_field(input);
  ObjectId id{.cluster_id = take_number(input),
              .stream = std::string(take_field(input)),
              .system_id = {take_number(input)},
              .term = {take_number(input)},
              .begin_lsn = {take_number(input, '-')},
              .end_lsn = {take_number(input)}};
  if (id.stream.empty() || id.begin_lsn >= id.end_lsn || format_object_key(id) != key) {
    return std::nullopt;
  }
  return id;
}

ObjectRange get_object_range(ObjectRange run, Lsn lsn, uint64_t grid_bytes) {
  CHECK(run.begin_lsn <= lsn && lsn < run.end_lsn, "lsn={} is outside the run [{}, {})", lsn,
        run.begin_lsn, run.end_lsn);
  const Lsn grid_lsn{lsn.value - lsn.value % grid_bytes};
  return {std::max(run.begin_lsn, grid_lsn),
          grid_lsn + std::min(grid_bytes, run.end_lsn - grid_lsn)};
}

}  // namespace walwitness
