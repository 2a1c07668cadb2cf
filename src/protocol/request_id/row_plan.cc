#include "protocol/request_id/row_plan.h"

#include <algorithm>

#include "protocol/planted_bug.h"

namespace tideline {

RowPlan merge_planned_rows(const ShardRequestId& request, RowPlan& operation_rows) {
  RowPlan rows;
  const auto add_row = [&](const PlannedRow& row) {
    if (!row.partition.empty() && (rows.empty() || rows.back().partition != row.partition))
      rows.push_back(row);
  };
  if (!is_planted(PlantedBug::ignore_id_partition)) add_row({request.id_partition, RowRole::kIdPartition});
  add_row({request.first_partition, RowRole::kFirstPartition});
  if (is_planted(PlantedBug::ignore_written_partitions)) return rows;
  if (operation_rows.size() > 1) std::ranges::sort(operation_rows);
  for (const PlannedRow& row : operation_rows) {
    if (row.role != RowRole::kReadPartition || !is_planted(PlantedBug::ignore_read_partitions)) add_row(row);
  }
  return rows;
}

}  // namespace tideline
