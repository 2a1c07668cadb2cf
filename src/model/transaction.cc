#include "model/transaction.h"

#include <fmt/core.h>

#include <algorithm>

#include "model/computed_operation.h"
#include "model/limits.h"
#include "model/request_time.h"
#include "model/stamped_item.h"

namespace tideline {
namespace {

std::string describe_excess(std::string_view field, size_t size, size_t limit) {
  return fmt::format("{} has {} bytes; the limit is {}", field, size, limit);
}

// Returns the reason why `operation` is malformed, or an empty string.
std::string find_operation_error(const Operation& operation) {
  if (operation.partition.empty()) return "partition is empty";
  if (operation.partition.size() > kMaxPartitionBytes) {
    return describe_excess("partition", operation.partition.size(), kMaxPartitionBytes);
  }
  if (operation.kind == OperationKind::kLookUp) {
    if (operation.item.empty()) return "request_id is empty";
    if (operation.item.size() <= kMaxRequestIdBytes) return {};
    return describe_excess("request_id", operation.item.size(), kMaxRequestIdBytes);
  }
  // A range bound may be one byte longer than an item, so that it can follow the longest item.
  const size_t item_limit = operation.kind == OperationKind::kStampedPut
                                ? kMaxStampedPrefixBytes
                                : kMaxItemBytes + (operation.is_range() ? 1 : 0);
  if (operation.item.size() > item_limit) return describe_excess("item", operation.item.size(), item_limit);
  if (operation.end_item.size() > item_limit) {
    return describe_excess("end item", operation.end_item.size(), item_limit);
  }
  if (operation.expressions.empty()) {
    if (operation.has_value() && !operation.value.is_present()) return "value is not set";
    if (operation.kind == OperationKind::kCheckCondition) return "condition is not set";
  }
  if (operation.kind == OperationKind::kCheckCondition && !operation.item.empty())
    return "a check of a condition has no item";
  if (operation.value.bytes.size() > kMaxValueBytes) {
    return describe_excess("value", operation.value.bytes.size(), kMaxValueBytes);
  }
  if (operation.kind == OperationKind::kAppend && operation.value.kind != ValueKind::kBytes) {
    return "append requires a bytes value";
  }
  if (operation.is_history && !has_stamp_suffix(operation.item))
    return "is_history is set, but the item does not end with a stamp and an operation index";
  if (operation.has_min && operation.has_max && operation.min > operation.max) {
    return fmt::format("min {} is greater than max {}", operation.min, operation.max);
  }
  if (operation.is_range() && operation.limit > kMaxScanLimit) {
    return fmt::format("limit is {}; it must be at most {}", operation.limit, kMaxScanLimit);
  }
  if (!operation.end_item.empty() && operation.end_item < operation.item) {
    return "the end of the range is less than its start";
  }
  return {};
}

// Returns the reason why the read options of `transaction` are malformed, or an empty string.
std::string find_read_options_error(const Transaction& transaction) {
  const ReadOptions& options = transaction.read_options;
  const PageQuery& page = options.page;
  if (options.clock != 0 && !options.is_snapshot()) return "a token requires a snapshot read mode";
  if (transaction.token_clock != 0 && options.is_snapshot())
    return "a snapshot read takes its token in read_options, not in tokens";
  if (options.clock == 0 && options.mode == ReadMode::kPinned) return "a pinned read requires a token";
  if (options.max_staleness_ms != 0 && options.mode != ReadMode::kLocal)
    return "max_staleness requires the local read mode";
  if (options.mode == ReadMode::kPinned && !transaction.operations.empty())
    return "a pinned read must have no operations";
  if (!options.has_page()) return {};
  if (options.mode != ReadMode::kPinned) return "a page requires the pinned read mode";
  if (page.partition_prefix.size() > kMaxPartitionBytes)
    return describe_excess("partition_prefix", page.partition_prefix.size(), kMaxPartitionBytes);
  if (page.item.size() > kMaxItemBytes) return describe_excess("item", page.item.size(), kMaxItemBytes);
  if (page.cursor.size() > kMaxCursorBytes)
    return describe_excess("cursor", page.cursor.size(), kMaxCursorBytes);
  return {};
}

// Returns the reason why the rejection that `transaction` asks for is malformed, or an empty string.
std::string find_rejection_error(const Transaction& transaction) {
  if (transaction.reject_reason == RejectReason::kNone)
    return transaction.failed_operation == 0 ? "" : "failed_operation requires reject_reason";
  if (transaction.discards_rejection) return "reject_reason and discard_rejection exclude each other";
  if (std::ranges::none_of(transaction.operations, &Operation::is_write))
    return "reject_reason requires an operation that writes";
  if (transaction.failed_operation < transaction.operations.size()) return {};
  return fmt::format("failed_operation must be less than the operation count {}",
                     transaction.operations.size());
}

}  // namespace

ShardId find_first_shard(const Topology& topology, const Transaction& transaction) {
  if (!transaction.operations.empty()) return topology.find_shard(find_start_partition(transaction));
  return static_cast<ShardId>(transaction.read_options.page.shard % topology.shards.size());
}

absl::Status validate_transaction(const Transaction& transaction) {
  const std::vector<Operation>& operations = transaction.operations;
  if (const std::string error = find_read_options_error(transaction); !error.empty())
    return absl::InvalidArgumentError(error);
  if (const std::string error = find_rejection_error(transaction); !error.empty())
    return absl::InvalidArgumentError(error);
  const ReadMode mode = transaction.read_options.mode;
  const bool requires_operations = mode == ReadMode::kStrict || mode == ReadMode::kLocal;
  if ((operations.empty() && requires_operations) || operations.size() > kMaxOperationCount) {
    return absl::InvalidArgumentError(fmt::format("transaction has {} operations; it must have from 1 to {}",
                                                  operations.size(), kMaxOperationCount));
  }
  if (transaction.request_id.size() > kMaxRequestIdBytes) {
    return absl::InvalidArgumentError(
        describe_excess("request_id", transaction.request_id.size(), kMaxRequestIdBytes));
  }
  if (transaction.id_scope == IdScope::kPartition && transaction.id_partition.empty() &&
      std::ranges::any_of(operations, &Operation::is_write)) {
    return absl::InvalidArgumentError("the id_scope ID_SCOPE_PARTITION requires an id_partition");
  }
  if (transaction.request_time != 0 && !is_valid_request_time(transaction.request_time)) {
    return absl::InvalidArgumentError(fmt::format(
        "request_time is {}; it must be in microseconds since 1970, and in the years 2020 to 2099",
        transaction.request_time));
  }
  if (transaction.id_partition.size() > kMaxPartitionBytes) {
    return absl::InvalidArgumentError(
        describe_excess("id_partition", transaction.id_partition.size(), kMaxPartitionBytes));
  }
  size_t total_bytes = 0;
  size_t range_operation_count = 0;
  std::string_view exporter;
  for (size_t index = 0; index < operations.size(); ++index) {
    const Operation& operation = operations[index];
    std::string error = find_operation_error(operation);
    if (error.empty() && !operation.expressions.empty())
      error = find_expression_error(operations, index, exporter);
    if (operation.is_write() && transaction.request_id.empty()) error = "a write requires a request_id";
    if (operation.kind == OperationKind::kLookUp && operations.size() > 1) {
      error = "a look-up must be the only operation";
    }
    if (mode != ReadMode::kStrict && !operation.is_plain_read())
      error = "a snapshot read may have only gets, scans and checks, without expressions";
    if (operation.is_range() && ++range_operation_count > kMaxRangeOperationCount) {
      error =
          fmt::format("a transaction may have at most {} scans and range checks", kMaxRangeOperationCount);
    }
    if (!error.empty()) return absl::InvalidArgumentError(fmt::format("operation {}: {}", index, error));
    total_bytes += operation.partition.size() + operation.item.size() + operation.value.bytes.size() +
                   operation.end_item.size() + operation.expected_entries.size() +
                   operation.expressions.size();
  }
  if (total_bytes > kMaxTransactionBytes) {
    return absl::InvalidArgumentError(describe_excess("transaction", total_bytes, kMaxTransactionBytes));
  }
  return absl::OkStatus();
}

}  // namespace tideline
