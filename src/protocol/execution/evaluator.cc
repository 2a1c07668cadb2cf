#include "protocol/execution/evaluator.h"

#include "base/check.h"
#include "model/limits.h"
#include "protocol/execution/lock_set.h"
#include "protocol/execution/range_cursor.h"

namespace tideline {
namespace {

using Status = Evaluation::Status;

// These bound how far a piece can exceed kMaxReadBytes before it is rejected.
constexpr int kMaxConcurrentScanLoads = 8;
constexpr int kMaxConcurrentKeyLoads = 128;

}  // namespace

void Evaluator::release_large_buffers() {
  constexpr size_t kMaxRetainedBytes = size_t{256} << 10;
  effects_.clear();
  if (appended_byte_count_ > kMaxRetainedBytes) appended_values_.clear();
  for (std::string* buffer : {&results_, &entries_}) {
    if (buffer->capacity() > kMaxRetainedBytes) std::string().swap(*buffer);
  }
}

Evaluation& Evaluator::evaluate_piece(Piece& piece) {
  piece_ = &piece;
  evaluation_.status = Status::kExecuted;
  evaluation_.verdict = {.outcome = Outcome::kCommitted};
  evaluation_.is_duplicate = false;
  evaluation_.dependencies.clear();
  evaluation_.amounts.clear();
  evaluation_.fits_reservations = true;
  evaluation_.sole_use.reset();
  accesses_.clear();
  effects_.clear();
  results_.clear();
  appended_values_.clear();
  appended_byte_count_ = 0;
  has_checked_scans_ = false;

  if (run_piece()) {
    evaluation_.verdict.results = results_;
  } else {
    effects_.clear();
  }
  if (evaluation_.status == Status::kExecuted && piece.request_key.get() != nullptr) {
    append_effect(*piece.request_key, {.kind = EffectKind::kRequest, .digest = piece.digest});
  }
  evaluation_.effects = effects_.get_list();
  observe_shards();
  context_.tracker.prune_vector(evaluation_.dependencies);
  return evaluation_;
}

bool Evaluator::run_piece() {
  const bool is_alone = piece_->operations[0].key.get() == nullptr && bind_keys();
  // The reads of the request id and of the items overlap.
  const bool is_loaded = piece_->skips_operations || (resume_loads() && plan_accesses());
  if (!check_request_id() || !is_loaded) return false;
  if (piece_->skips_operations) return true;
  for (PieceOperation& operation : piece_->operations) {
    if (!run_operation(operation)) return false;
  }
  if (!finish_accesses()) return false;
  if (is_alone && std::ranges::any_of(piece_->operations, &Operation::is_write)) {
    SoleUse& sole_use = evaluation_.sole_use.emplace(SoleUse{piece_->operations[0].partition_hash});
    for (const auto& [key, amount] : evaluation_.amounts)
      sole_use.delta_results.push_back(key->base.integer + amount);
  }
  return true;
}

bool Evaluator::bind_keys() {
  const PieceOperation& first = piece_->operations[0];
  Partition& first_partition = overlay_.get_partition(first.partition, first.partition_hash);
  bool is_alone = first_partition.keys.empty();
  for (PieceOperation& operation : piece_->operations) {
    Partition& partition = &operation == &first
                               ? first_partition
                               : overlay_.get_partition(operation.partition, operation.partition_hash);
    is_alone &= &partition == &first_partition;
    const bool is_item = !operation.is_range() && operation.kind != OperationKind::kStampedPut;
    const KeySpace space = is_item                ? KeySpace::kItem
                           : operation.is_range() ? KeySpace::kRanges
                                                  : KeySpace::kPrefix;
    operation.key = Overlay::get_key(partition, space, operation.is_range() ? "" : operation.item);
    if (is_item && operation.item.size() >= kStampSuffixBytes) {
      operation.prefix_key = Overlay::get_key(
          partition, KeySpace::kPrefix, operation.item.substr(0, operation.item.size() - kStampSuffixBytes));
    }
  }
  if (!piece_->request_id.empty()) {
    piece_->request_key = Overlay::get_key(first_partition, KeySpace::kRequest, piece_->request_id);
  }
  return is_alone;
}

bool Evaluator::check_request_id() {
  if (piece_->request_key.get() == nullptr) return true;
  Key& key = *piece_->request_key;
  if (!check_lock(key, LockMode::kWrite)) return false;
  if (!key.has_value() && !overlay_.load_key(key)) return block_piece(Status::kLoading, key);
  const Value value = key.get_value();
  if (!piece_->is_look_up && (!value.is_present() || is_planted(PlantedBug::ignore_request_id))) return true;
  if (!observe_exact_write(key)) return false;
  evaluation_.status = Status::kStored;
  StoredOutcome stored{.verdict = {.outcome = Outcome::kNotFound}};
  TIDELINE_CHECK(!value.is_present() || decode(value.bytes, stored));
  const bool is_conflict = !piece_->is_look_up && stored.digest != piece_->digest;
  evaluation_.verdict = is_conflict ? Verdict{.outcome = Outcome::kIdConflict} : stored.verdict;
  evaluation_.is_duplicate = value.is_present() && !is_conflict;
  return false;
}

Evaluator::Access* Evaluator::find_access(const Key& key) {
  const bool is_accessed = key.access_index < accesses_.size() && accesses_[key.access_index].key == &key;
  return is_accessed ? &accesses_[key.access_index] : nullptr;
}

Evaluator::Access& Evaluator::get_access(Key& key) {
  if (Access* access = find_access(key)) return *access;
  key.access_index = static_cast<uint32_t>(accesses_.size());
  return accesses_.emplace_back(Access{.key = &key});
}

// Planning from the first operation after each group of loads would take quadratic time.
bool Evaluator::resume_loads() {
  if (piece_->load_progress.operation_count == 0) return true;
  plan_accesses(std::exchange(piece_->load_progress, {}));
  // Only a plan of all operations may reject the piece.
  evaluation_.verdict = {.outcome = Outcome::kCommitted};
  accesses_.clear();
  return evaluation_.status != Status::kLoading;
}

bool Evaluator::plan_accesses(LoadProgress start) {
  Key* unloaded_key = nullptr;
  int load_count = 0;
  size_t read_byte_count = start.byte_count;
  for (uint32_t index = start.operation_count;
       index < piece_->operations.size() && load_count < kMaxConcurrentKeyLoads; ++index) {
    const PieceOperation& operation = piece_->operations[index];
    if (operation.kind == OperationKind::kStampedPut) continue;
    Key& key = *operation.key;
    Access& access = get_access(key);
    if (operation.reads_item() && !key.has_value() && !overlay_.load_key(key)) {
      unloaded_key = &key;
      if (load_count++ == 0) piece_->load_progress = {index, static_cast<uint32_t>(read_byte_count)};
    }
    if (operation.reads_item() && !access.has_exact_access)
      read_byte_count += key.get_exact_value().bytes.size();
    if (operation.scan != nullptr) read_byte_count += operation.scan->entries.size();
    if (read_byte_count > kMaxReadBytes) return reject_piece(RejectReason::kResultTooLarge, operation.index);
    if (operation.kind == OperationKind::kAdd) {
      access.has_add = true;
      access.has_exact_access |= __builtin_add_overflow(access.amount, operation.amount, &access.amount);
    } else {
      access.has_exact_access = true;
      access.has_put |= operation.is_write();
    }
  }
  for (Access& access : accesses_) {
    access.amount = 0;
    // A scan of the same partition may have to return the result of the add.
    const Key* range_key = access.key->partition->range_key;
    access.has_exact_access |= range_key != nullptr && find_access(*range_key) != nullptr;
  }
  return unloaded_key == nullptr || block_piece(Status::kLoading, *unloaded_key);
}

bool Evaluator::run_operation(PieceOperation& operation) {
  if (operation.kind == OperationKind::kStampedPut) return run_stamped_put(operation);
  if (operation.is_range()) return run_scan(operation);
  Key& key = *operation.key;
  Access& access = get_access(key);
  const LockMode mode = access.get_mode();
  if (!access.is_acquired) {
    access.is_acquired = true;
    if (!check_lock(key, mode) || (mode != LockMode::kRead && !check_range_locks(key))) return false;
    if (operation.prefix_key.get() != nullptr) {
      if (!check_lock(*operation.prefix_key, LockMode::kRead)) return false;
      if (piece_->takes_locks) append_effect(*operation.prefix_key, {.kind = EffectKind::kReadPrefix});
    }
  }
  return mode == LockMode::kDelta ? run_delta(operation, access) : run_exact_operation(operation, access);
}

bool Evaluator::run_exact_operation(const PieceOperation& operation, Access& access) {
  Value& value = access.value;
  if (!access.has_value && operation.reads_item()) {
    if (!observe_exact_write(*access.key) || !observe_deltas(*access.key)) return false;
    value = access.key->get_value();
  } else if (!access.has_value && !access.key->writes.empty() &&
             context_.options.dependency_mode != DependencyMode::kNoSpeculation) {
    // A blind write observes nothing, but it would stay in memory behind an overdue write.
    if (!check_speculation(*access.key, *access.key->writes.front().set)) return false;
  }
  access.has_value = true;
  const auto check = [&](bool condition) {
    return condition || reject_piece(RejectReason::kCheckFailed, operation.index);
  };
  switch (operation.kind) {
    case OperationKind::kGet:
      entries_.clear();
      append_encoded(entries_, Entry{.value = value});
      return add_result(operation, entries_);
    case OperationKind::kCheckEquals:
      return check(value == operation.value);
    case OperationKind::kCheckExists:
      return check(value.is_present());
    case OperationKind::kCheckAbsent:
      return check(!value.is_present());
    case OperationKind::kAppend: {
      if (value.kind == ValueKind::kInteger) return reject_piece(RejectReason::kWrongType, operation.index);
      if (value.bytes.size() + operation.value.bytes.size() > kMaxValueBytes) {
        return reject_piece(RejectReason::kValueTooLarge, operation.index);
      }
      appended_byte_count_ +=
          operation.value.bytes.size() + (access.appended_bytes == nullptr ? value.bytes.size() : 0);
      if (appended_byte_count_ > kMaxAppendedBytes)
        return reject_piece(RejectReason::kValueTooLarge, operation.index);
      if (access.appended_bytes == nullptr) access.appended_bytes = &appended_values_.emplace_back();
      if (value.bytes.data() != access.appended_bytes->data()) access.appended_bytes->assign(value.bytes);
      value = Value::make_bytes(access.appended_bytes->append(operation.value.bytes));
      return true;
    }
    case OperationKind::kAdd: {
      if (value.kind == ValueKind::kBytes) return reject_piece(RejectReason::kWrongType, operation.index);
      if (operation.must_exist && !value.is_present())
        return reject_piece(RejectReason::kMissingKey, operation.index);
      const RejectReason reason =
          find_violation(operation, get_allowed_values(operation, 0), {value.integer, value.integer});
      if (reason != RejectReason::kNone) return reject_piece(reason, operation.index);
      value = Value::make_integer(value.integer + operation.amount);
      return true;
    }
    default:
      // A put, or a delete, whose value is absent.
      value = operation.value;
      return true;
  }
}

bool Evaluator::run_delta(const PieceOperation& add, Access& access) {
  Key& key = *access.key;
  if (access.add_count++ == 0) {
    if (!observe_exact_write(key)) return false;
    if (key.get_exact_value().kind == ValueKind::kBytes)
      return reject_piece(RejectReason::kWrongType, add.index);
    if (add.must_exist && !apply_escrow_result(key, test_existence(key), add.index)) return false;
  }
  const Interval allowed = get_allowed_values(add, access.amount);
  access.allowed = {std::max(access.allowed.low, allowed.low), std::min(access.allowed.high, allowed.high)};
  access.amount += add.amount;
  return apply_escrow_result(key, test_bounds(key, add, allowed), add.index);
}

bool Evaluator::apply_escrow_result(Key& key, const EscrowResult& result, uint16_t operation_index) {
  if (result.is_undecided) return block_piece(Status::kUndecided, key);
  if (result.depends_on_deltas && !observe_deltas(key)) return false;
  return result.reject_reason == RejectReason::kNone || reject_piece(result.reject_reason, operation_index);
}

bool Evaluator::finish_accesses() {
  for (Access& access : accesses_) {
    Key& key = *access.key;
    const LockMode mode = access.get_mode();
    if (mode == LockMode::kWrite) {
      append_effect(key, {.kind = EffectKind::kPut, .value = access.value});
    } else if (mode == LockMode::kDelta) {
      if (!apply_escrow_result(key, test_holders(key, access.amount), 0)) return false;
      evaluation_.amounts.emplace_back(&key, access.amount);
      evaluation_.fits_reservations &= fits_reservations(key, access.allowed);
      // Only a lock needs the bounds.
      const Interval allowed = piece_->takes_locks ? access.allowed : Interval();
      append_effect(key, {.kind = EffectKind::kAdd,
                          .amount = access.amount,
                          .min_before = static_cast<int64_t>(allowed.low),
                          .max_before = static_cast<int64_t>(allowed.high)});
    } else if (piece_->takes_locks && key.space == KeySpace::kItem) {
      append_effect(key, {.kind = EffectKind::kRead});
    }
  }
  return true;
}

bool Evaluator::run_stamped_put(const PieceOperation& put) {
  if (!check_lock(*put.key, LockMode::kDelta) || !check_range_locks(*put.key)) return false;
  append_effect(*put.key,
                {.kind = EffectKind::kStampedPut, .value = put.value, .operation_index = put.index});
  return true;
}

// Every load restarts the evaluation. So the first scan waits for the rows of all, and none runs repeatedly.
bool Evaluator::load_scans() {
  if (std::exchange(has_checked_scans_, true)) return true;
  Key* loading_key = nullptr;
  int load_count = 0;
  for (PieceOperation& scan : piece_->operations) {
    if (!scan.is_range() || (scan.scan != nullptr && scan.scan->is_loaded)) continue;
    if (scan.scan != nullptr) return block_piece(Status::kLoading, *scan.key);
    scan.scan = scan_loader_.start_load(scan, *scan.key, nullptr);
    loading_key = scan.key.get();
    if (++load_count == kMaxConcurrentScanLoads) break;
  }
  return loading_key == nullptr || block_piece(Status::kLoading, *loading_key);
}

bool Evaluator::run_scan(PieceOperation& scan) {
  Partition& partition = *scan.key->partition;
  for (auto key = partition.keys.begin(); key->space == KeySpace::kPrefix;) {
    // Indexing its rows may erase the prefix's key.
    Key& prefix_key = *key++;
    if (!is_prefix_in_range(prefix_key.get_item(), scan.item, scan.end_item)) continue;
    if (!check_lock(prefix_key, LockMode::kRead)) return false;
    Overlay::index_stamped_rows(prefix_key);
  }
  if (!load_scans()) return false;

  entries_.clear();
  RangeCursor cursor(scan, partition, *scan.scan);
  size_t entry_count = 0;
  while (entry_count < scan.limit && entries_.size() <= kMaxResultBytes) {
    const RangeCursor::Step step = cursor.read_next_item();
    if (step == RangeCursor::Step::kEnd) break;
    if (step == RangeCursor::Step::kBufferExhausted) {
      scan.scan = scan_loader_.start_load(scan, *scan.key, scan.scan.get());
      return block_piece(Status::kLoading, *scan.key);
    }
    Entry entry = cursor.get_stored_entry();
    if (cursor.get_key() != nullptr && !read_scanned_key(*cursor.get_key(), entry.value)) return false;
    if (!entry.value.is_present()) continue;
    append_encoded(entries_, entry);
    ++entry_count;
  }
  if (piece_->takes_locks) {
    // A scan that reached its limit covers the range only up to its last entry.
    const std::string_view last_item = cursor.get_stored_entry().item;
    const std::string after_last_item = std::string(last_item) + '\0';
    const bool is_full = entry_count == scan.limit;
    effects_.append_effect({.kind = EffectKind::kReadRange,
                            .partition = scan.partition,
                            .item = is_full && scan.is_reverse ? last_item : scan.item,
                            .end_item = is_full && !scan.is_reverse ? after_last_item : scan.end_item});
  }
  if (scan.kind == OperationKind::kScan) return add_result(scan, entries_);
  return entries_ == scan.expected_entries || reject_piece(RejectReason::kCheckFailed, scan.index);
}

bool Evaluator::read_scanned_key(Key& key, Value& value) {
  if (const Access* access = find_access(key); access != nullptr && access->has_value) {
    value = access->value;
    return true;
  }
  if (!check_lock(key, LockMode::kRead)) return false;
  if (!key.has_value()) {
    if (key.writes.empty()) return true;
    if (!overlay_.load_key(key)) return block_piece(Status::kLoading, key);
  }
  value = key.get_value();
  if (!value.is_present() && is_planted(PlantedBug::scan_ignores_deletes)) return true;
  return observe_exact_write(key) && observe_deltas(key);
}

bool Evaluator::add_result(const PieceOperation& read, std::string_view entries) {
  append_encoded(results_, OperationResult{read.index, read.kind == OperationKind::kScan, entries});
  return results_.size() <= piece_->max_result_bytes ||
         reject_piece(RejectReason::kResultTooLarge, read.index);
}

bool Evaluator::check_lock(Key& key, LockMode mode) {
  return !key.is_locked_against(mode) || block_piece(Status::kLocked, key, mode);
}

bool Evaluator::check_range_locks(const Key& key) {
  Key* range_key = key.partition->range_key;
  if (range_key == nullptr || range_key->lock_state == nullptr) return true;
  const auto is_covered = key.space == KeySpace::kPrefix ? is_prefix_in_range : is_in_range;
  for (const Lock& lock : range_key->lock_state->holders) {
    if (is_covered(key.get_item(), lock.begin_item, lock.end_item))
      return block_piece(Status::kLocked, *range_key);
  }
  return true;
}

bool Evaluator::observe_exact_write(Key& key) {
  if (key.last_exact_write == nullptr || is_planted(PlantedBug::drop_dependency)) return true;
  evaluation_.dependencies.merge_vector(key.last_exact_write->set->dependencies);
  return check_speculation(key, *key.last_exact_write->set);
}

bool Evaluator::observe_deltas(Key& key) {
  if (key.delta_count == 0 || is_planted(PlantedBug::drop_dependency)) return true;
  const Write& oldest_delta = key.last_exact_write == nullptr
                                  ? key.writes.front()
                                  : *std::next(key.writes.iterator_to(*key.last_exact_write));
  if (!check_speculation(key, *oldest_delta.set)) return false;
  write_sets_.observe_deltas(key, evaluation_.dependencies);
  return true;
}

bool Evaluator::check_speculation(Key& key, const WriteSet& set) {
  if (context_.options.dependency_mode == DependencyMode::kNoSpeculation)
    return block_piece(Status::kUnconfirmed, key);
  // Building on a write that another shard is late for would spread that shard's stall or rollback.
  const Duration expected_delay =
      context_.directory.get_max_normal_round_trip() + context_.options.heartbeat_interval;
  if (!context_.options.scheduling.lag_isolation || piece_->holds_locks_elsewhere ||
      context_.now - set.installed_at <= expected_delay) {
    return true;
  }
  return std::none_of(set.dependencies.begin(), set.dependencies.end(),
                      [&](const Position& position) {
                        return position.shard != shard_ &&
                               context_.tracker.classify_position(position) != Durability::kDurable;
                      }) ||
         block_piece(Status::kUnconfirmed, key);
}

void Evaluator::observe_shards() {
  const DependencyMode mode = context_.options.dependency_mode;
  if (mode != DependencyMode::kPerShard && mode != DependencyMode::kGlobalWatermark) return;
  write_sets_.observe_all(evaluation_.dependencies);
  for (size_t shard = 0; mode == DependencyMode::kGlobalWatermark && shard < context_.topology.shards.size();
       ++shard) {
    const Position position = context_.tracker.get_last_publication(static_cast<ShardId>(shard));
    if (position.index > 0 && context_.tracker.classify_position(position) == Durability::kPending) {
      evaluation_.dependencies.add_position(position);
    }
  }
}

bool Evaluator::block_piece(Status status, Key& key, LockMode mode) {
  evaluation_.status = status;
  evaluation_.blocker = &key;
  evaluation_.blocked_mode = mode;
  return false;
}

bool Evaluator::reject_piece(RejectReason reason, uint16_t operation_index) {
  evaluation_.verdict = {
      .outcome = Outcome::kRejected, .reject_reason = reason, .failed_operation = operation_index};
  return false;
}

void Evaluator::append_effect(const Key& key, Effect effect) {
  effect.partition = key.partition->get_name();
  effect.item = key.get_item();
  effects_.append_effect(effect);
}

}  // namespace tideline
