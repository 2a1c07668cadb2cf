#include "client/id_rejection.h"

#include <map>
#include <string>

#include "model/limits.h"
#include "tideline/v1/tideline.pb.h"

namespace tideline::client {

Transaction make_id_rejection(std::string_view id_partition, Attempt& attempt, bool stores_where_read) {
  std::map<std::string, bool> is_written_by_partition;
  for (const Transaction* part : std::initializer_list<const Transaction*>{
           &attempt.get_checks(), &attempt.get_failed_read(), &attempt.get_writes()}) {
    v1::Transaction message;
    message.ParseFromString(std::string(part->get_encoded_operations()));
    for (const v1::Operation& operation : message.operations()) {
      const std::string& partition = operation.partition();
      if (partition != id_partition && !partition.empty() && partition.size() <= kMaxPartitionBytes)
        is_written_by_partition[partition] |= part->has_writes();
    }
  }
  Transaction rejection;
  rejection.remove(id_partition, "");
  size_t byte_count = id_partition.size();
  for (const auto& [partition, is_written] : is_written_by_partition) {
    byte_count += partition.size();
    if (rejection.get_operation_count() == kMaxOperationCount || byte_count > kMaxTransactionBytes) break;
    is_written || stores_where_read ? rejection.remove(partition, "") : rejection.check_absent(partition, "");
  }
  return rejection;
}

}  // namespace tideline::client
