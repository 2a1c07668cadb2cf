#include <gtest/gtest.h>

#include "storage/migration/conversions.h"

namespace tideline {
namespace {

constexpr legacy::NodeRecordHeader kRecord{.format_version = 2, .start_count = 9, .recovery_start = 4};

TEST(VoteStateConversion, KeepsTheTermAndTheBoundAndVotesForNoIncarnation) {
  const legacy::VoteState old_state{
      .term = 7, .voted_for = 2, .recovered_start = 4, .verified_continuity_id = 55, .min_log_end = {6, 80}};
  EXPECT_EQ(encode(convert_vote_state(old_state, kRecord)),
            encode(VoteState{.term = 7, .voted_for = 2, .min_log_end = {6, 80}}));
}

TEST(VoteStateConversion, KeepsEveryKnownLoss) {
  EXPECT_EQ(convert_vote_state({.recovered_start = 3}, kRecord).data_loss, DataLoss::kLogLost);
  EXPECT_EQ(convert_vote_state({.recovered_start = legacy::VoteState::kDamaged}, kRecord).data_loss,
            DataLoss::kLogLost);
  EXPECT_EQ(convert_vote_state({.recovered_start = 4}, std::nullopt).data_loss, DataLoss::kLogLost);
  EXPECT_EQ(convert_vote_state(
                {.recovered_start = 4, .verified_continuity_id = legacy::VoteState::kRolledBack}, kRecord)
                .data_loss,
            DataLoss::kRolledBack);
}

}  // namespace
}  // namespace tideline
