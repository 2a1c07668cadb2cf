#include <nlohmann/json.hpp>

#include "cluster/program_fixture.h"

namespace tideline {
namespace {

class CommandsTest : public ProgramFixture {
 protected:
  void start_cluster() const {
    ASSERT_THAT(
        run_on_cluster({"cluster", "up", "--shards", "5", "--workers", "1", "--round-trip-scale", "0.1"}),
        is_success("5 shards serve"));
  }

  nlohmann::json get_status() const {
    const std::string output = run_on_cluster({"status", "--json"});
    return nlohmann::json::parse(output.substr(output.find('{')));
  }
};

TEST_F(CommandsTest, NamesTheCauseOfBadInput) {
  EXPECT_THAT(run_program({"--version"}), is_success("tideline "));
  EXPECT_THAT(run_program({"stauts"}), is_failure(R"(unknown command "stauts"; did you mean "status"?)"));
  EXPECT_THAT(run_program({"cluster"}), is_failure("expected a command (up, down, add-node, fault)"));
  EXPECT_THAT(run_on_cluster({"cluster", "fault", "kil", "tokyo"}), is_failure(R"(did you mean "kill"?)"));
  EXPECT_THAT(run_program({"status"}), is_failure("pass --dir, --config or --endpoint"));
  EXPECT_THAT(run_program({"status", "--endpoint", "host"}), is_failure("expected HOST:PORT"));
  EXPECT_THAT(run_program({"server", "--config", "absent.toml", "--node", "a"}),
              is_failure("cannot read absent.toml"));
  EXPECT_THAT(run_on_cluster({"status", "--verbose"}), is_failure("--verbose"));
  EXPECT_THAT(run_on_cluster({"cluster", "down"}), is_failure("holds no local cluster"));
  EXPECT_THAT(run_on_cluster({"cluster", "up", "--shards", "0"}), is_failure("the shard count is 0"));
  EXPECT_THAT(run_on_cluster({"cluster", "up", "--memory", "much"}), is_failure("expected a byte count"));
  EXPECT_THAT(run_on_cluster({"cluster", "up", "--leader-site", "tokio"}),
              is_failure(R"(did you mean "tokyo")"));
  EXPECT_THAT(run_on_cluster({"cluster", "up", "--epoch-interval", "1h"}), is_failure("epoch_interval"));
  EXPECT_THAT(run_program({"get", "a"}), testing::StartsWith("exit 1: tideline: ITEM is required"));
  EXPECT_FALSE(std::filesystem::exists(cluster_directory_));
}

TEST_F(CommandsTest, ReadsNumbersAsDecimalAndRefusesNan) {
  EXPECT_THAT(run_on_cluster({"cluster", "up", "--shards", "05000"}), is_failure("the shard count is 5000"));
  EXPECT_THAT(run_on_cluster({"cluster", "fault", "corrupt-file", "all", "--seed", "-1"}),
              is_failure("--seed"));
  EXPECT_THAT(run_on_cluster({"cluster", "fault", "degrade", "all", "--loss", "nan"}), is_failure("--loss"));
  EXPECT_THAT(run_on_cluster({"get", "a", "b", "--timeout", "nan"}), is_failure("--timeout"));
}

TEST_F(CommandsTest, InitRefusesAnInitializedDirectory) {
  replace_file(scratch_.get_path() / "sample.toml",
               run_program({"sample-config"}).substr(std::strlen("exit 0: ")));
  const std::vector<std::string> init = {"init",    "--config",   "sample.toml", "--node",
                                         "tokyo-1", "--data-dir", "data"};
  EXPECT_THAT(run_program(init), is_success("initialized tokyo-1"));
  EXPECT_THAT(run_program(init), is_failure("not empty"));
}

TEST_F(CommandsTest, MovesALeaderAndComparesReplicas) {
  start_cluster();
  EXPECT_THAT(run_on_cluster({"put", "virginia/a", "name", "value"}), is_success());
  EXPECT_THAT(run_on_cluster({"move-leader", "0", "frankfurt-1"}), is_success());
  EXPECT_EQ(get_status()["shards"][0]["leader"], "frankfurt-1");
  EXPECT_THAT(run_on_cluster({"move-leader", "0", "tokyo-1"}), is_failure("replica"));
  EXPECT_THAT(run_on_cluster({"move-leader", "5", "tokyo-1"}), is_failure("shard 5 does not exist"));
  EXPECT_THAT(run_on_cluster({"compare-replicas"}), is_success("5 of 5 shards have equal replicas"));
  EXPECT_THAT(run_on_cluster({"compare-replicas", "0"}), is_success("1 of 1 shards have equal replicas"));
}

TEST_F(CommandsTest, IdentitySelectsTheCertificate) {
  ASSERT_THAT(run_on_cluster(
                  {"cluster", "up", "--shards", "5", "--workers", "1", "--round-trip-scale", "0.1", "--tls"}),
              is_success());
  const std::filesystem::path tls_directory = std::filesystem::path(cluster_directory_) / "tls";
  ASSERT_THAT(
      run_program({"certificates", "--tls-dir", tls_directory, "--admin", "oncall", "--client", "shop"}),
      is_success());
  const std::string endpoint = get_status()["nodes"][0]["address"];
  ASSERT_TRUE(std::filesystem::remove(tls_directory / "client-client.crt"));
  EXPECT_THAT(run_on_cluster({"put", "a", "b", "c", "--timeout", "120"}), is_success());
  ASSERT_TRUE(std::filesystem::remove(tls_directory / "admin-admin.crt"));
  EXPECT_THAT(run_on_cluster({"get", "a", "b"}), is_failure("client-client."));
  EXPECT_THAT(run_on_cluster({"status"}), is_failure("admin-admin.crt"));
  EXPECT_THAT(run_on_cluster({"status", "--wait", "120s", "--identity", "oncall"}), is_success());
  EXPECT_THAT(run_on_cluster({"status", "--identity", "shop"}), is_failure("admin-shop.crt"));
  for (const char* name : {"shop", "oncall"})
    EXPECT_THAT(run_on_cluster({"put", "a", "b", "c", "--timeout", "120", "--identity", name}), is_success());
  EXPECT_THAT(run_on_cluster({"get", "a", "b", "--identity", "other"}), is_failure("client-other."));
  EXPECT_THAT(run_program({"get", "a", "b", "--endpoint", endpoint, "--identity", "shop"}),
              is_failure("--identity requires --tls-dir"));
}

TEST_F(CommandsTest, StatusFollowsFaults) {
  start_cluster();
  EXPECT_THAT(run_on_cluster({"cluster", "fault", "stop", "tokyo"}), is_success());
  EXPECT_THAT(run_on_cluster({"status"}), is_failure("node tokyo-1 is unreachable"));
  EXPECT_THAT(run_on_cluster({"cluster", "fault", "start", "tokyo-1"}), is_success());
  EXPECT_THAT(run_on_cluster({"status", "--wait", "120s"}), is_success("healthy: 5 of 5"));
  const std::string endpoint = get_status()["nodes"][0]["address"];
  EXPECT_THAT(run_program({"status", "--endpoint", endpoint, "--wait", "120s"}), is_success("virginia-1"));
  EXPECT_THAT(run_on_cluster({"cluster", "down"}), is_success());
  EXPECT_EQ(get_status()["nodes"][0]["state"], "unreachable");
  EXPECT_THAT(run_on_cluster({"status", "--json", "--wait", "100ms"}),
              testing::AllOf(testing::StartsWith("exit 1: {"), testing::HasSubstr(R"("unreachable")")));
  EXPECT_THAT(run_on_cluster({"status"}), is_failure("unknown: no node answered"));
  EXPECT_THAT(run_on_cluster({"status"}), testing::Not(testing::HasSubstr("has no leader")));
  EXPECT_THAT(run_on_cluster({"get", "a", "b", "--timeout", "0.2"}),
              testing::HasSubstr("check that the cluster runs"));
}

}  // namespace
}  // namespace tideline
