// The transactions per second of a running cluster, by partition, shard and client.
#pragma once

#include <grpcpp/security/credentials.h>

#include <map>
#include <memory>
#include <string>
#include <utility>

#include "admin/cluster_status.h"

namespace tideline {

struct LoadRate {
  double transactions_per_second = 0;
  double writes_per_second = 0;
};

struct ClusterRates {
  LoadRate total;
  std::map<std::string, LoadRate> partitions;
  std::map<ShardId, LoadRate> shards;
  // By the certificate's name, which is empty without TLS, and the host.
  std::map<std::pair<std::string, std::string>, LoadRate> clients;
  // By node name: why the rates lack the node's clients.
  std::map<std::string, std::string> errors;
};

// Has the nodes of `status` sample their clients' transactions for `duration`. Throws if none does.
ClusterRates sample_cluster_rates(const ClusterStatus& status,
                                  const std::shared_ptr<grpc::ChannelCredentials>& credentials,
                                  Duration duration);

}  // namespace tideline
