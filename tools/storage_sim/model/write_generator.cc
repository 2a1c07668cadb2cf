#include "storage_sim/model/write_generator.h"

#include <algorithm>
#include <cstring>

#include "base/hash.h"
#include "model/limits.h"
#include "protocol/request_id/stored_row.h"

namespace tideline::storage_sim {
namespace {

// The pool has one region of random bytes, and one that is mostly zeros.
constexpr size_t kOffsetCount = size_t{64} << 10;
constexpr size_t kRegionBytes = kMaxValueBytes + kOffsetCount;

std::string encode_big_endian(uint64_t number) {
  number = __builtin_bswap64(number);
  return {reinterpret_cast<const char*>(&number), sizeof(number)};
}

// Most clocks are in the range that sends an item to the stamped family.
std::string make_stamp(uint64_t number) {
  const uint64_t clock = number % 16 == 15 ? number : get_stamp_clock(number);
  return encode_big_endian(clock) + std::string(kStampSuffixBytes - sizeof(clock), '\0');
}

uint64_t hash_number(uint64_t number) { return hash_bytes(encode_big_endian(number)); }

}  // namespace

BytePool::BytePool(Random& random) : bytes_(2 * kRegionBytes, '\0') {
  for (size_t offset = 0; offset < bytes_.size(); offset += offset < kRegionBytes ? sizeof(uint64_t) : 128) {
    const uint64_t word = random.draw_bits();
    std::memcpy(bytes_.data() + offset, &word, sizeof(word));
  }
}

std::string_view BytePool::get_slice(size_t size, uint64_t selector) const {
  return std::string_view(bytes_).substr(selector % 2 * kRegionBytes + selector / 2 % kOffsetCount, size);
}

WriteGenerator::WriteGenerator(Random& random, const BytePool& pool, size_t byte_budget)
    : random_(random),
      pool_(pool),
      byte_budget_(byte_budget),
      max_counter_write_count_(random.draw_element({0, 0, 2, 12})) {
  for (int count = random.draw_integer(2, 5); count > 0; --count) patterns_.push_back(draw_pattern());
}

WriteGenerator::Pattern WriteGenerator::draw_pattern() {
  const auto draw_style = [this] {
    return static_cast<NameStyle>(random_.draw_integer(0, static_cast<int>(NameStyle::kLast)));
  };
  // From one constant row, such as a health probe, to wide partitions of unique values.
  const auto draw_count = [this] { return random_.draw_element<size_t>({1, 1, 1, 3, 30, 1000, 1'000'000}); };
  Pattern pattern{draw_style(), draw_style(), std::min<size_t>(draw_count(), 200), draw_count()};
  for (int& weight : pattern.operation_weights) weight = random_.draw_element({0, 0, 0, 1, 10});
  pattern.operation_weights[random_.draw_chance(80) ? 0
                                                    : random_.draw_index(pattern.operation_weights.size())] +=
      10;
  pattern.max_row_count = random_.draw_element<size_t>({1, 1, 4, 30, 300});
  pattern.max_value_bytes = random_.draw_element<size_t>({0, 8, 60, 300, 5000, 70'000, kMaxValueBytes});
  pattern.value_count = draw_count();
  pattern.integer_percent = random_.draw_element({0, 0, 30, 100});
  return pattern;
}

std::string WriteGenerator::make_name(NameStyle style, uint64_t number, size_t max_size) {
  switch (style) {
    case NameStyle::kDecimal:
      return std::to_string(number);
    case NameStyle::kBigEndian:
      return encode_big_endian(number);
    case NameStyle::kHashed:
      return encode_big_endian(hash_number(number)) + std::to_string(number);
    case NameStyle::kStamped:
      return make_stamp(number);
    case NameStyle::kEdgeBytes: {
      // Names that are empty, that are prefixes of each other, and that have the least and the greatest byte.
      std::string name;
      for (; number > 0; number = (number - 1) / 3) name += std::array{'\xFF', '\0', 'a'}[(number - 1) % 3];
      return name;
    }
    case NameStyle::kLongest:
      return std::string(max_size - sizeof(number) - number % 2, '\xFF') + encode_big_endian(number);
  }
  return {};
}

Value WriteGenerator::draw_value(const Pattern& pattern) {
  const uint64_t selector = hash_number(random_.draw_index(pattern.value_count));
  if (static_cast<int>(selector % 100) < pattern.integer_percent) {
    const std::array<int64_t, 5> integers = {0, INT64_MIN, INT64_MAX, static_cast<int64_t>(selector),
                                             static_cast<int64_t>(selector >> 50)};
    return Value::make_integer(integers[(selector >> 8) % integers.size()]);
  }
  const size_t max_size = pattern.max_value_bytes;
  const std::array<size_t, 3> sizes = {max_size, max_size - (max_size > 0),
                                       (selector >> 16) % (max_size + 1)};
  return Value::make_bytes(pool_.get_slice(sizes[(selector >> 8) % sizes.size()], selector >> 40));
}

void WriteGenerator::generate_writes(const RowHistory& rows, const Sink& sink) {
  for (int count = random_.draw_integer(0, max_counter_write_count_); count > 0; --count) {
    sink({RowKind::kItem, "counters", random_.draw_chance(80) ? "a" : "b"},
         Value::make_integer(static_cast<int64_t>(random_.draw_bits())));
  }
  if (remaining_epoch_count_-- == 0) {
    pattern_index_ = random_.draw_index(patterns_.size());
    remaining_epoch_count_ = random_.draw_integer(0, random_.draw_element({3, 20, 100}));
  }
  Pattern pattern = patterns_[pattern_index_];
  // Rarely, an epoch has as many rows as the largest transaction.
  size_t row_count =
      random_.draw_bool(0.0003) ? kMaxOperationCount : 1 + random_.draw_index(pattern.max_row_count);
  if (written_bytes_ > byte_budget_) {
    row_count = 1;
    pattern.max_value_bytes = std::min<size_t>(pattern.max_value_bytes, 300);
  }
  const size_t max_written_bytes = written_bytes_ + std::min(kMaxTransactionBytes, byte_budget_ / 4);
  for (; row_count > 0 && written_bytes_ < max_written_bytes; --row_count) {
    generate_operation(pattern, rows, [&](const RowKey& key, const Value& value) {
      // A small row costs as much time as this many bytes.
      constexpr size_t kRowOverheadBytes = 200;
      written_bytes_ += kRowOverheadBytes + key.partition.size() + key.item.size() + value.bytes.size();
      sink(key, value);
    });
  }
}

// A store keeps a row that it cannot parse, so some stay `results` alone.
Value WriteGenerator::make_request_row(const Value& results) {
  constexpr size_t kMaxResultSize = 5000;
  if (results.bytes.size() > kMaxResultSize || last_stamp_ % 256 == 0) return results;
  const Verdict verdict{.outcome = Outcome::kCommitted,
                        .stamp = {get_stamp_clock(last_stamp_), 0, 1},
                        .results = results.bytes};
  return Value::make_bytes(request_rows_.emplace_back(encode(RequestRowValue{.verdict = verdict})));
}

void WriteGenerator::generate_operation(const Pattern& pattern, const RowHistory& rows, const Sink& sink) {
  const std::string partition =
      make_name(pattern.partition_style, random_.draw_index(pattern.partition_count), kMaxPartitionBytes);
  const uint64_t item_number = random_.draw_index(pattern.item_count);
  const Value value = draw_value(pattern);
  const auto operation = static_cast<Operation>(random_.draw_weighted_index(pattern.operation_weights));
  switch (operation) {
    case Operation::kPut:
    case Operation::kDelete:
      return sink({RowKind::kItem, partition, make_name(pattern.item_style, item_number, kMaxItemBytes)},
                  operation == Operation::kPut ? value : Value{});
    case Operation::kStampedPut: {
      const std::string prefix = make_name(pattern.item_style, item_number % 3, kMaxStampedPrefixBytes);
      return sink({RowKind::kStampedItem, partition, prefix + make_stamp(++last_stamp_)}, value);
    }
    case Operation::kRequest: {
      // The number is new, because a request row is written once.
      const std::string id = make_name(pattern.item_style, ++last_stamp_, kMaxRequestIdBytes);
      return sink({RowKind::kRequest, partition, id}, make_request_row(value));
    }
    case Operation::kOverwrite:
    case Operation::kDeleteRange: {
      if (rows.get_keys().empty()) return;
      const RowKey key = random_.draw_element(rows.get_keys());
      if (key.kind == RowKind::kRequest) return;
      if (operation == Operation::kOverwrite) return sink({RowKind::kItem, key.partition, key.item}, value);
      for (const std::string_view item : rows.list_items(key, written_bytes_ > byte_budget_ ? 1 : 1000)) {
        sink({RowKind::kItem, key.partition, item}, Value{});
      }
    }
  }
}

}  // namespace tideline::storage_sim
