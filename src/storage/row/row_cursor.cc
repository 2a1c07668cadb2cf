#include "storage/row/row_cursor.h"

#include <algorithm>

#include "storage/row/stored_key.h"

namespace tideline {
namespace {

constexpr size_t kChunkBytes = sizeof(uint32_t);
// The bytes of a chunk, and their count, which tells a shorter key from one that ends with zeros.
constexpr int kCountBits = 3;
constexpr int kChunkBits = 8 * kChunkBytes + kCountBits;
constexpr uint64_t kChunkMask = (uint64_t{1} << kChunkBits) - 1;
// No key has this many chunks.
constexpr uint64_t kChunkIndexEnd = (UINT64_MAX >> kChunkBits) - 1;
// The codes of a key that equals its base, and of a cursor at its end.
constexpr uint64_t kEqualCode = 0;
constexpr uint64_t kEndCode = UINT64_MAX;

}  // namespace

// `key` differs from its base after `common_size` bytes.
inline MergeCursor::KeyCode MergeCursor::compute_code(std::string_view key, size_t common_size) const {
  const size_t chunk_index = common_size / kChunkBytes;
  const std::string_view rest(key.begin() + chunk_index * kChunkBytes, key.end());
  const uint64_t chunk = load_key_prefix(rest) >> 32 << kCountBits | std::min(rest.size(), kChunkBytes);
  return (kChunkIndexEnd - chunk_index) << kChunkBits | (is_reverse_ ? chunk ^ kChunkMask : chunk);
}

inline void MergeCursor::play_match(Contestant& winner, Contestant& loser) const {
  if (winner.code == loser.code) [[unlikely]]
    return break_tie(winner, loser);
  // A branch would be unpredictable.
  const uint64_t swap_mask = -static_cast<uint64_t>(loser.code < winner.code);
  const uint64_t code_bits = (winner.code ^ loser.code) & swap_mask;
  const uint64_t index_bits = (winner.cursor_index ^ loser.cursor_index) & swap_mask;
  winner = {winner.code ^ code_bits, winner.cursor_index ^ index_bits};
  loser = {loser.code ^ code_bits, loser.cursor_index ^ index_bits};
}

inline void MergeCursor::break_tie(Contestant& winner, Contestant& loser) const {
  if (winner.code == kEndCode) return;
  const std::string_view first_key = cursors_[winner.cursor_index]->get_key();
  const std::string_view second_key = cursors_[loser.cursor_index]->get_key();
  const size_t common_size = get_common_prefix_size(first_key, second_key);
  if (common_size == first_key.size() && common_size == second_key.size()) {
    loser.code = kEqualCode;
    if (loser.cursor_index < winner.cursor_index) std::swap(winner.cursor_index, loser.cursor_index);
    return;
  }
  const KeyCode first_code = compute_code(first_key, common_size);
  const KeyCode second_code = compute_code(second_key, common_size);
  const uint64_t index_bits =
      (winner.cursor_index ^ loser.cursor_index) & -static_cast<uint64_t>(second_code < first_code);
  winner.cursor_index ^= index_bits;
  loser = {std::max(first_code, second_code), loser.cursor_index ^ index_bits};
}

MergeCursor::Contestant MergeCursor::build_subtree(size_t node_index) {
  if (node_index >= cursors_.size()) {
    const size_t cursor_index = node_index - cursors_.size();
    RowCursor& cursor = *cursors_[cursor_index];
    return {cursor.advance_row() ? compute_code(cursor.get_key(), 0) : kEndCode, cursor_index};
  }
  Contestant winner = build_subtree(2 * node_index);
  losers_[node_index] = build_subtree(2 * node_index + 1);
  play_match(winner, losers_[node_index]);
  return winner;
}

inline void MergeCursor::advance_winner() {
  Contestant winner{kEndCode, winner_.cursor_index};
  RowCursor& cursor = *cursors_[winner.cursor_index];
  const size_t previous_size = cursor.get_key().size();
  if (previous_size > previous_key_.size()) [[unlikely]]
    previous_key_.resize(2 * previous_size);
  copy_bytes(previous_key_.data(), cursor.get_key());
  if (cursor.advance_row()) [[likely]] {
    const std::string_view key = cursor.get_key();
    const size_t common_size = get_common_prefix_size(key, {previous_key_.data(), previous_size});
    // A row may equal the bound before it.
    winner.code = common_size == key.size() && common_size == previous_size ? kEqualCode
                                                                            : compute_code(key, common_size);
  }
  Contestant* const losers = losers_.data();
  for (size_t index = (cursors_.size() + winner.cursor_index) / 2; index > 0; index /= 2)
    play_match(winner, losers[index]);
  winner_ = winner;
}

bool MergeCursor::advance_row() {
  // The previous winner's key has been yielded.
  bool is_key_done = !losers_.empty();
  if (losers_.empty()) [[unlikely]] {
    if (cursors_.empty()) return false;
    losers_.resize(cursors_.size());
    winner_ = build_subtree(1);
  }
  for (; winner_.code != kEndCode; advance_winner()) {
    const RowCursor& cursor = *cursors_[winner_.cursor_index];
    is_key_done &= winner_.code == kEqualCode;
    if (is_key_done || cursor.is_bound()) continue;
    key_ = cursor.get_key();
    value_ = cursor.get_value();
    // The next call passes this row like an older one of its key.
    winner_.code = kEqualCode;
    return true;
  }
  return false;
}

}  // namespace tideline
