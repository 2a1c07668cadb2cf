// Runs random pieces against the executor and against a std::map, while writes move from the overlay to the
// store and unconfirmed ones are rolled back.
#include <fmt/core.h>

#include <random>

#include "protocol/test_executor.h"

namespace tideline {
namespace {

using Rows = std::map<std::string, int64_t, std::less<>>;

std::string scan_rows(const Rows& rows, const Operation& scan) {
  std::vector<std::string> entries;
  for (const auto& [item, integer] : rows) {
    if (item >= scan.item && (scan.end_item.empty() || item < scan.end_item))
      entries.push_back(fmt::format("{}={}", item, integer));
  }
  if (scan.is_reverse) std::ranges::reverse(entries);
  if (scan.limit != 0 && entries.size() > scan.limit) entries.resize(scan.limit);
  std::string text;
  for (const std::string& entry : entries) text += (text.empty() ? "" : " ") + entry;
  return text;
}

// Returns the expected PieceState::summary, and changes `rows` if the piece passes.
std::string run_model(const Operations& operations, Rows& rows) {
  Rows changed_rows = rows;
  std::string summary = "passed";
  for (size_t index = 0; index < operations.size(); ++index) {
    const Operation& operation = operations[index];
    const std::string item(operation.item);
    if (operation.kind == OperationKind::kGet) {
      summary += fmt::format(" {}:{}", index,
                             changed_rows.contains(item) ? std::to_string(changed_rows[item]) : "absent");
    } else if (operation.kind == OperationKind::kScan) {
      summary += fmt::format(" {}:[{}]", index, scan_rows(changed_rows, operation));
    } else if (operation.kind == OperationKind::kPut) {
      changed_rows[item] = operation.value.integer;
    } else if (operation.kind == OperationKind::kDelete) {
      changed_rows.erase(item);
    } else if ((changed_rows[item] += operation.amount) < 0 && operation.has_min) {
      return fmt::format("rejected at {}", index);
    }
  }
  rows = std::move(changed_rows);
  return summary;
}

class EvaluatorModelTest : public testing::TestWithParam<int>, protected TestExecutor {
 protected:
  EvaluatorModelTest() {
    // Some items are the immediate successors of others, and some are long enough to be stamped rows.
    for (char letter = 'a'; letter <= 'h'; ++letter) {
      for (const size_t zero_count : {0, 1, 20}) items_.push_back(letter + std::string(zero_count, '\0'));
    }
  }

  size_t draw_below(size_t limit) { return random_() % limit; }
  std::string_view draw_item() { return items_[draw_below(items_.size())]; }
  std::string_view draw_bound() { return draw_below(3) == 0 ? "" : draw_item(); }
  Operation draw_operation() {
    const auto integer = static_cast<int64_t>(draw_below(10));
    const std::string_view item = draw_item();
    const std::string_view begin_item = draw_bound();
    const std::string_view end_item = draw_bound();
    const Operation scan = make_scan(begin_item, end_item, integer % 5, draw_below(2) == 0);
    const Operation removal = make_operation(OperationKind::kDelete, item);
    return std::array{make_get(item),
                      make_put(item, integer),
                      make_add(item, integer),
                      make_debit(item, integer / 3),
                      removal,
                      removal,
                      removal,
                      scan,
                      scan,
                      scan}[draw_below(10)];
  }

  std::mt19937 random_{static_cast<uint32_t>(GetParam())};
  std::vector<std::string> items_;
};

TEST_P(EvaluatorModelTest, ResultsMatchAMap) {
  Rows rows;
  // While it is set, every piece depends on the pending `term` of shard 1, whose loss restores these rows.
  std::optional<Rows> confirmed_rows;
  std::vector<Cut> cuts;
  Term term = 1;
  for (int step = 0; step < 2000; ++step) {
    store.has_cache = draw_below(2) == 0;
    if (!confirmed_rows.has_value() && draw_below(5) == 0) confirmed_rows = rows;
    DependencyVector dependencies;
    if (confirmed_rows.has_value()) dependencies.add_position({1, term, term});
    Operations operations(1 + draw_below(draw_below(4) == 0 ? 30 : 3));
    for (Operation& operation : operations) operation = draw_operation();

    PieceState& state =
        start_piece(operations, {.takes_locks = draw_below(3) == 0, .dependencies = dependencies});
    if (draw_below(4) == 0) apply_epoch();
    run_until_idle();
    ASSERT_EQ(state.summary, run_model(operations, rows)) << "step " << step;
    if (state.locks.has_value()) commit_piece(state, dependencies);

    if (confirmed_rows.has_value() && draw_below(5) == 0) {
      if (draw_below(2) == 0) {
        rows = *confirmed_rows;
      } else {
        cuts.push_back({term, term});
      }
      services.tracker.record_cut_table(1, {++term, cuts}, /*is_final=*/true);
      confirmed_rows.reset();
      run_until_idle();
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, EvaluatorModelTest, testing::Range(0, 8));

}  // namespace
}  // namespace tideline
