// Turns confirmed writes into the rows of a store's write buffer, and passes them to the store in batches. It
// follows the rules of RowExpander. Every copy of a shard runs it for every row, so it copies the encoded
// values and integers of the log instead of decoding them.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <memory>

#include "protocol/records/effects.h"
#include "protocol/split/dominance_meter.h"

namespace tideline {

// The fields of a ResolvedWritesRecord. kRecordPaddingBytes of readable memory follow each view.
struct ConfirmedWrites {
  // An encoded Verdict, and two of its fields.
  std::string_view verdict;
  Stamp stamp;
  bool is_committed = false;
  EffectList effects;
  // Encoded DeltaResults.
  std::string_view delta_results;
};

// A thread has at most one at a time.
class RowEncoder {
 public:
  // Like ShardStore::write_encoded_rows.
  using BatchWriter = absl::FunctionRef<void(Tree, std::string_view)>;

  RowEncoder(BatchWriter write_batch, DominanceMeter& dominance)
      : write_batch_(write_batch), dominance_(dominance) {}
  RowEncoder(const RowEncoder&) = delete;
  RowEncoder& operator=(const RowEncoder&) = delete;

  // Returns false if `writes` is malformed. Some of its rows may then have been added.
  [[nodiscard]] bool add_rows(const ConfirmedWrites& writes);
  // Writes the remaining rows.
  void flush_rows();
  uint64_t get_row_count() const { return row_count_; }

 private:
  class EffectReader;
  struct Batch {
    char* begin = nullptr;
    char* end = nullptr;
    // The padding follows.
    char* limit = nullptr;
    // Replaces the thread's memory for a row that exceeds it.
    std::unique_ptr<char[]> large_memory;  // NOLINT(modernize-avoid-c-arrays)
  };

  // Returns the position of the next row, or null if no BufferedRow can hold it. The sizes are those of
  // BufferedRow::can_hold.
  char* reserve_row(Tree tree, size_t key_size, size_t value_size);
  char* reserve_row_in_new_batch(Tree tree, size_t key_size, size_t value_size);
  void flush_batch(Tree tree);

  BatchWriter write_batch_;
  DominanceMeter& dominance_;
  std::array<Batch, kTreeCount> batches_;
  uint64_t row_count_ = 0;
};

}  // namespace tideline
