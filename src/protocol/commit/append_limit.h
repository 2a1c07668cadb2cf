// Divides a node's memory for the appended values of one transaction among the homes of its shards.
#pragma once

#include <cstdint>
#include <span>

#include "model/topology.h"
#include "model/transaction.h"

namespace tideline {

// Returns the most MiB that the appends of `operations` may produce on the shards of each home, so that no
// node stores more than `max_stored_bytes` of them, or 0 if they need no limit. The pieces run concurrently,
// so each key counts with kMaxValueBytes. A rejection is final, so the result does not depend on the leaders.
uint32_t compute_home_append_mebibytes(std::span<const Operation> operations, const Topology& topology,
                                       uint64_t max_stored_bytes);

}  // namespace tideline
