// Copies the epochs that an archive lacks from the replicas that still have them.
#pragma once

#include <stop_token>

#include "archive/format/archive.h"
#include "archive/log/replica_source.h"

namespace tideline::archive {

// Repairs the gaps after the shard's second newest base, and leaves those whose epochs are gone for good.
// Throws UnavailableError if the replicas do not tell. A stop makes it throw.
void repair_gaps(const ReplicaSource& source, Archive& archive, const std::stop_token& stop_token = {});

}  // namespace tideline::archive
