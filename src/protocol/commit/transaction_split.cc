#include "protocol/commit/transaction_split.h"

#include <absl/container/btree_set.h>

#include "base/byte_comparison.h"
#include "base/check.h"
#include "model/computed_operation.h"
#include "model/limits.h"

namespace tideline {
namespace {

constexpr size_t kTypicalPieceBytes = 200;

// Calls `visit` with the index of each get that the expressions of `operation` read.
void visit_result_references(const Operation& operation, const auto& visit) {
  std::ignore = visit_expressions(operation.expressions, [&](const Expression& expression) {
    for (const ExpressionNode& node : expression.nodes) {
      if (node.reads_result()) visit(static_cast<uint16_t>(node.argument));
    }
    return true;
  });
}

// Returns what each get among `results` returned, by operation index and without bytes.
absl::flat_hash_map<uint16_t, Value> decode_get_results(std::string_view results) {
  absl::flat_hash_map<uint16_t, Value> values;
  for (Decoder decoder(results); !decoder.is_empty();) {
    OperationResult result;
    Entry entry;
    const bool is_valid = decoder.read(result) && (result.is_scan || decode(result.entries, entry));
    TIDELINE_CHECK(is_valid);
    values[result.operation_index] = {entry.value.kind, entry.value.integer};
  }
  return values;
}

class Splitter {
 public:
  Splitter(ShardId origin, const Topology& topology, const ClusterView& cluster_view, PieceContent& content,
           TransactionSplit& split)
      : origin_(origin), topology_(topology), cluster_view_(cluster_view), content_(content), split_(split) {}

  // Reads one operation, and adds it to the piece of its shard.
  bool read_operation(Decoder& decoder, uint16_t index, bool allows_look_up) {
    // Decoding in place spares a local operation its copy.
    PieceOperation& operation = content_.operations.emplace_back(index);
    const char* const operation_start = decoder.get_remainder().data();
    if (!decoder.read(operation) || !is_executable(operation, allows_look_up)) return false;
    split_.is_write |= operation.is_write();
    split_.adds_data |= operation.is_write() && operation.kind != OperationKind::kDelete;
    split_.is_system_write |= operation.is_write() && is_system_partition(operation.partition);
    if (operation.kind == OperationKind::kAppend) ++split_.append_count;
    if (!are_equal_bytes(operation.partition, partition_.name))
      select_partition(PartitionName(operation.partition));
    if (index == 0) {
      first_partition_ = partition_;
      is_first_partition_remote_ = remote_ != nullptr;
      starts_with_guard_ = operation.is_check() && operation.item.starts_with(kGuardItemPrefix);
    }
    const bool is_predictable = operation.is_write() && !operation.has_min && !operation.has_max;
    if (remote_ == nullptr) {
      operation.partition_name = partition_;
      return true;
    }
    if (remote_->operations.empty()) remote_->operations.reserve(kTypicalPieceBytes);
    std::array<char, kMaxVarintBytes> index_bytes;
    remote_->operations.append(index_bytes.data(),
                               write_varint(index_bytes.data(), index) - index_bytes.data());
    remote_->operations.append(operation_start, decoder.get_remainder().data() - operation_start);
    split_.are_remote_pieces_predictable &= is_predictable;
    remote_->contention.is_exact |= operation.is_exact();
    split_.has_remote_exact_access |= operation.is_exact();
    if (!operation.expressions.empty()) record_remote_expressions(operation);
    const bool is_misrouted_look_up = operation.kind == OperationKind::kLookUp;
    content_.operations.pop_back();
    return !is_misrouted_look_up;
  }

  // Gives each piece its part of the request id, after the last operation. `id_partition` may add a piece.
  void assign_request_id(std::string_view id, IdScope scope, std::string_view id_partition,
                         std::string_view digest_input, uint64_t declared_time) {
    remote_ = is_first_partition_remote_ ? &split_.remote_pieces.front() : nullptr;
    get_selected_request_id().first_partition = first_partition_.name;
    if (!id_partition.empty()) {
      select_partition(PartitionName(id_partition));
      get_selected_request_id().id_partition = id_partition;
      if (is_planted(PlantedBug::infer_id_scope)) scope = IdScope::kPartition;
    }
    const auto complete_request_id = [&](ShardRequestId& request_id) {
      request_id.id = id;
      request_id.scope = scope;
      request_id.declared_time = declared_time;
      request_id.has_id_partition = !id_partition.empty();
      request_id.starts_with_guard = starts_with_guard_;
      if (request_id.compares_digests()) request_id.digest_input = digest_input;
    };
    complete_request_id(content_.request_id);
    for (RemotePiece& remote : split_.remote_pieces) complete_request_id(remote.request_id);
    content_.add_request_rows();
  }

 private:
  ShardRequestId& get_selected_request_id() {
    return remote_ == nullptr ? content_.request_id : remote_->request_id;
  }

  // `operation` is the last of content_.operations, and the others are the origin's.
  void record_remote_expressions(const Operation& operation) {
    remote_->has_expressions = true;
    const std::span local_operations(content_.operations.data(), content_.operations.size() - 1);
    visit_result_references(operation, [&](uint16_t index) {
      split_.exports_results |=
          std::ranges::binary_search(local_operations, index, {}, &PieceOperation::index);
    });
  }

  // Sets partition_, and remote_ to the piece of its shard or to null.
  void select_partition(const PartitionName& partition) {
    partition_ = partition;
    const ShardId shard = topology_.find_shard(partition_.name, partition_.stored_hash);
    remote_ = nullptr;
    if (shard == origin_) return;
    remote_ = std::ranges::find(split_.remote_pieces, shard, &RemotePiece::shard);
    if (remote_ == split_.remote_pieces.end())
      remote_ = &split_.remote_pieces.emplace_back(RemotePiece{shard});
    const HotPartition hot = cluster_view_.get_hot_partition(partition_.stored_hash);
    remote_->contention.access_rate =
        std::max(remote_->contention.access_rate, hot.exact_accesses_per_second);
    split_.has_remote_batched_reads |= hot.batches_reads;
  }

  const ShardId origin_;
  const Topology& topology_;
  const ClusterView& cluster_view_;
  PieceContent& content_;
  TransactionSplit& split_;

  PartitionName first_partition_;
  bool is_first_partition_remote_ = false;
  bool starts_with_guard_ = false;
  PartitionName partition_;
  RemotePiece* remote_ = nullptr;
};

}  // namespace

bool split_transaction(std::string_view transaction, ShardId origin, const Topology& topology,
                       const ClusterView& cluster_view, PieceContent& content, TransactionSplit& split) {
  Decoder decoder(transaction);
  ReadMode read_mode{};
  std::string_view request_id;
  uint64_t age = 0;
  if (!decoder.read(read_mode, request_id, age) || read_mode != ReadMode::kStrict) return false;
  std::string_view digest_input = decoder.get_remainder();
  uint16_t operation_count = 0;
  if (!decoder.read(operation_count) || operation_count == 0 || operation_count > kMaxOperationCount)
    return false;
  Splitter splitter(origin, topology, cluster_view, content, split);
  for (uint16_t index = 0; index < operation_count; ++index) {
    if (!splitter.read_operation(decoder, index, /*allows_look_up=*/operation_count == 1)) return false;
  }
  digest_input.remove_suffix(decoder.get_remainder().size());
  std::string_view id_partition;
  IdScope id_scope{};
  uint64_t request_time = 0;
  if (!decoder.read_all(id_partition, split.discards_rejection, split.intends_to_write, split.reject_reason,
                        split.failed_operation, split.token_clock, id_scope, request_time))
    return false;
  split.is_resend = age != 0;
  split.intends_to_write &= !split.is_write;

  if (split.is_write) {
    if (request_id.empty() || (id_scope == IdScope::kPartition && id_partition.empty())) return false;
    splitter.assign_request_id(request_id, id_scope, id_partition, digest_input, request_time);
    if (split.reject_reason != RejectReason::kNone) content.operations.clear();
  } else if (!content.operations.empty() && content.operations[0].kind == OperationKind::kLookUp) {
    content.is_look_up = true;
    content.request_id.id = content.operations[0].item;
    content.request_rows.push_back({content.operations[0].partition_name, RowRole::kLookUp});
    content.operations.clear();
  }
  return true;
}

void export_results(std::string_view results, TransactionSplit& split) {
  if (std::ranges::none_of(split.remote_pieces, &RemotePiece::has_expressions)) return;
  const absl::flat_hash_map<uint16_t, Value> values = decode_get_results(results);
  const auto read_result = [&](uint16_t index) {
    return values.contains(index) ? values.at(index) : Value();
  };
  for (RemotePiece& remote : split.remote_pieces) {
    if (!remote.has_expressions) continue;
    absl::btree_set<uint16_t> indexes;
    for (Decoder decoder(remote.operations); !decoder.is_empty();) {
      uint16_t operation_index = 0;
      Operation operation;
      const bool is_valid = decoder.read(operation_index, operation);
      TIDELINE_CHECK(is_valid);
      visit_result_references(operation, [&](uint16_t index) { indexes.insert(index); });
      // If the expressions read a remote get, the piece is unpredictable already.
      const Resolution resolution = resolve_expressions(operation, read_result);
      split.are_remote_pieces_predictable &=
          resolution.failure == RejectReason::kNone && !operation.has_min && !operation.has_max;
    }
    for (const uint16_t index : indexes) {
      if (values.contains(index)) remote.imports.push_back({index, values.at(index)});
    }
  }
}

}  // namespace tideline
