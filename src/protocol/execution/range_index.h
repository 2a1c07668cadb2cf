// A multiset of ranges that tests for an overlap in logarithmic time.
#pragma once

#include <memory>

#include "protocol/execution/item_range.h"

namespace tideline {

class RangeIndex {
 public:
  RangeIndex();
  ~RangeIndex();

  // The bounds of `range` must stay valid until it is erased. It must not be empty.
  void insert_range(const ItemRange& range);
  // `range` has the same views as one that was inserted.
  void erase_range(const ItemRange& range);

  // These are true if the method of ItemRange with the same name is true for any range.
  bool contains_item(std::string_view item) const;
  bool overlaps_prefix(std::string_view prefix) const;

 private:
  struct Bounds;

  // Null until the first insertion.
  std::unique_ptr<Bounds> bounds_;
};

}  // namespace tideline
