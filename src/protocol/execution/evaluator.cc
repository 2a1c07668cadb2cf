#include "protocol/execution/evaluator.h"

#include "base/check.h"
#include "model/computed_operation.h"
#include "model/limits.h"

namespace tideline {

using Status = Evaluation::Status;

void Evaluator::release_large_buffers() {
  effects_.clear();
  for (std::string* buffer : {&results_, &entry_}) {
    if (buffer->capacity() > kMaxRetainedBufferBytes) std::string().swap(*buffer);
  }
  range_reader_.release_large_buffers();
}

void Evaluator::begin_evaluation(PieceContent& content, const LockPlan& lock_plan) {
  content_ = &content;
  takes_locks_ = lock_plan.takes_locks;
  may_lock_request_id_ = lock_plan.takes_locks || lock_plan.is_preliminary;
  evaluation_ = &observer_.begin_evaluation(content, lock_plan);
  range_reader_.begin_evaluation(content);
  accesses_.clear();
  effects_.clear();
  results_.clear();
  appended_byte_count_ = 0;
  read_byte_count_ = 0;
}

Evaluation& Evaluator::evaluate_piece(PieceContent& content, const LockPlan& lock_plan) {
  if (content.scan_progress.has_value()) {
    begin_evaluation(content, lock_plan);
    if (!load_later_scans()) return *evaluation_;
    content.scan_progress.reset();
  }
  begin_evaluation(content, lock_plan);
  if (!run_piece()) effects_.clear();
  if (!evaluation_->is_blocked()) append_request_effects();
  evaluation_->effects = effects_.get_list();
  evaluation_->appended_byte_count = appended_byte_count_;
  // The effects have a copy, and logging them makes more.
  appended_values_.clear();
  observer_.finish_evaluation();
  return *evaluation_;
}

Evaluation* Evaluator::try_evaluate_without_keys(PieceContent& content, const LockPlan& lock_plan) {
  if (!keyless_evaluator_.is_eligible(content, lock_plan)) return nullptr;
  const auto depends_on_retention = [&](const Operation& operation) {
    return is_ambiguous_write(operation) || expiry_.horizons.has_item_expired(operation.item) ||
           expiry_.would_lose_history(operation);
  };
  if (has_request_expired(content) || std::ranges::any_of(content.operations, depends_on_retention))
    return nullptr;
  begin_evaluation(content, lock_plan);
  if (!keyless_evaluator_.run_operations(content, takes_locks_, effects_, results_, *evaluation_))
    return nullptr;
  for (const RequestRow& row : content.request_rows) record_absent_row(row);
  append_request_effects();
  publish_results();
  evaluation_->effects = effects_.get_list();
  evaluation_->appended_byte_count = 0;
  return evaluation_;
}

void Evaluator::reject_evaluation(const Verdict& rejection) {
  effects_.clear();
  append_request_effects();
  evaluation_->verdict = rejection;
  evaluation_->effects = effects_.get_list();
  evaluation_->key_deferral.reset();
}

// A scan has lacked rows, because the overlay hides some. Each later scan that does so too would restart the
// evaluation, so they run here only to load their rows, resuming where they stopped.
bool Evaluator::load_later_scans() {
  if (count_buffered_bytes(*content_) > kMaxReadBytes) return true;
  Key* loading_key = nullptr;
  int load_count = 0;
  // Beyond this, the piece is rejected for its results or for a range check.
  constexpr size_t kMaxEntryBytes = kMaxResultBytes + kMaxTransactionBytes;
  for (PieceContent::ScanProgress progress = *content_->scan_progress;
       progress.position < content_->operations.size() && progress.entry_byte_count <= kMaxEntryBytes &&
       load_count < loader_.get_max_scan_load_count();) {
    const PieceOperation& scan = content_->operations[progress.position++];
    if (!scan.is_range()) continue;
    if (!range_reader_.read_range(scan) && evaluation_->status == Status::kLoading) {
      loading_key = evaluation_->blocker;
      ++load_count;
    }
    progress.entry_byte_count += range_reader_.get_result().entries.size();
    if (loading_key == nullptr) content_->scan_progress = progress;
  }
  return loading_key == nullptr || observer_.block_piece(Status::kLoading, *loading_key);
}

bool Evaluator::run_piece() {
  if (content_->is_bound) loader_.bind_request_key(*content_);
  const Partition* sole_partition = content_->is_bound ? nullptr : loader_.bind_keys(*content_);
  // The reads of the request rows and of the items overlap.
  Key* loading_key = loader_.load_rows(*content_);
  if (Key* loading_row = loader_.load_request_rows(*content_))
    return observer_.block_piece(Status::kLoading, *loading_row);
  if (!check_request_rows()) return false;
  if (loading_key != nullptr) return observer_.block_piece(Status::kLoading, *loading_key);
  if (content_->has_expressions) {
    get_results_.clear();
    for (const auto& [index, value] : content_->imports) get_results_[index] = value;
  }
  for (operation_position_ = 0; operation_position_ < content_->operations.size(); ++operation_position_) {
    const PieceOperation& operation = content_->operations[operation_position_];
    const bool is_computed =
        !operation.expressions.empty() || operation.kind == OperationKind::kCheckCondition;
    if (!(is_computed ? run_computed_operation(operation) : run_operation(operation))) return false;
  }
  if (!finish_accesses()) return false;
  publish_results();
  if (!observer_.check_readers()) return false;
  if (sole_partition != nullptr && content_->has_writes()) {
    KeyDeferral& key_deferral = evaluation_->key_deferral.emplace(KeyDeferral{sole_partition->table_hash});
    for (const auto& [key, amount] : evaluation_->amounts)
      key_deferral.delta_results.push_back(key->versions.get_value().integer + amount);
  }
  return true;
}

bool Evaluator::check_request_rows() {
  for (const RequestRow& row : content_->request_rows) {
    if (!needs_row(row.role, evaluation_->finding)) break;
    if (row.key.get() == nullptr) {
      record_absent_row(row);
      continue;
    }
    Key& key = *row.key;
    if (!observer_.check_lock(key, LockMode::kRead) || !observer_.load_value(key)) return false;
    const Value value = key.versions.get_value();
    RequestRowValue stored;
    TIDELINE_CHECK(!value.is_present() || decode(value.bytes, stored));
    if (!value.is_present() ||
        apply_expiry(expiry_.horizons, content_->request_id.id, stored) == RowExpiry::kRow) {
      record_absent_row(row);
      continue;
    }
    const Finding finding = classify_row(content_->request_id, row.role, stored.header);
    const bool is_conclusive =
        is_conflict_conclusive(content_->request_id, row.role, stored.header, finding) &&
        !expiry_.may_follow_expiry(content_->request_id, stored.verdict.stamp.clock);
    if (finding <= evaluation_->finding && !is_conclusive) continue;
    if (!observer_.observe_exact_write(key)) return false;
    evaluation_->has_conclusive_conflict |= is_conclusive;
    if (finding <= evaluation_->finding) continue;
    expiry_.expire_results(stored);
    evaluation_->finding = finding;
    evaluation_->verdict = make_finding_verdict(content_->request_id, finding, row.partition_name.name,
                                                stored.verdict, results_);
  }
  if (has_request_expired(*content_) && evaluation_->finding < Finding::kExpired &&
      !evaluation_->has_conclusive_conflict) {
    evaluation_->finding = Finding::kExpired;
    evaluation_->verdict = {.outcome = Outcome::kExpired};
  }
  if (evaluation_->finding == Finding::kNone) {
    if (!content_->is_look_up) return check_request_readers();
    evaluation_->verdict = {.outcome = Outcome::kNotFound};
  } else if (!check_request_readers()) {
    return false;
  }
  evaluation_->status = Status::kStored;
  return false;
}

void Evaluator::record_absent_row(const RequestRow& row) {
  evaluation_->has_empty_id_partition |=
      row.role == RowRole::kIdPartition && !is_planted(PlantedBug::skip_id_partition_fill);
}

std::span<const RequestRow> Evaluator::get_claimed_request_rows() const {
  const std::span rows(content_->request_rows);
  if (evaluation_->finding == Finding::kNone && !content_->is_look_up) return rows;
  return rows.first(evaluation_->has_empty_id_partition ? 1 : 0);
}

// A rejection stores its rows too, so unlike those of items, these readers block the piece before it runs.
bool Evaluator::check_request_readers() {
  return std::ranges::all_of(get_claimed_request_rows(), [&](const RequestRow& row) {
    return row.key.get() == nullptr || !row.key->is_locked_against(LockMode::kWrite) ||
           !find_stored_kind(row.role, content_->request_id).has_value() ||
           observer_.block_piece(Status::kLocked, *row.key);
  });
}

// The gets that an expression reads have been observed, and stay locked until the decision. So an operation
// that its guard skips needs no lock of its own.
bool Evaluator::run_computed_operation(const PieceOperation& operation) {
  PieceOperation resolved(operation.index);
  static_cast<Operation&>(resolved) = operation;
  bool is_time_unknown = false;
  const Resolution resolution = resolve_expressions(resolved, [&](uint16_t index) {
    if (index != kClockIndex) return get_results_[index];
    const std::optional<uint64_t> clock = read_clock_();
    is_time_unknown |= !clock.has_value();
    return Value::make_integer(static_cast<int64_t>(clock.value_or(0)));
  });
  if (is_time_unknown) return observer_.block_piece(Status::kTimeUnknown, *operation.key);
  if (resolution.failure != RejectReason::kNone)
    return observer_.reject_piece(resolution.failure, operation.index);
  if (resolution.is_skipped && !is_planted(PlantedBug::ignore_guard)) return true;
  resolved.mode = operation.mode;
  resolved.key = KeyRef(*operation.key);
  if (operation.prefix_key.get() != nullptr) resolved.prefix_key = KeyRef(*operation.prefix_key);
  resolved.scan_buffer = operation.scan_buffer;
  return run_operation(resolved);
}

bool Evaluator::run_operation(const PieceOperation& operation) {
  if (operation.kind == OperationKind::kStampedPut) return run_stamped_put(operation);
  if (operation.is_range()) return run_scan(operation);
  if (is_ambiguous_write(operation) && !check_ambiguous_write(operation)) return false;
  if (expiry_.would_lose_history(operation)) [[unlikely]]
    return observer_.reject_piece(RejectReason::kReservedItem, operation.index);
  Key& key = *operation.key;
  Access& access = accesses_.find_or_create_access(key, operation.mode);
  if (!std::exchange(access.is_acquired, true)) {
    if (expiry_.horizons.has_item_expired(operation.item)) [[unlikely]] {
      // It is absent, whether or not the store still has it.
      access.has_value = true;
      if (access.mode == LockMode::kDelta) access.mode = LockMode::kWrite;
    }
    if (!observer_.check_lock(key, access.mode)) return false;
    if (access.mode != LockMode::kRead && !observer_.check_range_locks(key)) return false;
    if (operation.prefix_key.get() != nullptr) {
      if (!observer_.check_lock(*operation.prefix_key, LockMode::kRead)) return false;
      if (takes_locks_) append_effect(*operation.prefix_key, {.kind = EffectKind::kReadPrefix});
    }
  }
  if (access.mode == LockMode::kDelta) return run_delta(operation, access);
  if (!access.has_value && !read_value(operation, access)) return false;
  if (!run_exact_operation(operation, access)) return false;
  access.is_written |= operation.is_write();
  if (operation.is_write() && access.value.is_present()) range_reader_.record_write(key);
  return true;
}

bool Evaluator::check_ambiguous_write(const PieceOperation& write) {
  const Horizons& horizons = expiry_.horizons;
  if (horizons.history_scope.is_reserved_for_history(write.item) || horizons.has_item_expired(write.item))
    return observer_.reject_piece(RejectReason::kReservedItem, write.index);
  if (horizons.history_scope.has_plain_prefix(write.item)) return true;
  expiry_.requested_scope.add_plain_item(write.item);
  return observer_.block_piece(Status::kAwaitingScope, *write.key);
}

// The loader has stopped early, or the write that hid the stored value has been rolled back.
bool Evaluator::load_value(Key& key) {
  if (observer_.load_value(key)) return true;
  // Values of skipped operations, and those that the piece has overwritten, count against no limit.
  for (const PieceOperation& earlier : std::span(content_->operations).first(operation_position_)) {
    const Access* access = accesses_.find_access(*earlier.key);
    if (access == nullptr || !access->has_read_value) Overlay::unload_key(*earlier.key);
  }
  content_->loaded_operation_count = operation_position_;
  content_->loaded_byte_count = read_byte_count_;
  return false;
}

bool Evaluator::read_value(const PieceOperation& operation, Access& access) {
  Key& key = *access.key;
  access.has_value = true;
  if (!operation.reads_item()) return observer_.check_earlier_writes(key);
  if (!load_value(key) || !observer_.observe_value(key)) return false;
  access.has_read_value = true;
  access.value = key.versions.get_value();
  read_byte_count_ += access.value.bytes.size();
  return read_byte_count_ <= kMaxReadBytes ||
         observer_.reject_piece(RejectReason::kResultTooLarge, operation.index);
}

bool Evaluator::run_exact_operation(const PieceOperation& operation, Access& access) {
  Value& value = access.value;
  const auto require = [&](bool condition, RejectReason reason = RejectReason::kCheckFailed) {
    return condition || observer_.reject_piece(reason, operation.index);
  };
  switch (operation.kind) {
    case OperationKind::kGet:
      if (content_->has_expressions) get_results_[operation.index] = {value.kind, value.integer};
      entry_.clear();
      append_encoded(entry_, Entry{.value = value});
      return add_result(operation, entry_);
    case OperationKind::kCheckEquals:
    case OperationKind::kCheckExists:
    case OperationKind::kCheckAbsent:
      return require(operation.accepts_value(value));
    case OperationKind::kAppend:
      return run_append(operation, access);
    case OperationKind::kAdd: {
      const RejectReason violation =
          find_violation(operation, get_allowed_values(operation, 0), {value.integer, value.integer});
      if (!require(value.kind != ValueKind::kBytes, RejectReason::kWrongType) ||
          !require(value.is_present() || !operation.must_exist, RejectReason::kMissingKey) ||
          !require(violation == RejectReason::kNone, violation)) {
        return false;
      }
      value = Value::make_integer(value.integer + operation.amount);
      return true;
    }
    default:
      // A put, or a delete, whose value is absent.
      value = operation.value;
      return true;
  }
}

bool Evaluator::run_append(const PieceOperation& append, Access& access) {
  Value& value = access.value;
  if (value.kind == ValueKind::kInteger)
    return observer_.reject_piece(RejectReason::kWrongType, append.index);
  appended_byte_count_ +=
      append.value.bytes.size() + (access.appended_bytes == nullptr ? value.bytes.size() : 0);
  if (value.bytes.size() + append.value.bytes.size() > kMaxValueBytes ||
      appended_byte_count_ > kMaxAppendedBytes)
    return observer_.reject_piece(RejectReason::kValueTooLarge, append.index);
  evaluation_->last_append = append.index;
  if (access.appended_bytes == nullptr) access.appended_bytes = &appended_values_.emplace_back();
  if (value.bytes.data() != access.appended_bytes->data()) {
    access.appended_bytes->reserve(value.bytes.size() + append.value.bytes.size());
    access.appended_bytes->assign(value.bytes);
  }
  value = Value::make_bytes(access.appended_bytes->append(append.value.bytes));
  return true;
}

bool Evaluator::run_delta(const PieceOperation& add, Access& access) {
  Key& key = *access.key;
  if (access.add_count++ == 0) {
    if (!load_value(key) || !observer_.observe_exact_write(key)) return false;
    if (key.versions.get_exact_value().kind == ValueKind::kBytes)
      return observer_.reject_piece(RejectReason::kWrongType, add.index);
    if (add.must_exist && !apply_escrow_result(key, test_existence(key), add.index)) return false;
  }
  const Interval allowed_values = get_allowed_values(add, access.amount);
  access.allowed_values = access.allowed_values.intersect_interval(allowed_values);
  access.amount += add.amount;
  return apply_escrow_result(key, test_bounds(key, add, allowed_values), add.index);
}

bool Evaluator::apply_escrow_result(Key& key, const EscrowResult& result, uint16_t operation_index) {
  if (result.is_undecided) return observer_.block_piece(Status::kUndecided, key);
  if (result.depends_on_deltas && !observer_.observe_deltas(key)) return false;
  return result.reject_reason == RejectReason::kNone ||
         observer_.reject_piece(result.reject_reason, operation_index);
}

bool Evaluator::finish_accesses() {
  for (const Access& access : accesses_) {
    Key& key = *access.key;
    const bool is_delta = !access.is_written && access.mode == LockMode::kDelta;
    if ((access.is_written || is_delta) && !observer_.check_write_backlog(key, is_delta)) return false;
    if (access.is_written) {
      append_effect(key, {.kind = EffectKind::kPut, .value = access.value});
    } else if (is_delta) {
      if (!apply_escrow_result(key, test_holders(key, access.amount), 0)) return false;
      evaluation_->amounts.emplace_back(&key, access.amount);
      evaluation_->fits_reservations &= fits_reservations(key, access.allowed_values);
      append_effect(
          key, make_add_effect({}, {}, access.amount, takes_locks_ ? access.allowed_values : Interval()));
    } else if (takes_locks_) {
      append_effect(key, {.kind = EffectKind::kRead});
    }
  }
  return true;
}

[[gnu::flatten]] bool Evaluator::run_stamped_put(const PieceOperation& put) {
  if (!observer_.check_lock(*put.key, LockMode::kDelta) || !observer_.check_range_locks(*put.key))
    return false;
  append_effect(*put.key,
                {.kind = EffectKind::kStampedPut, .value = put.value, .operation_index = put.index});
  return true;
}

bool Evaluator::run_scan(const PieceOperation& scan) {
  if (!range_reader_.read_range(scan)) {
    if (evaluation_->status == Status::kLoading) content_->scan_progress = {{operation_position_ + 1}};
    return false;
  }
  const RangeReader::Result& result = range_reader_.get_result();
  if (result.entry_count > kMaxScanLimit)
    return observer_.reject_piece(RejectReason::kResultTooLarge, scan.index);
  if (takes_locks_ && !result.covered_range.is_empty()) {
    effects_.append_effect({.kind = EffectKind::kReadRange,
                            .partition = scan.partition,
                            .item = result.covered_range.begin,
                            .end_item = result.covered_range.get_end_item()});
  }
  if (scan.kind == OperationKind::kScan) return add_result(scan, result.entries);
  return result.entries == scan.expected_entries ||
         observer_.reject_piece(RejectReason::kCheckFailed, scan.index);
}

bool Evaluator::add_result(const PieceOperation& read, std::string_view entries) {
  append_encoded(results_, OperationResult{read.index, read.kind == OperationKind::kScan, entries});
  return results_.size() <= content_->max_result_bytes ||
         observer_.reject_piece(RejectReason::kResultTooLarge, read.index);
}

void Evaluator::publish_results() {
  if (content_->request_id.starts_with_guard && versions_.active >= kVersion6) {
    const size_t result_bytes = results_.size();
    std::string_view partition;
    uint32_t result_count = 0;
    for (const PieceOperation& read : content_->operations) {
      if (read.kind != OperationKind::kGet && read.kind != OperationKind::kScan) continue;
      if (result_count > 0 && read.partition != partition)
        append_result_source(results_, partition, std::exchange(result_count, 0));
      partition = read.partition;
      ++result_count;
    }
    if (result_count > 0) append_result_source(results_, partition, result_count);
    if (results_.size() > content_->max_result_bytes) results_.resize(result_bytes);
  }
  evaluation_->verdict.results = results_;
}

// Inlining specializes the encoder for the kind of each effect.
[[gnu::flatten]] void Evaluator::append_request_effects() {
  const ShardRequestId& request_id = content_->request_id;
  const auto compute_digest =
      versions_.active >= kVersion6 ? compute_canonical_digest : compute_request_digest;
  const RequestDigest digest =
      content_->has_primary_rows ? compute_digest(request_id.digest_input, digest_salt_) : RequestDigest();
  for (const RequestRow& row : get_claimed_request_rows()) {
    // EffectWriter recognizes a repeated partition by its address.
    const std::string_view partition = are_equal_bytes(row.partition_name.name, effects_.get_partition())
                                           ? effects_.get_partition()
                                           : row.partition_name.name;
    if (const std::optional<RequestRowKind> kind = find_stored_kind(row.role, request_id)) {
      effects_.append_effect({.kind = EffectKind::kRequest,
                              .partition = partition,
                              .item = request_id.id,
                              .request_header = {*kind, get_stored_scope(request_id.scope), digest,
                                                 expiry_.get_future_time(request_id)}});
    } else if (may_lock_request_id_ && row.role != RowRole::kShadow) {
      // No send stores a shadow row, so its absence needs no lock.
      effects_.append_effect({EffectKind::kReadRequest, partition, request_id.id});
    }
  }
}

void Evaluator::append_effect(const Key& key, Effect effect) {
  effect.partition = key.partition->get_name();
  effect.item = key.get_item();
  effects_.append_effect(effect);
}

}  // namespace tideline
