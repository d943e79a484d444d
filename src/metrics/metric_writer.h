#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/histogram.h"

namespace walwitness {

using MetricLabels = std::vector<std::pair<std::string_view, std::string_view>>;

/// Builds a page in the Prometheus text format. Samples may be added in any order. Every name gets
/// the prefix `walwitness_`.
class MetricWriter {
 public:
  void add_gauge(std::string_view name, std::string_view help, double value,
                 const MetricLabels& labels = {});
  void add_counter(std::string_view name, std::string_view help, double value,
                   const MetricLabels& labels = {});
  /// `bounds` rise, and are in the metric's unit, which is `scale` units of `histogram`.
  void add_histogram(std::string_view name, std::string_view help, const Histogram& histogram,
                     double scale, std::span<const double> bounds, MetricLabels labels = {});

  std::string get_text() const;

 private:
  std::string& get_family(std::string_view name, std::string_view type, std::string_view help);

  std::map<std::string, std::string, std::less<>> families_;
};

}  // namespace walwitness
