#include "storage/store/purge.h"

#include <random>

#include "storage/table/table_writer.h"
#include "storage/test_node.h"

namespace tideline {
namespace {

// The values are encoded.
using Rows = std::map<std::string, std::string>;

// Purges runs in a temporary directory, and checks their contents after every rewrite.
class PurgeTest : public ::testing::Test {
 protected:
  using Run = tideline::Run;

  static std::string make_row_key(uint64_t index) {
    return std::string(KeyEncoder().encode_key(make_key("p", fmt::format("{:04}", index))));
  }

  Run finish_run(RunWriter& writer) {
    Run run;
    for (const TableInfo& info : writer.finish_run())
      run.append_table(std::make_shared<Table>(context_, directory_, info));
    return run;
  }
  void add_newest_run(const Rows& rows, size_t rows_per_table) {
    RunWriter writer(context_, directory_, {});
    size_t row_count = 0;
    for (const auto& [key, value] : rows) {
      writer.add_row(key, value);
      if (++row_count % rows_per_table == 0) writer.finish_open_table();
      live_rows_[key] = value;
      if (is_tombstone_value(value)) live_rows_.erase(key);
    }
    runs_.insert(runs_.begin(), finish_run(writer));
  }

  // Returns the number of stored rows, including the dead ones.
  size_t check_contents() const {
    Rows rows;
    size_t row_count = 0;
    for (const Run& run : runs_) {
      for (const auto cursor = run.make_sequential_cursor(kAllKeys); cursor->advance_row(); ++row_count)
        rows.emplace(cursor->get_key(), cursor->get_value());
    }
    std::erase_if(rows, [](const auto& row) { return is_tombstone_value(row.second); });
    EXPECT_TRUE(rows == live_rows_);
    return row_count;
  }

  PurgeOutcome run_pass(const PurgeRequest& request) {
    const auto rewrite_table = [&](const Table& table, RowCursor& rows, uint64_t /*estimated_bytes*/) {
      if (generator_() % 100 < failure_percent_) return TableRewrite{.output_bytes = 7};
      RunWriter writer(context_, directory_, {});
      while (rows.advance_row()) writer.add_row(rows.get_key(), rows.get_value());
      const Run output = finish_run(writer);
      for (Run& run : runs_) run = run.replace_table(table, output.tables);
      std::erase_if(runs_, [](const Run& run) { return run.tables.empty(); });
      check_contents();
      // The pass keeps no replaced table but this one.
      uint64_t expected_bytes = table.get_info().size;
      for (const Run& run : runs_) expected_bytes += run.get_size();
      EXPECT_EQ(context_.counters.table_bytes, expected_bytes);
      return TableRewrite{.is_committed = true, .output_bytes = output.get_size()};
    };
    const PurgeResult result = purge_runs(
        runs_, request, {rewrite_table, [&](size_t) { return generator_() % 100 >= failure_percent_; }});
    EXPECT_EQ(result.samples.size(), runs_.size());
    return result.outcome;
  }

  TestNode node_;
  const Path directory_ = node_.get_store_directory();
  StopSignal stop_signal_{[](const StorageError& error) { ADD_FAILURE() << error.what(); }};
  StoreContext context_{node_.file_system, stop_signal_, MemoryBudget(MemoryBudget::kMinTotalBytes)};
  std::vector<Run> runs_;
  Rows live_rows_;
  std::mt19937_64 generator_{1};
  // The chance that a rewrite lacks space, and that the pass is interrupted.
  uint64_t failure_percent_ = 0;
};

TEST_F(PurgeTest, FailedAndInterruptedPassesKeepTheContentsAndRemoveAllGarbageInTheEnd) {
  failure_percent_ = 30;
  size_t interruption_count = 0;
  for (int round = 0; round < 4; ++round) {
    for (int run_index = 0; run_index < 4; ++run_index) {
      Rows rows;
      while (rows.size() < 40) {
        const std::string bytes = make_random_bytes(4000, generator_());
        rows[make_row_key(generator_() % 80)] =
            encode(bytes[0] % 3 == 0 ? Value{} : Value::make_bytes(bytes));
      }
      add_newest_run(rows, /*rows_per_table=*/5 + generator_() % 30);
    }
    PurgeOutcome outcome;
    for (int pass_count = 0; check_contents() > live_rows_.size(); ++pass_count) {
      ASSERT_LT(pass_count, 200);
      outcome = run_pass({.begin_key = outcome.next_key.value_or(""), .is_exhaustive = true});
      interruption_count += outcome.next_key.has_value();
      EXPECT_EQ(outcome.required_bytes.value_or(7), 7U);
    }
  }
  EXPECT_GT(interruption_count, 4U);
}

TEST_F(PurgeTest, OnlyTheSecondPassRemovesATombstoneThatHidARow) {
  add_newest_run({{make_row_key(1), encode(Value::make_integer(1))}}, 1);
  add_newest_run({{make_row_key(1), encode(Value{})}, {make_row_key(2), encode(Value{})}}, 2);
  EXPECT_TRUE(run_pass({}).has_kept_tombstones);
  EXPECT_EQ(check_contents(), 1U);
  EXPECT_FALSE(run_pass({}).has_kept_tombstones);
  EXPECT_TRUE(runs_.empty());
}

TEST_F(PurgeTest, OnlyAnExhaustivePassRewritesATableWithLittleGarbage) {
  Rows rows;
  for (uint64_t index = 0; index < 100; ++index)
    rows[make_row_key(index)] = encode(Value::make_bytes(make_random_bytes(1000, index)));
  add_newest_run(rows, rows.size());
  add_newest_run({*rows.begin()}, 1);
  EXPECT_FALSE(run_pass({}).has_removed_rows);
  EXPECT_TRUE(run_pass({.is_exhaustive = true}).has_removed_rows);
}

}  // namespace
}  // namespace tideline
