// Signals, a blocked log and blocked reads in a real server process.
#include <grpcpp/grpcpp.h>
#include <sys/stat.h>

#include <csignal>

#include "base/file_descriptor.h"
#include "config/files.h"
#include "grpc/health/v1/health.grpc.pb.h"
#include "support/http_request.h"
#include "system/system_fixture.h"

namespace tideline {
namespace {

namespace fs = std::filesystem;

using testing::HasSubstr;
using NodeOperationTest = SystemTest;

bool is_serving(const NodeConfig& node, const std::string& service = "") {
  namespace health = grpc::health::v1;
  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  const auto stub = health::Health::NewStub(grpc::CreateCustomChannel(
      node.client.advertised.to_string(), grpc::InsecureChannelCredentials(), arguments));
  grpc::ClientContext context;
  context.set_deadline(std::chrono::system_clock::now() + kTimeout);
  context.set_wait_for_ready(true);
  health::HealthCheckRequest request;
  request.set_service(service);
  health::HealthCheckResponse response;
  const grpc::Status status = stub->Check(&context, request, &response);
  if (!status.ok()) throw std::runtime_error("Health.Check failed: " + status.error_message());
  return response.status() == health::HealthCheckResponse::SERVING;
}

std::string fetch_metrics(const NodeConfig& node) {
  return send_http_request(node.metrics->listen, "GET /metrics HTTP/1.0");
}

TEST_F(NodeOperationTest, SigtermWaitsUntilARestartedNodeHasCaughtUp) {
  start_cluster();
  const std::vector<NodeConfig>& nodes = cluster_->get_config().nodes;
  const auto begin_delayed_stop = [&](NodeId node) {
    wait_until("a shard needs the node", [&] { return !is_serving(nodes[node], "tideline.v1.SafeToStop"); });
    kill(cluster_->find_node_pid(node).value(), SIGTERM);
    wait_until("the node delays its stop",
               [&] { return read_log(node).find("stop delayed") != std::string::npos; });
    EXPECT_TRUE(is_serving(nodes[node]));
  };
  wait_until("oregon may stop", [&] { return is_serving(nodes[kOregon], "tideline.v1.SafeToStop"); });
  cluster_->stop_node(kFrankfurt);
  cluster_->isolate_nodes({kFrankfurt});
  cluster_->start_node(kFrankfurt);
  begin_delayed_stop(kOregon);
  EXPECT_FALSE(is_serving(nodes[kFrankfurt], "tideline.v1.CaughtUp"));
  EXPECT_THAT(execute_at(kVirginia, make_deposit("virginia/alice", 1)), is_committed());
  cluster_->heal_links();
  wait_for_exit(kOregon);
  EXPECT_THAT(read_log(kOregon), testing::Not(HasSubstr("stopping although")));
  wait_until("frankfurt has caught up",
             [&] { return is_serving(nodes[kFrankfurt], "tideline.v1.CaughtUp"); });

  begin_delayed_stop(kVirginia);
  kill(cluster_->find_node_pid(kVirginia).value(), SIGINT);
  wait_for_exit(kVirginia);
  EXPECT_THAT(read_log(kVirginia), HasSubstr("stopping although"));
  heal_cluster();
}

TEST_F(NodeOperationTest, OrdinarySignalsDoNotStopANode) {
  start_cluster();
  const pid_t pid = cluster_->find_node_pid(kVirginia).value();
  for (const int signal_number : {SIGPIPE, SIGXFSZ, SIGHUP, SIGUSR1, SIGUSR2, SIGALRM})
    kill(pid, signal_number);
  wait_until("the node reloads",
             [&] { return read_log(kVirginia).find("access reloaded") != std::string::npos; });
  for (const std::string name : {"USR1", "USR2", "ALRM"}) {
    wait_until("the node logs SIG" + name, [&] {
      return read_log(kVirginia).find("event=\"signal ignored\" signal=" + name) != std::string::npos;
    });
  }
  EXPECT_THAT(execute_at(kVirginia, make_deposit("virginia/alice", 1)), is_committed());
  EXPECT_EQ(cluster_->find_node_pid(kVirginia), pid);
}

TEST_F(NodeOperationTest, NodeLeadsAndStopsWhileItsLogIsAFullPipe) {
  start_cluster();
  cluster_->stop_node(kVirginia);
  const fs::path log_file = cluster_->get_log_file(kVirginia);
  fs::remove(log_file);
  ASSERT_EQ(mkfifo(log_file.c_str(), 0600), 0);
  const FileDescriptor pipe(log_file, O_RDWR | O_NONBLOCK);
  while (write(pipe.get_descriptor(), "\n", 1) == 1) continue;
  cluster_->start_node(kVirginia);
  // The node keeps the pipe open, and whatever reads the log gets a regular file.
  fs::remove(log_file);
  replace_file(log_file, "");

  heal_cluster();
  EXPECT_THAT(execute_at(kVirginia, make_deposit("virginia/alice", 1)), is_committed());
  kill(cluster_->find_node_pid(kVirginia).value(), SIGTERM);
  wait_for_exit(kVirginia);
  heal_cluster();
}

TEST_F(NodeOperationTest, LeaderWithBlockedTableReadsHandsOverAndReportsIt) {
  start_cluster();
  // The later rows move the first one to a table, and the restart empties the cache. The row is stamped,
  // because a node keeps its tables of balances in memory.
  write_bulk_data(kVirginia, "virginia/bulk", 8 * kMinLogRetentionBytes);
  const client::Row row =
      execute_at(kVirginia, client::Transaction().scan("virginia/bulk", {.limit = 1})).get_rows(0).at(0);
  cluster_->stop_node(kVirginia);
  heal_cluster();
  const NodeConfig& node = cluster_->get_config().nodes[kVirginia];
  ASSERT_TRUE(is_serving(node));

  inject_disk_fault(kVirginia, DiskFault::kBlockedTableReads);
  // Unlike a scan of the load, this read stays pending in virginia after the handover.
  EXPECT_TRUE(execute_at(kVirginia, client::Transaction().get("virginia/bulk", row.item)).get_value(0) ==
              row.value);
  wait_for_new_leader(find_shard("virginia/bulk"), kVirginia);
  wait_until("the health check of virginia fails", [&] { return !is_serving(node); });
  // The log may stall briefly too, and that cause takes precedence.
  wait_for_match(
      "the status reports the reads", [&] { return admin_->collect_status().list_problems(); },
      testing::IsSupersetOf({"node virginia-1 is not serving: it is impaired and leads no shard",
                             "node virginia-1 is impaired (reads stalled) on shards 0"}));
  wait_for_match(
      "the metrics report the reads", [&] { return fetch_metrics(node); },
      testing::AllOf(HasSubstr("\ntideline_impaired_replicas{cause=\"reads_stalled\"} 1\n"),
                     HasSubstr("\ntideline_outage{cause=\"impaired\"} 1\n"),
                     HasSubstr("\ntideline_is_serving 0\n")));
  wait_until("oregon serves", [&] { return is_serving(cluster_->get_config().nodes[kOregon]); });

  inject_disk_fault(kVirginia, DiskFault::kNone);
  heal_cluster();
  EXPECT_TRUE(is_serving(node));
}

}  // namespace
}  // namespace tideline
