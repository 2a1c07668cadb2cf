// The scope of a request id, as docs/api.md states it. It shares no code with the protocol's rows.
#pragma once

#include <string_view>
#include <vector>

#include "model/transaction.h"

namespace tideline::checker {

// Returns the partitions that store the id of the writing `transaction`, possibly with repetitions.
inline std::vector<std::string_view> list_storing_partitions(const Transaction& transaction) {
  std::vector<std::string_view> partitions{transaction.operations.front().partition};
  if (!transaction.id_partition.empty()) return {partitions.front(), transaction.id_partition};
  for (const Operation& operation : transaction.operations) {
    if (operation.is_write()) partitions.push_back(operation.partition);
  }
  return partitions;
}

// Returns the partitions in which it looks for its id. The first is that of the first operation.
inline std::vector<std::string_view> list_checked_partitions(const Transaction& transaction) {
  if (!transaction.id_partition.empty()) return list_storing_partitions(transaction);
  std::vector<std::string_view> partitions;
  partitions.reserve(transaction.operations.size());
  for (const Operation& operation : transaction.operations) partitions.push_back(operation.partition);
  return partitions;
}

}  // namespace tideline::checker
