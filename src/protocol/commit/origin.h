// A shard's part in the transactions whose first operation it owns. It checks the request id, commits a
// single-shard transaction, and otherwise splits it into pieces and names the decider.
#pragma once

#include <vector>

#include "protocol/commit/admission.h"
#include "protocol/commit/decider.h"
#include "protocol/commit/participant.h"

namespace tideline {

class Origin {
 public:
  Origin(Executor& executor, Admission& admission, Participant& participant, Decider& decider)
      : executor_(executor),
        admission_(admission),
        context_(executor.context),
        participant_(participant),
        decider_(decider) {}

  // Returns false if the message is malformed.
  bool handle_input(const Submit& submit, std::string_view fields);

 private:
  struct OriginPiece;

  // Distributes the operations of `transaction` over `piece` and its remote pieces.
  bool split_transaction(std::string_view transaction, OriginPiece& piece);
  void choose_decider(OriginPiece& piece) const;
  // The origin tests the disks of all shards of the transaction, so that no piece is refused for that cause
  // after the provisional answer.
  bool lacks_disk_space(const OriginPiece& piece) const;
  void execute_piece(OriginPiece& piece, Evaluation& evaluation);
  // Holds the transaction and returns true if one of its shards cannot take part now.
  bool hold_if_unavailable(OriginPiece& piece);
  void start_attempt(OriginPiece& piece, Evaluation& evaluation);
  // Answers provisionally, if that is safe, for a piece that has passed but will run later.
  void send_early_answer(OriginPiece& piece, const Evaluation& evaluation);

  Executor& executor_;
  Admission& admission_;
  Context& context_;
  Participant& participant_;
  Decider& decider_;
  uint64_t attempt_count_ = 0;
};

}  // namespace tideline
