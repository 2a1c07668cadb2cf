#include "protocol/records/log_state.h"

#include "base/prefetch.h"
#include "protocol/planted_bug.h"

namespace tideline {
namespace {

constexpr size_t kMaxPrefetchBytes = 8192;
// An encoded state grows in parts of about this size, which are still cached when they are copied.
constexpr size_t kStatePartBytes = size_t{60} << 10;
constexpr RecordId kStatePrefetchDistance = 16;

template <typename Record>
bool decode_record(std::string_view bytes, Record& record) {
  RecordKind kind{};
  Decoder decoder(bytes);
  return decoder.read(kind) && kind == Record::kKind && decoder.read_all(record);
}

// Like LogState::decode_writes, but skips the many integers that no row needs.
[[gnu::flatten]] bool decode_rows(std::string_view writes, std::string_view prepare, Verdict& verdict,
                                  EffectList& effects) {
  RecordKind kind{};
  Decoder decoder(writes);
  size_t dependency_count = 0;
  if (!decoder.read(kind) || kind != RecordKind::kWrites || !decoder.skip_values<RecordId>() ||
      !decoder.read(dependency_count) || !decoder.skip_values<Position>(dependency_count) ||
      !decoder.read_all(verdict, effects)) {
    return false;
  }
  if (prepare.empty()) return true;
  decoder = Decoder(prepare);
  return decoder.read(kind) && kind == RecordKind::kPrepare && decoder.skip_values<Attempt>() &&
         decoder.read_all(effects);
}

}  // namespace

bool LogState::apply_epoch(const Epoch& epoch, RowWriter write_row, absl::FunctionRef<void()> start_digest,
                           TransactionObserver* observer) {
  observer_ = observer;
  prefetch_bytes(epoch.payload->data(), std::min(epoch.payload->size(), kMaxPrefetchBytes));
  const std::optional<std::string_view> record_bytes = epoch_decoder_.decode_epoch(*epoch.payload);
  if (!record_bytes.has_value()) return false;
  applied_bytes_ += record_bytes->size();
  Decoder records(*record_bytes);
  prefetch_resolved_records(records);
  const RecordId first_id = next_record_id_;
  while (!records.is_empty()) {
    std::string_view bytes;
    RecordKind kind{};
    if (!records.read(bytes)) return false;
    Decoder fields(bytes);
    if (!fields.read(kind)) return false;
    switch (kind) {
      case RecordKind::kPrepare:
        // The epoch's own ClockRecord is its last record.
        add_open_record(next_record_id_++, bytes, {}, clock_);
        break;
      case RecordKind::kCommit:
        if (!open_commit(bytes)) return false;
        break;
      case RecordKind::kWrites:
        if (!open_writes(bytes, fields)) return false;
        break;
      case RecordKind::kResolve:
        if (ResolveRecord record; !fields.read_all(record) || !resolve_writes(record, write_row))
          return false;
        break;
      case RecordKind::kResolvedWrites:
        if (ResolvedWritesRecord record;
            !fields.read_all(record) ||
            !write_rows(record.effects, record.verdict, record.delta_results, write_row))
          return false;
        break;
      case RecordKind::kClose:
        if (CloseRecord record; !fields.read_all(record) || !close_record(record.record)) return false;
        break;
      case RecordKind::kClock:
        if (!apply_clock(fields, first_id)) return false;
        break;
      case RecordKind::kRetention:
        retention_ = {};
        if (!fields.read_all(retention_)) return false;
        break;
      case RecordKind::kSplit:
        if (SplitRecord record; !fields.read_all(record) || !ownership_.apply_record(std::move(record)))
          return false;
        break;
      case RecordKind::kSplitDone:
        if (!ownership_.apply_record(SplitDoneRecord())) return false;
        break;
      case RecordKind::kDigest:
        start_digest();
        break;
    }
  }
  return true;
}

[[gnu::flatten]] void LogState::add_open_record(RecordId id, std::string_view record, RecordBytes&& prepare,
                                                uint64_t preceding_clock) {
  open_record_bytes_ += record.size() + prepare.get_size();
  open_records_.emplace_record(id, record, std::move(prepare), preceding_clock);
}

[[gnu::flatten]] bool LogState::close_record(RecordId id) {
  const OpenRecord* entry = open_records_.find_record(id);
  if (entry == nullptr) return false;
  open_record_bytes_ -= entry->get_size();
  return open_records_.erase_record(id);
}

bool LogState::apply_clock(Decoder& fields, RecordId first_id) {
  if (!fields.read_all(clock_)) return false;
  for (RecordId id = first_id; is_planted(PlantedBug::prepare_clock_after_epoch) && id < next_record_id_;
       ++id) {
    if (OpenRecord* record = open_records_.find_record(id)) record->preceding_clock = clock_;
  }
  return true;
}

bool LogState::open_writes(std::string_view bytes, Decoder& fields) {
  RecordId prepare_id = 0;
  if (!fields.read(prepare_id)) return false;
  RecordBytes prepare_bytes;
  if (prepare_id != 0) {
    OpenRecord* prepare = open_records_.find_record(prepare_id);
    if (prepare == nullptr) return false;
    prepare_bytes = std::move(prepare->record);
    open_record_bytes_ -= prepare_bytes.get_size();
    close_record(prepare_id);
    lowest_committed_prepare_ = std::min(lowest_committed_prepare_, prepare_id);
  }
  add_open_record(next_record_id_++, bytes, std::move(prepare_bytes));
  return true;
}

bool LogState::open_commit(std::string_view bytes) {
  add_open_record(next_record_id_++, bytes);
  if (observer_ == nullptr) return true;
  CommitRecord record;
  if (!decode_record(bytes, record)) return false;
  observer_->observe_commit(record);
  return true;
}

bool LogState::decode_writes(const OpenRecord& open_record, WritesRecord& record) {
  if (!decode_record(open_record.record.get_view(), record)) return false;
  if (record.prepare == 0) return true;
  PrepareRecord prepare;
  if (!decode_record(open_record.prepare.get_view(), prepare)) return false;
  record.effects = prepare.effects;
  return true;
}

bool LogState::resolve_writes(const ResolveRecord& record, RowWriter write_row) {
  const OpenRecord* entry = open_records_.find_record(record.writes);
  Verdict verdict;
  EffectList effects;
  return entry != nullptr &&
         decode_rows(entry->record.get_view(), entry->prepare.get_view(), verdict, effects) &&
         write_rows(effects, verdict, record.delta_results, write_row) && close_record(record.writes);
}

[[gnu::flatten]] bool LogState::write_rows(const EffectList& effects, const Verdict& verdict,
                                           const DeltaResults& delta_results, RowWriter write_row) {
  if (observer_ != nullptr) observer_->begin_rows(verdict);
  size_t delta_count = 0;
  const bool is_valid = row_expander_.visit_rows(effects, verdict, [&](const Row& row) {
    RowVersion version{verdict.stamp.clock};
    if (!row.is_delta) {
      write_row(row.key, row.value, version);
    } else if (delta_count++ < delta_results.size()) {
      // Deltas resolve out of stamp order, so a snapshot needs their amounts.
      if (!is_planted(PlantedBug::version_delta_by_result)) version.delta_amount = row.value.integer;
      write_row(row.key, Value::make_integer(delta_results[delta_count - 1]), version);
    }
  });
  return is_valid && delta_count == delta_results.size();
}

void LogState::prefetch_resolved_records(Decoder records) {
  resolved_ids_.clear();
  closed_ids_.clear();
  for (std::string_view bytes; !records.is_empty() && records.read(bytes);) {
    RecordKind kind{};
    RecordId id = 0;
    Decoder fields(bytes);
    // Each of these kinds starts with the id of the record that it closes.
    if (!fields.read(kind) ||
        (kind != RecordKind::kResolve && kind != RecordKind::kWrites && kind != RecordKind::kClose) ||
        !fields.read(id)) {
      continue;
    }
    open_records_.prefetch_record(id);
    if (kind == RecordKind::kResolve) resolved_ids_.push_back(id);
    if (kind == RecordKind::kClose) closed_ids_.push_back(id);
  }
  for (const RecordId id : closed_ids_) {
    if (const OpenRecord* entry = open_records_.find_record(id)) entry->record.prefetch_owner();
  }
  for (const RecordId id : resolved_ids_) {
    const OpenRecord* entry = open_records_.find_record(id);
    if (entry == nullptr) continue;
    entry->prefetch_bytes();
    entry->record.prefetch_owner();
    entry->prepare.prefetch_owner();
  }
}

bool LogState::visit_open_records(OpenRecordVisitor& visitor) const {
  bool is_valid = true;
  open_records_.visit_all([&](RecordId id, const OpenRecord& open_record) {
    if (WritesRecord writes; decode_writes(open_record, writes)) {
      visitor.visit_record(id, writes);
    } else if (PrepareRecord prepare; decode_record(open_record.record.get_view(), prepare)) {
      visitor.visit_record(id, prepare);
    } else if (CommitRecord commit; decode_record(open_record.record.get_view(), commit)) {
      visitor.visit_record(id, commit);
    } else {
      is_valid = false;
    }
  });
  return is_valid;
}

void LogState::visit_pending_writes(RecordId min_id,
                                    absl::FunctionRef<void(const PendingWrites&)> visit) const {
  const auto visit_record = [&](RecordId id, const OpenRecord& open_record) {
    if (PrepareRecord prepare; decode_record(open_record.record.get_view(), prepare)) {
      if (!prepare.attempt.is_read_only) visit({id, open_record.preceding_clock, prepare.effects});
    } else if (WritesRecord writes; decode_writes(open_record, writes)) {
      // A rejection of format version 2 has no stamp.
      const uint64_t clock = std::max<uint64_t>(writes.verdict.stamp.clock, 1);
      visit({id, is_planted(PlantedBug::resolve_open_stamp) ? clock : clock - 1, writes.effects});
    }
  };
  open_records_.visit_all(visit_record, min_id);
}

// A hot shard has 100,000 open records, and its worker does nothing else meanwhile.
absl::Cord LogState::encode_state() const {
  absl::Cord state;
  ByteBuffer bytes;
  const auto move_bytes_to_state = [&] {
    state.Append(std::string(bytes.get_view()));
    bytes.clear();
  };
  append_encoded(bytes, next_record_id_, clock_, epoch_decoder_.encode_state());
  if (retention_.horizons != Horizons() || retention_.trusted_clock != 0 ||
      retention_.untimed_write_clock != 0 || !ownership_.is_default())
    append_encoded(bytes, kSectionMarker, retention_);
  if (!ownership_.is_default()) append_encoded(bytes, kSectionMarker, ownership_);
  open_records_.visit_all([&](RecordId id, const OpenRecord& open_record) {
    if (const OpenRecord* later = open_records_.find_record(id + kStatePrefetchDistance))
      later->prefetch_bytes();
    append_encoded(bytes, id);
    for (const RecordBytes* record : {&open_record.record, &open_record.prepare}) {
      if (record->is_shared()) {
        append_encoded(bytes, record->get_view().size());
        move_bytes_to_state();
        state.Append(record->share_bytes());
      } else {
        append_encoded(bytes, record->get_view());
      }
    }
    append_encoded(bytes, open_record.preceding_clock);
    if (bytes.get_size() >= kStatePartBytes) move_bytes_to_state();
  });
  move_bytes_to_state();
  return state;
}

LogState LogState::make_child_state() const {
  const SplitRecord& split = *ownership_.find_pending_split();
  LogState child;
  if (!is_planted(PlantedBug::child_without_clock)) child.clock_ = split.clock;
  if (!is_planted(PlantedBug::child_without_retention)) child.retention_ = retention_;
  child.ownership_.inherited_partitions = split.partitions;
  return child;
}

bool LogState::decode_state(std::string_view bytes) {
  Decoder decoder(bytes);
  open_records_ = {};
  open_record_bytes_ = 0;
  std::string_view epoch_decoder_state;
  if (!decoder.read(next_record_id_, clock_, epoch_decoder_state) ||
      !epoch_decoder_.decode_state(epoch_decoder_state)) {
    return false;
  }
  retention_ = {};
  ownership_ = {};
  if (decoder.has_marker(kSectionMarker, false) && !decoder.read(retention_)) return false;
  if (decoder.has_marker(kSectionMarker, false) && !decoder.read(ownership_)) return false;
  if (ownership_.is_last_split_pending && ownership_.splits.empty()) return false;
  for (RecordId previous_id = 0, id = 0; !decoder.is_empty(); previous_id = id) {
    std::string_view record;
    std::string_view prepare;
    if (!decoder.read(id, record, prepare) || id <= previous_id || id >= next_record_id_) return false;
    uint64_t preceding_clock = 0;
    if (!decoder.read(preceding_clock)) return false;
    if (is_planted(PlantedBug::checkpoint_drops_prepare_clock)) preceding_clock = clock_;
    add_open_record(id, record, RecordBytes(prepare), preceding_clock);
  }
  return true;
}

}  // namespace tideline
