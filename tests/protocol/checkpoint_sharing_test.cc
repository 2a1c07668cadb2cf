// A checkpoint refers to the large open records of its shard, instead of copying them.
#include <gmock/gmock.h>

#include "protocol/records/epoch_builder.h"

namespace tideline {
namespace {

std::vector<std::string_view> get_pending_effects(const LogState& state) {
  std::vector<std::string_view> effects;
  state.visit_pending_writes(0,
                             [&](const PendingWrites& writes) { effects.push_back(writes.effects.bytes); });
  return effects;
}

TEST(CheckpointSharingTest, StateRefersToLargeRecordsAndOutlivesThem) {
  const std::string large_effects(size_t{1} << 20, 'e');
  LogState state;
  EpochBuilder builder({0, 1, 1}, {});
  builder.resume_from_state(state);
  for (const std::string_view effects : {std::string_view("first"), {large_effects}, {"last"}})
    builder.open_record(PrepareRecord{.effects = {1, effects}});
  ASSERT_TRUE(state.apply_epoch(
      builder.seal_epoch(0), [](const auto&...) {}, [] {}));

  const absl::Cord encoding = state.encode_state();
  const char* record_end = get_pending_effects(state).at(1).end();
  bool is_shared = false;
  for (const auto chunk : encoding.Chunks()) is_shared |= chunk.end() == record_end;
  EXPECT_TRUE(is_shared);

  state = {};
  ASSERT_TRUE(state.decode_state(std::string(encoding)));
  EXPECT_TRUE(get_pending_effects(state) == (std::vector<std::string_view>{"first", large_effects, "last"}));
}

}  // namespace
}  // namespace tideline
