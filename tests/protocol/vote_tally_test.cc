#include "protocol/commit/vote_tally.h"

#include <gtest/gtest.h>

#include "model/limits.h"

namespace tideline {
namespace {

Verdict make_commit(std::string_view results) { return {.outcome = Outcome::kCommitted, .results = results}; }

TEST(VoteTally, PassedVotesConcatenateTheirResultsAndListTheLockHolders) {
  VoteTally tally;
  tally.add_vote({.shard = 1, .verdict = make_commit("a"), .is_prepared = true, .has_primary_rows = true});
  tally.add_vote({.shard = 2, .verdict = make_commit("b"), .is_prepared = true});
  tally.add_verdict(make_commit("c"), Finding::kNone);
  EXPECT_TRUE(tally.has_passed());
  EXPECT_EQ(tally.get_vote_count(), 2);
  EXPECT_EQ(tally.get_verdict().results, "abc");
  EXPECT_EQ(tally.get_participants(), (ShardList{1, 2}));
  EXPECT_EQ(tally.get_id_holders(), ShardList{1});
}

TEST(VoteTally, DuplicateOverridesConflictOverridesRejectionInAnyOrder) {
  const std::array<Vote, 4> votes{
      {{.verdict = make_commit("new")},
       {.verdict = {.outcome = Outcome::kRejected, .failed_operation = 3}},
       {.verdict = {.outcome = Outcome::kIdConflict}, .finding = Finding::kPrimaryRow},
       {.verdict = make_commit("stored"), .finding = Finding::kDuplicate}}};
  std::array<size_t, 4> order{0, 1, 2, 3};
  do {
    VoteTally tally;
    size_t strongest = 0;
    for (const size_t index : order) {
      tally.add_vote(votes[index]);
      strongest = std::max(strongest, index);
      EXPECT_EQ(encode(tally.get_verdict()), encode(votes[strongest].verdict));
      EXPECT_EQ(tally.is_stored(), votes[strongest].finding != Finding::kNone);
      EXPECT_EQ(tally.has_passed(), strongest == 0);
    }
    EXPECT_TRUE(tally.get_participants().empty());
  } while (std::ranges::next_permutation(order).found);
}

TEST(VoteTally, ResultsThatTogetherExceedTheLimitAreRejectedAndFreed) {
  VoteTally tally;
  tally.add_verdict(make_commit(std::string(kMaxResultBytes, 'x')), Finding::kNone);
  EXPECT_TRUE(tally.has_passed());
  tally.add_verdict(make_commit("x"), Finding::kNone);
  EXPECT_EQ(tally.get_verdict().reject_reason, RejectReason::kResultTooLarge);
  EXPECT_EQ(tally.get_result_bytes(), 0);
}

}  // namespace
}  // namespace tideline
