#include "protocol/execution/piece.h"

#include "base/hash.h"

namespace tideline {

bool Piece::decode_operations(std::string_view bytes) {
  for (Decoder decoder(bytes); !decoder.is_empty();) {
    uint16_t index = 0;
    Operation operation;
    if (!decoder.read(index, operation) || !is_executable(operation, false)) return false;
    operations.emplace_back(operation, index, hash_bytes(operation.partition));
  }
  return !operations.empty();
}

}  // namespace tideline
