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
  return list_setting_problems(settings, {.term = Term{3}, .revision = 4}, "walwitness_3");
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

TEST(PrimarySettingsTest, RefusesAModuleOfAnUnsupportedRelease) {
  const auto field = &PrimarySettings::module_version;
  EXPECT_THAT(list_problems_with(field, "0.3.0"), IsEmpty());
  EXPECT_THAT(list_problems_with(field, "0.2.0"), ElementsAre(HasSubstr("has version 0.2.0")));
}

TEST(PrimarySettingsTest, OnlyALaterRevisionMayOmitTheWitness) {
  const auto field = &PrimarySettings::synchronous_standby_names;
  for (const char* names : {"ANY 1 (walwitness_3, walwitness_3_1, walwitness_3_revision_2)",
                            "ANY 1 (walwitness_3_1, walwitness_3_revision_5)"}) {
    EXPECT_THAT(list_problems_with(field, names), IsEmpty()) << names;
  }
  EXPECT_THAT(list_problems_with(field, "ANY 1 (walwitness_3_1, walwitness_3_revision_4)"),
              ElementsAre(HasSubstr("set it to 'ANY 1 (walwitness_3, walwitness_3_revision_4)'")));
}

TEST(PrimarySettingsTest, PrimaryIsAsynchronousIfACommitCanSkipTheWitness) {
  const PrimarySettings valid{150018, "walwitness_3", "on", "on", "on", "on", 1, 0};
  const auto is_asynchronous_with = [&](auto field, auto value, bool is_module_required) {
    PrimarySettings settings = valid;
    if (!is_module_required) settings.module_enforce = "";
    settings.*field = value;
    return is_asynchronous(settings, is_module_required);
  };
  using Settings = PrimarySettings;
  for (const char* names : {"", "*", "walwitness_0", "walwitness_3, east", "2 (walwitness_3)"}) {
    EXPECT_TRUE(is_asynchronous_with(&Settings::synchronous_standby_names, names, true)) << names;
  }
  EXPECT_FALSE(is_asynchronous_with(&Settings::synchronous_standby_names, "walwitness_4", true));
  EXPECT_TRUE(is_asynchronous_with(&Settings::witness_connection_count, 2, true));
  EXPECT_TRUE(is_asynchronous_with(&Settings::module_enforce, "allow_data_loss", true));
  EXPECT_FALSE(is_asynchronous_with(&Settings::synchronous_commit, "local", true));
  EXPECT_TRUE(is_asynchronous_with(&Settings::synchronous_commit, "local", false));
  EXPECT_TRUE(is_asynchronous_with(&Settings::commit_override_count, 1, false));
  EXPECT_FALSE(is_asynchronous_with(&Settings::synchronous_commit, "on", false));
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
  EXPECT_THAT(list_problems_with(&PrimarySettings::module_enforce, "detached"),
              ElementsAre(HasSubstr("set walwitness.enforce")));
}

}  // namespace
}  // namespace walwitness::postgres
