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

Piece::Piece() = default;
Piece::~Piece() = default;

bool Piece::decode_content(const PieceRequest& request, std::string_view fields) {
  const RequestClaim& claim = request.claim;
  content.imports = request.imports;
  content.request_id = find_copy(claim.request_id, fields);
  content.digest_input = find_copy(claim.digest_input, fields);
  for (const std::string_view partition : claim.partitions) {
    if (partition.empty() || claim.request_id.empty() || claim.digest_input.empty()) return false;
    content.request_rows.push_back({PartitionName(find_copy(partition, fields))});
  }
  const bool has_equal_rows = claim.partitions.size() == 2 && claim.partitions[0] == claim.partitions[1];
  return claim.partitions.size() <= 2 && !has_equal_rows &&
         content.decode_operations(find_copy(request.operations, fields));
}

}  // namespace tideline
