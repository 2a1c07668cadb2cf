#include "protocol/execution/piece.h"

#include "protocol/execution/lock_queue.h"

namespace tideline {

bool PieceContent::decode_operations(std::string_view bytes) {
  PartitionName partition_name;
  for (Decoder decoder(bytes); !decoder.is_empty();) {
    PieceOperation& operation = operations.emplace_back();
    if (!decoder.read(operation.index, operation) || !is_executable(operation, false)) return false;
    if (operation.partition != partition_name.name) partition_name = PartitionName(operation.partition);
    operation.partition_name = partition_name;
  }
  return true;
}

void PieceContent::add_operation_rows() {
  using Role = RequestRow::Role;
  if (is_planted(PlantedBug::ignore_anchor) || is_planted(PlantedBug::ignore_written_partitions)) return;
  const size_t primary_row_count = request_rows.size();
  const auto get_name = [](const RequestRow& row) { return row.partition_name.name; };
  for (const PieceOperation& operation : operations) {
    const Role role = operation.is_write() ? Role::kSecondary : Role::kCheckOnly;
    if (role == Role::kCheckOnly && is_planted(PlantedBug::ignore_read_partitions)) continue;
    if (std::ranges::count(std::span(request_rows).first(primary_row_count), operation.partition, get_name) >
        0)
      continue;
    if (request_rows.empty() || get_name(request_rows.back()) != operation.partition)
      request_rows.push_back({operation.partition_name, role});
    request_rows.back().role = std::min(request_rows.back().role, role);
  }
  const std::span added_rows = std::span(request_rows).subspan(primary_row_count);
  std::ranges::sort(added_rows, {},
                    [&](const RequestRow& row) { return std::pair(get_name(row), row.role); });
  const auto have_one_name = [&](const RequestRow& left, const RequestRow& right) {
    return get_name(left) == get_name(right);
  };
  request_rows.erase(std::unique(request_rows.begin() + primary_row_count, request_rows.end(), have_one_name),
                     request_rows.end());
  secondary_row_count =
      static_cast<uint16_t>(std::ranges::count(request_rows, Role::kSecondary, &RequestRow::role));
  for (size_t index = 0, row_count = request_rows.size(); index < row_count; ++index) {
    const PartitionName name = request_rows[index].partition_name;
    if (id_scope == IdScope::kGlobal) {
      request_rows.push_back({name, Role::kShadowCheck});
    } else if (request_rows[index].role == Role::kSecondary) {
      request_rows[index].role = Role::kCheckOnly;
      request_rows.push_back({name, Role::kShadow, static_cast<uint16_t>(index)});
    }
  }
  if (!are_other_pieces_unconditional || has_answering_rows()) return;
  const auto* first_read = std::ranges::find_if(operations, [](const Operation& operation) {
    return operation.kind == OperationKind::kGet || operation.kind == OperationKind::kScan;
  });
  if (first_read != operations.end()) request_rows.push_back({first_read->partition_name, Role::kResendHint});
}

Piece::Piece() = default;
Piece::~Piece() = default;

bool Piece::decode_content(const PieceRequest& request, std::string_view fields) {
  const RequestIdRows& claim = request.claim;
  content.imports = request.imports;
  content.request_id = rebase_view(claim.request_id, fields);
  content.digest_input = rebase_view(claim.digest_input, fields);
  for (const std::string_view partition : claim.partitions) {
    if (partition.empty() || claim.request_id.empty() || claim.digest_input.empty()) return false;
    content.request_rows.push_back({PartitionName(rebase_view(partition, fields))});
  }
  const bool has_equal_rows = claim.partitions.size() == 2 && claim.partitions[0] == claim.partitions[1];
  if (claim.partitions.size() > 2 || has_equal_rows ||
      !content.decode_operations(rebase_view(request.operations, fields)))
    return false;
  content.id_scope = claim.scope;
  content.are_other_pieces_unconditional = claim.are_other_pieces_unconditional;
  if (!claim.request_id.empty()) content.add_operation_rows();
  if (request.skips_operations) content.operations.clear();
  return true;
}

}  // namespace tideline
