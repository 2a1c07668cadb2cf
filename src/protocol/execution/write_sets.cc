#include "protocol/execution/write_sets.h"

#include "base/check.h"

namespace tideline {
namespace {

// With fewer deltas, merging them on every read costs less than caching the result.
constexpr uint32_t kMinSummarizedDeltaCount = 8;

// The sets whose cache misses overlap in an eviction.
constexpr size_t kEvictionBatchSize = 16;

void prefetch_keys(WriteSet& set) {
  for (const Write& write : set.get_writes()) prefetch_object(write.key.get());
}

// Accounts for `write`, which is the last of its key.
void account_for_write(const Write& write) {
  Key& key = *write.key;
  if (write.is_delta) {
    ++key.delta_count;
    key.deltas.add(write.value.integer);
    return;
  }
  key.last_exact_write = &write;
  key.delta_count = 0;
  key.deltas = {};
  key.delta_summary.reset();
}

bool follows_last_exact_write(const Write& write) {
  const Write* exact_write = write.key->last_exact_write;
  return exact_write == nullptr || exact_write->set->record < write.set->record;
}

void recount_writes(Key& key) {
  key.last_exact_write = nullptr;
  key.delta_count = 0;
  key.deltas = {};
  for (const Write& write : key.writes) account_for_write(write);
}

// A key's writes reach the store in log order. Only a delta may pass, and only other deltas.
bool is_next_to_resolve(const Write& write) {
  const Key& key = *write.key;
  if (!write.is_delta) return &key.writes.front() == &write || is_planted(PlantedBug::resolve_out_of_order);
  if (key.last_exact_write == nullptr) return true;
  if (follows_last_exact_write(write)) return false;
  for (auto earlier = key.writes.begin(); &*earlier != &write; ++earlier) {
    if (!earlier->is_delta) return false;
  }
  return true;
}

}  // namespace

WriteSet::~WriteSet() {
  for (Write& write : get_writes()) {
    Key& key = *write.key;
    if (key.base_write == &write && key.reference_count > 1) key.set_owned_base(write.value);
    write.unlink();
  }
}

void WriteSet::on_settled(Durability durability) { owner.settle_set(*this, durability); }

WriteSets::~WriteSets() {
  resolved_.clear();
  for (auto* list : {&queued_, &unresolved_}) list->clear_and_dispose(std::default_delete<WriteSet>());
}

std::unique_ptr<WriteSet> WriteSets::create_set(const WritesRecord& record) {
  auto set = std::make_unique<WriteSet>(*this, record.effects.count);
  set->dependencies = record.dependencies;
  set->installed_at = context_.now;
  TIDELINE_CHECK(row_expander_.visit_rows(record.effects, record.verdict, [&](const Row& row) {
    Write& write = set->storage[set->write_count++];
    write.key = overlay_.get_key(row.key);
    write.set = set.get();
    write.value = row.value;
    write.is_delta = row.is_delta;
    value_bytes_ += row.value.bytes;
  }));
  set->bytes.assign(value_bytes_);
  value_bytes_.clear();
  const char* bytes = set->bytes.get_view().data();
  for (Write& write : set->get_writes()) {
    write.value.bytes = {bytes, write.value.bytes.size()};
    bytes += write.value.bytes.size();
  }
  return set;
}

void WriteSets::install_writes(WritesRecord record, uint64_t touched_shards) {
  const bool is_lost = context_.tracker.prune_vector(record.dependencies) == Durability::kLost;
  std::unique_ptr<WriteSet> set = is_lost ? nullptr : create_set(record);
  if (set == nullptr || set->write_count == 0) {
    if (record.prepare != 0) builder_.append(CloseRecord{record.prepare});
    return;
  }
  set->touched_shards = touched_shards;
  if (record.prepare != 0) record.effects = {};
  link_set(std::move(set), builder_.open_record(record));
}

void WriteSets::restore_record(RecordId id, const WritesRecord& record) { link_set(create_set(record), id); }

void WriteSets::link_set(std::unique_ptr<WriteSet> set, RecordId id) {
  set->record = id;
  for (Write& write : set->get_writes()) {
    write.key->writes.push_back(write);
    account_for_write(write);
  }
  if (context_.options.dependency_mode == DependencyMode::kPerShard ||
      context_.options.dependency_mode == DependencyMode::kGlobalWatermark) {
    shard_dependencies_.merge(set->dependencies);
  }
  context_.tracker.watch_dependencies(*set);
  ++unresolved_count_;
  unresolved_bytes_ += set->bytes.get_view().size();
  unresolved_.push_back(*set.release());
}

void WriteSets::restore_resolved_row(const RowKey& key, const Value& value, EpochIndex resolved_index) {
  auto set = std::make_unique<WriteSet>(*this, 1);
  Write& write = set->storage[set->write_count++];
  write.key = overlay_.get_key(key);
  write.key->set_owned_base(value);
  resolved_.push_back({resolved_index, std::move(set)});
}

void WriteSets::settle_set(WriteSet& set, Durability durability) {
  set.ListHook<WriteSet>::unlink();
  if (durability == Durability::kLost) {
    roll_back(set);
  } else {
    set.is_confirmed = true;
    prefetch_object(&set);
    queued_.push_back(set);
  }
}

void WriteSets::roll_back(WriteSet& set) {
  const std::unique_ptr<WriteSet> owned_set(&set);
  builder_.append(CloseRecord{set.record});
  --unresolved_count_;
  unresolved_bytes_ -= set.bytes.get_view().size();
  ++context_.counters.undone_writes;
  const bool is_cascade =
      std::none_of(set.dependencies.begin(), set.dependencies.end(), [&](const Position& position) {
        return (set.touched_shards & get_shard_bit(position.shard)) != 0 &&
               context_.tracker.classify_position(position) == Durability::kLost;
      });
  if (is_cascade) ++context_.counters.cascaded_writes;
  for (Write& write : set.get_writes()) {
    Key& key = *write.key;
    write.unlink();
    key.delta_summary.reset();
    if (write.is_delta && follows_last_exact_write(write)) {
      --key.delta_count;
      key.deltas.remove(write.value.integer);
    } else if (key.last_exact_write == &write) {
      recount_writes(key);
    }
    queue_successors(key, !write.is_delta);
    overlay_.notify_waiters(key);
  }
}

bool WriteSets::can_resolve(WriteSet& set) {
  return std::all_of(set.get_writes().begin(), set.get_writes().end(), [&](const Write& write) {
    return is_next_to_resolve(write) && (!write.is_delta || overlay_.load_key(*write.key));
  });
}

void WriteSets::resolve_set(WriteSet& set) {
  ResolveRecord record{.writes = set.record};
  for (Write& write : set.get_writes()) {
    Key& key = *write.key;
    write.unlink();
    if (write.is_delta) {
      key.set_owned_base(
          Value::make_integer(static_cast<int64_t>(Int128{key.base.integer} + write.value.integer)));
      record.delta_results.push_back(key.base.integer);
      if (key.last_exact_write == nullptr) {
        --key.delta_count;
        key.deltas.remove(write.value.integer);
      }
    } else {
      key.base = write.value;
      key.base_write = &write;
      key.is_loaded = true;
      if (key.last_exact_write == &write) key.last_exact_write = nullptr;
      if (is_planted(PlantedBug::resolve_out_of_order)) recount_writes(key);
    }
    queue_successors(key, !write.is_delta);
    overlay_.notify_waiters(key);
  }
  builder_.append(record);
  --unresolved_count_;
  unresolved_bytes_ -= set.bytes.get_view().size();
}

void WriteSets::queue_successors(Key& key, bool include_all_deltas) {
  for (Write& write : key.writes) {
    if (write.is_delta && !include_all_deltas) return;
    if (write.set->is_confirmed) {
      write.set->ListHook<WriteSet>::unlink();
      queued_.push_back(*write.set);
    }
    if (!write.is_delta) return;
  }
}

void WriteSets::resolve_queued_sets() {
  for (WriteSet& set : queued_) prefetch_keys(set);
  while (!queued_.empty()) {
    WriteSet& set = queued_.front();
    queued_.pop_front();
    if (can_resolve(set)) {
      // Its own later writes must not queue it again.
      set.is_confirmed = false;
      resolve_set(set);
      resolved_.push_back({builder_.get_index(), std::unique_ptr<WriteSet>(&set)});
    } else {
      unresolved_.push_back(set);
    }
  }
}

void WriteSets::evict_writes(EpochIndex applied_index) {
  while (!resolved_.empty() && resolved_.front().index <= applied_index) {
    auto end = resolved_.begin();
    for (size_t count = 0;
         count < kEvictionBatchSize && end != resolved_.end() && end->index <= applied_index;
         ++count, ++end) {
      prefetch_object(end->set.get());
    }
    const auto visit_keys = [&](const auto& visit) {
      std::for_each(resolved_.begin(), end, [&](const ResolvedSet& entry) {
        for (const Write& write : entry.set->get_writes()) visit(*write.key);
      });
    };
    visit_keys([](const Key& key) { prefetch_object(&key); });
    visit_keys([](const Key& key) { prefetch_object(key.partition); });
    visit_keys([&](const Key& key) { overlay_.prefetch_for_erase(key); });
    for (auto count = end - resolved_.begin(); count > 0; --count) resolved_.pop_front();
  }
}

void WriteSets::observe_deltas(Key& key, DependencyVector& dependencies) {
  if (key.delta_count >= kMinSummarizedDeltaCount && key.delta_summary == nullptr) {
    key.delta_summary = std::make_unique<DeltaSummary>();
  }
  DeltaSummary* summary = key.delta_summary.get();
  const RecordId last_record = summary != nullptr ? summary->last_record : 0;
  for (auto write = key.writes.rbegin(); write != key.writes.rend(); ++write) {
    if (!write->is_delta || write->set->record <= last_record) break;
    (summary != nullptr ? summary->dependencies : dependencies).merge(write->set->dependencies);
  }
  if (summary == nullptr || key.writes.empty()) return;
  summary->last_record = key.writes.back().set->record;
  context_.tracker.prune_vector(summary->dependencies);
  dependencies.merge(summary->dependencies);
}

void WriteSets::observe_all(DependencyVector& dependencies) {
  shard_dependencies_.erase_if([&](const Position& position) {
    return context_.tracker.classify_position(position) != Durability::kPending;
  });
  dependencies.merge(shard_dependencies_);
}

}  // namespace tideline
