// Starts a replica's reads of its store, and notices when they stop completing.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "ports/shard_store.h"
#include "protocol/status.h"
#include "protocol/worker_clock.h"

namespace tideline {

class StoreReader {
 public:
  StoreReader(ShardStore& store, const WorkerClock& clock, Counters& counters)
      : store_(store), clock_(clock), counters_(counters) {}

  bool has_shadow_rows() const { return store_.has_shadow_rows(); }
  void prefetch_row(const RowKey& key) { store_.prefetch_row(key); }
  std::optional<Value> read_cached(const RowKey& key) { return store_.read_cached(key); }
  ReadId start_read(const RowKey& key) {
    const ReadId id = register_read();
    store_.start_read(id, key);
    return id;
  }
  ReadId start_scan(const ScanRequest& request) {
    const ReadId id = register_read();
    store_.start_scan(id, request);
    return id;
  }
  void cancel_read(ReadId id) {
    pending_ids_.erase(id);
    store_.cancel_read(id);
  }
  void record_completion(ReadId id) {
    pending_ids_.erase(id);
    last_progress_ = clock_.now;
  }

  // Returns how long reads have been pending without any completing.
  Duration get_stall_duration() const {
    return pending_ids_.empty() ? Duration(0) : clock_.now - last_progress_;
  }

 private:
  ReadId register_read() {
    if (pending_ids_.empty()) last_progress_ = clock_.now;
    ++counters_.store_reads;
    pending_ids_.insert(++last_id_);
    return last_id_;
  }

  ShardStore& store_;
  const WorkerClock& clock_;
  Counters& counters_;
  ReadId last_id_ = 0;
  absl::flat_hash_set<ReadId> pending_ids_;
  Time last_progress_;
};

}  // namespace tideline
