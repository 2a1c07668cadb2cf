#include "protocol/records/log_state.h"

#include <algorithm>

namespace tideline {
namespace {

template <typename Record>
bool decode_record(std::string_view bytes, Record& record) {
  RecordKind kind{};
  Decoder decoder(bytes);
  return decoder.read(kind) && kind == Record::kKind && decoder.read_all(record);
}

}  // namespace

bool LogState::apply_epoch(const Epoch& epoch, RowWriter write_row, absl::FunctionRef<void()> start_digest) {
  Decoder records(*epoch.payload);
  EpochHeader header;
  if (!records.read(header) || header.format_version != kRecordFormatVersion) return false;
  while (!records.is_empty()) {
    std::string_view bytes;
    RecordKind kind{};
    if (!records.read(bytes)) return false;
    Decoder fields(bytes);
    if (!fields.read(kind)) return false;
    switch (kind) {
      case RecordKind::kPrepare:
      case RecordKind::kCommit:
        open_records_[next_record_id_++].record = {epoch.payload, bytes};
        break;
      case RecordKind::kWrites:
        if (!open_writes({epoch.payload, bytes}, fields)) return false;
        break;
      case RecordKind::kResolve:
        if (ResolveRecord record; !fields.read_all(record) || !resolve_writes(record, write_row))
          return false;
        break;
      case RecordKind::kClose:
        if (CloseRecord record; !fields.read_all(record) || open_records_.erase(record.record) == 0)
          return false;
        break;
      case RecordKind::kClock:
        if (!fields.read_all(clock_)) return false;
        break;
      case RecordKind::kDigest:
        start_digest();
        break;
    }
  }
  return true;
}

bool LogState::open_writes(Slice slice, Decoder& fields) {
  RecordId prepare_id = 0;
  if (!fields.read(prepare_id)) return false;
  OpenRecord open_record{.record = std::move(slice)};
  if (prepare_id != 0) {
    const auto prepare = open_records_.find(prepare_id);
    if (prepare == open_records_.end()) return false;
    open_record.prepare = std::move(prepare->second.record);
    open_records_.erase(prepare);
  }
  open_records_.emplace(next_record_id_++, std::move(open_record));
  return true;
}

bool LogState::decode_writes(const OpenRecord& open_record, WritesRecord& record) {
  if (!decode_record(open_record.record.bytes, record)) return false;
  if (record.prepare == 0) return true;
  PrepareRecord prepare;
  if (!decode_record(open_record.prepare.bytes, prepare)) return false;
  record.effects = prepare.effects;
  return true;
}

bool LogState::resolve_writes(const ResolveRecord& record, RowWriter write_row) {
  const auto entry = open_records_.find(record.writes);
  WritesRecord writes;
  if (entry == open_records_.end() || !decode_writes(entry->second, writes)) return false;
  size_t delta_count = 0;
  const bool is_valid = row_expander_.visit_rows(writes.effects, writes.verdict, [&](const Row& row) {
    if (!row.is_delta) {
      write_row(row.key, row.value);
    } else if (delta_count++ < record.delta_results.size()) {
      write_row(row.key, Value::make_integer(record.delta_results[delta_count - 1]));
    }
  });
  open_records_.erase(entry);
  return is_valid && delta_count == record.delta_results.size();
}

std::vector<RecordId> LogState::get_sorted_ids() const {
  std::vector<RecordId> ids;
  ids.reserve(open_records_.size());
  for (const auto& [id, open_record] : open_records_) ids.push_back(id);
  std::sort(ids.begin(), ids.end());
  return ids;
}

bool LogState::visit_open_records(OpenRecordVisitor& visitor) const {
  for (const RecordId id : get_sorted_ids()) {
    const OpenRecord& open_record = open_records_.at(id);
    if (WritesRecord writes; decode_writes(open_record, writes)) {
      visitor.visit(id, writes);
    } else if (PrepareRecord prepare; decode_record(open_record.record.bytes, prepare)) {
      visitor.visit(id, prepare);
    } else if (CommitRecord commit; decode_record(open_record.record.bytes, commit)) {
      visitor.visit(id, commit);
    } else {
      return false;
    }
  }
  return true;
}

std::string LogState::serialize() const {
  std::string bytes = encode(next_record_id_, clock_);
  for (const RecordId id : get_sorted_ids()) {
    const OpenRecord& open_record = open_records_.at(id);
    append_encoded(bytes, id, open_record.record.bytes, open_record.prepare.bytes);
  }
  return bytes;
}

bool LogState::deserialize(std::string_view bytes) {
  const auto buffer = std::make_shared<const std::string>(bytes);
  Decoder decoder(*buffer);
  open_records_.clear();
  if (!decoder.read(next_record_id_, clock_)) return false;
  while (!decoder.is_empty()) {
    RecordId id = 0;
    OpenRecord open_record{.record = {buffer}, .prepare = {buffer}};
    if (!decoder.read(id, open_record.record.bytes, open_record.prepare.bytes)) return false;
    open_records_.emplace(id, std::move(open_record));
  }
  return true;
}

}  // namespace tideline
