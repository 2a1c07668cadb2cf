// Derives order constraints from the data that the steps of one partition observed.
//
// A value names its base (a put, a delete or the initial absence) and the adds or appends on top of it.
// Those precede the reader. Every other write of the key either precedes the base or follows the reader, so
// once one alternative is excluded, the other is a constraint. The rules repeat until nothing new follows.
#pragma once

#include <vector>

#include "checker/dependency_graph.h"
#include "checker/partition_history.h"
#include "checker/report.h"

namespace tideline::checker {

// Extends partition.predecessors, and appends each new constraint to `dependencies`. Returns false if it
// reported a violation or the constraints contain a cycle.
bool infer_order(PartitionHistory& partition, uint32_t partition_index, std::vector<Dependency>& dependencies,
                 Report& report);

}  // namespace tideline::checker
