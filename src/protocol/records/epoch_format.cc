#include "protocol/records/epoch_format.h"

#include <lz4.h>

namespace tideline {
namespace {

// Fewer bytes hardly repeat themselves.
constexpr size_t kMinCompressedBytes = 256;
constexpr size_t kMaxLz4Ratio = 255;

// All replicas of a worker share it, so it stays cached.
char* get_scratch_memory(size_t size) {
  static thread_local ByteBuffer buffer;
  buffer.clear();
  return buffer.reserve_tail(size);
}

}  // namespace

std::string encode_epoch(EpochHeader header, std::string_view records) {
  if (records.size() >= kMinCompressedBytes && records.size() <= LZ4_MAX_INPUT_SIZE) {
    const int size = static_cast<int>(records.size());
    const int capacity = LZ4_compressBound(size);
    char* block = get_scratch_memory(capacity);
    if (const int block_size = LZ4_compress_default(records.data(), block, size, capacity);
        block_size < size) {
      header.expanded_size = size;
      records = {block, static_cast<size_t>(block_size)};
    }
  }
  std::string payload;
  payload.reserve(get_encoded_size(header) + records.size());
  append_encoded(payload, header);
  payload += records;
  return payload;
}

std::optional<std::string_view> decode_epoch(std::string_view payload) {
  Decoder decoder(payload);
  EpochHeader header;
  if (!decoder.read(header) || !is_known_record_format(header.format_version)) return std::nullopt;
  const std::string_view body = decoder.get_remainder();
  if (header.expanded_size == 0) return body;
  if (header.expanded_size > std::min<size_t>(body.size() * kMaxLz4Ratio, LZ4_MAX_INPUT_SIZE))
    return std::nullopt;
  const int size = static_cast<int>(header.expanded_size);
  char* records = get_scratch_memory(size);
  if (LZ4_decompress_safe(body.data(), records, static_cast<int>(body.size()), size) != size)
    return std::nullopt;
  return std::string_view(records, size);
}

}  // namespace tideline
