// Random writes. A shard's load alternates between a few write patterns, so that the same rows recur.
#pragma once

#include <deque>
#include <functional>

#include "base/random.h"
#include "storage_sim/model/row_history.h"

namespace tideline::storage_sim {

// Values and payloads are slices of these bytes, so the model copies none.
class BytePool {
 public:
  explicit BytePool(Random& random);

  // Returns `size` bytes, at most kMaxValueBytes. `selector` determines them and how well they compress.
  std::string_view get_slice(size_t size, uint64_t selector) const;

 private:
  std::string bytes_;
};

class WriteGenerator {
 public:
  using Sink = std::function<void(const RowKey& key, const Value& value)>;

  // After about `byte_budget` bytes of writes, all epochs are small.
  WriteGenerator(Random& random, const BytePool& pool, size_t byte_budget);

  // Passes the writes of one epoch to `sink`, which adds them to `rows`.
  void generate_writes(const RowHistory& rows, const Sink& sink);
  uint64_t get_last_stamp_number() const { return last_stamp_; }

 private:
  enum class NameStyle : uint8_t {
    kDecimal,
    kBigEndian,
    kHashed,
    kStamped,
    kEdgeBytes,
    kLongest,
    kLast = kLongest
  };
  enum class Operation : uint8_t { kPut, kDelete, kStampedPut, kRequest, kOverwrite, kDeleteRange };

  struct Pattern {
    NameStyle partition_style{};
    NameStyle item_style{};
    size_t partition_count = 0;
    size_t item_count = 0;
    // Indexed by Operation.
    std::array<int, 6> operation_weights{};
    size_t max_row_count = 0;
    size_t max_value_bytes = 0;
    // The number of different values.
    size_t value_count = 0;
    int integer_percent = 0;
  };

  Pattern draw_pattern();
  static std::string make_name(NameStyle style, uint64_t number, size_t max_size);
  Value draw_value(const Pattern& pattern);
  Value make_request_row(const Value& results);
  void generate_operation(const Pattern& pattern, const RowHistory& rows, const Sink& sink);

  Random& random_;
  const BytePool& pool_;
  const size_t byte_budget_;
  // Each epoch also changes two integers up to this many times, as the payments to a merchant do.
  const int max_counter_write_count_;
  size_t written_bytes_ = 0;
  std::vector<Pattern> patterns_;
  size_t pattern_index_ = 0;
  // The pattern changes after this many more epochs.
  int remaining_epoch_count_ = 0;
  uint64_t last_stamp_ = 0;
  // The bytes of the request rows that can expire.
  std::deque<std::string> request_rows_;
};

}  // namespace tideline::storage_sim
