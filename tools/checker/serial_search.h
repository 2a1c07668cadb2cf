// Searches for an order of one partition's steps in which the serial model gives every result, passes every
// committed check and bound, and fails every rejected operation.
#pragma once

#include "checker/partition_history.h"
#include "checker/report.h"

namespace tideline::checker {

// The order must extend partition.predecessors. A search that reaches its state limit is counted as
// inconclusive in the statistics of `report`.
void check_serial_order(const PartitionHistory& partition, Report& report);

// Verifies that a stamped row which a scan missed sorts after the rows of its prefix that the scan returned.
void check_stamp_order(const PartitionHistory& partition, Report& report);

}  // namespace tideline::checker
