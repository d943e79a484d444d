#pragma once

#include <string_view>
#include <tuple>

/// Lists a struct's serialized fields, in order. The binary and JSON codecs derive from this list.
/// The list is part of the wire, disk and registry formats: add fields only at the end.
#define WALWITNESS_FIELDS(...)                                  \
  static constexpr std::string_view kFieldNames = #__VA_ARGS__; \
  auto tie_fields() {                                           \
    return std::tie(__VA_ARGS__);                               \
  }                                                             \
  auto tie_fields() const {                                     \
    return std::tie(__VA_ARGS__);                               \
  }
