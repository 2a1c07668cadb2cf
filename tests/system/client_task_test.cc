// The node must be another process, because the threads of a gRPC server would also poll the client's socket.
#include "system/system_fixture.h"

namespace tideline {
namespace {

using ClientTaskTest = SystemTest;

TEST_F(ClientTaskTest, AnswersAreReadWhileATaskKeepsReschedulingItself) {
  // The load of start_cluster has clients of its own, which would poll too.
  const auto cluster =
      LocalCluster::start_temporary(chaos::apply_chaos_defaults({.program = TIDELINE_PROGRAM}));
  const ClusterConfig& config = cluster->get_config();
  std::function<void()> task;
  const auto client = chaos::create_client(config, {config.nodes[kVirginia].client.advertised.to_string()});
  client::Client& running_client = *client;
  task = [&] {
    running_client.schedule_task(std::chrono::steady_clock::now() + std::chrono::microseconds(10), task);
  };
  task();
  for (int count = 0; count < 30; ++count) {
    ASSERT_THAT(client->execute(make_deposit("virginia/alice", 1), {.timeout = kTimeout}), is_committed());
  }
}

}  // namespace
}  // namespace tideline
