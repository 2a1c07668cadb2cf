#include "protocol/execution/piece.h"

#include "base/hash.h"

namespace tideline {

bool Piece::decode_operations(std::string_view bytes) {
  for (Decoder decoder(bytes); !decoder.is_empty();) {
    PieceOperation& operation = operations.emplace_back();
    if (!decoder.read(operation.index, operation) || !is_executable(operation, false)) return false;
    operation.partition_hash = hash_bytes(operation.partition);
  }
  return !operations.empty();
}

}  // namespace tideline
