#include "protocol/records/open_record_table.h"

namespace tideline {
namespace {

// The chunks and the slots take at most this many times the bytes of their open records, plus kSlackBytes.
constexpr size_t kMaxMemoryFactor = 6;
constexpr size_t kSlackBytes = 4 * OpenRecordTable::kChunkBytes;
constexpr size_t kChunkPrefetchDistance = 4;

OpenRecordTable::RecordView get_separate_view(const OpenRecordTable::SeparateRecord& record) {
  return {record.record.get_view(), record.prepare.get_view(), record.preceding_clock, &record};
}

size_t get_byte_count(const OpenRecordTable::SeparateRecord& record) {
  return record.record.get_size() + record.prepare.get_size();
}

}  // namespace

void OpenRecordTable::add_chunk(RecordId first_id) {
  if (slots_.empty()) first_id_ = first_id;
  chunks_.push_back({new ChunkMemory, first_id});
  auto& bytes = chunks_.back().memory->bytes;
  free_.begin = bytes.begin();
  free_.end = bytes.end() - kRecordPaddingBytes;
}

void OpenRecordTable::release_chunks() {
  while (!slots_.empty()) {
    if (Slot& slot = slots_.front(); slot.bytes != nullptr) {
      if (chunks_.size() * kChunkBytes + slots_.size() * sizeof(Slot) <=
          kSlackBytes + kMaxMemoryFactor * chunked_bytes_)
        break;
      const RecordView view = get_view(slot);
      add_separate_record(first_id_,
                          {RecordBytes(view.record), RecordBytes(view.prepare), view.preceding_clock});
      clear_slot(slot);
    }
    size_t count = 1;
    while (count < slots_.size() && slots_[count].bytes == nullptr) ++count;
    slots_.pop_front(count);
    first_id_ += count;
    prefetch_memory(slots_.get_address(kPrefetchBytes / sizeof(Slot)));
    for (; chunks_.size() > 1 && chunks_[1].first_id <= first_id_; chunks_.pop_front())
      prefetch_memory(chunks_[std::min(kChunkPrefetchDistance, chunks_.size() - 1)].memory.get());
  }
  if (!slots_.empty() || chunks_.empty()) return;
  chunks_.pop_front(chunks_.size());
  free_ = {};
}

void OpenRecordTable::add_separate_record(RecordId id, SeparateRecord record) {
  separate_bytes_ += get_byte_count(record);
  separate_records_.emplace_hint(separate_records_.end(), id, std::move(record));
}

void OpenRecordTable::add_unchunked_record(RecordId id, std::string_view record, RecordBytes prepare,
                                           uint64_t preceding_clock) {
  if (!slots_.empty()) slots_.emplace_back();
  add_separate_record(id, {RecordBytes(record), std::move(prepare), preceding_clock});
}

bool OpenRecordTable::replace_prepare_separately(RecordId id, std::string_view record, RecordId prepare_id) {
  RecordBytes prepare;
  if (Slot* const slot = find_slot(prepare_id)) {
    prepare = RecordBytes(get_view(*slot).record);
    clear_slot(*slot);
  } else if (const auto entry = separate_records_.find(prepare_id); entry != separate_records_.end()) {
    separate_bytes_ -= get_byte_count(entry->second);
    prepare = std::move(entry->second.record);
    separate_records_.erase(entry);
  } else {
    return false;
  }
  add_unchunked_record(id, record, std::move(prepare), 0);
  return true;
}

bool OpenRecordTable::erase_separate_record(RecordId id) {
  const auto entry = separate_records_.find(id);
  if (entry == separate_records_.end()) return false;
  separate_bytes_ -= get_byte_count(entry->second);
  separate_records_.erase(entry);
  return true;
}

OpenRecordTable::RecordView OpenRecordTable::find_separate_record(RecordId id) const {
  const auto entry = separate_records_.find(id);
  return entry == separate_records_.end() ? RecordView() : get_separate_view(entry->second);
}

void OpenRecordTable::visit_records(RecordId min_id,
                                    absl::FunctionRef<void(RecordId, const RecordView&)> visit) const {
  auto entry = separate_records_.lower_bound(min_id);
  const auto visit_separate_records = [&](RecordId end_id) {
    for (; entry != separate_records_.end() && entry->first < end_id; ++entry)
      visit(entry->first, get_separate_view(entry->second));
  };
  for (RecordId id = std::max(min_id, first_id_); id - first_id_ < slots_.size(); ++id) {
    const Slot* const slot = find_slot(id);
    if (slot == nullptr) continue;
    prefetch_memory(slot->bytes + kPrefetchBytes);
    visit_separate_records(id);
    visit(id, get_view(*slot));
  }
  visit_separate_records(UINT64_MAX);
}

}  // namespace tideline
