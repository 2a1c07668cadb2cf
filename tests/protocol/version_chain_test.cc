#include "protocol/execution/version_chain.h"

#include <list>
#include <random>

#include "protocol/test_worker.h"
#include "protocol/test_write.h"

namespace tideline {
namespace {

class VersionChainTest : public testing::Test {
 protected:
  TestWrite& append_write(Value value, bool is_delta) {
    chain_.append_write(writes_.emplace_back(++last_record_, value, is_delta));
    return writes_.back();
  }
  TestWrite& append_delta(int64_t amount) { return append_write(Value::make_integer(amount), true); }
  std::string format_trailing_dependencies() {
    DependencyVector dependencies;
    chain_.merge_trailing_dependencies(tracker_, dependencies);
    return format_positions(dependencies);
  }

  DurabilityTracker tracker_{2};
  VersionChain chain_;
  std::list<TestWrite> writes_;
  RecordId last_record_ = 0;
};

TEST_F(VersionChainTest, ExactWriteGivesAValueWithoutABase) {
  append_delta(1);
  EXPECT_FALSE(chain_.has_value());
  TestWrite& put = append_write(Value::make_integer(7), false);
  ASSERT_TRUE(chain_.has_value());
  EXPECT_EQ(chain_.get_value(), Value::make_integer(7));
  chain_.roll_back_write(put);
  EXPECT_FALSE(chain_.has_value());
}

TEST_F(VersionChainTest, BaseMayWrapAroundWhenDeltasResolveOutOfOrder) {
  chain_.set_base(Value::make_integer(INT64_MAX));
  TestWrite& debit = append_delta(-10);
  chain_.resolve_write(append_delta(10));
  EXPECT_EQ(chain_.get_value().integer, INT64_MAX);
  EXPECT_EQ(chain_.resolve_write(debit).integer, INT64_MAX);
}

TEST_F(VersionChainTest, BaseOutlivesTheBytesOfAReleasedWrite) {
  std::string bytes = "resolved";
  TestWrite& put = append_write(Value::make_bytes(bytes), false);
  chain_.resolve_write(put);
  chain_.release_write(put);
  bytes.assign(bytes.size(), 'x');
  EXPECT_EQ(chain_.get_value().bytes, "resolved");
}

TEST_F(VersionChainTest, CachedDependenciesFollowAppendsRollbacksAndDurability) {
  chain_.set_base({});
  for (int count = 0; count < 20; ++count) append_delta(1);
  EXPECT_EQ(format_trailing_dependencies(), "1:1:20");
  TestWrite& last = append_delta(1);
  EXPECT_EQ(format_trailing_dependencies(), "1:1:21");
  chain_.roll_back_write(last);
  EXPECT_EQ(format_trailing_dependencies(), "1:1:20");
  tracker_.record_watermark({1, 1, 20});
  EXPECT_EQ(format_trailing_dependencies(), "");
  append_delta(1);
  append_write({}, false);
  EXPECT_EQ(format_trailing_dependencies(), "");
}

TEST_F(VersionChainTest, MatchesAReplayOfItsWritesUnderRandomChanges) {
  std::mt19937 random(1);
  const auto apply_write = [](int64_t value, const TestWrite& write) {
    return write.value.integer + (write.is_delta ? value : 0);
  };
  int64_t base = 0;
  chain_.set_base(Value::make_integer(base));
  for (int step = 0; step < 20'000; ++step) {
    if (random() % 16 >= writes_.size()) {
      append_write(Value::make_integer(static_cast<int64_t>(random() % 200) - 100), random() % 5 != 0);
    } else {
      const auto write = std::next(writes_.begin(), static_cast<int>(random() % writes_.size()));
      const bool can_resolve =
          write == writes_.begin() || std::all_of(writes_.begin(), std::next(write),
                                                  [](const TestWrite& other) { return other.is_delta; });
      ASSERT_EQ(chain_.can_resolve(*write), can_resolve) << "step " << step;
      if (can_resolve && random() % 3 != 0) {
        base = apply_write(base, *write);
        ASSERT_EQ(chain_.resolve_write(*write).integer, base) << "step " << step;
        chain_.release_write(*write);
      } else {
        chain_.roll_back_write(*write);
      }
      writes_.erase(write);
    }
    int64_t expected_value = base;
    const KeyVersion* first_trailing_delta = nullptr;
    for (const TestWrite& write : writes_) {
      expected_value = apply_write(expected_value, write);
      if (!write.is_delta || first_trailing_delta == nullptr)
        first_trailing_delta = write.is_delta ? &write : nullptr;
    }
    ASSERT_EQ(chain_.get_value().integer, expected_value) << "step " << step;
    ASSERT_EQ(chain_.get_first_trailing_delta(), first_trailing_delta) << "step " << step;
  }
}

}  // namespace
}  // namespace tideline
