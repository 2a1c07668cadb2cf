#include "storage/table/table_format.h"

#include <lz4.h>

#include <cstring>

#include "base/check.h"
#include "storage/io/checksum.h"
#include "storage/io/storage_error.h"

namespace tideline {
namespace {

// Request ids and their hashes shrink by 24%, which is not worth the CPU (journal/storage-layout.md).
constexpr size_t kMinSavedPercent = 30;
// This many blocks are stored plain after one that saved less.
constexpr size_t kSkippedBlockCount = 15;
// A property of the LZ4 format. It bounds the allocation for a malformed block.
constexpr size_t kMaxCompressionRatio = 255;

}  // namespace

std::string_view BlockEncoder::encode_plain(std::string_view content) {
  content.copy(reserve_payload(content.size()), content.size());
  return seal_block(content.size(), 0);
}

std::string_view BlockEncoder::encode_compressed(std::string_view content) {
  if (skipped_block_count_ > 0) {
    --skipped_block_count_;
    return encode_plain(content);
  }
  TIDELINE_CHECK(content.size() <= LZ4_MAX_INPUT_SIZE);
  const int capacity = LZ4_compressBound(static_cast<int>(content.size()));
  const size_t size = LZ4_compress_default(content.data(), reserve_payload(capacity),
                                           static_cast<int>(content.size()), capacity);
  if (size > 0 && size * 100 <= content.size() * (100 - kMinSavedPercent)) {
    return seal_block(size, content.size());
  }
  skipped_block_count_ = kSkippedBlockCount;
  return encode_plain(content);
}

char* BlockEncoder::reserve_payload(size_t size) {
  if (sizeof(BlockHeader) + size > block_.size()) block_.resize(sizeof(BlockHeader) + size);
  return block_.data() + sizeof(BlockHeader);
}

std::string_view BlockEncoder::seal_block(size_t payload_size, size_t uncompressed_size) {
  const std::string_view block(block_.data(), sizeof(BlockHeader) + payload_size);
  BlockHeader header{0, static_cast<uint32_t>(uncompressed_size)};
  std::memcpy(block_.data(), &header, sizeof(header));
  header.checksum = compute_crc32c(block.substr(sizeof(header.checksum)));
  std::memcpy(block_.data(), &header, sizeof(header));
  return block;
}

void decode_block(std::string_view block, const Path& path, std::string& content) {
  BlockHeader header;
  if (block.size() < sizeof(header) || block.size() > LZ4_MAX_INPUT_SIZE) {
    throw_corruption("a block of {} has an invalid size of {} bytes", path.string(), block.size());
  }
  std::memcpy(&header, block.data(), sizeof(header));
  if (header.checksum != compute_crc32c(block.substr(sizeof(header.checksum)))) {
    throw_corruption("checksum mismatch in a block of {}", path.string());
  }
  const std::string_view payload = block.substr(sizeof(header));
  if (header.uncompressed_size == 0) {
    content = payload;
    return;
  }
  content.resize(std::min<size_t>(
      {header.uncompressed_size, payload.size() * kMaxCompressionRatio, LZ4_MAX_INPUT_SIZE}));
  const int size = LZ4_decompress_safe(payload.data(), content.data(), static_cast<int>(payload.size()),
                                       static_cast<int>(content.size()));
  if (int64_t{size} != header.uncompressed_size) {
    throw_corruption("invalid compressed block in {}", path.string());
  }
}

}  // namespace tideline
