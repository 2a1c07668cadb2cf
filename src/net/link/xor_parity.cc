#include "net/link/xor_parity.h"

#include <bit>

namespace tideline::net {

void add_to_xor_sum(std::string& sum, std::string_view payload) {
  using Block = uint64_t __attribute__((vector_size(16)));
  if (sum.size() < payload.size()) sum.resize(payload.size());
  char* output = sum.data();
#pragma GCC unroll 8
  for (; payload.size() >= sizeof(Block); payload.remove_prefix(sizeof(Block)), output += sizeof(Block)) {
    const Block block = load_value<Block>({output, sizeof(Block)}) ^ load_value<Block>(payload);
    std::memcpy(output, &block, sizeof block);
  }
  for (size_t index = 0; index < payload.size(); ++index)
    output[index] = static_cast<char>(output[index] ^ payload[index]);
}

std::optional<RecoveredPayload> XorDecoder::add_datagram(const DatagramHeader& header,
                                                         std::string_view payload) {
  const uint64_t first_number = header.number - header.group_index;
  if (header.group_index > kMaxGroupDataCount || first_number < first_number_) return std::nullopt;
  if (first_number > first_number_) {
    first_number_ = first_number;
    index_mask_ = 0;
    data_count_ = 0;
    sum_.clear();
  }
  const uint64_t index_bit = uint64_t{1} << header.group_index;
  if ((index_mask_ & index_bit) != 0) return std::nullopt;
  index_mask_ |= index_bit;
  add_to_xor_sum(sum_, payload);
  if (header.type == DatagramType::kXorParity) data_count_ = header.group_index;
  if (data_count_ == 0 || static_cast<size_t>(std::popcount(index_mask_)) != data_count_) return std::nullopt;
  const int missing_index = std::countr_one(index_mask_);
  index_mask_ = ~uint64_t{0};
  return RecoveredPayload{first_number_ + missing_index, sum_};
}

}  // namespace tideline::net
