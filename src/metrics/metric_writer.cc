#include "metrics/metric_writer.h"

#include <fmt/format.h>

#include <utility>

namespace walwitness {
namespace {

void append_sample(std::string& output, std::string_view name, std::string_view suffix,
                   const MetricLabels& labels, double value) {
  fmt::format_to(std::back_inserter(output), "walwitness_{}{}", name, suffix);
  char separator = '{';
  for (const auto& [label, text] : labels) {
    fmt::format_to(std::back_inserter(output), "{}{}=\"", std::exchange(separator, ','), label);
    for (const char character : text) {
      if (character == '\\' || character == '"' || character == '\n') output += '\\';
      output += character == '\n' ? 'n' : character;
    }
    output += '"';
  }
  fmt::format_to(std::back_inserter(output), "{} {}\n", labels.empty() ? "" : "}", value);
}

}  // namespace

std::string& MetricWriter::get_family(std::string_view name, std::string_view type,
                                      std::string_view help) {
  if (const auto family = families_.find(name); family != families_.end()) return family->second;
  return families_[std::string(name)] = fmt::format(
             "# HELP walwitness_{0} {1}\n# TYPE walwitness_{0} {2}\n", name, help, type);
}

void MetricWriter::add_gauge(std::string_view name, std::string_view help, double value,
                             const MetricLabels& labels) {
  append_sample(get_family(name, "gauge", help), name, "", labels, value);
}

void MetricWriter::add_counter(std::string_view name, std::string_view help, double value,
                               const MetricLabels& labels) {
  append_sample(get_family(name, "counter", help), name, "", labels, value);
}

void MetricWriter::add_histogram(std::string_view name, std::string_view help,
                                 const Histogram& histogram, double scale,
                                 std::span<const double> bounds, MetricLabels labels) {
  std::string& output = get_family(name, "histogram", help);
  append_sample(output, name, "_sum", labels, histogram.get_sum() / scale);
  append_sample(output, name, "_count", labels, histogram.get_count());
  labels.emplace_back("le", "");
  for (const double bound : bounds) {
    const std::string text = fmt::format("{}", bound);
    labels.back().second = text;
    append_sample(output, name, "_bucket", labels,
                  histogram.count_at_most(static_cast<uint64_t>(bound * scale)));
  }
  labels.back().second = "+Inf";
  append_sample(output, name, "_bucket", labels, histogram.get_count());
}

std::string MetricWriter::get_text() const {
  std::string text;
  for (const auto& [name, family] : families_) text += family;
  return text;
}

}  // namespace walwitness
