#include "protocol/execution/scan_loader.h"

#include "model/limits.h"

namespace tideline {

ScanBuffer::~ScanBuffer() { loader.buffers_.erase(id); }

std::unique_ptr<ScanBuffer> ScanLoader::start_load(const Operation& scan, Key& range_key,
                                                   const ScanBuffer* previous) {
  auto buffer = std::make_unique<ScanBuffer>(*this);
  buffer->id = context_.next_read_id++;
  buffer->range_key = KeyRef(range_key);
  buffer->applied_index = applied_index_;
  buffer->max_entries = previous != nullptr ? 2 * previous->max_entries : scan.limit;
  buffer->max_bytes = previous != nullptr ? 2 * previous->max_bytes : kMaxResultBytes;
  buffers_.emplace(buffer->id, buffer.get());
  ++context_.counters.store_reads;
  store_.start_scan(buffer->id, {scan.partition, scan.item, scan.end_item, scan.is_reverse,
                                 buffer->max_entries, buffer->max_bytes});
  return buffer;
}

void ScanLoader::finish_load(ReadCompleted& read) {
  const auto entry = buffers_.find(read.id);
  if (entry == buffers_.end()) return;
  ScanBuffer& buffer = *entry->second;
  buffer.entries = std::move(read.bytes);
  buffer.is_loaded = true;
  overlay_.notify_waiters(*buffer.range_key);
}

EpochIndex ScanLoader::advance_eviction_index(EpochIndex applied_index) {
  applied_index_ = applied_index;
  return buffers_.empty() ? applied_index : buffers_.begin()->second->applied_index;
}

}  // namespace tideline
