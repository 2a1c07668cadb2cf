// Decides when each piece runs. A blocked piece waits for its key, or aborts by wait-die if its transaction
// holds locks elsewhere. While it waits it drains the partition, so that a stream of deltas cannot starve it.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <vector>

#include "protocol/execution/evaluator.h"
#include "protocol/execution/hot_partitions.h"

namespace tideline {

class Scheduler {
 public:
  Scheduler(Context& context, Overlay& overlay, Evaluator& evaluator, HotPartitions& hot_partitions)
      : context_(context), overlay_(overlay), evaluator_(evaluator), hot_partitions_(hot_partitions) {}
  ~Scheduler();

  // The piece is first evaluated by run_pieces, which gives its prefetches time to complete.
  void submit_piece(std::unique_ptr<Piece> piece);
  void run_pieces();
  void run_timers();
  // Aborts the waiting pieces whose send `is_cancelled`.
  void cancel_pieces(absl::FunctionRef<bool(const SendAddress&)> is_cancelled);
  // Sends the pieces that have not run to the shard's next leader.
  void forward_pieces();

  bool has_work() const { return !ready_.empty() || overlay_.has_notified_keys(); }
  uint64_t get_piece_count() const { return piece_count_; }
  size_t get_piece_bytes() const { return piece_bytes_; }

 private:
  void wake_waiters(Key& key, WaiterList& woken);
  void run_piece(Piece& piece);
  void wait_for_key(Piece& piece, const Evaluation& evaluation);
  bool postpone_piece(Piece& piece, Evaluation& evaluation);
  void destroy_piece(Piece& piece);

  void join_drain(Piece& piece, Key& blocker);
  void leave_drains(Piece& piece);
  // Starts a drain for the holders of `key`, unless one is active or a holder is overdue.
  void renew_drain(Key& key);
  bool is_active(const Drain& drain) const;
  void release_postponed_pieces(Drain& drain);

  Context& context_;
  Overlay& overlay_;
  Evaluator& evaluator_;
  HotPartitions& hot_partitions_;

  // Owns all pieces, in order of arrival.
  IntrusiveList<Piece, Piece> pieces_;
  uint64_t piece_count_ = 0;
  size_t piece_bytes_ = 0;
  WaiterList ready_;
  // One key of each partition with postponed pieces.
  std::vector<KeyRef> postponing_keys_;
};

}  // namespace tideline
