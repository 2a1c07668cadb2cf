// Which stored rows of a request id belong to the request of a send (docs/applications/request-ids.md).
#pragma once

#include <cstdint>
#include <string_view>

#include "model/anchor.h"
#include "model/limits.h"
#include "model/request_id_suffixes.h"

namespace tideline {

enum class IdScope : uint8_t {
  // The send has no id_partition. It stores its id in every written partition, and any row in a touched
  // partition is its own.
  kGlobal,
  // It stores its id only in id_partition and in the first operation's partition. Any row in a touched
  // partition is its own. The other written partitions get a shadow row, which only kGlobal sends find.
  kPartition,
  // As kPartition, but id_partition may be the payer's. In the other touched partitions, only the rows of
  // kGlobal sends are its own, because the rest may be those of other payers.
  kPayer,
  kLast = kPayer,
};

// `operations` is a valid encoding of Transaction::operations.
inline IdScope find_id_scope(std::string_view operations, std::string_view id_partition) {
  if (id_partition.empty()) return IdScope::kGlobal;
  Decoder decoder(operations);
  uint16_t operation_count = 0;
  std::ignore = decoder.read(operation_count);
  bool debits_other_partition = false;
  // A put or a computed add may lower a balance too.
  bool may_debit_id_partition = false;
  for (uint16_t index = 0; index < operation_count; ++index) {
    Operation operation;
    std::ignore = decoder.read(operation);
    if (operation.partition != id_partition) {
      debits_other_partition |= is_debit(operation);
    } else if (is_debit(operation)) {
      return IdScope::kPayer;
    } else if (operation.is_write() && !operation.item.starts_with(kGuardItemPrefix)) {
      may_debit_id_partition |= operation.kind != OperationKind::kAdd || operation.amount == 0;
    }
  }
  return may_debit_id_partition && !debits_other_partition ? IdScope::kPayer : IdScope::kPartition;
}

}  // namespace tideline
