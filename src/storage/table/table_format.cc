#include "storage/table/table_format.h"

#include <cstring>

#include "base/check.h"
#include "base/lz4_block.h"
#include "storage/io/checksum.h"
#include "storage/io/storage_error.h"
#include "storage/table/row_delta.h"

namespace tideline {
namespace {

constexpr size_t kPagesPerCodecTrial = 32;
// How much a codec must save over the next cheaper one. journal/storage-layout.md has their costs.
constexpr size_t kMinRowDeltaSavedPercent = 10;
constexpr size_t kMinLz4SavedPercent = 20;

bool decode_payload(const BlockHeader& header, std::string_view payload, std::string& content) {
  switch (header.codec) {
    case BlockCodec::kPlain:
      content = payload;
      return content.size() == header.content_size;
    case BlockCodec::kRowDelta:
      return decode_row_deltas(payload, header.content_size, content);
    case BlockCodec::kLz4:
      return decompress_lz4_block(payload, header.content_size,
                                  [&](size_t size) {
                                    content.resize(size);
                                    return content.data();
                                  })
          .has_value();
  }
  return false;
}

}  // namespace

std::string_view BlockEncoder::encode_plain(std::string_view content) {
  return encode_block({content, {}}, BlockCodec::kPlain);
}

std::string_view BlockEncoder::encode_page(const PageRows& page) {
  if (page_count_++ % kPagesPerCodecTrial == 0) codec_ = choose_codec(page);
  return encode_block(page,
                      codec_ == BlockCodec::kRowDelta && page.row_sizes.empty() ? BlockCodec::kLz4 : codec_);
}

BlockCodec BlockEncoder::choose_codec(const PageRows& page) {
  BlockCodec best_codec = BlockCodec::kPlain;
  size_t best_size = page.bytes.size();
  const auto try_codec = [&](BlockCodec codec, size_t min_saved_percent) {
    const size_t size = encode_block(page, codec).size();
    if (size * 100 > best_size * (100 - min_saved_percent)) return;
    best_codec = codec;
    best_size = size;
  };
  if (!page.row_sizes.empty()) try_codec(BlockCodec::kRowDelta, kMinRowDeltaSavedPercent);
  try_codec(BlockCodec::kLz4, kMinLz4SavedPercent);
  return best_codec;
}

std::string_view BlockEncoder::encode_block(const PageRows& page, BlockCodec codec) {
  const std::string_view content = page.bytes;
  TIDELINE_CHECK(content.size() <= kMaxLz4InputBytes);
  size_t payload_size = 0;
  if (codec == BlockCodec::kPlain) {
    payload_size = content.copy(reserve_payload(content.size()), content.size());
  } else if (codec == BlockCodec::kRowDelta) {
    char* payload = reserve_payload(get_max_row_delta_size(content.size(), page.row_sizes.size()));
    payload_size = encode_row_deltas(content.data(), page.row_sizes, payload);
  } else {
    payload_size = compress_lz4_block(content, [this](size_t size) { return reserve_payload(size); }).size();
  }
  const std::string_view block(block_.data(), sizeof(BlockHeader) + payload_size);
  BlockHeader header{0, static_cast<uint32_t>(content.size()), codec};
  std::memcpy(block_.data(), &header, sizeof(header));
  header.checksum = compute_crc32c(block.substr(sizeof(header.checksum)));
  std::memcpy(block_.data(), &header, sizeof(header));
  return block;
}

char* BlockEncoder::reserve_payload(size_t size) {
  if (sizeof(BlockHeader) + size > block_.size()) block_.resize(sizeof(BlockHeader) + size);
  return block_.data() + sizeof(BlockHeader);
}

void decode_block(std::string_view block, const Path& path, std::string& content) {
  BlockHeader header;
  if (block.size() < sizeof(header) || block.size() > kMaxLz4InputBytes) {
    throw_corruption("a block of {} has an invalid size of {} bytes", path.string(), block.size());
  }
  std::memcpy(&header, block.data(), sizeof(header));
  if (header.checksum != compute_crc32c(block.substr(sizeof(header.checksum)))) {
    throw_corruption("checksum mismatch in a block of {}", path.string());
  }
  if (!decode_payload(header, block.substr(sizeof(header)), content)) {
    throw_corruption("a block of {} cannot be decoded", path.string());
  }
}

}  // namespace tideline
