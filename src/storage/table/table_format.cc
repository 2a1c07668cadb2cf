#include "storage/table/table_format.h"

#include <cstring>

#include "base/check.h"
#include "base/lz4_block.h"
#include "storage/io/checksum.h"
#include "storage/io/storage_error.h"

namespace tideline {

std::optional<std::string_view> decode_payload(const StoredBlock& block, std::string& buffer) {
  switch (block.codec) {
    case BlockCodec::kPlain:
    case BlockCodec::kColumns:
      if (block.payload.size() == block.content_size) return block.payload;
      break;
    case BlockCodec::kLz4:
      return decompress_lz4_block(block.payload, block.content_size, [&](size_t size) {
        buffer.resize(size);
        return buffer.data();
      });
  }
  return std::nullopt;
}

uint32_t BlockAddress::get_checksum_mask() const {
  return table_id == 0 ? 0 : compute_crc32c({reinterpret_cast<const char*>(this), sizeof(*this)});
}

std::string_view BlockEncoder::encode_block(std::string_view content, BlockCodec codec) {
  TIDELINE_CHECK(content.size() <= kMaxLz4InputBytes);
  const size_t payload_size =
      codec == BlockCodec::kLz4
          ? compress_lz4_block(content, [this](size_t size) { return reserve_payload(size); }).size()
          : content.copy(reserve_payload(content.size()), content.size());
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

StoredBlock verify_block(std::string_view block, const Path& path, const BlockAddress& address) {
  BlockHeader header;
  if (block.size() < sizeof(header) || block.size() > kMaxLz4InputBytes) {
    throw_corruption(path, "a block of {} has an invalid size of {} bytes", block.size());
  }
  std::memcpy(&header, block.data(), sizeof(header));
  if ((header.checksum ^ address.get_checksum_mask()) !=
      compute_crc32c(block.substr(sizeof(header.checksum)))) {
    throw_corruption(path, "checksum mismatch in a block of {}");
  }
  return {block.substr(sizeof(header)), header.content_size, header.codec};
}

BlockContent decode_block(std::string_view block, const Path& path, std::string& buffer,
                          const BlockAddress& address) {
  const StoredBlock stored_block = verify_block(block, path, address);
  const std::optional<std::string_view> content = decode_payload(stored_block, buffer);
  if (!content) throw_corruption(path, "a block of {} cannot be decoded");
  return {*content, stored_block.codec};
}

}  // namespace tideline
