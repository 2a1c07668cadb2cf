#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace tideline {

// `value` is an encoded Value.
inline bool is_tombstone_value(std::string_view value) { return value.front() == 0; }

// Iterates over the rows of one tree in key order, or in reverse order. Each key occurs once.
class RowCursor {
 public:
  virtual ~RowCursor() = default;

  // Moves to the next row, or at first to the first one. Returns false at the end.
  virtual bool advance_row() = 0;

  // These are valid until the next call of advance_row. The value is an encoded Value.
  std::string_view get_key() const { return key_; }
  std::string_view get_value() const { return value_; }
  bool is_tombstone() const { return is_tombstone_value(value_); }
  // An input of a MergeCursor may yield bounds: keys without a value, which none of its later rows precedes.
  bool is_bound() const { return value_.empty(); }

 protected:
  std::string_view key_;
  std::string_view value_;
};

using CursorList = std::vector<std::unique_ptr<RowCursor>>;

// Merges cursors that have one direction. Of rows with equal keys, it yields that of the earliest cursor. It
// advances a cursor past its bound only when the merge reaches that key.
class MergeCursor final : public RowCursor {
 public:
  MergeCursor(CursorList cursors, bool is_reverse) : cursors_(std::move(cursors)), is_reverse_(is_reverse) {}

  bool advance_row() override;

 private:
  // An offset-value code. It orders keys that do not precede one base key, by the first chunk in which each
  // differs from that key, and by the bytes of that chunk. So most comparisons read no key.
  using KeyCode = uint64_t;
  struct Contestant {
    KeyCode code = 0;
    size_t cursor_index = 0;
  };

  KeyCode compute_code(std::string_view key, size_t common_size) const;
  // The two codes have one base. Swaps them if `loser` comes first. The loser's code is then relative to the
  // winner.
  void play_match(Contestant& winner, Contestant& loser) const;
  void break_tie(Contestant& winner, Contestant& loser) const;
  // Starts the cursors below `node_index`, and returns the first of them.
  Contestant build_subtree(size_t node_index);
  void advance_winner();

  CursorList cursors_;
  const bool is_reverse_;
  // A tree of losers, whose root is at index 1, and whose leaves are the cursors. It is empty at first.
  std::vector<Contestant> losers_;
  // Its code is relative to the previous winner.
  Contestant winner_;
  // A copy of the winner's key, which its cursor overwrites.
  absl::InlinedVector<char, 96> previous_key_;
};

}  // namespace tideline
