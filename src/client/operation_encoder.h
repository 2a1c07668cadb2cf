// Appends operations to a Transaction in the wire format of tideline.v1.Operation.
#pragma once

#include <algorithm>
#include <string_view>

#include "rpc/field_encoder.h"
#include "tideline/transaction.h"
#include "tideline/v1/tideline.pb.h"

namespace tideline::client {

class OperationEncoder {
 public:
  // `put_arguments` takes a FieldEncoder, and puts the fields that follow the item.
  static Transaction& append_operation(Transaction& transaction, v1::Operation::Kind kind,
                                       std::string_view partition, std::string_view item,
                                       const auto& put_arguments) {
    const auto put_prefix = [&](auto& fields) {
      fields.put_unsigned(v1::Operation::kKindFieldNumber, kind);
      fields.put_length(v1::Operation::kPartitionFieldNumber, partition.size());
    };
    const auto put_fields = [&](auto& fields) {
      put_prefix(fields);
      fields.put_raw(partition);
      fields.put_bytes(v1::Operation::kItemFieldNumber, item);
      put_arguments(fields);
    };
    std::string& operations = transaction.encoded_operations_;
    const size_t size = rpc::get_message_size(put_fields);
    const size_t max_total_size = operations.size() + kMaxHeaderBytes + size;
    // An argument may point into `operations`, so that is replaced only after the arguments have been copied.
    const bool must_grow = max_total_size > operations.capacity();
    std::string grown_operations;
    if (must_grow) {
      grown_operations.reserve(std::max(max_total_size, 2 * operations.capacity()));
      grown_operations.append(operations);
    }
    transaction.last_operation_offset_ = operations.size();
    rpc::FieldWriter writer{{rpc::append_field(must_grow ? grown_operations : operations,
                                               v1::Transaction::kOperationsFieldNumber, size)}};
    put_fields(writer);
    if (must_grow) operations.swap(grown_operations);
    if (transaction.operation_count_++ == 0) {
      transaction.id_partition_offset_ = operations.size() - size + rpc::get_message_size(put_prefix);
      transaction.id_partition_.assign(operations, transaction.id_partition_offset_, partition.size());
    }
    transaction.has_writes_ |= kind >= v1::Operation::PUT && kind <= v1::Operation::STAMPED_PUT;
    return transaction;
  }

  static Transaction& append_operation(Transaction& transaction, v1::Operation::Kind kind,
                                       std::string_view partition, std::string_view item) {
    return append_operation(transaction, kind, partition, item, [](auto& /*fields*/) {});
  }

  // For an operation whose only argument is `expression`.
  static Transaction& append_computed(Transaction& transaction, v1::Operation::Kind kind,
                                      std::string_view partition, std::string_view item, int field_number,
                                      const Expression& expression) {
    transaction.check_handles(expression);
    transaction.has_expressions_ = true;
    return append_operation(transaction, kind, partition, item, [&](auto& fields) {
      fields.put_bytes(field_number, expression.get_encoded_message());
    });
  }

  static Transaction& append_message(Transaction& transaction, v1::Operation operation) {
    const v1::Operation::Kind kind = operation.kind();
    const std::string partition = operation.partition();
    const std::string item = operation.item();
    operation.clear_kind();
    operation.clear_partition();
    operation.clear_item();
    const std::string arguments = operation.SerializeAsString();
    transaction.has_expressions_ = true;
    return append_operation(transaction, kind, partition, item,
                            [&](auto& fields) { fields.put_raw(arguments); });
  }

  // The position of Transaction::get_id_partition in the encoded operations.
  static size_t get_id_partition_offset(const Transaction& transaction) {
    return transaction.id_partition_offset_;
  }

 private:
  // The key and the length that precede an operation.
  static constexpr size_t kMaxHeaderBytes = 11;
};

inline Transaction make_look_up(std::string_view partition, std::string_view request_id) {
  Transaction transaction;
  OperationEncoder::append_operation(transaction, v1::Operation::LOOK_UP, partition, request_id);
  return transaction;
}

}  // namespace tideline::client
