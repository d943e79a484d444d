#include "protocol/safety_fields.h"

#include <charconv>

namespace walwitness {
namespace {

std::string format_text(std::unsigned_integral auto value) {
  return std::to_string(value);
}
bool parse_text(std::string_view text, std::unsigned_integral auto& value) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc{} && end == text.end();
}

template <typename Tag>
std::string format_text(TaggedInteger<Tag> integer) {
  return format_text(integer.value);
}
template <typename Tag>
bool parse_text(std::string_view text, TaggedInteger<Tag>& integer) {
  return parse_text(text, integer.value);
}

std::string format_text(Asynchrony value) {
  return value == Asynchrony::kDetaching ? "detaching" : "observed";
}
bool parse_text(std::string_view text, Asynchrony& value) {
  value = text == "detaching" ? Asynchrony::kDetaching : Asynchrony::kObserved;
  return text == format_text(value);
}

std::string format_text(const DemotedPrimary& primary) {
  return primary.name + ":" + format_text(primary.incarnation);
}
bool parse_text(std::string_view text, DemotedPrimary& primary) {
  const size_t separator = text.rfind(':');
  primary.name = text.substr(0, separator);
  return separator != text.npos && parse_text(text.substr(separator + 1), primary.incarnation);
}

}  // namespace

template <typename T>
bool SafetyField<T>::has_value(const Configuration& configuration) const {
  return configuration.settings.contains(key_);
}

template <typename T>
std::optional<T> SafetyField<T>::get_value(const Configuration& configuration) const {
  const auto entry = configuration.settings.find(key_);
  if (entry == configuration.settings.end()) return std::nullopt;
  T value{};
  return parse_text(entry->second, value) ? value : make_fallback_();
}

template <typename T>
bool SafetyField<T>::set_value(Configuration& configuration, const std::optional<T>& value) const {
  if (!value) return configuration.settings.erase(key_) > 0;
  const std::string text = format_text(*value);
  return std::exchange(configuration.settings[key_], text) != text;
}

template <typename T>
std::pair<std::string, std::string> SafetyField<T>::encode_value(const T& value) const {
  return {key_, format_text(value)};
}

template class SafetyField<Term>;
template class SafetyField<Lsn>;
template class SafetyField<uint32_t>;
template class SafetyField<Asynchrony>;
template class SafetyField<DemotedPrimary>;

}  // namespace walwitness
