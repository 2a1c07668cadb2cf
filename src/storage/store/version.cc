#include "storage/store/version.h"

#include <algorithm>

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

}  // namespace

void Run::append_table(std::shared_ptr<Table> table) {
  tables.push_back({std::move(table), nullptr});
  first_prefix = load_key_prefix(get_first_key());
  last_prefix = load_key_prefix(get_last_key());
}

uint64_t Run::get_size() const {
  uint64_t size = 0;
  for (const RunTable& entry : tables) size += entry.table->get_info().size;
  return size;
}

const RunTable* Run::find_table(std::string_view key) const {
  const uint64_t prefix = load_key_prefix(key);
  if (prefix < first_prefix || prefix > last_prefix) return nullptr;
  if (tables.size() == 1 && prefix != first_prefix && prefix != last_prefix) return &tables.front();
  const auto entry = find_first_table(tables, key);
  return entry != tables.end() && entry->table->get_info().first_key <= key ? &*entry : nullptr;
}

bool Run::may_contain_key(std::string_view key, uint64_t hash) const {
  return may_contain_hash(find_table(key), hash);
}

std::optional<std::string> Run::find_value(std::string_view key, uint64_t hash) const {
  const RunTable* entry = find_table(key);
  if (!may_contain_hash(entry, hash)) return std::nullopt;
  const KeyRange range{std::string(key), std::string(key) + '\0', false};
  const std::unique_ptr<RowCursor> cursor =
      make_table_cursor({entry->table.get()}, range, /*is_sequential=*/false);
  if (!cursor->advance_row()) return std::nullopt;
  return std::string(cursor->get_value());
}

std::unique_ptr<RowCursor> Run::make_sequential_cursor() const {
  static const KeyRange kAllKeys;
  TableList all_tables;
  for (const RunTable& entry : tables) all_tables.push_back(entry.table.get());
  return make_table_cursor(std::move(all_tables), kAllKeys, /*is_sequential=*/true);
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
  Manifest manifest{checkpoint->index, snapshot_index, checkpoint->metadata, {}};
  for (const Tree tree : kTrees) {
    for (const Run& run : runs[tree]) {
      std::vector<TableInfo>& tables = manifest.runs[tree].emplace_back();
      for (const RunTable& entry : run.tables) tables.push_back(entry.table->get_info());
    }
  }
  for (const Run& run : runs[kItemTree]) manifest.samples.push_back(*run.sample);
  return manifest;
}

void Version::visit_tables(absl::FunctionRef<void(const std::shared_ptr<Table>&)> visit) const {
  for (const Tree tree : kTrees) {
    for (const Run& run : runs[tree]) {
      for (const RunTable& entry : run.tables) visit(entry.table);
    }
  }
}

void Version::prefetch_filters(Tree tree, std::string_view key, uint64_t hash) const {
  for (const Run& run : runs[tree]) {
    const RunTable* entry = run.find_table(key);
    if (entry != nullptr && entry->filter) entry->filter->prefetch_hash(hash);
  }
}

bool Version::may_contain_key(Tree tree, std::string_view key, uint64_t hash) const {
  return std::any_of(runs[tree].begin(), runs[tree].end(),
                     [&](const Run& run) { return run.may_contain_key(key, hash); });
}

std::string Version::read_value(Tree tree, std::string_view key, uint64_t hash) const {
  for (const Run& run : runs[tree]) {
    if (std::optional<std::string> value = run.find_value(key, hash)) return std::move(*value);
  }
  return encode(Value{});
}

void Version::append_scan_cursors(const KeyRange& range, std::string_view partition_prefix,
                                  const KeyRange& item_range, CursorList& cursors) const {
  const uint64_t partition_hash = hash_bytes(partition_prefix);
  prefetch_filters(kItemTree, range.begin, partition_hash);
  cursors.reserve(cursors.size() + runs[kItemTree].size());
  for (const Run& run : runs[kItemTree]) {
    TableList tables = run.select_tables(range, partition_hash);
    if (!tables.empty())
      cursors.push_back(make_deferred_cursor(std::move(tables), range, partition_prefix, item_range));
  }
}

void Version::append_sequential_cursors(Tree tree, CursorList& cursors) const {
  for (const Run& run : runs[tree]) cursors.push_back(run.make_sequential_cursor());
}

}  // namespace tideline
