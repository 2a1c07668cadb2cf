#include "storage/store/resident_items.h"

#include <algorithm>

namespace tideline {
namespace {

// Returns a table that should be resident but is not, or null. Newer runs come first, because a look-up that
// one of them may answer cannot use the older ones.
std::shared_ptr<Table> find_loadable_table(const Version& version, size_t available_bytes) {
  for (const Run& run : version.runs[kItemFamily]) {
    for (const RunTable& entry : run.tables) {
      const TableInfo& info = entry.table->get_info();
      if (!entry.table->has_tried_loading() && ResidentTable::is_dense(info) &&
          ResidentTable::estimate_memory_bytes(info) <= available_bytes)
        return entry.table;
    }
  }
  return nullptr;
}

MemoryLookup find_item(const Version& version, const KeyProbe& probe) {
  // Shared by the stores of a worker, so that it stays in the processor's cache.
  thread_local ResidentTable::LookupBuffer buffer;
  absl::InlinedVector<std::pair<const LoadedFilter*, const ResidentTable*>, 32> candidates;
  for (const Run& run : version.runs[kItemFamily]) {
    const RunTable* entry = run.find_table(probe.key);
    if (entry == nullptr) continue;
    const ResidentTable* table = entry->table->get_resident_table();
    candidates.emplace_back(table != nullptr ? &table->get_filter() : entry->filter.get(), table);
  }
  for (const auto& [filter, table] : candidates) {
    if (filter != nullptr) filter->prefetch_hash(probe.filter_hash);
  }
  for (const auto& [filter, table] : candidates) {
    if (filter != nullptr && !filter->may_contain_hash(probe.filter_hash)) continue;
    if (table == nullptr) return {.is_complete = false};
    const MemoryLookup lookup = table->find_value(probe.key, buffer);
    if (!lookup.is_complete || !lookup.value.empty()) return lookup;
  }
  return {};
}

}  // namespace

void ResidentItems::request_load() {
  if (!is_load_queued_.exchange(true)) load_queue_.post_task([this] { load_next_table(); });
}

void ResidentItems::load_next_table() {
  is_load_queued_ = false;
  const std::shared_ptr<Table> table =
      find_loadable_table(*versions_.get_version(), context_.get_available_resident_bytes());
  if (!table) return;
  table->load_resident_table();
  request_load();
}

MemoryLookup ResidentItems::find_value(const Version& version, Tree tree, std::string_view stored_key) {
  const uint64_t hash = hash_bytes(stored_key);
  MemoryLookup lookup = get_family(tree, stored_key) == kItemFamily
                            ? find_item(version, {tree, stored_key, hash})
                            : MemoryLookup{.is_complete = !version.may_contain_key(tree, stored_key, hash)};
  lookup.value = lookup.value.empty() ? absent_value_ : value_.assign(lookup.value);
  return lookup;
}

}  // namespace tideline
