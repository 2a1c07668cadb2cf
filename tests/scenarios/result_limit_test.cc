// Results that exceed their limit only together, on several shards.
#include "model/limits.h"
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class ResultLimit : public Scenario {
 protected:
  // Stores 5 values of 1 MiB in the partition of `key`, and appends a get of each to `operations`.
  void append_large_gets(const Key& key, Operations& operations) {
    for (int index = 0; index < 5; ++index) {
      const Key row = key.with_item(intern_string(fmt::format("row-{}", index)));
      ASSERT_EQ(execute_request(kVirginia, {make_put(row, std::string(kMaxValueBytes, 'x'))}), "committed");
      operations.push_back(make_get(row));
    }
  }
};

TEST_F(ResultLimit, RejectionNamesTheGetThatExceedsIt) {
  Operations operations = {make_put(virginia_wallet_, 1), make_put(singapore_wallet_, 1)};
  append_large_gets(virginia_wallet_, operations);
  append_large_gets(oregon_wallet_, operations);
  EXPECT_EQ(execute_request(kVirginia, operations), "rejected result_too_large at 9");
}

TEST_F(ResultLimit, RejectionOfASnapshotReadNamesTheGetThatExceedsIt) {
  Transaction read{
      .operations = {make_check_equals(virginia_wallet_, 100), make_check_equals(oregon_wallet_, 100)},
      .read_options = {.mode = ReadMode::kFresh}};
  append_large_gets(virginia_wallet_, read.operations);
  append_large_gets(oregon_wallet_, read.operations);
  EXPECT_THAT(await_answer(cluster_->submit_transaction(kVirginia, read)).substr(0, 40),
              AnyOf("rejected result_too_large at 4", "rejected result_too_large at 9"));
}

}  // namespace
}  // namespace tideline::sim
