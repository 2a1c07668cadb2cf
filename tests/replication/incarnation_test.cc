#include "ports/incarnation.h"

#include <gmock/gmock.h>

namespace tideline {
namespace {

using ::testing::ElementsAre;

// Incarnations 1 and 2 have run on machine 7, and the witness of the second matches the log.
class IncarnationChoice : public testing::Test {
 protected:
  // Returns true if the start continues the last incarnation.
  bool record_start() {
    list_.record_start(evidence_, 3);
    return list_.get_current() != 3;
  }
  std::vector<Incarnation> list_waivable() const {
    return list_.list_waivable(/*are_other_machines_retired=*/false);
  }

  IncarnationList list_{{{kInitialIncarnation}, {1, 7}, {2, 7}}};
  StartEvidence evidence_{.log_sequence = 50, .machine_id = 7};
  StartEvidence::Witness& witness_ =
      evidence_.witness.emplace(StartEvidence::Witness{2, 50, /*is_segment_in_log=*/true});
};

TEST_F(IncarnationChoice, ContinuesIfTheLogHasAllThatTheWitnessHasSeen) {
  EXPECT_TRUE(record_start());
  ++evidence_.log_sequence;
  EXPECT_TRUE(record_start());
}

TEST_F(IncarnationChoice, RebootBeginsANewOneWithoutAKnownLoss) {
  evidence_.witness.reset();
  EXPECT_FALSE(record_start());
  EXPECT_EQ(evidence_.get_data_loss(), DataLoss::kNone);
  EXPECT_THAT(list_waivable(), ElementsAre(kInitialIncarnation, 1, 2));
}

TEST_F(IncarnationChoice, ShorterLogIsRolledBack) {
  --evidence_.log_sequence;
  EXPECT_FALSE(record_start());
  EXPECT_EQ(evidence_.get_data_loss(), DataLoss::kRolledBack);
}

TEST_F(IncarnationChoice, LogOfANewClusterIsNotRolledBack) {
  evidence_.log_sequence = 0;
  EXPECT_EQ(evidence_.get_data_loss(), DataLoss::kNone);
}

TEST_F(IncarnationChoice, WitnessOfAnotherSegmentDoesNotMatch) {
  witness_.is_segment_in_log = false;
  EXPECT_FALSE(record_start());
}

TEST_F(IncarnationChoice, WitnessOfAnEarlierIncarnationDoesNotMatch) {
  witness_.incarnation = 1;
  EXPECT_FALSE(record_start());
}

TEST_F(IncarnationChoice, LockedWitnessNeitherMatchesNorIsWaived) {
  witness_.is_locked = true;
  EXPECT_FALSE(record_start());
  EXPECT_THAT(list_waivable(), ElementsAre(kInitialIncarnation, 1));
}

TEST_F(IncarnationChoice, DamagedLogLeavesNothingToWaive) {
  evidence_.is_log_damaged = true;
  EXPECT_FALSE(record_start());
  EXPECT_THAT(list_.list_waivable(/*are_other_machines_retired=*/true), testing::IsEmpty());
}

TEST_F(IncarnationChoice, OtherMachineIsWaivedOnlyOnceItIsRetired) {
  evidence_ = {.machine_id = 8};
  record_start();
  EXPECT_THAT(list_waivable(), ElementsAre(kInitialIncarnation));
  EXPECT_THAT(list_.list_waivable(/*are_other_machines_retired=*/true),
              ElementsAre(kInitialIncarnation, 1, 2));
}

TEST(IncarnationList, MachinesWithoutAnIdAreDifferentAndTheListIsBounded) {
  IncarnationList list;
  for (Incarnation incarnation = 1; incarnation < 2000; ++incarnation) list.record_start({}, incarnation);
  EXPECT_EQ(list.entries.size(), IncarnationList::kMaxEntryCount);
  EXPECT_THAT(list.list_waivable(/*are_other_machines_retired=*/false), testing::IsEmpty());
}

}  // namespace
}  // namespace tideline
