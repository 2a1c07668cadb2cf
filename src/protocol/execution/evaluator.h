// Runs a piece's operations in order against the overlay, without changing it.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "protocol/execution/escrow.h"
#include "protocol/execution/piece.h"
#include "protocol/execution/write_sets.h"

namespace tideline {

class Evaluator {
 public:
  Evaluator(Context& context, ShardId shard, Overlay& overlay, WriteSets& write_sets, ScanLoader& scan_loader)
      : context_(context),
        shard_(shard),
        overlay_(overlay),
        write_sets_(write_sets),
        scan_loader_(scan_loader) {}

  // The result is valid until the next call, and while `piece` exists.
  Evaluation& evaluate_piece(Piece& piece);
  // Invalidates the last evaluation, and frees the buffers that a large piece has grown.
  void release_large_buffers();

 private:
  // What the piece does with one key.
  struct Access {
    LockMode get_mode() const {
      if (has_put || (has_add && has_exact_access)) return LockMode::kWrite;
      return has_add ? LockMode::kDelta : LockMode::kRead;
    }

    Key* key = nullptr;
    bool has_add = false;
    bool has_put = false;
    bool has_exact_access = false;
    bool is_acquired = false;
    // If has_value, the value as the piece sees it now.
    bool has_value = false;
    Value value;
    std::string* appended_bytes = nullptr;
    // In LockMode::kDelta: the number and the total of the adds so far, and the values that they allow.
    uint32_t add_count = 0;
    int64_t amount = 0;
    Interval allowed;
  };

  // Returns true if the piece has one partition, which nothing else uses.
  bool bind_keys();

  // Each of the following that returns bool returns false if it has ended the evaluation.
  bool run_piece();
  bool check_request_id();
  bool resume_loads();
  bool plan_accesses(LoadProgress start = {});
  bool run_operation(PieceOperation& operation);
  bool run_exact_operation(const PieceOperation& operation, Access& access);
  bool run_delta(const PieceOperation& add, Access& access);
  bool apply_escrow_result(Key& key, const EscrowResult& result, uint16_t operation_index);
  bool finish_accesses();
  bool run_stamped_put(const PieceOperation& put);
  bool run_scan(PieceOperation& scan);
  bool load_scans();
  bool read_scanned_key(Key& key, Value& value);
  bool add_result(const PieceOperation& read, std::string_view entries);

  bool check_lock(Key& key, LockMode mode);
  bool check_range_locks(const Key& key);
  bool observe_exact_write(Key& key);
  bool observe_deltas(Key& key);
  bool check_speculation(Key& key, const WriteSet& set);
  void observe_shards();

  bool block_piece(Evaluation::Status status, Key& key, LockMode mode = LockMode::kWrite);
  bool reject_piece(RejectReason reason, uint16_t operation_index);
  void append_effect(const Key& key, Effect effect);
  Access* find_access(const Key& key);
  Access& get_access(Key& key);

  Context& context_;
  const ShardId shard_;
  Overlay& overlay_;
  WriteSets& write_sets_;
  ScanLoader& scan_loader_;

  Piece* piece_ = nullptr;
  Evaluation evaluation_;
  std::vector<Access> accesses_;
  EffectWriter effects_;
  std::string results_;
  std::string entries_;
  // The values that appends have built.
  std::deque<std::string> appended_values_;
  size_t appended_byte_count_ = 0;
  bool has_checked_scans_ = false;
};

}  // namespace tideline
