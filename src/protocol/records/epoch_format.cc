#include "protocol/records/epoch_format.h"

#include "base/lz4_block.h"

namespace tideline {
namespace {

// Fewer bytes hardly repeat themselves.
constexpr size_t kMinCompressedBytes = 256;

// All replicas of a worker share it, so it stays cached.
thread_local ByteBuffer scratch_buffer;

char* get_scratch_memory(size_t size) {
  scratch_buffer.clear();
  return scratch_buffer.reserve_tail(size);
}

}  // namespace

std::string encode_epoch(EpochHeader header, std::string_view records) {
  if (records.size() >= kMinCompressedBytes && records.size() <= kMaxLz4InputBytes) {
    if (const std::string_view block = compress_lz4_block(records, get_scratch_memory);
        block.size() < records.size()) {
      header.expanded_size = records.size();
      records = block;
    } else {
      // Frees a large buffer before the payload is allocated.
      scratch_buffer.clear();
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
  return header.expanded_size == 0 ? body
                                   : decompress_lz4_block(body, header.expanded_size, get_scratch_memory);
}

}  // namespace tideline
