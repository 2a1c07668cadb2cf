// Snapshot reads: read-only transactions that see the confirmed writes whose stamps have a clock of at most
// the snapshot's, and take no locks. These structs do not own their bytes.
#pragma once

#include <absl/numeric/int128.h>

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "model/history_scope.h"
#include "model/ids.h"
#include "model/value.h"

namespace tideline {

enum class ReadMode : uint8_t {
  // Not a snapshot read.
  kStrict,
  // At the newest clock that the nearest copies have resolved.
  kLocal,
  // At a clock that covers everything confirmed before the request. Without operations, it pins that
  // snapshot on all replicas, and Answer::clock names it.
  kFresh,
  // A page of a snapshot that kFresh has pinned. It has no operations. Each such read renews the lease of the
  // pin on all replicas, and without a page it does only that.
  kPinned,
  kLast = kPinned,
};

enum class PageKind : uint8_t { kNone, kRows, kPartitions, kSum, kLast = kSum };

// One step of a pass over one shard of a pinned snapshot. It selects the items whose partition starts with
// `partition_prefix` and, if `has_item`, whose name is `item`. Partitions come in no useful order; the items
// of one are consecutive and ascending.
struct PageQuery {
  PageKind kind = PageKind::kNone;
  ShardId shard = 0;
  std::string_view partition_prefix;
  bool has_item = false;
  std::string_view item;
  // Empty, or PageAnswer::next_cursor of the previous page.
  std::string_view cursor;

  void visit_fields(auto& visit) {
    visit(kind);
    if (kind != PageKind::kNone) visit(shard, partition_prefix, has_item, item, cursor);
  }
};

struct SnapshotRow {
  std::string_view partition;
  std::string_view item;
  Value value;

  bool operator==(const SnapshotRow&) const = default;
  TIDELINE_FIELDS(partition, item, value)
};

struct PageAnswer {
  // Empty after the shard's last page. A page may have no entries and still not be the last.
  std::string_view next_cursor;
  // kRows: concatenated SnapshotRows. kPartitions: concatenated names, each of which a pass returns once.
  std::string_view entries;
  // kSum: the sum of this page's integers, their number, and the number of selected values that are bytes.
  int64_t sum_high = 0;
  uint64_t sum_low = 0;
  uint64_t integer_count = 0;
  uint64_t bytes_count = 0;
  // That of the shard.
  HistoryScope history_scope;

  absl::int128 get_sum() const { return absl::MakeInt128(sum_high, sum_low); }
  void set_sum(absl::int128 sum) {
    sum_high = absl::Int128High64(sum);
    sum_low = absl::Int128Low64(sum);
  }
  TIDELINE_FIELDS(next_cursor, entries, sum_high, sum_low, integer_count, bytes_count, history_scope)
};

struct ReadOptions {
  ReadMode mode = ReadMode::kStrict;
  // From a token. kLocal: the snapshot's clock is at least this, which may be 0. kPinned: it is exactly this.
  // kFresh ignores it.
  uint64_t clock = 0;
  // kLocal: the snapshot may lack only the writes of this long before the request. 0 means
  // kDefaultMaxStalenessMs.
  uint32_t max_staleness_ms = 0;
  // Only with kPinned.
  PageQuery page;

  bool is_snapshot() const { return mode != ReadMode::kStrict; }
  bool has_page() const { return page.kind != PageKind::kNone; }
  void visit_fields(auto& visit) {
    visit(mode);
    if (is_snapshot()) visit(clock, max_staleness_ms, page);
  }
};

// Replaces `entries` with the contents of PageAnswer::entries.
[[nodiscard]] bool decode_page_entries(std::string_view bytes, std::vector<SnapshotRow>& entries);
[[nodiscard]] bool decode_page_entries(std::string_view bytes, std::vector<std::string_view>& entries);

}  // namespace tideline
