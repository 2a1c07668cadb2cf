// A client reads the pages of each bucket, and knows nothing of splits. The cursor leads it through the
// shards of the bucket that existed at the pin's clock: depth first, and the youngest child first. In that
// order, the replica that ends a shard's pages knows the next shard, however old its topology is.
#pragma once

#include <string>

#include "model/snapshot_read.h"
#include "model/split_tree.h"
#include "protocol/records/ownership.h"

namespace tideline {

// Replaces the bucket and the client's cursor in `query` with the shard to read and the cursor of its store.
// Returns false if the cursor names no shard of the bucket in `tree`.
[[nodiscard]] bool resolve_page_cursor(const SplitTree& tree, PageQuery& query);

// Returns the client's cursor after a page of `shard` at `clock`, which the shard has resolved.
// `store_cursor` is Page::next_cursor.
std::string make_page_cursor(const SplitTree& tree, ShardId shard, const Ownership& ownership, uint64_t clock,
                             std::string_view store_cursor);

}  // namespace tideline
