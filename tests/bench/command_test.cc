// Runs the tideline program as a user would.
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <future>

#include "bench/connection.h"
#include "bench/generator/generator_process.h"
#include "bench/output_file.h"
#include "bench/report/summary.h"
#include "bench/test_support.h"
#include "cluster/process.h"
#include "config/files.h"

namespace tideline::bench {
namespace {

using testing::HasSubstr;

constexpr char kSmallRun[] = "--accounts 2000 --rate 500 --warm-up 0.5";
constexpr char kSmallCluster[] = "--shards 20 --round-trip-scale 0.2";

struct Execution {
  bool has_succeeded = false;
  std::string output;
};

Execution run_program(const std::string& arguments) {
  const MemoryFile log_file;
  Command command{absl::StrSplit(arguments, ' '), "/", log_file.get_path()};
  command.arguments.insert(command.arguments.begin(), TIDELINE_PROGRAM);
  const bool has_succeeded = run_command(command);
  return {has_succeeded, read_file(log_file.get_path())};
}

std::string run_successfully(const std::string& arguments) {
  const Execution execution = run_program(arguments);
  if (!execution.has_succeeded) throw std::runtime_error(arguments + "\n" + execution.output);
  return execution.output;
}

Json run_for_json(const std::string& arguments) {
  const MemoryFile json_file;
  run_successfully(arguments + " --json " + json_file.get_path().string());
  return Json::parse(read_file(json_file.get_path()));
}

std::unique_ptr<LocalCluster> start_cluster() {
  return LocalCluster::start_temporary(
      {.program = TIDELINE_PROGRAM, .shard_count = 10, .round_trip_scale = 0.1});
}

void expect_audited_result(const Json& summary) {
  const Json& counts = summary.at("counts");
  EXPECT_EQ(summary.at("audit_passed"), true);
  EXPECT_GT(counts["commits"], 0);
  EXPECT_GT(summary["audit"]["history_entries"], 0);
  int ended_count = 0;
  for (const char* name : {"commits", "rejections", "reads", "abandoned", "unknown_outcomes", "dropped"})
    ended_count += counts[name].get<int>();
  EXPECT_EQ(counts["arrivals"], ended_count);
}

TEST(BenchCommand, MistakesAreRefusedBeforeAClusterStarts) {
  const std::map<std::string, std::string> mistakes = {
      {"bench", "WORKLOAD"},
      {"bench paymnts", "payments"},
      {"bench payments --rate 0", "--rate"},
      {"bench payments --duration nan", "--duration"},
      {"bench payments --accounts 3", "at least 10"},
      {"bench reports --accounts 30", "raise --accounts"},
      {"bench payments --skip-load", "--dir"},
      {"bench payments --fault-merchant", "--fault"},
      {"bench payments --fault slow-shard --fault-shard 64", "0 to 63"},
      {"bench payments --fault site-loss --fault-site mars", "mars"},
      {"bench payments --fault overload --fault-site tokyo", "node-crash"},
      {"bench payments --fault cold-start --warm-up 1", "--warm-up 0"},
      {"bench transfers --fault slow-shard --fault-merchant", "has none"},
      {"bench payments --dir absent --shards 8", "excludes"},
      {"bench payments --json /absent/result.json", "/absent/result.json"},
      {"bench /dev/null", "/dev/null:1: classes"},
      {"bench operations --filter no-such-case", "no case has"},
      {"bench plot /dev/null --output /dev/null", "is not a result"},
  };
  for (const auto& [arguments, cause] : mistakes) {
    const Execution execution = run_program(arguments);
    EXPECT_FALSE(execution.has_succeeded) << arguments;
    EXPECT_THAT(execution.output, testing::AllOf(HasSubstr(cause), testing::Not(HasSubstr("Starting"))))
        << arguments;
  }
}

TEST(BenchCommand, EveryWorkloadPassesItsAuditOnOneCluster) {
  const auto cluster = start_cluster();
  const std::string options =
      fmt::format("{} --duration 1 --seed 5 --dir {}", kSmallRun, cluster->get_directory().string());
  EXPECT_THAT(run_program("bench payments --skip-load " + options).output, HasSubstr("is not loaded"));
  for (const char* workload :
       {"interactive", "payments", "payments --skip-load", "transfers --request-ids random",
        "merchant --skip-load", "chain", "fees --generators-per-site 2", "zipf", "opaque", "reports",
        "hot-pair", "limits", "limits --skip-load", "local-reads", "zipf-local-reads --skip-load"}) {
    SCOPED_TRACE(workload);
    expect_audited_result(run_for_json(fmt::format("bench {} {}", workload, options)));
  }
}

// A cluster in which a user has a balance of 7 in one of the benchmark's partitions.
class LiveCluster : public testing::Test {
 protected:
  static constexpr char kPartition[] = "virginia/~400";

  void SetUp() override {
    ASSERT_TRUE(client.execute(client::Transaction().put_integer(kPartition, "balance", 7)).is_committed());
  }

  std::vector<client::Row> scan_partition(std::string_view partition) {
    return client.execute(client::Transaction().scan(partition, {.limit = 100})).get_rows(0);
  }

  void expect_refusal(const std::string& arguments, const std::string& cause) {
    const Execution execution = run_program(arguments + target);
    EXPECT_FALSE(execution.has_succeeded) << arguments;
    EXPECT_THAT(execution.output, testing::AllOf(HasSubstr(cause), HasSubstr("--overwrite-accounts")));
    expect_unchanged_account();
  }

  void expect_unchanged_account() {
    EXPECT_THAT(scan_partition(kPartition),
                testing::ElementsAre(client::Row{"balance", client::Value::make_integer(7)}));
  }

  std::unique_ptr<LocalCluster> cluster = start_cluster();
  std::string target = " --dir " + cluster->get_directory().string();
  client::Client client{make_client_options(cluster->get_config(), kVirginia, 0)};
};

TEST_F(LiveCluster, NoCommandChangesAUsersAccount) {
  const std::string run = fmt::format("payments {} --duration 1", kSmallRun);
  expect_refusal("bench " + run, kPartition);
  expect_refusal("bench load interactive --accounts 2000", kPartition);
  EXPECT_THAT(scan_partition("oregon/~1"), testing::IsEmpty());

  // Earlier loads of fewer accounts and of another slice do not cover kPartition, whose id is 2000.
  run_successfully("bench load payments --accounts 1000" + target);
  run_successfully("bench load payments --accounts 2000 --slice 1/2" + target);
  expect_refusal("bench load payments --accounts 2000 --slice 0/2", kPartition);
  expect_refusal("bench --skip-load " + run, "is not loaded");
  expect_refusal(fmt::format("bench generate {} --seed 1 --start-time {} --site virginia --output /dev/null",
                             run, to_seconds(read_wall_clock())),
                 "is not loaded");

  run_successfully("bench operations --filter transfer --duration 0.01 --lanes 2" + target);
  run_successfully("chaos --duration 1 --rate 100 --config " +
                   LocalCluster::find_config_file(cluster->get_directory()).string());
  expect_unchanged_account();
}

TEST_F(LiveCluster, TheOverwriteFlagIsNeededOnce) {
  run_successfully("bench load payments --accounts 2000 --overwrite-accounts" + target);
  EXPECT_EQ(scan_partition(kPartition).at(0).value.integer, 1'000'000'000);
  expect_audited_result(run_for_json(fmt::format("bench payments {} --duration 1{}", kSmallRun, target)));
}

TEST(BenchCommand, TheManualsWorkloadFileRuns) {
  const std::string manual = read_file(TIDELINE_SOURCE_DIRECTORY "/docs/performance/benchmarks.md");
  const size_t start = manual.find('\n', manual.find("```toml"));
  const MemoryFile workload_file;
  write_file(workload_file.get_path(), manual.substr(start, manual.find("```", start) - start));
  const Json summary = run_for_json(fmt::format("bench {} {} {} --duration 1",
                                                workload_file.get_path().string(), kSmallRun, kSmallCluster));
  expect_audited_result(summary);
  EXPECT_GT(summary["counts"]["rejections"], 0);
}

TEST(BenchCommand, ARunEndsWithAFlushOfTheWriteBuffers) {
  const auto cluster = start_cluster();
  const Json summary = run_for_json(
      fmt::format("bench transfers {} --duration 1 --dir {}", kSmallRun, cluster->get_directory().string()));
  // A run of this size fills no write buffer.
  for (const NodeConfig& node : cluster->get_config().nodes) {
    EXPECT_TRUE(std::ranges::any_of(std::filesystem::recursive_directory_iterator(node.data_directory),
                                    [](const auto& entry) { return entry.path().extension() == ".sst"; }))
        << node.name;
  }
  // Both are null or 0 where the kernel counts no written bytes, as on tmpfs.
  EXPECT_GE(summary.at("bytes_written_per_transaction_with_final_flush"),
            summary.at("bytes_written_per_transaction"));
}

TEST(BenchCommand, UnknownOutcomesAreResolvedBeforeTheAudit) {
  for (const char* workload : {"payments", "interactive"}) {
    // The floor between distant sites exceeds this timeout.
    const Json summary =
        run_for_json(fmt::format("bench {} {} --shards 10 --duration 1 --timeout 0.15", workload, kSmallRun));
    EXPECT_EQ(summary["audit_passed"], true);
    EXPECT_GT(summary["counts"]["unknown_outcomes"], 0) << workload;
    EXPECT_EQ(summary["excess_ms"]["p999"], "infinite");
  }
}

class BenchFault : public testing::TestWithParam<const char*> {};

TEST_P(BenchFault, PassesItsAuditAndReportsTheFault) {
  const Json summary = run_for_json(
      fmt::format("bench payments {} {} --duration 5 --fault {}", kSmallRun, kSmallCluster, GetParam()));
  expect_audited_result(summary);
  EXPECT_EQ(summary["fault"]["name"], GetParam());
  EXPECT_GT(get_figure(summary["recovery_ms"]), GetParam() == std::string("slow-shard") ? 1000 : 0);
  EXPECT_GE(summary["rollback_count"], summary["others"]["rollback_count"]);
  EXPECT_FALSE(summary["others"]["excess_ms"]["p99"].is_null());
}

INSTANTIATE_TEST_SUITE_P(AllFaults, BenchFault,
                         testing::Values("slow-shard", "leader-crash", "leader-cutoff", "site-loss",
                                         "packet-loss", "overload", "site-rejoin", "node-crash", "node-flap",
                                         "node-starved", "reboot-beside-outage"));

TEST(BenchCommand, SpreadsItsRequestsOverManyConnections) {
  const Json summary = run_for_json(
      fmt::format("bench payments {} {} --duration 1 --generators-per-site 2 --connections-per-site 21",
                  kSmallRun, kSmallCluster));
  expect_audited_result(summary);
  EXPECT_EQ(summary["connection_count"], 5 * 21);
}

TEST(BenchCommand, AnIsolatedSitesClientsKeepSendingAndWait) {
  const Json summary = run_for_json(fmt::format(
      "bench transfers {} {} --duration 6 --fault site-rejoin --fault-site tokyo --fault-duration 4",
      kSmallRun, kSmallCluster));
  expect_audited_result(summary);
  // The site has a fifth of the 3,000 arrivals. Two thirds of them wait for the fault's end.
  const Json& site = summary["client_sites"]["tokyo"];
  EXPECT_GT(site["counts"]["arrivals"], 450);
  EXPECT_GT(get_figure(site["confirmation_ms"]["max"]), 3500);
}

TEST(BenchCommand, AColdStartRestartsEveryNodeBeforeTheFirstArrival) {
  const auto cluster = start_cluster();
  const std::optional<pid_t> initial_pid = cluster->find_node_pid(4);
  const Json summary =
      run_for_json("bench payments --accounts 2000 --rate 500 --duration 2 --fault cold-start --dir " +
                   cluster->get_directory().string());
  expect_audited_result(summary);
  EXPECT_NE(cluster->find_node_pid(4), initial_pid);
  EXPECT_EQ(summary["warm_up_s"], 0);
  EXPECT_EQ(summary["fault"]["start_s"], 0);
  EXPECT_GT(summary["fault"]["restart_s"], 0);
}

TEST(BenchCommand, SplitStepsAuditAndMergeSeveralRuns) {
  const auto cluster = start_cluster();
  const std::string directory = cluster->get_directory();
  const std::string config = "--config " + LocalCluster::find_config_file(directory).string();
  for (const int slice : {0, 1})
    run_successfully(fmt::format("bench load payments --accounts 2000 --slice {}/2 {}", slice, config));
  const auto generate_load = [&](const std::string& run_name) {
    const double start_time = to_seconds(read_wall_clock()) + 1;
    std::vector<std::string> files;
    std::vector<std::future<std::string>> generators;
    for (const SiteConfig& site : cluster->get_config().sites) {
      files.push_back(fmt::format("{}/{}-{}", directory, run_name, site.name));
      generators.push_back(std::async(
          std::launch::async, run_successfully,
          fmt::format(
              "bench generate payments {} {} --duration 1 --seed 1 --start-time {} --site {} --output {}",
              config, kSmallRun, start_time, site.name, files.back())));
    }
    for (auto& generator : generators) generator.get();
    return fmt::format("{}", fmt::join(files, " "));
  };
  const std::string first_files = generate_load("first");
  expect_audited_result(run_for_json(fmt::format("bench merge {} {}", config, first_files)));

  const std::string second_files = generate_load("second");
  const Execution without_earlier = run_program(fmt::format("bench merge {} {}", config, second_files));
  EXPECT_FALSE(without_earlier.has_succeeded);
  EXPECT_THAT(without_earlier.output, HasSubstr("FAILED"));
  for (const int slice : {0, 1}) {
    run_successfully(fmt::format("bench audit {} {} --earlier {} --slice {}/2 --output {}/audit{}", config,
                                 second_files, first_files, slice, directory, slice));
  }
  const std::string merge =
      fmt::format("bench merge {} {} --audits {}/audit0", config, second_files, directory);
  EXPECT_THAT(run_program(merge).output, HasSubstr("2 different slices"));
  run_successfully(
      fmt::format("{0} {1}/audit1 --json {1}/result.json --report {1}/report.html", merge, directory));
  EXPECT_THAT(read_file(directory + "/report.html"), HasSubstr("<svg"));
  run_successfully(fmt::format(
      "bench plot {0}/result.json {0}/result.json --title A&B --title C --output {0}/plot.svg", directory));
  EXPECT_THAT(read_file(directory + "/plot.svg"), HasSubstr("A&amp;B"));
}

TEST(BenchCommand, EveryOperationCommitsThroughBothCallsWithTls) {
  const Json table =
      run_for_json("bench operations --duration 0.01 --lanes 2 --shards 10 --round-trip-scale 0.05 --tls");
  EXPECT_GT(table["cases"].size(), 50);
  for (const Json& row : table["cases"]) {
    EXPECT_EQ(row["failure_count"], 0) << row;
    EXPECT_GT(row["confirmed_per_second"], 0) << row;
  }
}

// These lanes queue more work than a node with one worker admits.
TEST(BenchCommand, RefusedOperationsAreResent) {
  const Json table = run_for_json(
      "bench operations --filter 5000 --duration 0.2 --shards 5 --workers 1 --round-trip-scale 0.05");
  ASSERT_EQ(table["cases"].size(), 2);
  for (const Json& row : table["cases"]) EXPECT_EQ(row["failure_count"], 0) << row;
}

TEST(DemoCommand, RunsAndAudits) {
  EXPECT_THAT(run_successfully("demo --duration 1 --rate 500"), HasSubstr("Audit        passed"));
}

}  // namespace
}  // namespace tideline::bench
