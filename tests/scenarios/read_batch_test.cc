// Frequent strict reads of several busy accounts finish, and leave those accounts to their payments.
#include <random>

#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class ReadBatches : public Scenario {
 protected:
  // For 15 s, four accounts pay each other every 5 ms, and `read_width` of them are read every 50 ms.
  void run_load(size_t read_width) {
    std::mt19937 random(1);
    std::vector<Key> keys{virginia_wallet_, oregon_wallet_, frankfurt_wallet_, tokyo_wallet_};
    payments_ = run_sends(3000, 5ms, [&](int index) {
      if (index % 10 == 0) {
        std::ranges::shuffle(keys, random);
        Operations gets;
        for (const Key& key : std::span(keys).first(read_width)) gets.push_back(make_get(key));
        reads_.push_back(submit_transaction(random() % kSiteCount, gets));
      }
      std::ranges::shuffle(keys, random);
      return submit_transaction(random() % kSiteCount, {make_add(keys[0], -1), make_add(keys[1], 1)});
    });
    ASSERT_THAT(await_answers(payments_), Each("committed"));
    ASSERT_THAT(await_answers(reads_), Each(StartsWith("committed")));
  }
  static Duration get_median_latency(const std::vector<SendHandle>& sends) {
    std::vector<Duration> latencies;
    for (const SendHandle& send : sends) latencies.push_back(send->final.value().latency);
    std::ranges::sort(latencies);
    return latencies[latencies.size() / 2];
  }

  std::vector<SendHandle> payments_;
  std::vector<SendHandle> reads_;
};

TEST_F(ReadBatches, ReadsOfPairsDoNotStallPayments) {
  run_load(2);
  EXPECT_LT(get_median_latency(payments_), 350ms);
  EXPECT_LT(get_median_latency(reads_), 1200ms);
}

TEST_F(ReadBatches, ReadsOfAllAccountsFinish) {
  run_load(4);
  EXPECT_LT(get_median_latency(payments_), 350ms);
  EXPECT_LT(get_max_latency(reads_), 3s);
}

TEST_F(ReadBatches, ReadsThatDelayNoWriterStartAtOnce) {
  const std::vector<SendHandle> reads = run_sends(100, 50ms, [&](int) {
    return submit_transaction(kVirginia, {make_get(virginia_wallet_), make_get(oregon_wallet_)});
  });
  await_answers(reads);
  EXPECT_LT(get_max_latency(reads), 250ms);
}

}  // namespace
}  // namespace tideline::sim
