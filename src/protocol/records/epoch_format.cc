#include "protocol/records/epoch_format.h"

#include "base/lz4_block.h"

namespace tideline {
namespace {

// Fewer bytes hardly repeat themselves.
constexpr size_t kMinCompressedBytes = 256;

// All replicas of a worker share it, so it stays cached.
char* get_scratch_memory(size_t size) {
  static thread_local ByteBuffer buffer;
  buffer.clear();
  return buffer.reserve_tail(size);
}

// Tests samples of large records, because LZ4 would copy all of them if they are incompressible.
bool may_be_compressible(std::string_view records) {
  constexpr size_t kSampleBytes = size_t{16} << 10;
  constexpr size_t kSampleStrideBytes = size_t{256} << 10;
  if (records.size() < 2 * kSampleStrideBytes) return records.size() >= kMinCompressedBytes;
  for (size_t offset = 0; offset + kSampleBytes <= records.size(); offset += kSampleStrideBytes) {
    const std::string_view block =
        compress_lz4_block(records.substr(offset, kSampleBytes), get_scratch_memory);
    if (block.size() < kSampleBytes / 16 * 15) return true;
  }
  return false;
}

}  // namespace

std::string encode_epoch(EpochHeader header, std::string_view records) {
  if (records.size() <= kMaxLz4InputBytes && may_be_compressible(records)) {
    if (const std::string_view block = compress_lz4_block(records, get_scratch_memory);
        block.size() < records.size()) {
      header.expanded_size = records.size();
      records = block;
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
