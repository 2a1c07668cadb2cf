// A short, deterministic run of every fuzz target, which needs no libFuzzer.
#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.h"
#include "fuzz/targets/fuzz_target.h"
#include "fuzz/targets/shared_cluster.h"

namespace tideline::fuzz {

void PrintTo(const FuzzTarget& target, std::ostream* output) { *output << target.name; }

namespace {

constexpr int kInputCount = 2000;

void mutate_input(std::string& input, const Corpus& corpus, Random& random) {
  const size_t offset = random.draw_index(input.size() + 1);
  const std::string& other = corpus[random.draw_index(corpus.size())];
  switch (random.draw_index(8)) {
    case 0:
      input.erase(offset, random.draw_element<size_t>({1, 8, std::string::npos}));
      break;
    case 1:
      input.insert(offset, other, random.draw_index(other.size() + 1), random.draw_index(32));
      break;
    case 2: {
      // The largest varints, which decode to extreme counts, indexes and amounts.
      const std::string varint = std::string(random.draw_element({2, 4, 9}), '\xff') + '\x01';
      input.replace(offset, random.draw_element<size_t>({1, varint.size()}), varint);
      break;
    }
    default:
      input.replace(offset, 1, 1, static_cast<char>(random.draw_index(random.draw_element({4, 128, 256}))));
  }
}

class Mutation : public ::testing::TestWithParam<FuzzTarget> {};

TEST_P(Mutation, ParserAcceptsOrRefusesEveryInputWithoutCrashing) {
  const Corpus corpus = GetParam().make_corpus();
  Random random(1);
  int accepted_count = 0;
  for (int count = 0; count < kInputCount; ++count) {
    std::string input = random.draw_element(corpus);
    for (int mutation_count = random.draw_integer(1, 3); mutation_count > 0; --mutation_count)
      mutate_input(input, corpus, random);
    accepted_count += GetParam().run_input(input) ? 1 : 0;
  }
  discard_shared_cluster();
  EXPECT_GT(accepted_count, 0);
  EXPECT_LT(accepted_count, kInputCount);
}

INSTANTIATE_TEST_SUITE_P(EveryTarget, Mutation, ::testing::ValuesIn(list_fuzz_targets()));

}  // namespace
}  // namespace tideline::fuzz
