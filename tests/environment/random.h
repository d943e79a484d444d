#pragma once

#include <cstdint>
#include <iterator>
#include <string>

#include "walwitness/types.h"

namespace walwitness::simulation {

/// Inclusive bounds of a random duration.
struct DurationRange {
  Duration minimum{};
  Duration maximum{};
};

/// SplitMix64. Unlike the standard distributions, it gives the same values with every compiler.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t generate() {
    uint64_t value = state_ += 0x9e3779b97f4a7c15;
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  }
  /// Returns a value in [0, limit). Requires limit > 0.
  uint64_t draw_below(uint64_t limit) { return generate() % limit; }
  /// Returns a value in [minimum, maximum].
  uint64_t draw_between(uint64_t minimum, uint64_t maximum) {
    return minimum + draw_below(maximum - minimum + 1);
  }
  bool draw_bool(double probability = 0.5) {
    return probability > 0 && static_cast<double>(generate() >> 11) * 0x1p-53 < probability;
  }
  Duration draw_duration(DurationRange range) {
    return Duration(draw_between(range.minimum.count(), range.maximum.count()));
  }
  /// Requires a container that is not empty.
  template <typename Container>
  auto draw_element(const Container& elements) {
    return *std::next(std::begin(elements), draw_below(std::size(elements)));
  }
  template <typename T>
  T draw_element(std::initializer_list<T> elements) {
    return elements.begin()[draw_below(elements.size())];
  }
  std::string draw_bytes(size_t size) {
    std::string bytes;
    while (bytes.size() < size) {
      const uint64_t value = generate();
      bytes.append(reinterpret_cast<const char*>(&value), sizeof value);
    }
    bytes.resize(size);
    return bytes;
  }

 private:
  uint64_t state_;
};

}  // namespace walwitness::simulation
