#include "protocol/snapshot/page_cursor.h"

#include "protocol/planted_bug.h"

namespace tideline {

bool resolve_page_cursor(const SplitTree& tree, PageQuery& query) {
  if (query.cursor.empty()) return true;
  const ShardId bucket = query.shard;
  Decoder decoder(query.cursor);
  if (!decoder.read(query.shard)) return false;
  query.cursor = decoder.get_remainder();
  return tree.find_bucket(query.shard) == bucket;
}

std::string make_page_cursor(const SplitTree& tree, ShardId shard, const Ownership& ownership, uint64_t clock,
                             std::string_view store_cursor) {
  if (!store_cursor.empty()) return encode(shard).append(store_cursor);
  if (is_planted(PlantedBug::page_without_children)) return {};
  for (auto split = ownership.splits.rbegin(); split != ownership.splits.rend(); ++split) {
    if (split->clock < clock) return encode(split->child);
  }
  for (const ShardSplit* split = tree.find_split(shard); split != nullptr;
       split = tree.find_split(split->parent)) {
    const std::span<const ShardId> siblings = tree.list_children(split->parent);
    if (siblings.front() != split->child)
      return encode(*std::prev(std::ranges::find(siblings, split->child)));
  }
  return {};
}

}  // namespace tideline
