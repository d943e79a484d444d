#include "protocol/identity.h"

#include <gtest/gtest.h>

#include "base/result_testing.h"

namespace walwitness {
namespace {

TEST(IdentityTest, RejectsMalformedCommonNames) {
  for (const char* name : {"", "operator", "operator:", "Operator:a", "etcd:a", "witness:a:b",
                           "database:a", "database::a", "database:a/b:c", "database:a:b:c"}) {
    EXPECT_EQ(get_error_code(parse_identity(name)), ErrorCode::kPermissionDenied) << name;
  }
  EXPECT_FALSE(parse_identity(std::string("operator:a\0b", 12)));
}

TEST(IdentityTest, GrantsEachRoleOnlyItsActions) {
  const struct {
    std::optional<std::string> common_name;
    bool may_control;
    bool may_read;
    bool may_open_session;
  } cases[] = {{std::nullopt, true, true, true},
               {"operator:x", true, true, true},
               {"controller:node", true, true, false},
               {"witness:node", false, true, false},
               {"monitor:node", false, false, false},
               {"database:stream:node", false, true, true},
               {"database:stream:other", false, true, false},
               {"database:other:node", false, false, false}};
  for (const auto& expected : cases) {
    SCOPED_TRACE(expected.common_name.value_or("no TLS"));
    const Identity identity = get_value(parse_identity(expected.common_name));
    EXPECT_EQ(authorize_control(identity).has_value(), expected.may_control);
    EXPECT_EQ(authorize_read(identity, "stream").has_value(), expected.may_read);
    EXPECT_EQ(authorize_session(identity, "stream", "node").has_value(), expected.may_open_session);
  }
}

}  // namespace
}  // namespace walwitness
