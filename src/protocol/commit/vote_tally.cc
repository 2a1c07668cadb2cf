#include "protocol/commit/vote_tally.h"

#include "model/limits.h"

namespace tideline {

void VoteTally::add_vote(const Vote& vote) {
  ++vote_count_;
  if (vote.is_prepared) participants_.push_back(vote.shard);
  if (vote.is_prepared && vote.has_request_rows) id_holders_.push_back(vote.shard);
  add_verdict(vote.verdict, vote.is_stored);
}

void VoteTally::add_verdict(const Verdict& verdict, bool is_stored) {
  Standing standing = verdict.outcome == Outcome::kCommitted ? Standing::kPassed : Standing::kRejected;
  if (is_stored)
    standing = verdict.outcome == Outcome::kIdConflict ? Standing::kIdConflict : Standing::kDuplicate;
  if (standing > standing_) {
    standing_ = standing;
    verdict_ = verdict;
    results_ = verdict.results;
  } else if (has_passed() && results_.append(verdict.results).size() > kMaxResultBytes) {
    // Each piece that passed holds its locks, so these results are those of one point in the serial order.
    add_verdict({.outcome = Outcome::kRejected, .reject_reason = RejectReason::kResultTooLarge}, false);
  }
}

Verdict VoteTally::get_verdict() const {
  Verdict verdict = verdict_;
  verdict.results = results_;
  return verdict;
}

}  // namespace tideline
