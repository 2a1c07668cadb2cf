#include "protocol/records/log_state.h"

#include "base/prefetch.h"
#include "protocol/planted_bug.h"
#include "protocol/records/row_encoder.h"
#include "protocol/records/row_expander.h"

namespace tideline {
namespace {

constexpr size_t kMaxPrefetchBytes = 8192;
// An encoded state grows in parts of about this size, which are still cached when they are copied.
constexpr size_t kStatePartBytes = size_t{60} << 10;
// The records whose slots are prefetched together.
constexpr size_t kRecordBatchSize = 96;
// The open records that are being loaded while an earlier one is read. A burst of more would stall.
constexpr size_t kPrefetchDistance = 6;

template <typename Record>
bool decode_record(std::string_view bytes, Record& record) {
  RecordKind kind{};
  Decoder decoder(bytes);
  return decoder.read(kind) && kind == Record::kKind && decoder.read_all(record);
}

template <typename T>
size_t count_varints() {
  return run_encoder(codec_internal::BoundSink(), T()).varint_count;
}

[[gnu::noinline]] const char* read_any_verdict(std::string_view bytes, Stamp& stamp) {
  Decoder decoder(bytes);
  Verdict verdict;
  if (!decoder.read(verdict)) return nullptr;
  stamp = verdict.stamp;
  return decoder.get_remainder().data();
}

// Reads the encoding of Verdict::visit_fields.
bool read_verdict(PaddedReader& fields, ConfirmedWrites& writes) {
  const std::string_view bytes = fields.get_remainder();
  writes.is_committed = static_cast<Outcome>(fields.read_byte()) == Outcome::kCommitted;
  if (writes.is_committed) {
    uint16_t decider = 0;
    std::string_view results;
    if (!fields.read_long_varint(writes.stamp.clock) || !fields.read_varint(decider) ||
        !fields.read_varint(writes.stamp.term) || !fields.read_string(results)) {
      return false;
    }
    writes.stamp.decider = decider;
  } else {
    const char* const end = read_any_verdict(bytes, writes.stamp);
    if (end == nullptr) return false;
    fields = PaddedReader({end, bytes.end()});
  }
  writes.verdict = {bytes.data(), fields.get_cursor()};
  return true;
}

bool read_effects(PaddedReader& fields, EffectList& effects) {
  return fields.read_varint(effects.count) && fields.read_string(effects.bytes);
}

// Like LogState::decode_writes, but skips the many integers that no row needs.
bool read_open_writes(std::string_view record, std::string_view prepare, ConfirmedWrites& writes) {
  PaddedReader fields(record);
  uint32_t dependency_count = 0;
  if (static_cast<RecordKind>(fields.read_byte()) != RecordKind::kWrites || !fields.skip_varint() ||
      !fields.read_varint(dependency_count) ||
      !fields.skip_varints(dependency_count * count_varints<Position>()) || !read_verdict(fields, writes) ||
      !read_effects(fields, writes.effects) || !fields.is_at_end()) {
    return false;
  }
  if (prepare.empty()) return true;
  fields = PaddedReader(prepare);
  return static_cast<RecordKind>(fields.read_byte()) == RecordKind::kPrepare &&
         fields.skip_varints(count_varints<Attempt>()) && read_effects(fields, writes.effects) &&
         fields.is_at_end();
}

[[gnu::noinline]] bool report_commit(std::string_view record, TransactionObserver& observer) {
  CommitRecord commit;
  if (!decode_record(record, commit)) return false;
  observer.observe_commit(commit);
  return true;
}

bool expand_rows(const ConfirmedWrites& writes, RowExpander& expander, LogState::RowWriter write_row,
                 TransactionObserver* observer) {
  Verdict verdict;
  DeltaResults delta_results;
  if (!decode(writes.verdict, verdict) || !decode(writes.delta_results, delta_results)) return false;
  if (observer != nullptr) observer->begin_rows(verdict);
  size_t delta_count = 0;
  const bool is_valid = expander.visit_rows(writes.effects, verdict, [&](const Row& row) {
    if (!row.is_delta) {
      write_row(row.key, row.value, {verdict.stamp.clock});
    } else if (delta_count++ < delta_results.size()) {
      write_row(row.key, Value::make_integer(delta_results[delta_count - 1]),
                {verdict.stamp.clock, row.value.integer});
    }
  });
  return is_valid && delta_count == delta_results.size();
}

bool decode_writes(const OpenRecordTable::RecordView& open_record, WritesRecord& record) {
  if (!decode_record(open_record.record, record)) return false;
  if (record.prepare == 0) return true;
  PrepareRecord prepare;
  if (!decode_record(open_record.prepare, prepare)) return false;
  record.effects = prepare.effects;
  return true;
}

uint64_t find_last_clock(std::string_view records, uint64_t clock) {
  std::string_view bytes;
  for (Decoder decoder(records); !decoder.is_empty() && decoder.read(bytes);) {
    if (ClockRecord record; decode_record(bytes, record)) clock = record.clock;
  }
  return clock;
}

constexpr uint32_t get_kind_bit(RecordKind kind) { return uint32_t{1} << (static_cast<uint32_t>(kind) % 32); }

}  // namespace

struct LogState::EpochContext {
  // Returns false if the writes are malformed.
  absl::FunctionRef<bool(const ConfirmedWrites&)> write_rows;
  absl::FunctionRef<void()> start_digest;
  TransactionObserver* observer = nullptr;
};

struct LogState::ScannedRecord {
  bool has_first_field() const {
    return first_field_end <= end && static_cast<uint8_t>(first_field_end[-1]) < 0x80;
  }
  bool has_only_first_field() const { return has_first_field() && first_field_end == end; }

  const char* begin;
  const char* end;
  // The varint after the kind. In a WritesRecord, a ResolveRecord and a CloseRecord, it is the closed id.
  uint64_t first_field;
  const char* first_field_end;
  // For a WritesRecord or a ResolveRecord: its entry among the ids that such records of its batch close.
  const RecordId* read_id;
};

bool LogState::apply_epoch(const Epoch& epoch, RowWriter write_row, absl::FunctionRef<void()> start_digest,
                           TransactionObserver* observer) {
  RowExpander expander;
  const auto write_rows = [&](const ConfirmedWrites& writes) {
    return expand_rows(writes, expander, write_row, observer);
  };
  return apply_records(epoch, nullptr, {write_rows, start_digest, observer});
}

bool LogState::apply_epoch(const Epoch& epoch, const UnpackedEpoch* unpacked, RowEncoder& rows,
                           absl::FunctionRef<void()> start_digest) {
  const auto write_rows = [&](const ConfirmedWrites& writes) { return rows.add_rows(writes); };
  return apply_records(epoch, unpacked, {write_rows, start_digest});
}

bool LogState::apply_records(const Epoch& epoch, const UnpackedEpoch* unpacked, const EpochContext& context) {
  const std::string_view payload = unpacked == nullptr ? *epoch.payload : std::string_view();
  prefetch_bytes(payload.data(), std::min(payload.size(), kMaxPrefetchBytes));
  if (unpacked != nullptr) unpacked->prefetch_start(kMaxPrefetchBytes);
  const std::optional<std::string_view> record_bytes =
      unpacked == nullptr ? epoch_decoder_.decode_epoch(payload) : epoch_decoder_.adopt_epoch(*unpacked);
  if (!record_bytes.has_value()) return false;
  applied_bytes_ += record_bytes->size();
  std::string_view records = *record_bytes;
  if (is_planted(PlantedBug::prepare_clock_after_epoch)) clock_ = find_last_clock(records, clock_);
  const char* padded_end = records.end();
  if (padded_end == payload.end()) padded_end -= std::min(records.size(), kRecordPaddingBytes);
  ByteBuffer padded_tail;
  while (!records.empty()) {
    const size_t previous_size = records.size();
    if (!apply_record_batch(records, padded_end, context)) return false;
    if (records.size() < previous_size) continue;
    if (padded_end == records.end()) return false;
    char* const copy = padded_tail.reserve_tail(records.size() + kRecordPaddingBytes);
    padded_end = copy_bytes(copy, records);
    records = {copy, padded_end};
  }
  open_records_.release_chunks();
  return true;
}

[[gnu::flatten]] bool LogState::apply_record_batch(std::string_view& records, const char* padded_end,
                                                   const EpochContext& context) {
  constexpr uint32_t kReadingKinds = get_kind_bit(RecordKind::kWrites) | get_kind_bit(RecordKind::kResolve);
  constexpr uint32_t kClosingKinds = kReadingKinds | get_kind_bit(RecordKind::kClose);
  std::array<ScannedRecord, kRecordBatchSize> batch;
  std::array<RecordId, kRecordBatchSize + kPrefetchDistance> read_ids;
  ScannedRecord* batch_end = batch.data();
  RecordId* read_ids_end = read_ids.data();
  // The kinds and the sizes of records are unpredictable, so this loop does not branch on them.
  const char* cursor = records.data();
  for (; cursor < padded_end && batch_end != batch.end(); ++batch_end) {
    const char* begin = cursor;
    const uint64_t size = read_padded_size(begin);
    if (size - 1 >= static_cast<uint64_t>(std::max<ptrdiff_t>(padded_end - begin, 0))) break;
    const char* field_end = begin + 1;
    const uint64_t field = read_padded_varint(field_end);
    const uint32_t kind = static_cast<uint8_t>(*begin) % 32;
    open_records_.prefetch_slot(field & -uint64_t{kClosingKinds >> kind & 1});
    *read_ids_end = field;
    cursor = begin + size;
    *batch_end = {begin, cursor, field, field_end, read_ids_end};
    read_ids_end += kReadingKinds >> kind & 1;
  }
  const size_t batch_bytes = cursor == padded_end ? 0 : cursor - records.data();
  records = {cursor, records.end()};
  std::fill_n(read_ids_end, kPrefetchDistance, 0);
  for (size_t index = 0; index < kPrefetchDistance; ++index) open_records_.prefetch_record(read_ids[index]);
  for (const ScannedRecord* record = batch.data(); record != batch_end; ++record) {
    // The next batch of a leader's own epoch is not cached.
    prefetch_memory(record->begin + batch_bytes);
    prefetch_memory(record->begin + batch_bytes + kCacheLineBytes);
    if (!apply_record(*record, context)) return false;
  }
  return true;
}

inline bool LogState::apply_record(const ScannedRecord& record, const EpochContext& context) {
  const std::string_view bytes(record.begin, record.end);
  const RecordId closed_id = record.first_field;
  switch (static_cast<RecordKind>(*record.begin)) {
    case RecordKind::kPrepare:
      // The epoch's own ClockRecord is its last record.
      open_records_.add_record(next_record_id_++, bytes, clock_);
      return true;
    case RecordKind::kCommit:
      open_records_.add_record(next_record_id_++, bytes);
      return context.observer == nullptr || report_commit(bytes, *context.observer);
    case RecordKind::kWrites:
      open_records_.prefetch_record(record.read_id[kPrefetchDistance]);
      if (!record.has_first_field()) return false;
      if (closed_id == 0) {
        open_records_.add_record(next_record_id_++, bytes);
        return true;
      }
      lowest_committed_prepare_ = std::min(lowest_committed_prepare_, closed_id);
      return open_records_.replace_prepare(next_record_id_++, bytes, closed_id);
    case RecordKind::kResolve: {
      open_records_.prefetch_record(record.read_id[kPrefetchDistance]);
      const OpenRecordTable::RecordView entry = open_records_.find_record(closed_id);
      if (entry.record.empty() || !record.has_first_field()) return false;
      ConfirmedWrites writes{.delta_results = {record.first_field_end, record.end}};
      return read_open_writes(entry.record, entry.prepare, writes) && context.write_rows(writes) &&
             open_records_.erase_record(closed_id);
    }
    case RecordKind::kResolvedWrites: {
      PaddedReader fields(bytes.substr(1));
      ConfirmedWrites writes;
      if (!read_verdict(fields, writes) || !read_effects(fields, writes.effects)) return false;
      writes.delta_results = fields.get_remainder();
      return context.write_rows(writes);
    }
    case RecordKind::kClose:
      return record.has_only_first_field() && open_records_.erase_record(closed_id);
    case RecordKind::kClock:
      clock_ = record.first_field;
      return record.has_only_first_field();
    default:
      return apply_rare_record(bytes, context);
  }
}

[[gnu::noinline]] bool LogState::apply_rare_record(std::string_view record, const EpochContext& context) {
  switch (static_cast<RecordKind>(record.front())) {
    case RecordKind::kRetention:
      retention_ = {};
      return decode_record(record, retention_);
    case RecordKind::kSplit: {
      SplitRecord split;
      return decode_record(record, split) && ownership_.apply_record(std::move(split));
    }
    case RecordKind::kSplitDone:
      return ownership_.apply_record(SplitDoneRecord());
    case RecordKind::kDigest:
      context.start_digest();
      return true;
    default:
      return false;
  }
}

bool LogState::visit_open_records(OpenRecordVisitor& visitor) const {
  bool is_valid = true;
  open_records_.visit_records(0, [&](RecordId id, const OpenRecordTable::RecordView& open_record) {
    if (WritesRecord writes; decode_writes(open_record, writes)) {
      visitor.visit_record(id, writes);
    } else if (PrepareRecord prepare; decode_record(open_record.record, prepare)) {
      visitor.visit_record(id, prepare);
    } else if (CommitRecord commit; decode_record(open_record.record, commit)) {
      visitor.visit_record(id, commit);
    } else {
      is_valid = false;
    }
  });
  return is_valid;
}

void LogState::visit_pending_writes(RecordId min_id,
                                    absl::FunctionRef<void(const PendingWrites&)> visit) const {
  const auto visit_record = [&](RecordId id, const OpenRecordTable::RecordView& open_record) {
    if (PrepareRecord prepare; decode_record(open_record.record, prepare)) {
      if (!prepare.attempt.is_read_only) visit({id, open_record.preceding_clock, prepare.effects});
    } else if (WritesRecord writes; decode_writes(open_record, writes)) {
      // A rejection of format version 2 has no stamp.
      const uint64_t clock = std::max<uint64_t>(writes.verdict.stamp.clock, 1);
      visit({id, is_planted(PlantedBug::resolve_open_stamp) ? clock : clock - 1, writes.effects});
    }
  };
  open_records_.visit_records(min_id, visit_record);
}

// A hot shard has 100,000 open records, and its worker does nothing else meanwhile.
absl::Cord LogState::encode_state() const {
  absl::Cord state;
  ByteBuffer bytes;
  const auto move_bytes_to_state = [&] {
    state.Append(std::string(bytes.get_view()));
    bytes.clear();
  };
  const auto append_separate_bytes = [&](const RecordBytes& record) {
    if (!record.is_shared()) return append_encoded(bytes, record.get_view());
    append_encoded(bytes, record.get_size());
    move_bytes_to_state();
    state.Append(record.share_bytes());
  };
  append_encoded(bytes, next_record_id_, clock_, epoch_decoder_.encode_state());
  if (retention_.horizons != Horizons() || retention_.trusted_clock != 0 ||
      retention_.untimed_write_clock != 0 || !ownership_.is_default())
    append_encoded(bytes, kSectionMarker, retention_);
  if (!ownership_.is_default()) append_encoded(bytes, kSectionMarker, ownership_);
  open_records_.visit_records(0, [&](RecordId id, const OpenRecordTable::RecordView& open_record) {
    if (open_record.separate == nullptr) {
      append_encoded(bytes, id, open_record.record, open_record.prepare, open_record.preceding_clock);
    } else {
      append_encoded(bytes, id);
      append_separate_bytes(open_record.separate->record);
      append_separate_bytes(open_record.separate->prepare);
      append_encoded(bytes, open_record.preceding_clock);
    }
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
    if (!decoder.read(id, record, prepare) || id <= previous_id || id >= next_record_id_ || record.empty())
      return false;
    uint64_t preceding_clock = 0;
    if (!decoder.read(preceding_clock)) return false;
    if (is_planted(PlantedBug::checkpoint_drops_prepare_clock)) preceding_clock = clock_;
    open_records_.add_separate_record(id, {RecordBytes(record), RecordBytes(prepare), preceding_clock});
  }
  return true;
}

}  // namespace tideline
