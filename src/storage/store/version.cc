#include "storage/store/version.h"

#include <algorithm>

namespace tideline {
namespace {

bool may_contain_hash(const RunTable* entry, uint64_t hash) {
  return entry != nullptr && (!entry->filter || entry->filter->may_contain_hash(hash));
}

// Concatenates the cursors of tables, which it opens one at a time.
class RunCursor final : public RowCursor {
 public:
  // `tables` is in the reverse of the cursor's order.
  RunCursor(std::vector<const Table*> tables, const KeyRange& range, bool is_sequential)
      : tables_(std::move(tables)), range_(range), is_sequential_(is_sequential) {}

  bool advance_row() override {
    while (!cursor_ || !cursor_->advance_row()) {
      cursor_.reset();
      if (tables_.empty()) return false;
      cursor_ = tables_.back()->make_cursor(range_, is_sequential_);
      tables_.pop_back();
    }
    key_ = cursor_->get_key();
    value_ = cursor_->get_value();
    return true;
  }

 private:
  std::vector<const Table*> tables_;
  const KeyRange& range_;
  const bool is_sequential_;
  std::unique_ptr<RowCursor> cursor_;
};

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

std::unique_ptr<RowCursor> Run::make_cursor(const KeyRange& range,
                                            std::optional<uint64_t> partition_hash) const {
  std::vector<const Table*> selected_tables;
  for (auto entry = find_first_table(tables, range.begin);
       entry != tables.end() && range.is_before_end(entry->table->get_info().first_key); ++entry) {
    if (!partition_hash || may_contain_hash(&*entry, *partition_hash)) {
      selected_tables.push_back(entry->table.get());
    }
  }
  if (!range.is_reverse) std::reverse(selected_tables.begin(), selected_tables.end());
  return std::make_unique<RunCursor>(std::move(selected_tables), range, !partition_hash);
}

Manifest Version::make_manifest() const {
  Manifest manifest{checkpoint->index, snapshot_index, checkpoint->metadata, {}};
  for (const Tree tree : kTrees) {
    for (const Run& run : runs[tree]) {
      std::vector<TableInfo>& tables = manifest.runs[tree].emplace_back();
      for (const RunTable& entry : run.tables) tables.push_back(entry.table->get_info());
    }
  }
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
                     [&](const Run& run) { return may_contain_hash(run.find_table(key), hash); });
}

std::string Version::read_value(Tree tree, std::string_view key, uint64_t hash) const {
  const KeyRange range{std::string(key), "", false};
  for (const Run& run : runs[tree]) {
    const RunTable* entry = run.find_table(key);
    if (!may_contain_hash(entry, hash)) continue;
    const std::unique_ptr<RowCursor> cursor = entry->table->make_cursor(range, /*is_sequential=*/false);
    if (cursor->advance_row() && cursor->get_key() == key) return std::string(cursor->get_value());
  }
  return encode(Value{});
}

}  // namespace tideline
