#include <gtest/gtest.h>

#include <map>
#include <random>

#include "storage/row/row_cursor.h"

namespace tideline {
namespace {

using Rows = std::vector<std::pair<std::string, std::string>>;

// Overwrites its key with every row, as the cursors of tables do.
class ListCursor final : public RowCursor {
 public:
  explicit ListCursor(Rows rows) : rows_(std::move(rows)) {}

  bool advance_row() override {
    std::ranges::fill(key_bytes_, '?');
    if (next_index_ == rows_.size()) return false;
    key_ = key_bytes_ = rows_[next_index_].first;
    value_ = rows_[next_index_++].second;
    return true;
  }

 private:
  const Rows rows_;
  size_t next_index_ = 0;
  std::string key_bytes_;
};

// Keys of few distinct bytes repeat, are prefixes of each other, and end with zeros.
std::string draw_key(std::mt19937_64& generator) {
  std::string key(generator() % 8 == 0 ? 100 : generator() % 2 * 3, 'k');
  for (size_t count = 1 + generator() % 10; count > 0; --count) key += generator() % 4 == 0 ? '\xFF' : '\0';
  return key;
}

TEST(MergeCursorTest, YieldsEachKeyOnceWithTheValueOfItsEarliestCursor) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 generator(seed);
    const bool is_reverse = seed % 2 == 1;
    const auto list_rows = [&](const std::map<std::string, std::string>& rows) {
      return is_reverse ? Rows(rows.rbegin(), rows.rend()) : Rows(rows.begin(), rows.end());
    };
    std::map<std::string, std::string> expected_rows;
    CursorList cursors;
    for (size_t cursor_count = generator() % 20; cursors.size() < cursor_count;) {
      std::map<std::string, std::string> values;
      for (size_t count = generator() % 30; count > 0; --count)
        values[draw_key(generator)] = std::to_string(cursors.size());
      expected_rows.insert(values.begin(), values.end());
      Rows rows = list_rows(values);
      if (generator() % 2 == 0) {
        std::string bound = draw_key(generator);
        if (!rows.empty() && (bound < rows.front().first) == is_reverse) bound = rows.front().first;
        rows.insert(rows.begin(), {bound, ""});
      }
      cursors.push_back(std::make_unique<ListCursor>(std::move(rows)));
    }
    Rows rows;
    MergeCursor merge(std::move(cursors), is_reverse);
    while (merge.advance_row()) rows.emplace_back(merge.get_key(), merge.get_value());
    ASSERT_EQ(rows, list_rows(expected_rows)) << "seed " << seed;
    ASSERT_FALSE(merge.advance_row());
  }
}

}  // namespace
}  // namespace tideline
