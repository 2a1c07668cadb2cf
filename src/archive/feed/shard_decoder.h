// Groups the confirmed rows of one shard's log by transaction. It does no I/O.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "archive/feed/transaction.h"
#include "archive/log/log_cursor.h"

namespace tideline::archive {

class ShardDecoder final : private TransactionObserver {
 public:
  // It omits the transactions up to `after_clock`. No row before `cursor` has a higher clock.
  ShardDecoder(LogCursor cursor, uint64_t after_clock)
      : cursor_(std::move(cursor)), after_clock_(after_clock) {}

  const EpochIdentity& get_last_epoch() const { return cursor_.get_last_epoch(); }
  // Stops after the epoch with which the update's byte_count reaches `max_bytes`. The decoder is unusable if
  // this throws.
  ShardUpdate decode_epochs(std::span<const Epoch> epochs, size_t max_bytes = SIZE_MAX);

 private:
  struct OpenPart {
    Stamp stamp;
    uint64_t partition_mask = 0;
    std::string request_id;
    std::string changes;
    ShardList participants;
    bool has_open_record = false;
  };
  using PartTable = absl::flat_hash_map<StampKey, OpenPart>;
  class OpenPartMarker;

  void begin_rows(const Verdict& verdict) override { current_part_ = find_part(verdict); }
  void observe_commit(const CommitRecord& record) override;
  void add_row(const RowKey& key, const Value& value, const RowVersion& version);
  // Returns null if the feed omits the transaction.
  OpenPart* find_part(const Verdict& verdict);

  LogCursor cursor_;
  const uint64_t after_clock_;
  uint64_t resolved_clock_ = 0;
  // The parts that may get further rows.
  PartTable parts_;
  OpenPart* current_part_ = nullptr;
};

}  // namespace tideline::archive
