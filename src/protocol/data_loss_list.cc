#include "protocol/data_loss_list.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

namespace walwitness {

std::vector<DataLoss> list_data_losses(const Configuration& configuration, const char* key) {
  std::vector<DataLoss> losses;
  const auto setting = configuration.settings.find(key);
  std::istringstream words(setting == configuration.settings.end() ? "" : setting->second);
  for (DataLoss loss; words >> loss.term.value >> loss.kept_lsn.value >> loss.end_lsn.value;) {
    losses.push_back(loss);
  }
  return losses;
}

void set_data_losses(Configuration& configuration, std::vector<DataLoss> losses, const char* key) {
  for (; losses.size() > kMaxDataLossCount; losses.erase(losses.begin())) {
    losses[1].term = std::max(losses[0].term, losses[1].term);
    losses[1].kept_lsn = std::min(losses[0].get_replaced_start(), losses[1].kept_lsn);
  }
  std::string text;
  for (const DataLoss& loss : losses) {
    text += fmt::format("{}{} {} {}", text.empty() ? "" : " ", loss.term.value, loss.kept_lsn.value,
                        loss.end_lsn.value);
  }
  configuration.settings[key] = text;
}

Lsn find_replaced_log_start(const Configuration& configuration, Term promised_term) {
  Lsn lsn = kMaxLsn;
  for (const DataLoss& loss : list_data_losses(configuration)) {
    if (loss.term > promised_term) lsn = std::min(lsn, loss.get_replaced_start());
  }
  return lsn;
}

}  // namespace walwitness
