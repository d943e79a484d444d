#include "postgres_control/patroni/patroni.h"

#include <gmock/gmock.h>

namespace walwitness::postgres {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::vector<std::string> check_keys(std::map<std::string, std::string> changed_keys) {
  changed_keys.insert(
      {{"config", R"({"ignore_slots":[{"type":"physical"}],"postgresql":{"use_slots":false}})"},
       {"initialize", "7"},
       {"leader", "db1"},
       {"members/db1", "{}"},
       {"members/db2", "{}"}});
  std::vector<RegistryEntry> entries;
  entries.reserve(changed_keys.size());
  for (const auto& [name, value] : changed_keys) entries.push_back({"/service/a/" + name, value});
  const Configuration configuration{
      .primary = {"db1"},
      .replicas = {{"db2"}},
      .settings = {{kLeaderKeySetting, make_leader_key("/service/a/")}}};
  return check_patroni_keys(configuration, SystemId{7}, entries);
}

TEST(PatroniKeysTest, AcceptsTheDocumentedConfiguration) {
  EXPECT_THAT(check_keys({}), IsEmpty());
}

TEST(PatroniKeysTest, RefusesAnotherClusterAndOtherNames) {
  EXPECT_THAT(check_keys({{"initialize", "8"}}), ElementsAre(HasSubstr("system_identifier=7")));
  EXPECT_THAT(check_keys({{"leader", "db2"}}), ElementsAre(HasSubstr("leader is 'db2'")));
  EXPECT_THAT(check_keys({{"members/db2", ""}}), ElementsAre(HasSubstr("db2 is not the name")));
}

TEST(PatroniKeysTest, NamesTheFixOfEachSetting) {
  const std::string text =
      R"({"synchronous_mode":"quorum","ignore_slots":[{"type":"physical","name":"a"}]})";
  EXPECT_THAT(check_keys({{"config", text}}),
              ElementsAre(HasSubstr("synchronous_mode=false"), HasSubstr("use_slots=false"),
                          HasSubstr("ignore_slots=")));
}

TEST(PatroniKeysTest, NamesEachPermanentLogicalSlot) {
  const std::string text = R"({"ignore_slots":[{"type":"physical"}],
      "postgresql":{"use_slots":false},
      "slots":{"cdc":{"database":"a","plugin":"pgoutput"},"it's":{"plugin":"a"},"backup":null}})";
  EXPECT_THAT(check_keys({{"config", text}}),
              ElementsAre(HasSubstr("{type: logical}]' --set 'slots.cdc=null'")));
}

TEST(PatroniKeysTest, NamesWhatKeepsAMemberOutOfAnElection) {
  const auto describe_member = [](const std::string& value, const std::string& name = "db2") {
    const Configuration configuration{.settings = {{kLeaderKeySetting, "/a/leader"}}};
    return describe_election_problem(
        parse_patroni_cluster(configuration, {{"/a/members/" + name, value}}), "db2");
  };
  EXPECT_EQ(describe_member(R"({"state":"running","tags":{"nofailover":false}})"), "");
  EXPECT_THAT(describe_member(R"({"state":"running"})", "db3"), HasSubstr("no member key"));
  EXPECT_THAT(describe_member(R"({"state":"starting"})"), HasSubstr("as running"));
  EXPECT_THAT(describe_member("["), HasSubstr("as running"));
  for (const std::string tag : {R"("nofailover":true)", R"("failover_priority":0)"}) {
    EXPECT_THAT(describe_member(R"({"state":"running","tags":{)" + tag + "}}"),
                HasSubstr("never elects"));
  }
}

TEST(PatroniKeysTest, TreatsMalformedSettingsAsDefaults) {
  for (const char* text : {"", "{", "[]", "3", R"({"postgresql":[1],"ignore_slots":"a"})"}) {
    EXPECT_EQ(check_keys({{"config", text}}).size(), 2) << text;
  }
}

TEST(PatroniKeysTest, TreatsDeeplyNestedSettingsAsMalformed) {
  for (const size_t depth : {30'000, 500'000}) {
    const std::string nested = std::string(depth, '[') + std::string(depth, ']');
    EXPECT_EQ(check_keys({{"config", R"({"ignore_slots":)" + nested + "}"}}).size(), 2);
  }
}

}  // namespace
}  // namespace walwitness::postgres
