#include "cluster/local_cluster.h"

#include <netinet/in.h>

#include <csignal>

#include "admin/admin_client.h"
#include "cluster/program_fixture.h"
#include "config/files.h"
#include "support/wait_until.h"

namespace tideline {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr Duration kTimeout = 120s;

FileDescriptor occupy_port(uint16_t port) {
  FileDescriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int reuses_address = 1;
  setsockopt(listener.get_descriptor(), SOL_SOCKET, SO_REUSEADDR, &reuses_address, sizeof(reuses_address));
  const sockaddr_in address = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  EXPECT_EQ(bind(listener.get_descriptor(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), 0);
  EXPECT_EQ(listen(listener.get_descriptor(), 1), 0);
  return listener;
}

class LocalClusterTest : public ProgramFixture {
 protected:
  std::unique_ptr<LocalCluster> start_cluster() const {
    return LocalCluster::start_in_directory(cluster_directory_, options_);
  }

  std::unique_ptr<LocalCluster> start_cluster_with_data() const {
    auto cluster = start_cluster();
    EXPECT_THAT(run_on_cluster({"put", "virginia/a", "name", "stored-value"}), is_success());
    return cluster;
  }

  void expect_data() const {
    EXPECT_THAT(run_on_cluster({"get", "virginia/a", "name"}), is_success("stored-value"));
  }

  LocalClusterOptions options_{
      .program = TIDELINE_PROGRAM, .shard_count = 5, .worker_threads = 1, .round_trip_scale = 0.1};
};

TEST_F(LocalClusterTest, KeepsDataAfterAllProcessesAreKilledAndAPortIsTaken) {
  const uint16_t old_port = start_cluster_with_data()->get_config().nodes[0].client.listen.port;
  LocalCluster::stop_directory(cluster_directory_, StopMode::kKill);
  const FileDescriptor listener = occupy_port(old_port);
  EXPECT_NE(start_cluster()->get_config().nodes[0].client.listen.port, old_port);
  expect_data();
}

TEST_F(LocalClusterTest, StartRepairsAPartlyRunningCluster) {
  const auto cluster = start_cluster_with_data();
  const auto untouched_pid = cluster->find_node_pid(4);
  cluster->kill_node(0, InFlightData::kDrop);
  cluster->pause_node(1);
  cluster->isolate_site(2);
  EXPECT_EQ(cluster->get_node_state(0), ProcessState::kStopped);
  EXPECT_EQ(cluster->get_node_state(1), ProcessState::kPaused);
  EXPECT_THAT([&] { cluster->wait_until_healthy(kTimeout); },
              ThrowsMessage<std::runtime_error>(HasSubstr("virginia-1 does not run")));
  EXPECT_EQ(start_cluster()->find_node_pid(4), untouched_pid);
  expect_data();
}

TEST_F(LocalClusterTest, RecoversFromEachDiskFault) {
  // The node fails four times, and the default probation would then last as long as kTimeout.
  options_.protocol.emplace().leader_probation = 1s;
  const auto cluster = start_cluster();
  const auto restart_node = [&] {
    cluster->start_node(0);
    cluster->wait_until_healthy(kTimeout);
    expect_data();
  };
  EXPECT_THAT([&] { cluster->restore_disk(0); },
              ThrowsMessage<std::runtime_error>(HasSubstr("no saved disk")));
  cluster->save_disk(0);
  start_cluster_with_data();
  cluster->restore_disk(0);
  restart_node();
  cluster->wipe_disk(0);
  for (const char* name : {"record", "data/record", "data/log/000000000002.log"})
    EXPECT_FALSE(fs::exists(cluster->get_config().nodes[0].data_directory / name));
  restart_node();
  EXPECT_TRUE(fs::exists(cluster->corrupt_file(0, /*seed=*/1)));
  restart_node();
}

TEST_F(LocalClusterTest, IsolatingASiteMovesItsLeadersUntilLinksHeal) {
  const auto cluster = start_cluster_with_data();
  const AdminClient admin(cluster->get_config());
  cluster->isolate_site(0);
  EXPECT_TRUE(wait_until([&] {
    const std::string leader = admin.collect_status().shards[0].leader;
    return leader == "oregon-1" || leader == "frankfurt-1";
  }));
  cluster->heal_links();
  cluster->wait_until_healthy(kTimeout);
  expect_data();
}

TEST_F(LocalClusterTest, SupportsTlsALeaderSiteAndAnIsolatedShard) {
  options_.use_tls = true;
  options_.leader_site = "tokyo";
  options_.isolated_shard = 2;
  const auto cluster = start_cluster_with_data();
  EXPECT_THAT(cluster->get_topology().shards[0].replicas, ElementsAre(3, 4, 1));
  EXPECT_THAT(cluster->get_topology().shards[2].replicas, ElementsAre(5, 6, 7));
  expect_data();
  const AdminClient plaintext_client(cluster->get_config().get_client_endpoints(0), "");
  EXPECT_FALSE(plaintext_client.collect_status().nodes[0].status);
}

TEST_F(LocalClusterTest, RefusesToChangeTheLayoutOrToRecreateLostConfiguration) {
  LocalCluster::stop_directory(start_cluster()->get_directory(), StopMode::kPlanned);
  options_.shard_count = 6;
  EXPECT_THAT([&] { start_cluster(); }, ThrowsMessage<ConfigError>(HasSubstr("is 5 and cannot change to 6")));
  fs::remove(cluster_directory_ / "cluster.toml");
  EXPECT_THAT([&] { start_cluster(); },
              ThrowsMessage<std::runtime_error>(HasSubstr("cluster.toml is missing")));
  EXPECT_FALSE(fs::is_empty(cluster_directory_ / "data/virginia-1"));
}

TEST_F(LocalClusterTest, RefusesAForeignDirectory) {
  fs::create_directory(cluster_directory_);
  replace_file(cluster_directory_ / "notes.txt", "text");
  EXPECT_THAT([&] { start_cluster(); }, ThrowsMessage<std::runtime_error>(HasSubstr("is not empty")));
  EXPECT_EQ(std::distance(fs::directory_iterator(cluster_directory_), {}), 1);
}

TEST_F(LocalClusterTest, IgnoresACopiedPidFile) {
  const fs::path pid_file = scratch_.get_path() / "sleep.pid";
  Process::start_exclusively(pid_file, {{"/bin/sleep", "600"}, "/"});
  std::vector<Process> processes;
  processes.push_back(Process::find_lock_holder(pid_file).value());
  fs::copy_file(pid_file, scratch_.get_path() / "copy.pid");
  EXPECT_FALSE(Process::find_lock_holder(scratch_.get_path() / "copy.pid"));
  terminate_processes(processes, SIGTERM, kTimeout);
  EXPECT_FALSE(Process::find_lock_holder(pid_file));
}

TEST_F(LocalClusterTest, PidFileIsCompleteWhenAStartReturns) {
  const fs::path pid_file = scratch_.get_path() / "sleep.pid";
  for (int start = 0; start < 20; ++start) {
    Process::start_exclusively(pid_file, {{"/bin/sleep", "600"}, "/"});
    const std::string content = read_file(pid_file);
    std::vector<Process> processes;
    processes.push_back(Process::find_lock_holder(pid_file).value());
    terminate_processes(processes, SIGTERM, kTimeout);
    ASSERT_EQ(content, std::to_string(processes[0].get_pid()) + "\n");
  }
}

TEST_F(LocalClusterTest, TemporaryClusterEndsWithItsObject) {
  auto cluster = LocalCluster::start_temporary(options_);
  const fs::path directory = cluster->get_directory();
  const Process node = Process::find_lock_holder(directory / "run/virginia-1.pid").value();
  cluster.reset();
  EXPECT_TRUE(node.wait_for_exit(0s));
  EXPECT_FALSE(fs::exists(directory));
}

TEST_F(LocalClusterTest, TemporaryClusterEndsWithItsKilledOwner) {
  // The owner is another program, because gRPC hangs in the child of a fork.
  const fs::path parent = scratch_.get_path() / "temporary";
  fs::create_directory(parent);
  const pid_t owner = spawn_command(
      {{"/usr/bin/env", "TMPDIR=" + parent.string(), options_.program, "demo", "--rate", "100"}, parent});
  fs::path directory;
  const bool has_started = wait_until([&] {
    for (const fs::path& entry : fs::directory_iterator(parent)) {
      if (Process::find_lock_holder(entry / "run/singapore-1.pid")) directory = entry;
    }
    return !directory.empty();
  });
  if (!has_started) kill(owner, SIGKILL);
  ASSERT_TRUE(has_started);
  const Process node = Process::find_lock_holder(directory / "run/virginia-1.pid").value();
  const Process emulator = Process::find_lock_holder(directory / "run/emulator.pid").value();
  kill(owner, SIGKILL);
  waitpid(owner, nullptr, 0);
  EXPECT_TRUE(node.wait_for_exit(kTimeout));
  EXPECT_TRUE(emulator.wait_for_exit(kTimeout));
  EXPECT_TRUE(wait_until([&] { return !fs::exists(directory); }));
}

}  // namespace
}  // namespace tideline
