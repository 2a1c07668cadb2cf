#include "client/id_rejection.h"

#include <set>
#include <string>

#include "model/limits.h"
#include "tideline/v1/tideline.pb.h"

namespace tideline::client {

Transaction make_id_rejection(std::string_view id_partition, Attempt& attempt) {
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
  Transaction rejection;
  rejection.remove(id_partition, "");
  size_t byte_count = id_partition.size();
  for (const std::string& partition : partitions) {
    byte_count += partition.size();
    if (rejection.get_operation_count() == kMaxOperationCount || byte_count > kMaxTransactionBytes) break;
    rejection.remove(partition, "");
  }
  return rejection;
}

}  // namespace tideline::client
