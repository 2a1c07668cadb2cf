#include "protocol/snapshot/resolved_clock.h"

#include <gtest/gtest.h>

#include "protocol/records/epoch_builder.h"

namespace tideline {
namespace {

class ResolvedClockTest : public testing::Test {
 protected:
  ResolvedClockTest() {
    builder_.resume_from_state(state_);
    apply_epoch(100);
  }

  // Seals the open epoch with `clock`, and applies it.
  void apply_epoch(uint64_t clock) {
    builder_.advance_clock(clock);
    ASSERT_TRUE(state_.apply_epoch(
        builder_.seal_epoch(0), [](const RowKey&, const Value&, const RowVersion&) {}, [] {}));
  }
  PrepareRecord make_prepare(std::string_view partition, EffectKind kind = EffectKind::kPut) {
    effects_.clear();
    effects_.append_effect({.kind = kind, .partition = partition, .item = "item"});
    return {.effects = effects_.get_list()};
  }
  uint64_t compute_clock(std::string_view partition) {
    return resolved_.compute_partition_clock(hash_bytes(partition));
  }

  LogState state_;
  ResolvedClock resolved_{state_};
  EpochBuilder builder_{{0, 1, 1}, {}};
  EffectWriter effects_;
};

TEST_F(ResolvedClockTest, FollowsATransactionFromItsPrepareToItsResolution) {
  const RecordId prepare = builder_.open_record(make_prepare("written"));
  builder_.open_record(make_prepare("read", EffectKind::kRead));
  apply_epoch(200);
  EXPECT_EQ(compute_clock("written"), 100U);
  EXPECT_EQ(compute_clock("read"), 200U);
  EXPECT_EQ(resolved_.compute_shard_clock(), 100U);

  const RecordId writes = builder_.open_record(
      WritesRecord{.prepare = prepare, .verdict = {.outcome = Outcome::kCommitted, .stamp = {150}}});
  apply_epoch(300);
  EXPECT_EQ(compute_clock("written"), 149U);

  builder_.append_record(ResolveRecord{writes});
  apply_epoch(400);
  EXPECT_EQ(compute_clock("written"), 400U);
}

TEST_F(ResolvedClockTest, KeepsAnOldRecordWhileManyOthersOpenAndClose) {
  const RecordId old_prepare = builder_.open_record(make_prepare("old"));
  for (uint64_t clock = 101; clock < 3000; ++clock) {
    const std::string partition = std::to_string(clock);
    const RecordId prepare = builder_.open_record(make_prepare(partition));
    apply_epoch(clock);
    ASSERT_EQ(compute_clock(partition), clock - 1);
    ASSERT_EQ(compute_clock("old"), 100U);
    builder_.append_record(CloseRecord{prepare});
  }
  builder_.append_record(CloseRecord{old_prepare});
  apply_epoch(3000);
  EXPECT_EQ(compute_clock("old"), 3000U);
  EXPECT_EQ(resolved_.compute_shard_clock(), 3000U);
}

TEST_F(ResolvedClockTest, CheckpointKeepsTheClockOfAPrepare) {
  builder_.open_record(make_prepare("written"));
  apply_epoch(200);
  LogState restored;
  ASSERT_TRUE(restored.decode_state(std::string(state_.encode_state())));
  EXPECT_EQ(ResolvedClock(restored).compute_partition_clock(hash_bytes("written")), 100U);
}

TEST_F(ResolvedClockTest, PrepareInACheckpointOfVersion2ResolvesNothingOfItsPartition) {
  const std::string prepare = encode(PrepareRecord::kKind, make_prepare("written"));
  LogState restored;
  // The next record id, the clock and the unpacking state, and then the id, the two encodings and the clock
  // of each open record. The upgrade gives a record of version 2 the clock 0.
  ASSERT_TRUE(restored.decode_state(encode(2U, 200U, std::string(), 1U, prepare, std::string(), 0U)));
  ResolvedClock resolved(restored);
  EXPECT_EQ(resolved.compute_partition_clock(hash_bytes("written")), 0U);
  EXPECT_EQ(resolved.compute_partition_clock(hash_bytes("other")), 200U);
  EXPECT_EQ(resolved.compute_shard_clock(), 0U);
}

}  // namespace
}  // namespace tideline
