#include "protocol/execution/range_index.h"

#include <boost/multi_index/identity.hpp>
#include <boost/multi_index/ranked_index.hpp>
#include <boost/multi_index_container.hpp>

namespace tideline {
namespace {

// Equal bounds are ordered by address, so that an erasure removes the view whose bytes are about to be freed.
struct BoundOrder {
  bool operator()(std::string_view left, std::string_view right) const {
    return left != right ? left < right : std::less<>()(left.data(), right.data());
  }
};

using RankedBounds =
    boost::multi_index_container<std::string_view,
                                 boost::multi_index::indexed_by<boost::multi_index::ranked_non_unique<
                                     boost::multi_index::identity<std::string_view>, BoundOrder>>>;

// Returns how many of `bounds`, cut to `max_size` bytes, are at most `item`.
size_t count_bounds(const RankedBounds& bounds, std::string_view item,
                    size_t max_size = std::string_view::npos) {
  return bounds.upper_bound_rank(
      item, [&](std::string_view key, std::string_view bound) { return key < bound.substr(0, max_size); });
}

}  // namespace

// A range that ends at or before an item also begins before it. So the item is in a range if more ranges have
// begun than ended.
struct RangeIndex::Bounds {
  RankedBounds begins;
  RankedBounds ends;
};

RangeIndex::RangeIndex() = default;
RangeIndex::~RangeIndex() = default;

void RangeIndex::insert_range(const ItemRange& range) {
  if (bounds_ == nullptr) bounds_ = std::make_unique<Bounds>();
  bounds_->begins.insert(range.begin);
  bounds_->ends.insert(range.end);
}

void RangeIndex::erase_range(const ItemRange& range) {
  bounds_->begins.erase(bounds_->begins.find(range.begin));
  bounds_->ends.erase(bounds_->ends.find(range.end));
}

bool RangeIndex::contains_item(std::string_view item) const {
  return bounds_ != nullptr && count_bounds(bounds_->begins, item) > count_bounds(bounds_->ends, item);
}

bool RangeIndex::overlaps_prefix(std::string_view prefix) const {
  return bounds_ != nullptr &&
         count_bounds(bounds_->begins, prefix, prefix.size()) > count_bounds(bounds_->ends, prefix);
}

}  // namespace tideline
