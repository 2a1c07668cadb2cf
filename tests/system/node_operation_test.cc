// Signals, a blocked log and blocked reads in a real server process.
#include <sys/stat.h>

#include <csignal>

#include "base/file_descriptor.h"
#include "config/files.h"
#include "system/system_fixture.h"

namespace tideline {
namespace {

namespace fs = std::filesystem;

using NodeOperationTest = SystemTest;

TEST_F(NodeOperationTest, OrdinarySignalsDoNotStopANode) {
  start_cluster();
  const pid_t pid = cluster_->find_node_pid(kVirginia).value();
  for (const int signal_number : {SIGPIPE, SIGXFSZ, SIGHUP, SIGUSR1, SIGUSR2, SIGALRM})
    kill(pid, signal_number);
  for (const std::string name : {"HUP", "USR1", "USR2", "ALRM"}) {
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

}  // namespace
}  // namespace tideline
