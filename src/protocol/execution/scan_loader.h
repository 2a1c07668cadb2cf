// Reads ranges from the store for scans, which then merge them with the overlay.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <string>

#include "model/transaction.h"
#include "protocol/execution/overlay.h"

namespace tideline {

class ScanLoader;

// The store's rows for one scan. While it exists, the overlay keeps every write that they may lack.
struct ScanBuffer {
  explicit ScanBuffer(ScanLoader& loader) : loader(loader) {}
  ScanBuffer(const ScanBuffer&) = delete;
  ScanBuffer& operator=(const ScanBuffer&) = delete;
  ~ScanBuffer();

  ScanLoader& loader;
  ReadId id = 0;
  // Notified when the rows arrive.
  KeyRef range_key;
  EpochIndex applied_index = 0;
  size_t max_entries = 0;
  size_t max_bytes = 0;
  bool is_loaded = false;
  std::string entries;
};

class ScanLoader {
 public:
  ScanLoader(Context& context, ShardStore& store, Overlay& overlay)
      : context_(context), store_(store), overlay_(overlay) {}

  // Reads enough for `scan`, or twice as much as `previous` if that is not null.
  std::unique_ptr<ScanBuffer> start_load(const Operation& scan, Key& range_key, const ScanBuffer* previous);
  void finish_load(ReadCompleted& read);
  // Records the store's applied index, and returns the index up to which writes may leave the overlay.
  EpochIndex advance_eviction_index(EpochIndex applied_index);

 private:
  friend struct ScanBuffer;

  Context& context_;
  ShardStore& store_;
  Overlay& overlay_;
  EpochIndex applied_index_ = 0;
  absl::btree_map<ReadId, ScanBuffer*> buffers_;
};

}  // namespace tideline
