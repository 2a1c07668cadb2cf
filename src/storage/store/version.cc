#include "storage/store/version.h"

#include <algorithm>

#include "storage/store/expiry_filter.h"
#include "storage/store/foreign_rows.h"

namespace tideline {
namespace {

bool may_contain_hash(const RunTable* entry, uint64_t hash) {
  return entry != nullptr && (!entry->filter || entry->filter->may_contain_hash(hash));
}

auto find_first_table(const std::vector<RunTable>& tables, std::string_view key) {
  return std::partition_point(tables.begin(), tables.end(), [key](const RunTable& entry) {
    return entry.table->get_info().last_key < key;
  });
}

void prefetch_run_filters(const std::vector<Run>& runs, std::string_view key, uint64_t hash) {
  for (const Run& run : runs) {
    const RunTable* entry = run.find_table(key);
    if (entry != nullptr && entry->filter) entry->filter->prefetch_hash(hash);
  }
}

}  // namespace

KeyProbe::KeyProbe(Tree tree, std::string_view key, uint64_t hash)
    : key(key),
      family(get_family(tree, key)),
      filter_hash(family == kStampedFamily ? hash_bytes(get_partition_prefix(key)) : hash) {}

void Run::append_table(std::shared_ptr<Table> table, std::shared_ptr<const LoadedFilter> filter) {
  stamp_clocks.add_range(table->get_info().stamp_clocks);
  tables.push_back({std::move(table), std::move(filter)});
  first_prefix = load_key_prefix(get_first_key());
  last_prefix = load_key_prefix(get_last_key());
  table_prefixes.emplace_back(load_key_prefix(tables.back().table->get_info().first_key), last_prefix);
}

Run Run::replace_table(const Table& table, std::span<const RunTable> replacements) const {
  Run run{.sample = sample};
  for (const RunTable& entry : tables) {
    for (const RunTable& new_entry : entry.table.get() == &table ? replacements : std::span(&entry, 1))
      run.append_table(new_entry.table, new_entry.filter);
  }
  return run;
}

uint64_t Run::get_size() const {
  uint64_t size = 0;
  for (const RunTable& entry : tables) size += entry.table->get_info().size;
  return size;
}

const RunTable* Run::find_table(std::string_view key) const {
  const uint64_t prefix = load_key_prefix(key);
  if (prefix < first_prefix || prefix > last_prefix) return nullptr;
  // A binary search without branches, whose outcomes would be random.
  size_t index = 0;
  for (size_t count = table_prefixes.size(); count > 1; count -= count / 2)
    index += table_prefixes[index + count / 2 - 1].second < prefix ? count / 2 : 0;
  const auto [table_first_prefix, table_last_prefix] = table_prefixes[index];
  if (prefix < table_first_prefix) return nullptr;
  if (prefix != table_first_prefix && prefix != table_last_prefix) return &tables[index];
  const auto entry = find_first_table(tables, key);
  return entry != tables.end() && entry->table->get_info().first_key <= key ? &*entry : nullptr;
}

const Table* Run::find_candidate_table(const KeyProbe& probe) const {
  if (probe.family == kStampedFamily && !stamp_clocks.contains_clock(load_stamp_clock(probe.key)))
    return nullptr;
  const RunTable* entry = find_table(probe.key);
  return may_contain_hash(entry, probe.filter_hash) ? entry->table.get() : nullptr;
}

std::optional<std::string> Run::find_value(const KeyProbe& probe) const {
  const Table* table = find_candidate_table(probe);
  if (table == nullptr) return std::nullopt;
  const KeyRange range{std::string(probe.key), std::string(probe.key) + '\0', false};
  const std::unique_ptr<RowCursor> cursor = make_table_cursor({table}, range, /*is_sequential=*/false);
  if (!cursor->advance_row()) return std::nullopt;
  return std::string(cursor->get_value());
}

std::unique_ptr<RowCursor> Run::make_sequential_cursor(const KeyRange& range) const {
  TableList selected_tables;
  for (auto entry = find_first_table(tables, range.begin); entry != tables.end(); ++entry)
    selected_tables.push_back(entry->table.get());
  return make_table_cursor(std::move(selected_tables), range, /*is_sequential=*/true);
}

std::unique_ptr<RowCursor> Run::make_live_cursor(Tree tree, const Horizons& horizons,
                                                 const StoreOwnership& ownership) const {
  const bool has_expired_data = std::ranges::any_of(tables, [&](const RunTable& entry) {
    return entry.table->get_info().classify_expiry(horizons) != TableExpiry::kNone;
  });
  std::unique_ptr<RowCursor> rows = make_sequential_cursor(kAllKeys);
  if (std::ranges::any_of(tables, [&](const RunTable& entry) {
        return entry.table->get_info().may_have_foreign_rows(ownership);
      }))
    rows = make_owned_cursor(std::move(rows), tree, ownership.partitions);
  return has_expired_data ? make_filtered_cursor(std::move(rows), tree, horizons) : std::move(rows);
}

TableList Run::select_tables(const KeyRange& range, uint64_t partition_hash) const {
  // Testing the filter first avoids the cache misses of the table's key range.
  if (tables.size() == 1 && !may_contain_hash(&tables.front(), partition_hash)) return {};
  TableList selected_tables;
  for (auto entry = find_first_table(tables, range.begin);
       entry != tables.end() && range.is_before_end(entry->table->get_info().first_key); ++entry) {
    if (may_contain_hash(&*entry, partition_hash)) selected_tables.push_back(entry->table.get());
  }
  return selected_tables;
}

Manifest Version::make_manifest() const {
  Manifest manifest{.index = checkpoint->index,
                    .snapshot_index = snapshot_index,
                    .horizons = *horizons,
                    .purged_scope = purged_scope,
                    .ownership = *ownership};
  for (const Family family : kFamilies) {
    for (const Run& run : runs[family]) {
      std::vector<TableInfo>& tables = manifest.runs[family].emplace_back();
      for (const RunTable& entry : run.tables) tables.push_back(entry.table->get_info());
      manifest.samples[family].push_back(*run.sample);
    }
  }
  return manifest;
}

Version Version::copy_without_filters() const {
  Version copy = *this;
  for (std::vector<Run>& family_runs : copy.runs) {
    for (Run& run : family_runs) run.release_filters();
  }
  return copy;
}

void Version::visit_tables(absl::FunctionRef<void(const std::shared_ptr<Table>&)> visit) const {
  for (const Family family : kFamilies) {
    for (const Run& run : runs[family]) {
      for (const RunTable& entry : run.tables) visit(entry.table);
    }
  }
}

uint64_t Version::get_table_bytes() const {
  uint64_t byte_count = 0;
  visit_tables([&](const auto& table) { byte_count += table->get_info().size; });
  return byte_count;
}

void Version::prefetch_filters(Tree tree, std::string_view key, uint64_t hash) const {
  const KeyProbe probe(tree, key, hash);
  prefetch_run_filters(runs[probe.family], key, probe.filter_hash);
}

bool Version::may_contain_key(Tree tree, std::string_view key, uint64_t hash) const {
  const KeyProbe probe(tree, key, hash);
  return std::ranges::any_of(runs[probe.family], [&](const Run& run) { return run.may_contain_key(probe); });
}

std::string Version::read_value(Tree tree, std::string_view key, uint64_t hash) const {
  const KeyProbe probe(tree, key, hash);
  for (const Run& run : runs[probe.family]) {
    std::optional<std::string> value = run.find_value(probe);
    // Another run may have a later row of an expired request id.
    if (std::string buffer; value && (tree == kItemTree || filter_row(*horizons, tree, key, *value, buffer)))
      return std::move(*value);
  }
  return encode(Value{});
}

void Version::append_scan_cursors(const KeyRange& range, std::string_view partition_prefix,
                                  const KeyRange& item_range, CursorList& cursors) const {
  const uint64_t partition_hash = hash_bytes(partition_prefix);
  for (const Family family : {kItemFamily, kStampedFamily})
    prefetch_run_filters(runs[family], range.begin, partition_hash);
  cursors.reserve(cursors.size() + runs[kItemFamily].size() + runs[kStampedFamily].size());
  for (const Family family : {kItemFamily, kStampedFamily}) {
    for (const Run& run : runs[family]) {
      TableList tables = run.select_tables(range, partition_hash);
      if (tables.empty()) continue;
      auto cursor = make_deferred_cursor(std::move(tables), range, partition_prefix, item_range);
      if (cursor) cursors.push_back(std::move(cursor));
    }
  }
}

void Version::append_sequential_cursors(Tree tree, CursorList& cursors) const {
  for (const Family family : kFamilies) {
    if (get_tree(family) != tree) continue;
    for (const Run& run : runs[family]) cursors.push_back(run.make_live_cursor(tree, *horizons, *ownership));
  }
}

void Version::append_visit_cursors(const KeyRange& range, std::optional<std::string_view> item,
                                   CursorList& cursors) const {
  for (const Family family : {kItemFamily, kStampedFamily}) {
    if (item && has_stamp_suffix(*item) != (family == kStampedFamily)) continue;
    for (const Run& run : runs[family]) cursors.push_back(run.make_sequential_cursor(range));
  }
}

}  // namespace tideline
