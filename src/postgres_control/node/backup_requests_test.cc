#include "postgres_control/node/backup_requests.h"

#include <gmock/gmock.h>

namespace walwitness::postgres {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST(BackupRequestsTest, AnswersOnlyThePrimaryThatNoClaimReplaces) {
  const NodeState state{.incarnation = Incarnation{5}, .backup_requests = "request"};
  StreamRecord record{.active = {.primary = {"home", "host:1", Incarnation{5}}}};
  EXPECT_THAT(plan_backup_answer(record, state), ElementsAre(HasSubstr("rm -f request")));

  record.pending = {.primary = "home", .witness = "spare"};
  EXPECT_THAT(plan_backup_answer(record, state), ElementsAre(HasSubstr("rm -f request")));

  record.pending->primary = "east";
  EXPECT_THAT(plan_backup_answer(record, state), IsEmpty());

  record.pending.reset();
  record.active.primary = {"east", "host:2", Incarnation{6}};
  EXPECT_THAT(plan_backup_answer(record, state), IsEmpty());
}

}  // namespace
}  // namespace walwitness::postgres
