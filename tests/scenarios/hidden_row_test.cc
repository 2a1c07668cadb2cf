// Scans of rows that other transactions' unconfirmed deletes hide.
#include "model/limits.h"
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class HiddenRows : public Scenario {};

// An evaluation that restarts for each scan waits for the store once per scan, and takes quadratic time.
TEST_F(HiddenRows, ScansOfManyPartitionsLoadTheirMissingRowsTogether) {
  Operations puts;
  Operations deletes;
  Operations scans;
  std::string expected = "committed";
  for (size_t index = 0; index < kMaxRangeOperationCount; ++index) {
    const Key queue = make_key(kOregon, fmt::format("queue-{}", index));
    puts.insert(puts.end(), {make_put(queue.with_item("a"), 1), make_put(queue.with_item("b"), 2)});
    deletes.push_back(make_delete(queue.with_item("a")));
    scans.push_back(make_scan(queue.with_item(""), "", 1));
    expected += " [b=2]";
  }
  ASSERT_EQ(execute_request(kOregon, puts), "committed");
  run_for(1s);
  const SendHandle plain_scans = submit_transaction(kOregon, scans);
  await_answer(plain_scans);
  await_provisional_answer(submit_transaction(kOregon, deletes));
  const SendHandle hidden_scans = submit_transaction(kOregon, scans);
  EXPECT_EQ(await_answer(hidden_scans), expected);
  EXPECT_LT(hidden_scans->provisional.value().latency, 3 * plain_scans->provisional.value().latency);
}

}  // namespace
}  // namespace tideline::sim
