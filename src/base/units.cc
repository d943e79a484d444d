#include "base/units.h"

#include <array>
#include <charconv>
#include <cmath>
#include <optional>
#include <span>

namespace walwitness {
namespace {

struct Unit {
  std::string_view suffix;
  double scale;
};

constexpr auto kSizeUnits = std::to_array<Unit>({{"B", 1},
                                                 {"KiB", 0x1p10},
                                                 {"MiB", 0x1p20},
                                                 {"GiB", 0x1p30},
                                                 {"TiB", 0x1p40},
                                                 {"", 1},
                                                 {"kB", 1e3},
                                                 {"KB", 1e3},
                                                 {"MB", 1e6},
                                                 {"GB", 1e9},
                                                 {"TB", 1e12}});
constexpr size_t kBinarySizeUnitCount = 5;
constexpr auto kDurationUnits = std::to_array<Unit>(
    {{"ns", 1}, {"us", 1e3}, {"ms", 1e6}, {"s", 1e9}, {"m", 60e9}, {"h", 3600e9}});

std::optional<uint64_t> parse_quantity(std::string_view text, std::span<const Unit> units) {
  double number = 0;
  const auto [end, error] =
      std::from_chars(text.data(), text.data() + text.size(), number, std::chars_format::fixed);
  if (error != std::errc{} || !(number >= 0)) return std::nullopt;
  std::string_view suffix = text.substr(end - text.data());
  if (suffix.starts_with(' ')) suffix.remove_prefix(1);
  if (suffix.empty() && number == 0) return 0;
  for (const Unit& unit : units) {
    if (unit.suffix == suffix && number * unit.scale < 0x1p62) {
      return std::llround(number * unit.scale);
    }
  }
  return std::nullopt;
}

std::string format_quantity(double quantity, std::span<const Unit> ascending_units) {
  Unit chosen = ascending_units.front();
  for (const Unit& unit : ascending_units) {
    if (quantity >= unit.scale) chosen = unit;
  }
  return fmt::format("{:g}{}", std::round(quantity / chosen.scale * 10) / 10, chosen.suffix);
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  if (const auto byte_count = parse_quantity(text, kSizeUnits)) return *byte_count;
  return make_error(ErrorCode::kInvalidArgument,
                    "'{}' is not a size; expected a non-negative number and one of B, KB, MB, GB, "
                    "TB, KiB, MiB, GiB, TiB, such as 64MiB",
                    text);
}

Result<Duration> parse_duration(std::string_view text) {
  if (const auto nanoseconds = parse_quantity(text, kDurationUnits)) return Duration(*nanoseconds);
  return make_error(ErrorCode::kInvalidArgument,
                    "'{}' is not a duration; expected a non-negative number and one of ns, us, ms, "
                    "s, m, h, such as 30ms",
                    text);
}

std::string format_size(uint64_t byte_count) {
  return format_quantity(static_cast<double>(byte_count),
                         std::span(kSizeUnits).first(kBinarySizeUnitCount));
}

std::string format_duration(Duration duration) {
  return format_quantity(static_cast<double>(duration.count()), kDurationUnits);
}

}  // namespace walwitness
