// The interface through which any replica reads its store's items as of a clock.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "base/hash.h"
#include "model/limits.h"
#include "model/partition_set.h"
#include "model/value.h"
#include "ports/row_access.h"

namespace tideline {

// What a write adds to its row's history, apart from the value.
struct RowVersion {
  // The clock of the transaction's stamp.
  uint64_t clock = 0;
  // Present if the write is an `add`.
  std::optional<int64_t> delta_amount;
};

constexpr uint64_t kNoReadableClock = UINT64_MAX;

using PinId = uint64_t;
__extension__ using WideInteger = __int128;

enum class PageContent : uint8_t { kRows, kPartitions, kSum, kLast = kSum };

// A part of a visit of all items of a shard. All replicas visit partitions in the same, unspecified order,
// and the items of a partition together, in ascending order.
struct PageRequest {
  PageContent content = PageContent::kRows;
  // Empty, or the next_cursor of the previous page, from any replica. Any other bytes are safe.
  std::string_view cursor;
  std::string_view partition_prefix;
  // If present, only rows with this item match.
  std::optional<std::string_view> item;
  // The page ends with the entry that takes Page::entries to this size. It may end earlier, even without
  // entries, because the work for one page is bounded.
  size_t max_bytes = 1;
  // If it is not null, only its partitions match.
  const PartitionSet* partitions = nullptr;

  bool matches_row(std::string_view row_partition, std::string_view row_item) const {
    return row_partition.starts_with(partition_prefix) && !is_system_partition(row_partition) &&
           (!item || *item == row_item) &&
           (partitions == nullptr || partitions->contains(row_partition, hash_bytes(row_partition)));
  }
};

struct PageRow {
  std::string_view partition;
  std::string_view item;
  Value value;

  bool operator==(const PageRow&) const = default;
  void visit_fields(auto& visit) { visit(partition, item, value); }
};

struct Page {
  // kRows: concatenated encoded PageRows. kPartitions: the concatenated encoded names of the partitions that
  // have a matching row, each once in the whole visit.
  std::string entries;
  // kSum: the total and the count of the matching integers, and the count of the other matching rows.
  WideInteger sum = 0;
  uint64_t integer_count = 0;
  uint64_t non_integer_count = 0;
  // Empty after the last page.
  std::string next_cursor;

  bool is_full(const PageRequest& request) const {
    return !entries.empty() && entries.size() >= request.max_bytes;
  }
  void add_row(PageContent content, const PageRow& row) {
    if (content == PageContent::kRows) return append_encoded(entries, row);
    if (content == PageContent::kPartitions) return append_encoded(entries, row.partition);
    sum += row.value.integer;
    ++(row.value.kind == ValueKind::kInteger ? integer_count : non_integer_count);
  }
};

struct VersionedResult {
  ReadId id = 0;
  // The store does not retain the clock or the pin. The other fields are then empty.
  bool is_too_old = false;
  // start_read: an encoded Value. start_scan: concatenated encoded Entries, in scan order.
  std::string bytes;
  // start_page.
  Page page;
};

// The value of an item at a clock results from its writes whose clocks are at most that clock: the last one
// that is not a delta, plus the amounts of the deltas after it. The caller reads a partition only at a
// resolved clock, at or below which it will write no more of its rows. Request rows have no versions.
//
// The store's worker calls these methods, and none blocks. The implementation wakes it when it has a result.
// Versions stay readable for about two seconds after they are written, or while a pin needs them. They have a
// memory budget, and a store that exceeds it drops versions and pins instead of delaying writes. So does
// one whose pins hold disk space that the writes need.
class VersionedReader {
 public:
  virtual ~VersionedReader() = default;

  // States that no row of the store's checkpoint has a higher clock. Every clock is too old from the opening
  // of the store, and from the storing of a snapshot's last chunk, until this call. It precedes the next
  // write.
  virtual void set_checkpoint_clock(uint64_t clock) = 0;
  // Lower clocks are too old for read_cached, start_read, start_scan and create_pin. May be kNoReadableClock.
  virtual uint64_t get_oldest_clock() const = 0;

  // Returns the value if the clock is retained and memory suffices to know it. Its bytes are valid until the
  // next call of this object or its store.
  virtual std::optional<Value> read_cached(const RowKey& key, uint64_t clock) = 0;
  // Read ids are independent of those of ShardStore.
  virtual void start_read(ReadId id, const RowKey& key, uint64_t clock) = 0;
  virtual void start_scan(ReadId id, const ScanRequest& request, uint64_t clock) = 0;

  // Keeps all clocks from `min_clock` on readable, which need not be resolved. Such a pin retains every later
  // write, so it must be sealed soon. Returns false, and creates nothing, if `min_clock` is too old.
  [[nodiscard]] virtual bool create_pin(PinId id, uint64_t min_clock) = 0;
  // Narrows the pin to the pages of one `clock`, which is at least its min_clock and resolved for the whole
  // shard. It then retains no later write. Returns false if the pin was dropped.
  [[nodiscard]] virtual bool seal_pin(PinId id, uint64_t clock) = 0;
  // Does nothing if the pin was dropped. Pins do not expire, and do not survive a restart.
  virtual void release_pin(PinId id) = 0;
  // Reads at the clock of a sealed pin, on a thread of low priority.
  virtual void start_page(ReadId id, PinId pin, const PageRequest& request) = 0;

  // No later poll_results returns the result of the read, scan or page.
  virtual void cancel_read(ReadId id) = 0;
  // Appends the pending results. The worker calls it once per iteration, after its reads and after
  // ShardStore::poll_events.
  virtual void poll_results(std::vector<VersionedResult>& results) = 0;
};

}  // namespace tideline
