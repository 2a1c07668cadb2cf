#include "storage/store/background_reads.h"

#include <deque>

#include "storage/buffer/buffer_cursors.h"

namespace tideline {

ItemChainList StoreView::collect_item_chains(std::string_view stored_key) const {
  const uint64_t chain_hash = compute_chain_hash(kItemTree, stored_key);
  ItemChainList chains;
  for (const std::shared_ptr<WriteBuffer>& buffer : buffers) {
    const ItemChain chain = buffer->find_item_chain(chain_hash);
    if (chain.newest_row == nullptr) continue;
    for (ItemChain& newer_chain : chains) {
      newer_chain.older_clock = std::max(newer_chain.older_clock, buffer->get_max_clock());
    }
    chains.push_back(chain);
  }
  return chains;
}

std::string PointRead::read_value(const Version& version) const {
  for (const BufferedRow* chain : chains) {
    if (const BufferedRow* row = find_in_chain(chain, key)) return std::string(row->get_value());
  }
  return version.read_value(tree, key, hash_bytes(key));
}

std::optional<std::string> VersionedRead::read_value(const Version& version, ScanBudget& budget) const {
  if (has_expired) return encode(Value{});
  ValueResolver resolver(clock);
  std::string storage;
  for (const ItemChain& chain : chains) {
    if (!chain.resolve_key(key, resolver, budget)) return std::nullopt;
    if (resolver.is_complete()) return std::string(resolver.get_value(storage));
  }
  return std::string(resolver.add_amount(version.read_value(kItemTree, key, hash_bytes(key)), storage));
}

std::string get_partition_end(std::string_view partition_prefix) {
  // The partition's length has a byte below 0x80.
  std::string end(partition_prefix);
  while (end.back() == '\xFF') end.pop_back();
  end.back() = static_cast<char>(static_cast<uint8_t>(end.back()) + 1);
  return end;
}

RangeScan RangeScan::from_request(const ScanRequest& request, uint64_t clock) {
  const std::string prefix(
      KeyEncoder().encode_key({RowKind::kItem, request.partition, "", hash_bytes(request.partition)}));
  RangeScan scan{
      {prefix + std::string(request.begin_item), prefix + std::string(request.end_item), request.is_reverse},
      {std::string(request.begin_item), std::string(request.end_item), request.is_reverse},
      prefix.size(),
      request.max_entries,
      request.max_bytes,
      clock};
  if (request.end_item.empty()) scan.range.end = get_partition_end(prefix);
  return scan;
}

std::optional<std::string> RangeScan::read_entries(const Version& version, ScanBudget& budget) const {
  if (range.end <= range.begin) return std::string();
  CursorList cursors;
  for (const ItemChain& chain : chains) {
    if (!cursors.emplace_back(chain.make_cursor(range, clock, budget))) return std::nullopt;
  }
  version.append_scan_cursors(range, get_partition_prefix(), item_range, cursors);
  MergeCursor rows(std::move(cursors), range.is_reverse);
  std::string entries;
  for (size_t count = 0; count < max_entries && entries.size() <= max_bytes && rows.advance_row();) {
    const size_t row_bytes = rows.get_key().size() + rows.get_value().size();
    if (!budget.add_work(1 + row_bytes / ScanBudget::kBytesPerWorkUnit)) return std::nullopt;
    if (horizons && horizons->has_item_expired(rows.get_key().substr(partition_prefix_size))) continue;
    if (rows.is_tombstone()) {
      ++budget.tombstone_count;
      continue;
    }
    append_encoded(entries, rows.get_key().substr(partition_prefix_size));
    if (rows.get_value() != kUnresolvedValue) {
      entries += rows.get_value();
    } else if (const auto value =
                   VersionedRead{std::string(rows.get_key()), clock, chains}.read_value(version, budget)) {
      entries += *value;
    } else {
      return std::nullopt;
    }
    ++count;
  }
  return entries;
}

uint64_t compute_digest(const BufferExtents& extents, const Version& version, const StopSignal& stop_signal) {
  uint64_t digest = 0;
  for (const Tree tree : kTrees) {
    std::deque<SortMemory> sort_memories;
    CursorList cursors;
    for (const std::vector<RowExtent>& buffer : extents[tree]) {
      cursors.push_back(make_sorted_cursor(buffer, sort_memories.emplace_back()));
    }
    version.append_sequential_cursors(tree, cursors);
    for (MergeCursor rows(std::move(cursors), /*is_reverse=*/false); rows.advance_row();) {
      stop_signal.throw_if_stopped();
      if (!rows.is_tombstone())
        digest = hash_bytes(rows.get_value(), hash_bytes(rows.get_key(), digest + tree));
    }
  }
  return digest;
}

}  // namespace tideline
