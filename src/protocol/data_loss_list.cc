#include "protocol/data_loss_list.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

namespace walwitness {
namespace {

constexpr char kDataLossesSetting[] = "data_losses";

}  // namespace

std::vector<DataLoss> list_data_losses(const Configuration& configuration) {
  std::vector<DataLoss> losses;
  const auto setting = configuration.settings.find(kDataLossesSetting);
  std::istringstream words(setting == configuration.settings.end() ? "" : setting->second);
  for (DataLoss loss; words >> loss.term.value >> loss.kept_lsn.value >> loss.end_lsn.value;) {
    losses.push_back(loss);
  }
  return losses;
}

void set_data_losses(Configuration& configuration, const std::vector<DataLoss>& losses) {
  std::string text;
  for (const DataLoss& loss : losses) {
    text += fmt::format("{}{} {} {}", text.empty() ? "" : " ", loss.term.value, loss.kept_lsn.value,
                        loss.end_lsn.value);
  }
  configuration.settings[kDataLossesSetting] = text;
}

Lsn find_replaced_log_start(const Configuration& configuration, Term promised_term) {
  Lsn lsn = kMaxLsn;
  for (const DataLoss& loss : list_data_losses(configuration)) {
    if (loss.term > promised_term) lsn = std::min(lsn, loss.get_replaced_start());
  }
  return lsn;
}

}  // namespace walwitness
