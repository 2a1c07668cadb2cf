// The scope of a request id (docs/applications/request-ids.md). It shares no code with the protocol's rows.
#pragma once

#include <string_view>
#include <vector>

#include "model/transaction.h"

namespace tideline::checker {

// Returns the partitions that store the id of the writing `transaction`, possibly with repetitions.
inline std::vector<std::string_view> list_storing_partitions(const Transaction& transaction) {
  if (transaction.id_scope == IdScope::kPartition) return {transaction.id_partition};
  std::vector<std::string_view> partitions{transaction.operations.front().partition};
  if (!transaction.id_partition.empty()) partitions.push_back(transaction.id_partition);
  for (const Operation& operation : transaction.operations) {
    if (operation.is_write()) partitions.push_back(operation.partition);
  }
  return partitions;
}

// Returns those in which a look-up finds it.
inline std::vector<std::string_view> list_look_up_partitions(const Transaction& transaction) {
  if (transaction.id_scope == IdScope::kGlobal && !transaction.id_partition.empty())
    return {transaction.operations.front().partition, transaction.id_partition};
  return list_storing_partitions(transaction);
}

// True if `transaction` passes over its id in `partition`, where a request with `stored_scope` has stored it.
inline bool ignores_stored_id(const Transaction& transaction, std::string_view partition,
                              IdScope stored_scope) {
  return transaction.id_scope == IdScope::kPartition && stored_scope == IdScope::kPartition &&
         partition != transaction.id_partition;
}

// Returns the partitions in which it looks for its id. The first is that of the first operation.
inline std::vector<std::string_view> list_checked_partitions(const Transaction& transaction) {
  std::vector<std::string_view> partitions;
  partitions.reserve(transaction.operations.size() + 1);
  for (const Operation& operation : transaction.operations) partitions.push_back(operation.partition);
  if (!transaction.id_partition.empty()) partitions.push_back(transaction.id_partition);
  return partitions;
}

}  // namespace tideline::checker
