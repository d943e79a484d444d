#include "postgres/primary_settings.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace walwitness::postgres {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

template <typename Field, typename Value>
std::vector<std::string> list_problems_with(Field PrimarySettings::* field, Value value) {
  PrimarySettings settings{150018, "walwitness_3", "on", "on", "on", "on", 1, 0};
  settings.*field = value;
  return list_setting_problems(settings, "walwitness_3", /*require_module=*/true);
}

TEST(PrimarySettingsTest, OnlyThisTermsWitnessMayReleaseCommits) {
  const auto field = &PrimarySettings::synchronous_standby_names;
  for (const char* names : {"\"walwitness_3\"", "ANY 1 (walwitness_3)", "1(WALWITNESS_3)"}) {
    EXPECT_THAT(list_problems_with(field, names), IsEmpty()) << names;
  }
  for (const char* names : {"", "*", "walwitness_2", "walwitness_3, east", "\"walwitness _3\""}) {
    EXPECT_THAT(list_problems_with(field, names),
                ElementsAre(HasSubstr("set it to 'walwitness_3'")))
        << names;
  }
}

TEST(PrimarySettingsTest, ReportsMinorVersionsThatSkipTheWait) {
  const auto field = &PrimarySettings::server_version_number;
  for (const uint64_t number : {150012, 160008, 170004}) {
    EXPECT_THAT(list_problems_with(field, number), ElementsAre(HasSubstr("update to")));
    EXPECT_THAT(list_problems_with(field, number + 1), IsEmpty());
  }
  EXPECT_THAT(list_problems_with(field, 180000), IsEmpty());
}

TEST(PrimarySettingsTest, ReportsRemoteApplyAndADisabledModule) {
  EXPECT_THAT(list_problems_with(&PrimarySettings::synchronous_commit, "remote_write"), IsEmpty());
  EXPECT_THAT(list_problems_with(&PrimarySettings::synchronous_commit, "remote_apply"),
              ElementsAre(HasSubstr("synchronous_commit is 'remote_apply'")));
  EXPECT_THAT(list_problems_with(&PrimarySettings::module_enforce, "off"),
              ElementsAre(HasSubstr("set walwitness.enforce")));
}

}  // namespace
}  // namespace walwitness::postgres
