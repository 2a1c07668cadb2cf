#include "storage/table/table_summarizer.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "model/answer.h"
#include "storage/table/page_builder.h"

namespace tideline {
namespace {

// Long names differ only in their middle, so their ends do not identify them.
std::set<std::string> draw_keys(Family family, uint64_t seed) {
  std::mt19937_64 generator(seed);
  const size_t name_count = 1 + generator() % (seed % 2 == 0 ? 4 : 200);
  std::set<std::string> keys;
  for (int index = 0; index < 3000; ++index) {
    const std::string partition = std::to_string(generator() % 500);
    const size_t number = generator() % name_count;
    const std::string padding(number % 3 * 4, 'h');
    std::string item = fmt::format("{0}{1}{0}", padding, number);
    if (family == kStampedFamily) {
      append_stamp_suffix(
          item,
          {(uint64_t{1} << 51) + generator() % (20 + 10 * number), static_cast<ShardId>(generator() % 64), 1},
          0);
    }
    keys.emplace(KeyEncoder().encode_key({RowKind::kItem, partition, item, hash_bytes(partition)}));
  }
  return keys;
}

TEST(TableSummarizerTest, SummariesEqualThoseOfAddingEveryItem) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    const Family family = seed % 3 == 0 ? kItemFamily : kStampedFamily;
    TableInfo info{.expiry = {.history = {{"0"}, {"hhhh"}}, .has_only_history = true}};
    TableInfo expected_info = info;
    ItemSummary expected_summary;
    std::vector<uint64_t> hashes;
    std::set<uint64_t> expected_hashes;
    TableSummarizer summarizer(family, info, hashes);
    PageBuilder page;
    for (const std::string& key : draw_keys(family, seed)) {
      if (page.is_full(/*is_within_partition=*/false)) {
        summarizer.add_page(page.get_page());
        page.finish_page();
      }
      const std::string_view head = get_partition_prefix(key);
      page.add_row(key, encode(Value::make_integer(1)), head.size(),
                   get_common_prefix_size(page.get_last_key(), key));
      const std::string item = key.substr(head.size());
      expected_summary.add_item(item);
      expected_hashes.insert(hash_bytes(head));
      if (family == kStampedFamily) {
        expected_info.stamp_clocks.add_range({load_stamp_clock(item), load_stamp_clock(item)});
        expected_info.expiry.add_stamped_item(item);
      } else {
        expected_hashes.insert(hash_bytes(key));
      }
    }
    summarizer.add_page(page.get_page());
    EXPECT_EQ(encode(summarizer.get_item_summary()), encode(expected_summary));
    EXPECT_EQ(encode(info), encode(expected_info));
    EXPECT_EQ(std::set(hashes.begin(), hashes.end()), expected_hashes);
  }
}

}  // namespace
}  // namespace tideline
