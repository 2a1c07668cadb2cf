#pragma once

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
  struct HeapEntry {
    // load_key_prefix of the cursor's key, complemented in reverse order.
    uint64_t prefix = 0;
    size_t cursor_index = 0;
  };

  bool is_before(const HeapEntry& left, const HeapEntry& right) const;
  bool advance_entry(HeapEntry& entry);
  void advance_heap_entry(size_t index);
  void sift_down(size_t index);

  CursorList cursors_;
  const bool is_reverse_;
  bool is_started_ = false;
  // A binary heap. Its first entry is the current row.
  std::vector<HeapEntry> heap_;
};

}  // namespace tideline
