// The anchor of a transaction. Its row of the request id and that of the first operation's partition always
// have the digest and the results. It does not depend on the order of the operations, on checks or on reads.
#pragma once

#include <string_view>

#include "model/transaction.h"

namespace tideline {

inline bool is_debit(const Operation& operation) {
  return operation.kind == OperationKind::kAdd && operation.amount < 0;
}

class AnchorFinder {
 public:
  void add_operation(const Operation& operation) {
    if (!operation.is_write()) return;
    const bool debits = is_debit(operation);
    if (anchor_.empty() || debits > has_debit_ || (debits == has_debit_ && operation.partition < anchor_)) {
      anchor_ = operation.partition;
      has_debit_ = debits;
    }
  }
  // Returns the lowest partition with an add of a negative amount, or else the lowest written one. It is
  // empty if no operation writes.
  std::string_view get_anchor() const { return anchor_; }

 private:
  std::string_view anchor_;
  bool has_debit_ = false;
};

// Returns Transaction::id_partition if that is set.
inline std::string_view find_anchor_partition(const Transaction& transaction) {
  if (!transaction.id_partition.empty()) return transaction.id_partition;
  AnchorFinder finder;
  for (const Operation& operation : transaction.operations) finder.add_operation(operation);
  return finder.get_anchor();
}

}  // namespace tideline
