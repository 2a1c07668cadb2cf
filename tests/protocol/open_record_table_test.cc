#include "protocol/records/open_record_table.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace tideline {
namespace {

using Record = std::tuple<std::string, std::string, uint64_t>;
using Records = std::map<RecordId, Record>;

class ModeledTable {
 public:
  void add_record(size_t size, uint64_t preceding_clock, RecordId prepare_id = 0) {
    const RecordId id = next_id_++;
    std::string padded(size + kRecordPaddingBytes, '\0');
    for (size_t index = 0; index < padded.size(); ++index)
      padded[index] = static_cast<char>(id * 7 + index + salt);
    const std::string_view record(padded.data(), size);
    if (prepare_id == 0) {
      table.add_record(id, record, preceding_clock);
      records[id] = {std::string(record), "", preceding_clock};
    } else {
      ASSERT_TRUE(table.replace_prepare(id, record, prepare_id));
      records[id] = {std::string(record), std::get<0>(records.extract(prepare_id).mapped()), 0};
    }
  }
  void erase_record(RecordId id) {
    ASSERT_EQ(table.erase_record(id), records.erase(id) == 1);
    ASSERT_TRUE(table.find_record(id).record.empty());
  }
  void run_random_step(std::mt19937_64& random) {
    const size_t size = 1 + random() % (random() % 50 == 0 ? 5000 : 200);
    // Most steps choose a recent record, so some old ones stay.
    const auto entry = records.lower_bound(
        next_id_ - std::min<RecordId>(next_id_, random() % (random() % 100 == 0 ? 5000 : 100)));
    const uint64_t choice = random() % 9;
    if (entry == records.end() || choice < 3) {
      add_record(size, random() % 2 * random());
    } else if (choice < 5) {
      add_record(size, 0, entry->first);
    } else {
      erase_record(entry->first);
    }
    if (random() % 30 == 0) table.release_chunks();
  }
  void expect_equal_records(RecordId min_id) const {
    auto entry = records.lower_bound(min_id);
    table.visit_records(min_id, [&](RecordId id, const OpenRecordTable::RecordView& view) {
      ASSERT_TRUE(entry != records.end());
      ASSERT_EQ(id, entry->first);
      ASSERT_TRUE(Record(view.record, view.prepare, view.preceding_clock) == entry++->second);
      ASSERT_EQ(table.find_record(id).record.data(), view.record.data());
    });
    EXPECT_TRUE(entry == records.end());
    size_t byte_count = 0;
    for (const auto& [id, record] : records)
      byte_count += std::get<0>(record).size() + std::get<1>(record).size();
    EXPECT_EQ(table.get_record_count(), records.size());
    EXPECT_EQ(table.get_record_bytes(), byte_count);
  }

  OpenRecordTable table;
  Records records;
  uint64_t salt = 0;

 private:
  RecordId next_id_ = 1;
};

TEST(OpenRecordTable, ATableAndItsCopyBehaveLikeIndependentMaps) {
  std::mt19937_64 random(1);
  ModeledTable original;
  for (int round = 0; round < 100; ++round) {
    ModeledTable copy = original;
    ++copy.salt;
    for (int step = 0; step < 500; ++step) {
      original.run_random_step(random);
      copy.run_random_step(random);
    }
    original.expect_equal_records(0);
    copy.expect_equal_records(random() % (500 * (round + 1)));
    if (round % 3 == 0) original = copy;
  }
}

TEST(OpenRecordTable, RecordsThatStayOpenDoNotKeepTheChunksOfClosedOnes) {
  ModeledTable model;
  for (RecordId id = 1; id <= 20'000; ++id) {
    model.add_record(id % 20 == 1 ? 20 : 1000, 0);
    if (id % 20 != 1) model.erase_record(id);
    model.table.release_chunks();
    ASSERT_LE(model.table.get_chunk_count(), 5U);
  }
  model.expect_equal_records(0);
  for (RecordId id = 1; id <= 20'000; ++id) model.erase_record(id);
  model.table.release_chunks();
  EXPECT_EQ(model.table.get_chunk_count(), 0U);
}

}  // namespace
}  // namespace tideline
