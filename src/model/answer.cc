#include "model/answer.h"

#include <algorithm>

#include "model/snapshot_read.h"

namespace tideline {
namespace {

template <typename T>
bool decode_concatenation(std::string_view bytes, std::vector<T>& elements) {
  elements.clear();
  for (Decoder decoder(bytes); !decoder.is_empty();) {
    if (!decoder.read(elements.emplace_back())) return false;
  }
  return true;
}

}  // namespace

void append_stamp(std::string& output, const Stamp& stamp) {
  output.append(make_stamp_suffix(stamp, 0).data(), kStampSuffixBytes - sizeof(uint16_t));
}

void append_stamp_suffix(std::string& output, const Stamp& stamp, uint16_t operation_index) {
  output.append(make_stamp_suffix(stamp, operation_index).data(), kStampSuffixBytes);
}

Verdict get_stored_verdict(const Verdict& conflict) {
  Verdict stored;
  return Decoder(conflict.results).read(stored) ? stored : Verdict();
}

std::string_view get_conflict_partition(const Verdict& conflict) {
  Verdict stored;
  std::string_view partition;
  return decode(conflict.results, stored, partition) ? partition : std::string_view();
}

bool decode_results(std::string_view bytes, std::vector<OperationResult>& results) {
  if (!decode_concatenation(bytes == kExpiredResults ? std::string_view() : bytes, results)) return false;
  std::erase_if(results, [](const auto& result) { return result.operation_index == kResultSourceIndex; });
  std::sort(results.begin(), results.end(),
            [](const auto& left, const auto& right) { return left.operation_index < right.operation_index; });
  return true;
}

void append_result_source(std::string& results, std::string_view partition, uint32_t result_count) {
  append_encoded(results, OperationResult{kResultSourceIndex, true, encode(partition, result_count)});
}

bool has_only_sources(std::string_view results, absl::FunctionRef<bool(std::string_view)> is_accepted) {
  int64_t unnamed_count = 0;
  for (Decoder decoder(results); !decoder.is_empty();) {
    OperationResult result;
    if (!decoder.read(result)) return false;
    if (result.operation_index != kResultSourceIndex) {
      ++unnamed_count;
      continue;
    }
    std::string_view partition;
    uint32_t result_count = 0;
    if (!decode(result.entries, partition, result_count) || !is_accepted(partition)) return false;
    unnamed_count -= result_count;
  }
  return unnamed_count == 0;
}

bool decode_entries(std::string_view bytes, std::vector<Entry>& entries) {
  return decode_concatenation(bytes, entries);
}

bool decode_page_entries(std::string_view bytes, std::vector<SnapshotRow>& entries) {
  return decode_concatenation(bytes, entries);
}

bool decode_page_entries(std::string_view bytes, std::vector<std::string_view>& entries) {
  return decode_concatenation(bytes, entries);
}

}  // namespace tideline
