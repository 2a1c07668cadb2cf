// The scope of a request id (docs/applications/request-ids.md). It shares no code with the protocol's rows.
#pragma once

#include <string_view>
#include <utility>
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

// Returns the partitions in which `transaction` leaves its id only for sends without id_partition. They may
// include some that store it.
inline std::vector<std::string_view> list_shadow_partitions(Transaction transaction) {
  if (std::exchange(transaction.id_partition, {}).empty()) return {};
  return list_storing_partitions(transaction);
}

// Returns the partitions in which it looks for its id. The first is that of the first operation. The
// exception for payers with their own id_partition is left out, so in a history those must not share an id.
inline std::vector<std::string_view> list_checked_partitions(const Transaction& transaction) {
  std::vector<std::string_view> partitions;
  partitions.reserve(transaction.operations.size() + 1);
  for (const Operation& operation : transaction.operations) partitions.push_back(operation.partition);
  if (!transaction.id_partition.empty()) partitions.push_back(transaction.id_partition);
  return partitions;
}

}  // namespace tideline::checker
