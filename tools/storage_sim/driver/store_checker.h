// Reads, scans and digests one store, and compares each result with the model.
#pragma once

#include <deque>
#include <set>

#include "storage_sim/driver/replica_state.h"

namespace tideline::storage_sim {

class StoreChecker {
 public:
  explicit StoreChecker(ReplicaState& replica) : replica_(replica) {}

  // These three need a serving store.
  void start_random_read();
  void start_random_scan();
  // Scans all partitions, reads a sample of the keys, and computes a digest.
  void start_full_check();
  void start_digest();
  void cancel_random_read();

  // Returns a key that has been written, or one near it.
  RowKey draw_key();
  ScanRequest draw_scan();

  void check_result(const ReadCompleted& result);
  void check_result(const DigestComputed& result);
  size_t get_pending_count() const { return reads_.size() + digest_indexes_.size(); }

 private:
  struct PendingRead {
    EpochIndex start_index = 0;
    std::variant<RowKey, ScanRequest> request;
  };

  std::string_view draw_neighbor(std::string_view name);
  void start_read(const RowKey& key);
  void start_scan(const ScanRequest& request);
  void check_value(const RowKey& key, const Value& value, IndexRange range);

  ReplicaState& replica_;
  ReadId last_read_id_ = 0;
  std::map<ReadId, PendingRead> reads_;
  std::multiset<EpochIndex> digest_indexes_;
  // The bytes of the names that draw_neighbor has returned.
  std::deque<std::string> names_;
};

}  // namespace tideline::storage_sim
