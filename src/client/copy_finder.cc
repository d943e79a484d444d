#include "client/copy_finder.h"

#include "base/logging.h"
#include "protocol/status_messages.h"

namespace walwitness {
namespace {

constexpr Duration kPollInterval = std::chrono::seconds(2);

}  // namespace

CopyFinder::CopyFinder(NodeContext context, Task on_found)
    : context_(context),
      on_found_(std::move(on_found)),
      poll_timer_(context.loop.create_timer([this] { poll_members(); })) {
  log_warning(
      "node {}: keeping the unreadable data until another node has a copy; a restart reads "
      "it again",
      context_.options.name);
  poll_timer_->start({});
}

void CopyFinder::poll_members() {
  clients_.clear();
  poll_timer_->start(kPollInterval);
  const Configuration& configuration = *context_.membership.configuration;
  poll_database(configuration.primary);
  for (const Member& member : configuration.replicas) {
    if (member.name != context_.options.name) poll_database(member);
  }
}

void CopyFinder::poll_database(const Member& member) {
  clients_.emplace_back(context_.loop, member.address)
      .call(GetDatabaseStatus{context_.options.stream}, kPollInterval,
            [this](const Result<DatabaseStatus>& status) {
              const Configuration& configuration = *context_.membership.configuration;
              // A replica receives only committed log, and a former primary's log ends with its
              // term.
              if (status && status->unusable_reason.empty() &&
                  status->system_id == configuration.system_id &&
                  status->term == configuration.term &&
                  status->replay_lsn >= context_.log.get_positions().record_end_lsn) {
                finish(status->name);
              }
            });
}

void CopyFinder::finish(const std::string& member_name) {
  log_info("node {}: {} has a copy of the unreadable data", context_.options.name, member_name);
  std::exchange(on_found_, {})();
}

}  // namespace walwitness
