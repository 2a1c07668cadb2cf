// The open records of a LogState. Most are small and close within a few round trips, in about the order of
// their ids. So they are appended to a queue of chunks, and closing one only clears its slot.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>

#include "base/ring_queue.h"
#include "protocol/records/record_bytes.h"
#include "protocol/records/records.h"

namespace tideline {

class OpenRecordTable {
 public:
  // A record that is large, was restored from a checkpoint, or has outlived most of its chunk.
  struct SeparateRecord {
    RecordBytes record;
    RecordBytes prepare;
    uint64_t preceding_clock = 0;
  };
  // Encodings, from the kind on, which kRecordPaddingBytes of readable memory follow. They are valid until
  // the record is erased or release_chunks runs.
  struct RecordView {
    // Empty if the record is not open.
    std::string_view record;
    // The PrepareRecord that a WritesRecord closed, if any.
    std::string_view prepare;
    // For a PrepareRecord: the clock that was logged before its epoch, which its vote has at least.
    uint64_t preceding_clock = 0;
    const SeparateRecord* separate = nullptr;
  };

  // For the records of a checkpoint, which precede all others. `record.record` is not empty.
  void add_separate_record(RecordId id, SeparateRecord record);
  // These ids are consecutive. `record` is not empty, and kRecordPaddingBytes of readable memory follow it.
  void add_record(RecordId id, std::string_view record, uint64_t preceding_clock = 0) {
    if (record.size() > kMaxChunkedBytes) [[unlikely]]
      return add_unchunked_record(id, record, {}, preceding_clock);
    append_record(id, record, {}, preceding_clock);
  }
  // Like add_record for a WritesRecord, which closes `prepare_id`. Returns false if that is not open.
  bool replace_prepare(RecordId id, std::string_view record, RecordId prepare_id) {
    Slot* const slot = find_slot(prepare_id);
    if (slot == nullptr || record.size() + slot->record_size > kMaxChunkedBytes) [[unlikely]]
      return replace_prepare_separately(id, record, prepare_id);
    const std::string_view prepare(slot->bytes, slot->record_size);
    clear_slot(*slot);
    append_record(id, record, prepare, 0);
    return true;
  }
  // Returns false if the record is not open.
  bool erase_record(RecordId id) {
    Slot* const slot = find_slot(id);
    if (slot == nullptr) [[unlikely]]
      return erase_separate_record(id);
    clear_slot(*slot);
    return true;
  }
  // Frees the chunks of closed records, and separates the records that keep too many of them.
  void release_chunks();

  RecordView find_record(RecordId id) const {
    const Slot* const slot = find_slot(id);
    return slot != nullptr ? get_view(*slot) : find_separate_record(id);
  }
  // Visits the records from `min_id` on, in order.
  void visit_records(RecordId min_id, absl::FunctionRef<void(RecordId, const RecordView&)> visit) const;
  // These two start to load what the next look-up of `id` needs: first its slot, and later its bytes.
  void prefetch_slot(RecordId id) const { prefetch_memory(slots_.get_address(id - first_id_)); }
  void prefetch_record(RecordId id) const {
    const Slot* const slot = find_slot(id);
    if (slot == nullptr) return;
    const size_t size = slot->record_size + slot->prepare_size;
    prefetch_memory(slot->bytes);
    prefetch_memory(slot->bytes + std::min(size, kCacheLineBytes));
    prefetch_memory(slot->bytes + std::min(size, 2 * kCacheLineBytes));
    prefetch_memory(slot->bytes + std::min(size, 3 * kCacheLineBytes));
  }

  size_t get_record_count() const { return chunked_count_ + separate_records_.size(); }
  uint64_t get_record_bytes() const { return chunked_bytes_ + separate_bytes_; }
  size_t get_chunk_count() const { return chunks_.size(); }

  static constexpr size_t kChunkBytes = size_t{8} << 10;

 private:
  static constexpr size_t kMaxChunkedBytes = kChunkBytes / 4;
  static constexpr size_t kMaxFreeChunkCount = 128;
  static constexpr size_t kPrefetchBytes = 512;

  struct Slot {
    // The record and its prepare, or null if it is closed or separate.
    const char* bytes = nullptr;
    uint16_t record_size = 0;
    uint16_t prepare_size = 0;
    // If so, the clock is the word before `bytes`.
    bool has_preceding_clock = false;
  };
  // The copies of a table share it. The workers' heap for blocks of this size has a lock.
  struct ChunkMemory : boost::intrusive_ref_counter<ChunkMemory>, Recycled<ChunkMemory, kMaxFreeChunkCount> {
    std::array<char, kChunkBytes - sizeof(uint32_t)> bytes;
  };
  struct Chunk {
    boost::intrusive_ptr<ChunkMemory> memory;
    // That of its first record.
    RecordId first_id = 0;
  };
  // The unused part of the last chunk, which the copy of a table does not get. It is empty if slots_ is.
  struct FreeRange {
    FreeRange() = default;
    FreeRange(const FreeRange& /*other*/) {}
    FreeRange& operator=(const FreeRange& /*other*/) {  // NOLINT(bugprone-unhandled-self-assignment)
      begin = end = nullptr;
      return *this;
    }

    char* begin = nullptr;
    char* end = nullptr;
  };

  static RecordView get_view(const Slot& slot) {
    return {{slot.bytes, slot.record_size},
            {slot.bytes + slot.record_size, slot.prepare_size},
            slot.has_preceding_clock ? load_word(slot.bytes - sizeof(uint64_t)) : 0};
  }
  Slot* find_slot(RecordId id) { return const_cast<Slot*>(std::as_const(*this).find_slot(id)); }
  const Slot* find_slot(RecordId id) const {
    const size_t index = id - first_id_;
    return index < slots_.size() && slots_[index].bytes != nullptr ? &slots_[index] : nullptr;
  }
  void clear_slot(Slot& slot) {
    slot.bytes = nullptr;
    --chunked_count_;
    chunked_bytes_ -= slot.record_size + slot.prepare_size;
  }
  void append_record(RecordId id, std::string_view record, std::string_view prepare,
                     uint64_t preceding_clock) {
    const size_t size = record.size() + prepare.size();
    if (sizeof preceding_clock + size > static_cast<size_t>(free_.end - free_.begin)) [[unlikely]]
      add_chunk(id);
    char* bytes = free_.begin;
    if (preceding_clock != 0) {
      store_word(bytes, preceding_clock);
      bytes += sizeof preceding_clock;
    }
    free_.begin = bytes + size;
    ++chunked_count_;
    chunked_bytes_ += size;
    slots_.push_back({bytes, static_cast<uint16_t>(record.size()), static_cast<uint16_t>(prepare.size()),
                      preceding_clock != 0});
    // The next slots were last used a round trip ago.
    prefetch_memory(slots_.get_address(slots_.size() + kPrefetchBytes / sizeof(Slot)));
    copy_to_chunk(bytes, record);
    if (!prepare.empty()) copy_to_chunk(bytes + record.size(), prepare);
  }
  static void copy_to_chunk(char* target, std::string_view bytes) {
    constexpr size_t kBlockBytes = 16;
    size_t offset = 0;
    do {
      // A prepare may end just before `target`.
      std::memmove(target + offset, bytes.data() + offset, kBlockBytes);
      std::memmove(target + offset + kBlockBytes, bytes.data() + offset + kBlockBytes, kBlockBytes);
      offset += 2 * kBlockBytes;
    } while (offset < bytes.size());
  }
  void add_chunk(RecordId first_id);
  void add_unchunked_record(RecordId id, std::string_view record, RecordBytes prepare,
                            uint64_t preceding_clock);
  bool replace_prepare_separately(RecordId id, std::string_view record, RecordId prepare_id);
  bool erase_separate_record(RecordId id);
  RecordView find_separate_record(RecordId id) const;

  // That of the first slot.
  RecordId first_id_ = 0;
  RingQueue<Slot> slots_;
  FreeRange free_;
  size_t chunked_count_ = 0;
  uint64_t chunked_bytes_ = 0;
  RingQueue<Chunk> chunks_;
  absl::btree_map<RecordId, SeparateRecord> separate_records_;
  uint64_t separate_bytes_ = 0;
};

}  // namespace tideline
