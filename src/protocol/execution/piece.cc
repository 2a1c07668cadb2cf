#include "protocol/execution/piece.h"

#include "protocol/execution/lock_queue.h"

namespace tideline {

bool PieceContent::decode_operations(std::string_view bytes) {
  PartitionName partition_name;
  for (Decoder decoder(bytes); !decoder.is_empty();) {
    PieceOperation& operation = operations.emplace_back();
    if (!decoder.read(operation.index, operation) || !is_executable(operation, false)) return false;
    if (!are_equal_bytes(operation.partition, partition_name.name))
      partition_name = PartitionName(operation.partition);
    operation.partition_name = partition_name;
  }
  return true;
}

bool PieceContent::is_within(const PartitionSet& partitions) const {
  const auto is_member = [&](const PartitionName& partition) {
    return partitions.contains(partition.name, partition.stored_hash);
  };
  return std::ranges::all_of(operations, is_member, &PieceOperation::partition_name) &&
         std::ranges::all_of(request_rows, is_member, &RequestRow::partition_name);
}

void PieceContent::add_request_rows() {
  const PartitionName hashed_name = operations.empty() ? PartitionName() : operations.front().partition_name;
  for (const auto& [partition, role] : plan_rows(request_id, operations)) {
    request_rows.push_back(
        {are_equal_bytes(partition, hashed_name.name) ? hashed_name : PartitionName(partition), role});
    const std::optional<RequestRowKind> kind = find_stored_kind(role, request_id);
    has_primary_rows |= kind == RequestRowKind::kPrimary;
    secondary_row_count += kind.has_value() && kind != RequestRowKind::kPrimary;
  }
}

void PieceContent::add_shadow_rows() {
  if (is_look_up || !checks_shadow_rows(request_id.scope)) return;
  for (size_t index = 0, row_count = request_rows.size(); index < row_count; ++index)
    request_rows.push_back({request_rows[index].partition_name, RowRole::kShadow});
}

Piece::Piece() = default;
Piece::~Piece() = default;

bool Piece::decode_content(const PieceRequest& request, std::string_view fields) {
  content.imports = request.imports;
  content.home_append_mebibytes = request.home_append_mebibytes;
  ShardRequestId& request_id = content.request_id = request.request_id;
  for (std::string_view* view :
       {&request_id.id, &request_id.id_partition, &request_id.first_partition, &request_id.digest_input})
    *view = rebase_view(*view, fields);
  if ((request_id.compares_digests() && request_id.digest_input.empty()) ||
      !content.decode_operations(rebase_view(request.operations, fields)))
    return false;
  if (!request_id.id.empty()) content.add_request_rows();
  if (request.skips_operations) content.operations.clear();
  return true;
}

}  // namespace tideline
