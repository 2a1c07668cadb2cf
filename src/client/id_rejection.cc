#include "client/id_rejection.h"

#include <set>
#include <string>

#include "model/limits.h"
#include "tideline/v1/tideline.pb.h"

namespace tideline::client {
namespace {

// The operations on id_partition, and an upper bound of their bytes.
constexpr size_t kOwnOperationCount = 4;
constexpr size_t kOwnByteCount = kOwnOperationCount * (kMaxPartitionBytes + kMaxItemBytes);

}  // namespace

Transaction make_id_rejection(std::string_view id_partition, std::string_view guard_item, Attempt& attempt) {
  Transaction rejection;
  rejection.check_exists(id_partition, guard_item)
      .check_absent(id_partition, guard_item)
      .remove(id_partition, guard_item);
  std::set<std::string> partitions;
  for (const Transaction* part : std::initializer_list<const Transaction*>{
           &attempt.get_checks(), &attempt.get_failed_read(), &attempt.get_writes()}) {
    v1::Transaction message;
    message.ParseFromString(std::string(part->get_encoded_operations()));
    for (const v1::Operation& operation : message.operations()) {
      const std::string& partition = operation.partition();
      if (partition != id_partition && !partition.empty() && partition.size() <= kMaxPartitionBytes)
        partitions.insert(partition);
    }
  }
  if (partitions.empty()) return rejection;
  size_t byte_count = kOwnByteCount;
  for (const std::string& partition : partitions) {
    byte_count += partition.size() + guard_item.size();
    if (rejection.get_operation_count() + 1 == kMaxOperationCount || byte_count > kMaxTransactionBytes) break;
    // As a write, it leaves a shadow row, which excludes a delayed send without id_partition.
    rejection.remove(partition, guard_item);
  }
  // The body may have failed before its debit. This write never runs, but makes the send name its payer
  // (docs/applications/request-ids.md), so that it ignores the equal ids of other payers.
  rejection.remove(id_partition, "");
  return rejection;
}

}  // namespace tideline::client
