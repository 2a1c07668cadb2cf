#include <gmock/gmock.h>

#include "config/cluster_config.h"
#include "config/sample_config.h"

namespace tideline {
namespace {

ClusterConfig parse_rules(const std::string& keys, const std::string& tables = "") {
  return parse_cluster_config(keys + "\n" + format_sample_config("test") + tables, "cluster.toml");
}

auto throws_error(const std::string& text) {
  return testing::ThrowsMessage<ConfigError>(testing::HasSubstr(text));
}

TEST(AccessRulesTest, ReadsAndWritesAllRules) {
  const ClusterConfig config = parse_rules("require_site_prefix = true\nrevoked_serials = ['00:0a:1b', 'F0']",
                                           "[[clients]]\nname = 'shop'\nread = ['', 'é/']\n");
  const AccessRules expected{{{"shop", {"", "é/"}, {}}}, {"A1B", "F0"}, true};
  EXPECT_EQ(config.access, expected);
  EXPECT_EQ(parse_cluster_config(format_cluster_config(config), "cluster.toml").access, expected);
  EXPECT_EQ(parse_rules("").access, AccessRules());
}

TEST(AccessRulesTest, ReadsAndWritesAllowAllWithoutGrants) {
  const ClusterConfig config = parse_rules("allow_all_without_grants = true");
  EXPECT_EQ(config.access, AccessRules{.allows_all_without_grants = true});
  EXPECT_EQ(parse_cluster_config(format_cluster_config(config), "cluster.toml").access, config.access);
}

TEST(AccessRulesTest, ReadsTheIssuerOfASerialNumber) {
  EXPECT_THAT(parse_rules("revoked_serials = ['0a:1b/01f0']").access.revoked_serials,
              testing::ElementsAre("A1B/1F0"));
  EXPECT_THAT([] { parse_rules("revoked_serials = ['CN=ca/1B']"); }, throws_error("key id of an issuer"));
  EXPECT_THAT([] { parse_rules("revoked_serials = ['1B/']"); }, throws_error("is not a serial number"));
}

TEST(AccessRulesTest, NamesEachMistake) {
  const std::string shop = "[[clients]]\nname = 'shop'\n";
  EXPECT_THAT([] { parse_rules("revoked_serials = ['serial=1B']"); }, throws_error("is not a serial number"));
  EXPECT_THAT([&] { parse_rules("", shop + shop); }, throws_error("duplicate name \"shop\""));
  EXPECT_THAT([&] { parse_rules("", shop + "read = ['tokyo/*']"); }, throws_error("is a pattern"));
  EXPECT_THAT([&] { parse_rules("", shop + "reads = ['']"); }, throws_error("reads"));
}

}  // namespace
}  // namespace tideline
