#include "protocol/commit/vote_tally.h"

#include "model/result_limit.h"

namespace tideline {

void VoteTally::add_vote(const Vote& vote) {
  ++vote_count_;
  if (vote.is_prepared) participants_.push_back(vote.shard);
  if (vote.has_empty_id_partition) empty_id_shard_ = vote.shard;
  if (vote.has_primary_rows) primary_id_holders_.push_back(vote.shard);
  if (vote.has_primary_rows || vote.secondary_row_count > 0) id_holders_.push_back(vote.shard);
  if (vote.appended_byte_count > 0)
    appends_.push_back({vote.shard, vote.appended_byte_count, vote.last_append, vote.max_appended_bytes});
  add_secondary_rows(vote.secondary_row_count);
  add_verdict(vote.verdict, vote.finding, vote.has_conclusive_conflict);
}

void VoteTally::add_verdict(const Verdict& verdict, Finding finding, bool has_conclusive_conflict) {
  has_conclusive_conflict_ |= has_conclusive_conflict;
  if (finding == Finding::kExpired) {
    has_expired_ = true;
  } else if (finding > finding_ || (has_passed() && verdict.outcome != Outcome::kCommitted)) {
    finding_ = finding;
    verdict_ = verdict;
    results_ = verdict.results;
  } else if (has_passed() && results_.append(verdict.results).size() > kMaxResultBytes) {
    // Each piece that passed holds its locks, so these results are those of one point in the serial order.
    add_verdict(make_result_limit_rejection(results_.size() - verdict.results.size(), verdict.results),
                Finding::kNone);
  }
}

Verdict VoteTally::get_verdict() const {
  if (has_expired_ && finding_ < Finding::kExpired && !has_conclusive_conflict_)
    return {.outcome = Outcome::kExpired};
  Verdict verdict = verdict_;
  verdict.results = results_;
  return verdict;
}

}  // namespace tideline
