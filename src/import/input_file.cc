#include "import/input_file.h"

#include <algorithm>
#include <boost/sort/spreadsort/integer_sort.hpp>
#include <fstream>
#include <map>

#include "base/hash.h"
#include "import/json_lines_reader.h"
#include "model/stamped_item.h"

namespace tideline {
namespace {

uint64_t hash_key(const InputRow& row) { return hash_bytes(row.item, hash_keyed(row.partition)); }

// Shows that keys are unique with one hash for each partition instead of each row, because an export may have
// far more rows than memory holds hashes.
class PartitionRuns {
 public:
  void add_row(const InputRow& row) {
    if (row.partition != partition_ || row.item <= item_) {
      partition_ = row.partition;
      partition_hashes_.push_back(hash_keyed(row.partition));
    }
    item_ = row.item;
  }

  // True if each partition has one run of ascending items.
  bool are_partitions_unique() && {
    std::vector<uint64_t> hashes = std::move(partition_hashes_);
    boost::sort::spreadsort::integer_sort(hashes.begin(), hashes.end());
    return std::ranges::adjacent_find(hashes) == hashes.end();
  }

 private:
  std::string partition_;
  std::string item_;
  std::vector<uint64_t> partition_hashes_;
};

// Only the hashes of the keys fit in memory, so a repeated hash takes another pass over the file.
void check_unique_keys(const InputFile& file, std::vector<uint64_t> key_hashes) {
  boost::sort::spreadsort::integer_sort(key_hashes.begin(), key_hashes.end());
  for (size_t index = 1; index < key_hashes.size(); ++index) {
    if (key_hashes[index] != key_hashes[index - 1]) continue;
    std::map<std::pair<std::string, std::string>, uint64_t> line_numbers;
    read_input_file(file, [&](const InputRow& row) {
      if (hash_key(row) != key_hashes[index]) return;
      const auto [entry, is_new] = line_numbers.emplace(std::pair(row.partition, row.item), row.line_number);
      if (is_new) return;
      throw InputError(row.line_number,
                       fmt::format("{} is also on line {}", describe_key(row), entry->second));
    });
  }
}

}  // namespace

void read_input_file(const InputFile& file, InputRowVisitor visit_row, SkipReporter report_skip) {
  if (std::filesystem::exists(file.path) && !std::filesystem::is_regular_file(file.path))
    throw std::runtime_error(file.path.string() + " is not a regular file; an import reads its file twice");
  std::ifstream input(file.path, std::ios::binary);
  if (!input) throw std::system_error(errno, std::generic_category(), "cannot read " + file.path.string());
  input.exceptions(std::ios::badbit);
  std::string partition;
  const auto visit_valid_row = [&](InputRow row) {
    if (!file.partition_prefix.empty() && !row.partition.empty())
      row.partition = partition.assign(file.partition_prefix).append(row.partition);
    row.is_history |= has_stamp_suffix(row.item) &&
                      std::ranges::any_of(file.history_prefixes, [&](const std::string& prefix) {
                        return has_history_prefix(row.item, prefix);
                      });
    check_row_limits(row);
    visit_row(row);
  };
  try {
    if (file.format == InputFormat::kCsv)
      return read_csv(input, file.csv_mapping, visit_valid_row, report_skip);
    read_json_lines(input, visit_valid_row);
  } catch (const InputError& error) {
    throw std::runtime_error(file.path.string() + ": " + error.what());
  } catch (const std::ios::failure& error) {
    throw std::system_error(error.code(), "cannot read " + file.path.string());
  }
}

InputSummary validate_input_file(const InputFile& file, InputRowVisitor visit_row, SkipReporter report_skip) {
  InputSummary summary;
  std::vector<uint64_t> key_hashes;
  PartitionRuns export_runs;
  read_input_file(
      file,
      [&](const InputRow& row) {
        add_to_summary(row, summary);
        row.is_from_export ? export_runs.add_row(row) : key_hashes.push_back(hash_key(row));
        visit_row(row);
      },
      report_skip);
  if (!std::move(export_runs).are_partitions_unique())
    read_input_file(file, [&](const InputRow& row) { key_hashes.push_back(hash_key(row)); });
  check_unique_keys(file, std::move(key_hashes));
  return summary;
}

void add_to_summary(const client::RowView& row, InputSummary& summary) {
  ++summary.row_count;
  summary.checksum = hash_bytes(row.partition, summary.checksum + static_cast<uint64_t>(row.kind));
  summary.checksum = hash_bytes(row.item, summary.checksum + static_cast<uint64_t>(row.integer));
  summary.checksum = hash_bytes(row.bytes, summary.checksum + uint64_t{row.is_history});
}

}  // namespace tideline
