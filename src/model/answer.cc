#include "model/answer.h"

#include <algorithm>

namespace tideline {
namespace {

template <typename Integer>
void append_big_endian(std::string& output, Integer value) {
  for (int shift = 8 * (sizeof value - 1); shift >= 0; shift -= 8)
    output += static_cast<char>(value >> shift);
}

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
  append_big_endian(output, stamp.clock);
  append_big_endian(output, stamp.decider);
  append_big_endian(output, stamp.term);
}

void append_stamp_suffix(std::string& output, const Stamp& stamp, uint16_t operation_index) {
  append_stamp(output, stamp);
  append_big_endian(output, operation_index);
}

bool decode_results(std::string_view bytes, std::vector<OperationResult>& results) {
  if (!decode_concatenation(bytes, results)) return false;
  std::sort(results.begin(), results.end(),
            [](const auto& left, const auto& right) { return left.operation_index < right.operation_index; });
  return true;
}

bool decode_entries(std::string_view bytes, std::vector<Entry>& entries) {
  return decode_concatenation(bytes, entries);
}

}  // namespace tideline
