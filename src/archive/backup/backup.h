// One backup of a running cluster.
#pragma once

#include "archive/format/archive.h"
#include "archive/log/replica_client.h"

namespace tideline::archive {

// Adds a base of every shard to `archive`, and the log since its last object if the replicas still have that.
// Returns a restorable clock that covers every transaction that was confirmed before the call. It follows
// moves and splits. Fails if a shard makes no progress for `timeout`.
uint64_t back_up_cluster(ReplicaClient& client, Archive& archive, Duration timeout);

}  // namespace tideline::archive
