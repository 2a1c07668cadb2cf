// The committed epochs of one shard. It stands for the protocol: every replica appends and applies these
// epochs, at its own pace.
#pragma once

#include <deque>

#include "ports/log.h"
#include "storage_sim/model/clock_history.h"
#include "storage_sim/model/write_generator.h"

namespace tideline::storage_sim {

struct CommittedWrite {
  RowKey key;
  Value value;
  RowVersion version;
};

struct CommittedEpoch {
  Epoch epoch;
  std::vector<CommittedWrite> writes;
  // RowHistory::get_rows_hash after the writes.
  uint64_t rows_hash = 0;
  // Every replica computes a digest after it.
  bool has_digest = false;
  // The rows with expired data, if the epoch has new horizons.
  std::optional<size_t> expired_row_count;
};

class ShardHistory {
 public:
  ShardHistory(Random& random, const BytePool& pool, size_t byte_budget);

  EpochIndex get_last_index() const { return epochs_.size() - 1; }
  // Index 0 is the empty shard.
  const CommittedEpoch& get_epoch(EpochIndex index) const { return epochs_.at(index); }
  const RowHistory& get_rows() const { return rows_; }
  const ClockHistory& get_clocks() const { return clocks_; }
  const ExpiryHistory& get_expiry() const { return expiry_; }
  std::string get_checkpoint_metadata(EpochIndex index) const;

  void commit_epoch();
  // Returns an epoch of a deposed leader, which a committed one will replace.
  Epoch make_uncommitted_epoch(EpochIndex index) { return make_epoch(index); }
  bool is_committed(const Epoch& epoch) const;
  // True if `epoch` is committed, or if make_uncommitted_epoch has returned it.
  bool is_known(const Epoch& epoch) const;

  // Returns the number of earlier digests of the same rows, or none if equal rows now have different digests
  // or different rows the same.
  std::optional<size_t> add_digest(EpochIndex index, uint64_t digest);

 private:
  Epoch make_epoch(EpochIndex index);

  Random& random_;
  const BytePool& pool_;
  const size_t max_payload_bytes_;
  WriteGenerator generator_;
  ExpiryHistory expiry_{random_};
  RowHistory rows_{expiry_};
  ClockHistory clocks_{random_, expiry_};
  std::deque<CommittedEpoch> epochs_{1};
  // Every epoch has a term of its own.
  std::map<Term, Epoch> epochs_by_term_;
  // Both are keyed by the rows' hash.
  std::map<uint64_t, uint64_t> digests_;
  std::map<uint64_t, size_t> digest_counts_;
};

bool is_same_epoch(const Epoch& left, const Epoch& right);

}  // namespace tideline::storage_sim
