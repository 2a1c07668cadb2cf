#pragma once

#include <optional>
#include <span>

#include "model/transaction.h"
#include "protocol/commit/context.h"

namespace tideline {

// Returns the lagging shard at which a transaction with `operations` should start, if there is one.
//
// A transaction with three or more shards takes their locks in parallel, so it would hold those of the others
// while it waits for the long locks of a lagging shard. Only its origin runs first, and waits without locks.
// A transaction that only writes there keeps its origin, which can answer provisionally.
std::optional<ShardId> find_lagging_origin(const CommitContext& context,
                                           std::span<const Operation> operations);

}  // namespace tideline
