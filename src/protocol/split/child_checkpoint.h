// The state with which the child of a split begins. It follows from the parent's log alone.
#pragma once

#include "ports/log.h"
#include "ports/shard_store.h"
#include "protocol/records/log_state.h"

namespace tideline {

// No log has this epoch, so a replica without the inherited rows needs a snapshot.
constexpr LogEnd kChildStart{1, 1};

// `parent` has a pending split.
Checkpoint make_child_checkpoint(const LogState& parent);

}  // namespace tideline
