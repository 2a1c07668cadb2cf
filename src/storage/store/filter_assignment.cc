#include "storage/store/filter_assignment.h"

#include <algorithm>
#include <cmath>

namespace tideline {
namespace {

// Every write looks up its request id, but few reads of items get past the row cache.
constexpr double kRequestWeight = 32;
// For each Family, the share of absent keys that pass one word of its filters.
constexpr std::array<double, kFamilyCount> kPassRatePerWord = {0.57, 0.42, 0.57};
// Further words save too few reads to displace rows.
constexpr size_t kMaxBorrowedWordCount = 7;

struct Candidate {
  Run* run;
  RunTable* entry;
  // A measure of the bytes of the first word for each read that it saves.
  double cost;
  double pass_rate;
  bool has_requests;
  bool is_tested_by_writes;
  size_t word_count = 0;

  size_t get_word_bytes() const { return entry->table->get_info().filter_size / BloomFilter::kWordCount; }
};

// Every write tests the request tables whose range contains its id, which is probably near the newest run.
// Time-ordered ids leave the others unread.
bool is_tested_by_writes(const Run& newest_run, const TableInfo& table) {
  return table.first_key <= newest_run.get_last_key() && newest_run.get_first_key() <= table.last_key;
}

// Returns the tables in ascending order of cost.
std::vector<Candidate> list_candidates(Version& version, StoreReadMode mode) {
  std::vector<Candidate> candidates;
  for (const Family family : kFamilies) {
    for (Run& run : version.runs[family]) {
      run.reads_per_new_id = 0;
      const auto run_bytes = static_cast<double>(run.get_size());
      for (RunTable& entry : run.tables) {
        if (mode == StoreReadMode::kNone || (family == kRequestFamily && mode != StoreReadMode::kAll)) {
          entry.filter = nullptr;
          continue;
        }
        const bool is_tested = family == kRequestFamily &&
                               is_tested_by_writes(version.runs[family].front(), entry.table->get_info());
        const double weight = family != kRequestFamily ? 1 : is_tested ? kRequestWeight : 1 / kRequestWeight;
        candidates.push_back({&run, &entry, run_bytes / weight, kPassRatePerWord[family],
                              family == kRequestFamily, is_tested});
      }
    }
  }
  std::ranges::stable_sort(candidates, {}, &Candidate::cost);
  return candidates;
}

void choose_word_counts(std::vector<Candidate>& candidates, const FilterBudget& budget) {
  struct Word {
    double cost;
    size_t index;
    Candidate* candidate;
  };
  std::vector<Word> words;
  for (Candidate& candidate : candidates) {
    double cost = candidate.cost;
    for (size_t index = 0; index < BloomFilter::kWordCount; ++index, cost /= candidate.pass_rate)
      words.push_back({cost, index, &candidate});
  }
  std::ranges::stable_sort(words, {}, &Word::cost);
  size_t used_bytes = 0;
  size_t item_bytes = 0;
  for (const auto& [cost, index, candidate] : words) {
    const size_t word_bytes = candidate->get_word_bytes();
    // Requests that borrow leave the base to the items.
    const bool may_borrow = candidate->has_requests
                                ? candidate->is_tested_by_writes && index < kMaxBorrowedWordCount
                                : item_bytes + word_bytes <= budget.base_bytes;
    const size_t max_bytes = budget.base_bytes + (may_borrow ? budget.borrowable_bytes : 0);
    if (candidate->word_count < index || used_bytes + word_bytes > max_bytes) continue;
    used_bytes += word_bytes;
    item_bytes += candidate->has_requests ? 0 : word_bytes;
    ++candidate->word_count;
  }
}

}  // namespace

bool assign_filters(Version& version, StoreReadMode mode, const FilterBudget& budget) {
  std::vector<Candidate> candidates = list_candidates(version, mode);
  choose_word_counts(candidates, budget);
  size_t read_bytes = 0;
  bool is_complete = true;
  for (const Candidate& candidate : candidates) {
    if (candidate.is_tested_by_writes) {
      candidate.run->reads_per_new_id =
          std::max(candidate.run->reads_per_new_id, std::pow(candidate.pass_rate, candidate.word_count));
    }
    std::shared_ptr<const LoadedFilter>& filter = candidate.entry->filter;
    const size_t loaded_word_count = filter ? filter->get_word_count() : 0;
    if (candidate.word_count == loaded_word_count) continue;
    if (candidate.word_count == 0) {
      filter = nullptr;
    } else if (candidate.word_count < loaded_word_count) {
      filter = std::make_shared<const LoadedFilter>(*filter, candidate.word_count);
    } else if (read_bytes < budget.max_read_bytes) {
      read_bytes += candidate.entry->table->get_info().filter_size;
      filter = candidate.entry->table->read_filter(candidate.word_count);
    } else {
      is_complete = false;
    }
  }
  return is_complete;
}

}  // namespace tideline
