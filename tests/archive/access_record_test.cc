#include "archive/maintenance/access_record.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/temporary_directory.h"

namespace tideline::archive {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class AccessRecordTest : public testing::Test {
 protected:
  AccessRecordTest() { write_access_record(archive, {.grants = {{"shop"}}, .revoked_serials = {"A1"}}); }

  TemporaryDirectory directory;
  Archive archive{{directory.get_path()}, "cluster", Topology{.shards = {{}}}};
};

TEST_F(AccessRecordTest, OutdatedClusterFileRemovesNoRevocationOrLastGrant) {
  write_access_record(archive, {.revoked_serials = {"B2"}});
  const AccessRules without_revocation{.grants = {{"shop"}}, .revoked_serials = {"B2"}};
  EXPECT_THAT([&] { check_restored_access(archive, without_revocation); },
              ThrowsMessage<std::runtime_error>(HasSubstr(R"(add "A1")")));
  const AccessRules without_grant{.revoked_serials = {"A1", "B2"}};
  EXPECT_THAT([&] { check_restored_access(archive, without_grant); },
              ThrowsMessage<std::runtime_error>(HasSubstr("had grants")));
}

TEST_F(AccessRecordTest, RestoreMayAllowEveryCertificateExplicitly) {
  AccessRules rules{.revoked_serials = {"A1"}};
  rules.allows_all_without_grants = true;
  EXPECT_NO_THROW(check_restored_access(archive, rules));
}

}  // namespace
}  // namespace tideline::archive
