#include "protocol/execution/write_sets.h"

#include "base/check.h"

namespace tideline {
namespace {

// The sets whose cache misses overlap in an eviction.
constexpr size_t kEvictionBatchSize = 16;
// The values of a larger set are copied only once.
constexpr size_t kMaxSmallSetBytes = size_t{1} << 20;
// Each record has a copy of the dependencies, so beyond this count, blocked writes share their records.
constexpr size_t kMaxSeparateRecordCount = 1024;

bool is_secondary_row(const Effect& effect) {
  return effect.stores_request_row() && effect.request_header.kind != RequestRowKind::kPrimary;
}

// Returns those that are worth prefetching.
std::span<const Write> get_first_writes(const WriteSet& set) {
  return std::span(set.writes).first(std::min<size_t>(set.writes.size(), 4));
}

void prefetch_writes(const WriteSet& set) {
  prefetch_bytes(set.writes.data(), get_first_writes(set).size_bytes());
}

}  // namespace

WriteSet::WriteSet(WriteSets& owner, RecordId record, size_t effect_bytes)
    : owner(owner), memory_bytes(static_cast<uint32_t>(sizeof(WriteSet) + effect_bytes)) {
  this->record = record;
  installed_at = owner.clock_.now;
  owner.memory_bytes_ += memory_bytes;
}

WriteSet::~WriteSet() {
  owner.memory_bytes_ -= memory_bytes;
  for (Write& write : writes) owner.overlay_.remove_write(write);
}

void WriteSet::on_settled(Durability durability) { owner.settle_set(*this, durability); }

DeferredKeys::Contents WriteSet::get_contents() const {
  return {is_resolved ? State::kResolved : State::kUnresolved,
          {deferred_effect_count, value_bytes.get_view()}};
}

void WriteSet::create_keys() {
  const ArenaBytes<WriteSet> effect_bytes = std::move(value_bytes);
  const ArenaBytes<WriteSet> results = std::move(deferred_results);
  owner.create_writes(
      *this, {deferred_effect_count, effect_bytes.get_view()},
      {.outcome = Outcome::kCommitted, .stamp = deferred_stamp, .results = results.get_view()},
      owner.deferred_buffers_);
}

WriteSets::~WriteSets() {
  resolved_ = {};
  for (auto* list : {&queued_, &unresolved_}) list->clear_and_dispose(std::default_delete<WriteSet>());
}

// Two kinds of effects get records of their own, without results:
//  - A write that must resolve after an earlier write of its key. A record resolves as a whole, so a shard
//    that is late for the earlier write would otherwise hold back the other keys, and their later writes.
//  - The secondary rows of the request id, if their copies of the results would be too large.
// All records are in one epoch and have the same dependencies, so all survive or none does.
void WriteSets::install_writes(WritesRecord& record, const KeyDeferral* key_deferral, uint64_t touched_shards,
                               bool may_have_blocked_writes) {
  if (key_deferral != nullptr || (!may_have_blocked_writes && record.verdict.results.empty()))
    return install_record(record, key_deferral, touched_shards);
  const bool is_committed = record.verdict.outcome == Outcome::kCommitted;
  std::vector<Effect> blocked_writes;
  size_t secondary_row_count = 0;
  TIDELINE_CHECK(visit_effects(record.effects, [&](const Effect& effect, uint64_t partition_hash) {
    secondary_row_count += is_secondary_row(effect);
    if (is_committed && follows_unresolved_write(effect, partition_hash)) blocked_writes.push_back(effect);
  }));
  const bool omits_copies = secondary_row_count * record.verdict.results.size() > kMaxCopiedResultBytes;
  if (blocked_writes.empty() && !omits_copies) return install_record(record, nullptr, touched_shards);

  EffectWriter secondary_rows;
  EffectWriter other_effects;
  TIDELINE_CHECK(visit_effects(record.effects, [&](const Effect& effect, uint64_t partition_hash) {
    if (is_committed && follows_unresolved_write(effect, partition_hash)) return;
    (omits_copies && is_secondary_row(effect) ? secondary_rows : other_effects).append_effect(effect);
  }));
  Verdict bare_verdict = record.verdict;
  bare_verdict.results = {};
  // Only a WritesRecord tells the replicas that a prepare has committed, which the age of a snapshot needs.
  if (record.prepare != 0)
    builder_.append_record(CloseRecord{builder_.open_record(WritesRecord{record.prepare, {}, bare_verdict})});
  const auto install_part = [&](const Verdict& verdict, EffectWriter& effects) {
    WritesRecord part{0, record.dependencies, verdict, effects.get_list()};
    if (part.effects.count > 0) install_record(part, nullptr, touched_shards);
    effects.clear();
  };
  install_part(record.verdict, other_effects);
  install_part(bare_verdict, secondary_rows);
  const size_t writes_per_record = 1 + blocked_writes.size() / kMaxSeparateRecordCount;
  for (const Effect& write : blocked_writes) {
    other_effects.append_effect(write);
    if (other_effects.get_list().count == writes_per_record) install_part(bare_verdict, other_effects);
  }
  install_part(bare_verdict, other_effects);
}

bool WriteSets::follows_unresolved_write(const Effect& effect, uint64_t partition_hash) {
  if (effect.kind != EffectKind::kPut && effect.kind != EffectKind::kAdd) return false;
  const KeyRef key = Overlay::find_or_create_key(
      overlay_.find_or_create_partition(effect.partition, partition_hash), KeySpace::kItem, effect.item);
  return key->versions.find_blocking_write(effect.kind == EffectKind::kAdd) != nullptr;
}

void WriteSets::install_record(WritesRecord& record, const KeyDeferral* key_deferral,
                               uint64_t touched_shards) {
  auto set = std::make_unique<WriteSet>(*this, builder_.get_next_record_id(), record.effects.bytes.size());
  set->touched_shards = touched_shards;
  const bool is_lost = tracker_.prune_vector(record.dependencies) == Durability::kLost;
  if (!is_lost && key_deferral != nullptr && record.verdict.outcome == Outcome::kCommitted &&
      record.effects.bytes.size() <= kMaxSmallSetBytes) {
    set->value_bytes = ArenaBytes<WriteSet>(record.effects.bytes);
    set->deferred_results = ArenaBytes<WriteSet>(record.verdict.results);
    set->deferred_stamp = record.verdict.stamp;
    set->deferred_effect_count = record.effects.count;
    overlay_.get_deferred_keys().add_user(*set, *key_deferral);
  } else if (!is_lost) {
    create_writes(*set, record.effects, record.verdict, buffers_);
  }
  if (!set->is_deferred() && set->writes.empty()) {
    if (record.prepare != 0) builder_.append_record(CloseRecord{record.prepare});
  } else if (is_confirmed_with_epoch(record) && can_resolve(*set)) {
    resolve_set(*set);
    builder_.append_record(ResolvedWritesRecord{record.verdict, record.effects, set->deferral.delta_results});
    resolved_.push_back({builder_.get_index(), std::move(set)});
  } else {
    if (record.prepare != 0) record.effects = {};
    builder_.open_record(record);
    await_durability(std::move(set), record.dependencies);
  }
}

bool WriteSets::is_confirmed_with_epoch(const WritesRecord& record) const {
  return record.prepare == 0 && std::ranges::all_of(record.dependencies, [&](const Position& position) {
           return builder_.is_covered(position) || is_planted(PlantedBug::resolve_foreign_writes);
         });
}

void WriteSets::create_writes(WriteSet& set, const EffectList& effects, const Verdict& verdict,
                              RowBuffers& buffers) {
  set.writes.reserve(effects.count);
  ByteBuffer& buffer = buffers.bytes;
  const bool is_large = effects.bytes.size() > kMaxSmallSetBytes;
  // Up to two primary request rows have the results.
  if (is_large) buffer.reserve_tail(effects.bytes.size() + 2 * verdict.results.size() + kMaxSmallSetBytes);
  const int64_t* delta_result = set.deferral.delta_results.data();
  TIDELINE_CHECK(buffers.expander.visit_rows(effects, verdict, [&](const Row& row) {
    Write& write = set.writes.emplace_back();
    write.source = &set;
    write.value = set.is_resolved && row.is_delta ? Value::make_integer(*delta_result++) : row.value;
    write.is_delta = row.is_delta;
    write.is_resolved = set.is_resolved;
    overlay_.add_write_lazily(row.key, write);
    buffer.append_bytes(row.value.bytes);
    if (write.is_unindexed_request) buffer.append_bytes(row.key.item);
  }));
  // The log has the results once, but each request row has a copy.
  const size_t value_bytes = buffer.get_view().size();
  const size_t copied_bytes =
      value_bytes - std::min(value_bytes, effects.bytes.size() + verdict.results.size());
  set.memory_bytes += static_cast<uint32_t>(copied_bytes);
  memory_bytes_ += copied_bytes;
  if (is_large) {
    set.large_value_bytes = std::make_unique<ByteBuffer>(std::move(buffer));
  } else {
    set.value_bytes = ArenaBytes<WriteSet>(buffer.get_view());
  }
  clear_shard_buffer(buffer);
  const char* bytes = (is_large ? set.large_value_bytes->get_view() : set.value_bytes.get_view()).data();
  for (Write& write : set.writes) {
    write.value.bytes = {bytes, write.value.bytes.size()};
    bytes += write.value.bytes.size();
    if (!write.is_unindexed_request) continue;
    write.request_id = {bytes, write.request_id.size()};
    bytes += write.request_id.size();
  }
}

void WriteSets::await_durability(std::unique_ptr<WriteSet> set, const DependencyVector& dependencies) {
  set->dependencies = dependencies;
  tracker_.watch_dependencies(*set);
  ++unresolved_count_;
  set->unresolved_bytes = set->memory_bytes;
  unresolved_bytes_ += set->unresolved_bytes;
  unresolved_.push_back(*set.release());
}

void WriteSets::restore_record(RecordId id, const WritesRecord& record) {
  auto set = std::make_unique<WriteSet>(*this, id, record.effects.bytes.size());
  create_writes(*set, record.effects, record.verdict, buffers_);
  await_durability(std::move(set), record.dependencies);
}

void WriteSets::restore_resolved_row(const RowKey& key, const Value& value, EpochIndex resolved_index) {
  auto set = std::make_unique<WriteSet>(*this, 0, value.bytes.size());
  set->value_bytes = ArenaBytes<WriteSet>(value.bytes);
  Write& write = set->writes.emplace_back();
  write.value = {value.kind, value.integer, set->value_bytes.get_view()};
  write.is_resolved = true;
  overlay_.add_write(key, write);
  if (!write.is_unindexed) write.key->versions.share_base(write);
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
  TIDELINE_CHECK(!set.is_confirmed && !set.is_resolved);
  const std::unique_ptr<WriteSet> owned_set(&set);
  builder_.append_record(CloseRecord{set.record});
  --unresolved_count_;
  unresolved_bytes_ -= set.unresolved_bytes;
  ++counters_.undone_writes;
  const bool is_cascade =
      std::none_of(set.dependencies.begin(), set.dependencies.end(), [&](const Position& position) {
        return (set.touched_shards & get_shard_bit(position.shard)) != 0 &&
               tracker_.classify_position(position) == Durability::kLost;
      });
  if (is_cascade) ++counters_.cascaded_writes;
  for (Write& write : set.writes) {
    if (write.is_unindexed) continue;
    Key& key = *write.key;
    key.versions.roll_back_write(write);
    queue_successors(key, !write.is_delta);
    overlay_.notify_waiters(key);
  }
}

bool WriteSets::can_resolve(WriteSet& set) {
  return std::all_of(set.writes.begin(), set.writes.end(), [&](const Write& write) {
    if (write.is_unindexed) return true;
    return write.key->versions.can_resolve(write) && (!write.is_delta || overlay_.load_key(*write.key));
  });
}

void WriteSets::resolve_set(WriteSet& set) {
  TIDELINE_CHECK(!set.is_resolved);
  // Its own later writes must not queue it again.
  set.is_confirmed = false;
  set.is_resolved = true;
  if (set.is_deferred()) return overlay_.get_deferred_keys().record_resolution(set);
  set.deferral.delta_results.clear();
  for (Write& write : set.writes) {
    write.is_resolved = true;
    if (write.is_unindexed) continue;
    Key& key = *write.key;
    const Value& base = key.versions.resolve_write(write);
    if (write.is_delta) set.deferral.delta_results.push_back(base.integer);
    queue_successors(key, !write.is_delta);
    overlay_.notify_waiters(key);
  }
}

void WriteSets::queue_successors(Key& key, bool include_all_deltas) {
  if (!include_all_deltas && key.versions.get_last_exact_write() == nullptr) return;
  for (const KeyVersion& write : key.versions.get_unresolved_writes()) {
    if (write.is_delta && !include_all_deltas) return;
    if (auto& set = static_cast<WriteSet&>(*write.source); set.is_confirmed) {
      set.ListHook<WriteSet>::unlink();
      queued_.push_back(set);
    }
    if (!write.is_delta) return;
  }
}

void WriteSets::resolve_queued_sets() {
  for (const WriteSet& set : queued_) {
    if (set.deferral.has_peers) set.prefetch_entry();
    prefetch_writes(set);
  }
  for (const WriteSet& set : queued_) {
    if (set.deferral.has_peers) overlay_.get_deferred_keys().prefetch_users(set.deferral.table_hash);
    for (const Write& write : get_first_writes(set)) {
      if (!write.is_unindexed) prefetch_object(write.key.get());
    }
  }
  while (!queued_.empty()) {
    WriteSet& set = queued_.front();
    queued_.pop_front();
    if (can_resolve(set)) {
      resolve_set(set);
      builder_.append_record(ResolveRecord{set.record, set.deferral.delta_results});
      --unresolved_count_;
      unresolved_bytes_ -= set.unresolved_bytes;
      resolved_.push_back({builder_.get_index(), std::unique_ptr<WriteSet>(&set)});
    } else {
      unresolved_.push_back(set);
    }
  }
}

void WriteSets::evict_writes(EpochIndex applied_index) {
  while (!resolved_.empty() && resolved_.front().index <= applied_index) {
    size_t count = 0;
    for (; count < std::min(kEvictionBatchSize, resolved_.size()) && resolved_[count].index <= applied_index;
         ++count) {
      prefetch_object(resolved_[count].set.get());
    }
    for (size_t index = 0; index < count; ++index) {
      resolved_[index].set->prefetch_entry();
      prefetch_writes(*resolved_[index].set);
    }
    for (size_t index = 0; index < count; ++index) {
      for (const Write& write : get_first_writes(*resolved_[index].set)) overlay_.prefetch_write(write);
    }
    for (size_t index = 0; index < count; ++index) {
      const WriteSet& set = *resolved_[index].set;
      if (!set.writes.empty()) prefetch_object(set.writes.front().key->partition);
    }
    for (; count > 0; --count) resolved_.pop_front();
  }
}

}  // namespace tideline
