#include "postgres_control/archive/archive_listing.h"

#include <gtest/gtest.h>

namespace walwitness::postgres {
namespace {

TEST(ArchiveListingTest, DerivesARestoreCommandFromAGuardedDestination) {
  EXPECT_EQ(derive_restore_command("test ! -f /mnt/wal/%f && cp %p /mnt/wal/%f"),
            "gzip -cdf < /mnt/wal/%f > %p");
  EXPECT_EQ(derive_restore_command(R"([ ! -e "/a b/%f.gz" ] && gzip <%p >"/a b/%f.gz")"),
            R"(gzip -cdf < "/a b/%f.gz" > %p)");
}

TEST(ArchiveListingTest, DerivesNoRestoreCommandFromAPathThatCanBeTemporary) {
  for (const char* command :
       {"", "cp %p /stage/%f", "test ! -f /stage/%f && cp %p /stage/%f && upload-all",
        "test ! -f /stage/%f && cp %p /stage/%f && upload /stage/%f",
        "test ! -f /a/%f && cp %p /b/%f", "test ! -f /$(id)/%f && cp %p /$(id)/%f"}) {
    EXPECT_EQ(derive_restore_command(command), "") << command;
  }
}

}  // namespace
}  // namespace walwitness::postgres
