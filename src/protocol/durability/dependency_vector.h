#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/codec.h"
#include "model/ids.h"
#include "protocol/planted_bug.h"

namespace tideline {

// One epoch of one shard's log. An index can be reused by a later term, but a position never is.
struct Position {
  ShardId shard = 0;
  Term term = 0;
  EpochIndex index = 0;

  TIDELINE_FIELDS(shard, term, index)
};

// The last index of one term in a shard's log.
struct Cut {
  Term term = 0;
  EpochIndex last_index = 0;

  TIDELINE_FIELDS(term, last_index)
};

// The positions that must be durable before a transaction is confirmed: at most one per shard and term.
class DependencyVector {
 public:
  void add_position(const Position& position) {
    // Most vectors have one or two entries.
    Position* entry = entries_.begin();
    while (entry != entries_.end() && has_lower_key(*entry, position)) ++entry;
    if (entry == entries_.end()) {
      entries_.push_back(position);
    } else if (has_lower_key(position, *entry)) {
      const Position last = entries_.back();
      std::copy_backward(entry, entries_.end() - 1, entries_.end());
      *entry = position;
      entries_.push_back(last);
    } else if (entry->index < position.index) {
      *entry = position;
    }
  }
  void merge_vector(const DependencyVector& other) {
    for (const Position& position : other) add_position(position);
  }
  [[gnu::always_inline]] void erase_if(const auto& predicate) {
    Position* kept_end = entries_.begin();
    size_t erased_count = 0;
    for (const Position& position : entries_) {
      if (predicate(position)) {
        ++erased_count;
      } else {
        *kept_end++ = position;
      }
    }
    for (; erased_count > 0; --erased_count) entries_.pop_back();
  }
  // Returns to the inline storage, because each copy of an allocated vector allocates too.
  void clear() { entries_.clear(); }
  bool is_empty() const { return entries_.empty(); }
  const Position* begin() const { return entries_.begin(); }
  const Position* end() const { return entries_.end(); }

  TIDELINE_FIELDS(entries_)

 private:
  // A durable epoch of a later term says nothing about an earlier term, so terms are separate entries.
  static bool has_lower_key(const Position& left, const Position& right) {
    if (left.shard != right.shard) return left.shard < right.shard;
    return !is_planted(PlantedBug::merge_across_terms) && left.term < right.term;
  }

  absl::InlinedVector<Position, 3> entries_;
};

}  // namespace tideline
