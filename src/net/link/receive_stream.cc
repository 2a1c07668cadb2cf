#include "net/link/receive_stream.h"

#include <algorithm>
#include <utility>

#include "base/prefetch.h"
#include "net/link/wire.h"

namespace tideline::net {
namespace {

// Charged for each entry of early_chunks_.
constexpr size_t kChunkOverheadBytes = 64;
constexpr size_t kMaxMergedChunkBytes = 64 << 10;
// A longer frame grows as its bytes arrive, so a length prefix alone cannot allocate more.
constexpr size_t kMaxReservedBytes = 64 << 20;
constexpr size_t kMaxPrefetchedBytes = 16 << 10;

// Moves bytes from `input` to `output` until that has `size` bytes, and returns whether it has.
bool fill_string(std::string& output, size_t size, std::string_view& input) {
  const size_t count = std::min(size - output.size(), input.size());
  output.append(input.data(), count);
  input.remove_prefix(count);
  return output.size() == size;
}

}  // namespace

bool ReceiveStream::add_chunk(uint64_t offset, std::string_view bytes, std::vector<IncomingFrame>& frames) {
  if (offset > received_offset_) return store_early_chunk(offset, bytes);
  consume_chunk(offset, bytes, frames);
  consume_early_chunks(frames);
  return true;
}

void ReceiveStream::skip_to_offset(uint64_t offset, std::vector<IncomingFrame>& frames) {
  if (offset <= received_offset_) return;
  received_offset_ = offset;
  length_prefix_.clear();
  frame_ = std::string();
  consume_early_chunks(frames);
}

bool ReceiveStream::store_early_chunk(uint64_t offset, std::string_view bytes) {
  if (offset - received_offset_ > kStreamWindowBytes || early_bytes_ > 2 * kStreamWindowBytes) return false;
  auto entry = early_chunks_.upper_bound(offset);
  if (entry != early_chunks_.begin()) {
    auto& [previous_offset, previous] = *--entry;
    const uint64_t start = offset - previous_offset;
    if (start < previous.size() || (start == previous.size() && start < kMaxMergedChunkBytes)) {
      bytes.remove_prefix(std::min<uint64_t>(previous.size() - start, bytes.size()));
      previous.append(bytes);
      early_bytes_ += bytes.size();
      return true;
    }
  }
  if (early_chunks_.emplace(offset, bytes).second) early_bytes_ += bytes.size() + kChunkOverheadBytes;
  return true;
}

void ReceiveStream::consume_early_chunks(std::vector<IncomingFrame>& frames) {
  while (!early_chunks_.empty() && early_chunks_.begin()->first <= received_offset_) {
    const auto& [offset, bytes] = *early_chunks_.begin();
    consume_chunk(offset, bytes, frames);
    early_bytes_ -= bytes.size() + kChunkOverheadBytes;
    early_chunks_.erase(early_chunks_.begin());
  }
}

void ReceiveStream::consume_chunk(uint64_t offset, std::string_view bytes,
                                  std::vector<IncomingFrame>& frames) {
  bytes.remove_prefix(std::min<uint64_t>(received_offset_ - offset, bytes.size()));
  received_offset_ += bytes.size();
  while (!is_malformed_ && fill_string(length_prefix_, sizeof(uint32_t), bytes)) {
    const size_t length = load_value<uint32_t>(length_prefix_);
    is_malformed_ = length > kMaxFrameBytes;
    if (is_malformed_) return;
    if (frame_.empty()) {
      frame_.reserve(std::min(length, kMaxReservedBytes));
      // The cache misses then overlap, instead of following each other with each datagram.
      prefetch_bytes(frame_.data(), std::min(length, kMaxPrefetchedBytes));
    }
    if (!fill_string(frame_, length, bytes)) return;
    frames.push_back({sender_, lane_, std::exchange(frame_, {})});
    length_prefix_.clear();
  }
}

}  // namespace tideline::net
