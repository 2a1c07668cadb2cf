// Makes the failed reload of an archiver without a feed show in the nodes' status and metrics.
#pragma once

#include "archive/log/replica_client.h"
#include "archive/tasks.h"

namespace tideline::archive {

// Tells the nodes about the failure until it is destroyed. They forget it some seconds later.
class ReloadFailureAnnouncer {
 public:
  // The host's name and `spool_directory` identify the archiver.
  ReloadFailureAnnouncer(ReplicaClient& client, const std::filesystem::path& spool_directory);

 private:
  const std::string location_;
  TaskLoop loop_;
};

}  // namespace tideline::archive
