#include "protocol/safety_fields.h"

#include <gtest/gtest.h>

namespace walwitness {
namespace {

using Settings = std::map<std::string, std::string>;

template <typename T>
void expect_encoding(const SafetyField<T>& field, const T& value, const char* key,
                     const char* text) {
  Configuration configuration;
  EXPECT_EQ(field.get_value(configuration), std::nullopt) << key;
  EXPECT_TRUE(field.set_value(configuration, value)) << key;
  EXPECT_FALSE(field.set_value(configuration, value)) << key;
  EXPECT_EQ(configuration.settings, (Settings{{key, text}}));
  EXPECT_EQ(configuration.settings, Settings{field.encode_value(value)});
  EXPECT_EQ(field.get_value(configuration), value) << key;
  EXPECT_TRUE(field.clear_value(configuration)) << key;
  EXPECT_FALSE(field.clear_value(configuration)) << key;
  EXPECT_FALSE(field.has_value(configuration)) << key;
}

TEST(SafetyFieldTest, KeepsTheEncodingOfRelease030) {
  expect_encoding(kOverrideTermField, Term{7}, "override_term", "7");
  expect_encoding(kAsynchronyField, Asynchrony::kObserved, "asynchronous_primary", "observed");
  expect_encoding(kAsynchronyField, Asynchrony::kDetaching, "asynchronous_primary", "detaching");
  expect_encoding(kLogGapEndField, Lsn{UINT64_MAX}, "log_gap_end_lsn", "18446744073709551615");
  expect_encoding(kArchivedLsnField, Lsn{}, "archived_lsn", "0");
  expect_encoding(kDataLossLsnField, Lsn{300}, "data_loss_lsn", "300");
  expect_encoding(kTimelineField, uint32_t{9}, "timeline", "9");
  expect_encoding(kDemotedPrimaryField, {"db-a", Incarnation{5}}, "demoted_primary", "db-a:5");
}

TEST(SafetyFieldTest, MalformedTextHasTheFallbackValue) {
  for (const char* text : {"", "12x", "-1", "db-a:", "99999999999999999999"}) {
    const Configuration configuration{.settings = {{"asynchronous_primary", text},
                                                   {"archived_lsn", text},
                                                   {"data_loss_lsn", text},
                                                   {"demoted_primary", text}}};
    EXPECT_EQ(kAsynchronyField.get_value(configuration), Asynchrony::kObserved) << text;
    EXPECT_EQ(kArchivedLsnField.get_value(configuration), Lsn{}) << text;
    EXPECT_EQ(kDataLossLsnField.get_value(configuration), kMaxLsn) << text;
    EXPECT_EQ(kDemotedPrimaryField.get_value(configuration), DemotedPrimary{}) << text;
  }
}

}  // namespace
}  // namespace walwitness
