#include "witness/retention/space_reservation.h"

#include <utility>

#include "base/arithmetic.h"
#include "base/check.h"
#include "base/units.h"

namespace walwitness {

void SpaceReservation::set_bytes(uint64_t byte_count, uint64_t stored_bytes) {
  const auto replace_part = [](std::atomic<uint64_t>& total, uint64_t& part, uint64_t value) {
    if (value != part) total += value - std::exchange(part, value);
  };
  replace_part(device_.reserved_bytes, bytes_, byte_count);
  replace_part(device_.unused_reserved_bytes, unused_bytes_,
               subtract_saturating(byte_count, stored_bytes));
}

Status SpaceReservation::request_bytes(uint64_t byte_count, uint64_t stored_bytes) {
  if (byte_count <= bytes_) return {};
  // Streams on other shards can request space at the same time.
  uint64_t total_bytes = device_.reserved_bytes;
  const uint64_t added_bytes = byte_count - bytes_;
  do {
    RETURN_IF_ERROR(check_total_bytes(total_bytes + added_bytes));
  } while (!device_.reserved_bytes.compare_exchange_weak(total_bytes, total_bytes + added_bytes));
  bytes_ = byte_count;
  set_bytes(byte_count, stored_bytes);
  return {};
}

Status SpaceReservation::check_device() const {
  return bytes_ > 0 ? check_total_bytes(device_.reserved_bytes) : Status();
}

Status SpaceReservation::check_total_bytes(uint64_t total_bytes) const {
  const uint64_t max_bytes = get_max_reserved_bytes(device_.journal->get_space().max_usable_bytes);
  if (total_bytes <= max_bytes) return {};
  return make_error(ErrorCode::kNoSpace,
                    "the journal is too small: each PostgreSQL stream retains up to one WAL "
                    "segment, which is {} in all, above the limit of {}; raise --capacity of the "
                    "log host, or use another one",
                    format_size(total_bytes), format_size(max_bytes));
}

}  // namespace walwitness
