// A shard's part in the sends that gateways give it. It commits a single-shard transaction, and otherwise
// splits it into pieces, names the decider and answers provisionally.
#pragma once

#include "protocol/commit/decider.h"
#include "protocol/commit/participant.h"
#include "protocol/commit/transaction_split.h"
#include "protocol/messages/commit.h"

namespace tideline {

class Origin {
 public:
  Origin(const CommitContext& context, ShardId shard, Executor& executor, Admission& admission,
         OpenAttempts& open_attempts, Participant& participant, Decider& decider)
      : context_(context),
        shard_(shard),
        executor_(executor),
        admission_(admission),
        open_attempts_(open_attempts),
        participant_(participant),
        decider_(decider) {}

  // `fields` is the encoding of `submit`. Returns false if the transaction is malformed.
  bool handle_submit(const Submit& submit, std::string_view fields);
  // Submits the transactions that lost a lock conflict again.
  void start_retries();

 private:
  struct OriginPiece;

  bool submit_piece(const Submit& submit, std::string_view fields, SendProgress progress, Time start_time);
  // Passes on a send that cannot start here any more, because of a split. Returns false if it can.
  bool redirect_send(OriginPiece& piece, std::string_view transaction, bool is_split_valid) const;
  // Returns false if an overloaded shard of `piece` has asked to refuse its send.
  bool admit_remote_pieces(OriginPiece& piece) const;
  // Returns the time between the batches of cross-shard reads, or 0 if `piece` need not wait for one.
  Duration get_batch_period(const OriginPiece& piece) const;
  // Sets the decider of `piece`, which is this shard only if `may_decide`, and the piece's lock plan.
  void choose_decider(OriginPiece& piece, bool may_decide) const;
  // True if a participant will withhold its vote for long. The punctual ones then get their pieces after it.
  bool awaits_lagging_vote(const OriginPiece& piece) const;
  // True if this shard should decide instead of the chosen one, so that it holds no lock during that wait.
  bool should_decide_beside_lag(const OriginPiece& piece) const;
  // True if `shard` lags by over twice as much as this one, and by over two round trips.
  bool has_much_longer_lag(ShardId shard) const;
  // True if `shard` lags by over half as much as this one.
  bool has_similar_lag(ShardId shard) const;
  // True if some of the remote participants have a similar lag, and others do not.
  bool has_mixed_participants(const OriginPiece& piece) const;
  // True if another shard has begun to lag since the gateway chose this one, and should now run first.
  bool has_better_origin(const OriginPiece& piece) const;
  void execute_piece(OriginPiece& piece, Evaluation& evaluation);
  // Tests the disks of all shards of the transaction, so that no piece is refused after the provisional
  // answer.
  bool lacks_disk_space(const OriginPiece& piece) const;
  // Aborts the send with `cause`, unless its request id is stored.
  void refuse_unless_stored(OriginPiece& piece, Evaluation& evaluation, Cause cause);
  // The piece has not passed. Keeps the remote pieces that must still check the request id, which skip
  // their operations.
  void keep_id_checks(OriginPiece& piece, const Evaluation& evaluation) const;
  void finish_locally(OriginPiece& piece, Evaluation& evaluation);
  // Arranges to run the transaction again, and returns true, if one of its shards cannot take part now.
  bool hold_if_unavailable(OriginPiece& piece);
  uint64_t get_expiry_epoch_count(const OriginPiece& piece) const;
  void start_attempt(OriginPiece& piece, Evaluation& evaluation);
  bool can_answer_provisionally(const OriginPiece& piece, const Evaluation& evaluation) const;
  // Answers provisionally, if that is safe, for a piece that has passed but will run later.
  void send_early_answer(OriginPiece& piece, const Evaluation& evaluation);

  const CommitContext& context_;
  const ShardId shard_;
  Executor& executor_;
  Admission& admission_;
  OpenAttempts& open_attempts_;
  Participant& participant_;
  Decider& decider_;
};

}  // namespace tideline
