// Reads one store at earlier clocks, pins it, and compares each result with the model.
#pragma once

#include "storage_sim/driver/store_checker.h"

namespace tideline::storage_sim {

class VersionChecker {
 public:
  // `store_checker` draws the keys and the ranges.
  VersionChecker(ReplicaState& replica, StoreChecker& store_checker);

  // Takes random actions.
  void run_step();
  // The store has been opened, or has installed a snapshot.
  void handle_new_checkpoint();
  // Returns true if there was a result.
  bool check_results();
  size_t get_pending_count() const { return reads_.size(); }

 private:
  // The model's rows at one clock, by stored key.
  using RowMap = std::map<std::string, PageRow>;
  struct Pin {
    PinId id = 0;
    // Its min_clock until it is sealed.
    uint64_t clock = 0;
    // Null until it is sealed.
    std::shared_ptr<const RowMap> rows;
    // Where the last page ended.
    std::string cursor;
    bool has_seen_snapshot = false;
  };
  struct PendingPage {
    Pin pin;
    // Its cursor is that of `pin`.
    PageRequest request;
  };
  struct PendingRead {
    uint64_t clock = 0;
    std::variant<RowKey, ScanRequest, PendingPage> request;
  };

  uint64_t get_resolved_clock() const;
  uint64_t draw_clock();
  void start_read();
  void advance_pin();
  void seal_pin(Pin& pin);
  void start_page(const Pin& pin);
  void check_value(const RowKey& key, uint64_t clock, std::string_view encoded_value);
  void check_page(const PendingPage& pending, const VersionedResult& result);
  void check_pin_loss(const Pin& pin);

  ReplicaState& replica_;
  StoreChecker& store_checker_;
  VersionedReader& reader_;
  const ClockHistory& model_;
  // Some replicas are not read for a long time, so that their buffers have no index.
  const int read_percent_;
  ReadId last_id_ = 0;
  std::map<ReadId, PendingRead> reads_;
  std::vector<Pin> pins_;
};

}  // namespace tideline::storage_sim
