// Combines the votes of one attempt, and the decider's own evaluation, into its verdict.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/messages/commit.h"
#include "protocol/records/effects.h"

namespace tideline {

class VoteTally {
 public:
  struct PieceAppends {
    ShardId shard = 0;
    uint64_t byte_count = 0;
    uint16_t last_append = 0;
    uint64_t max_home_bytes = 0;
  };

  // `vote` is not an abort. The caller keeps its dependencies.
  void add_vote(const Vote& vote);
  // Adds the verdict of one piece. A stored request id explains any rejection, so a finding replaces it.
  void add_verdict(const Verdict& verdict, Finding finding, bool has_conclusive_conflict = false);
  // Counts those of the decider's piece.
  void add_secondary_rows(size_t row_count) { secondary_row_count_ += row_count; }

  uint16_t get_vote_count() const { return vote_count_; }
  // True while all pieces have passed.
  bool has_passed() const { return !is_stored() && verdict_.outcome == Outcome::kCommitted; }
  // True if the request id already has an outcome, so that the attempt must write nothing.
  bool is_stored() const { return finding_ != Finding::kNone || has_expired_; }
  // It has no stamp unless is_stored(), and is valid until the next change.
  Verdict get_verdict() const;
  // Returns the voter that has Vote::has_empty_id_partition.
  std::optional<ShardId> get_empty_id_shard() const { return empty_id_shard_; }
  size_t get_result_bytes() const { return results_.size(); }
  // Those of the voters that append.
  const std::vector<PieceAppends>& get_appends() const { return appends_; }
  // The voters that hold locks.
  const ShardList& get_participants() const { return participants_; }
  // True if the secondary rows of the request id store the results.
  bool copies_results() const { return secondary_row_count_ * results_.size() <= kMaxCopiedResultBytes; }
  // Returns the participants that store the results under the request id.
  const ShardList& get_id_holders() const { return copies_results() ? id_holders_ : primary_id_holders_; }

 private:
  uint16_t vote_count_ = 0;
  // The greatest finding other than Finding::kExpired.
  Finding finding_ = Finding::kNone;
  bool has_expired_ = false;
  bool has_conclusive_conflict_ = false;
  std::optional<ShardId> empty_id_shard_;
  Verdict verdict_{.outcome = Outcome::kCommitted};
  std::string results_;
  std::vector<PieceAppends> appends_;
  ShardList participants_;
  ShardList id_holders_;
  ShardList primary_id_holders_;
  size_t secondary_row_count_ = 0;
};

}  // namespace tideline
