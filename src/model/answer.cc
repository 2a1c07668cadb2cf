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
  std::sort(results.begin(), results.end(),
            [](const auto& left, const auto& right) { return left.operation_index < right.operation_index; });
  return true;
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
