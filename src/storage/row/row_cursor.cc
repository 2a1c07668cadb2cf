#include "storage/row/row_cursor.h"

#include <algorithm>

#include "storage/row/stored_key.h"

namespace tideline {

bool MergeCursor::advance_row() {
  if (!is_started_) {
    is_started_ = true;
    for (HeapEntry entry; entry.cursor_index < cursors_.size(); ++entry.cursor_index) {
      if (advance_entry(entry)) heap_.push_back(entry);
    }
    for (size_t index = heap_.size() / 2; index-- > 0;) sift_down(index);
  } else if (!heap_.empty()) {
    // Older rows with the current key are at the top of the two subtrees.
    for (size_t child = 1; child <= 2; ++child) {
      while (child < heap_.size() && heap_[child].prefix == heap_[0].prefix &&
             cursors_[heap_[child].cursor_index]->get_key() == key_) {
        advance_heap_entry(child);
      }
    }
    advance_heap_entry(0);
  }
  while (!heap_.empty() && cursors_[heap_[0].cursor_index]->is_bound()) advance_heap_entry(0);
  if (heap_.empty()) return false;
  const RowCursor& cursor = *cursors_[heap_[0].cursor_index];
  key_ = cursor.get_key();
  value_ = cursor.get_value();
  return true;
}

inline bool MergeCursor::is_before(const HeapEntry& left, const HeapEntry& right) const {
  if (left.prefix != right.prefix) [[likely]] {
    return left.prefix < right.prefix;
  }
  const int order = cursors_[left.cursor_index]->get_key().compare(cursors_[right.cursor_index]->get_key());
  return order == 0 ? left.cursor_index < right.cursor_index : (order < 0) != is_reverse_;
}

inline bool MergeCursor::advance_entry(HeapEntry& entry) {
  RowCursor& cursor = *cursors_[entry.cursor_index];
  if (!cursor.advance_row()) return false;
  const uint64_t prefix = load_key_prefix(cursor.get_key());
  entry.prefix = is_reverse_ ? ~prefix : prefix;
  return true;
}

// `index` is the root or one of its children, so the entry that replaces it never has to move up.
void MergeCursor::advance_heap_entry(size_t index) {
  if (!advance_entry(heap_[index])) {
    heap_[index] = heap_.back();
    heap_.pop_back();
  }
  if (index < heap_.size()) sift_down(index);
}

void MergeCursor::sift_down(size_t index) {
  const HeapEntry entry = heap_[index];
  for (size_t child = 2 * index + 1; child < heap_.size(); child = 2 * index + 1) {
    if (child + 1 < heap_.size()) child += is_before(heap_[child + 1], heap_[child]) ? 1 : 0;
    if (!is_before(heap_[child], entry)) break;
    heap_[index] = heap_[child];
    index = child;
  }
  heap_[index] = entry;
}

}  // namespace tideline
