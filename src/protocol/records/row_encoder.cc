#include "protocol/records/row_encoder.h"

#include "base/check.h"
#include "protocol/planted_bug.h"
#include "protocol/records/padded_reader.h"

namespace tideline {
namespace {

// Both batches stay in the first-level cache.
constexpr size_t kBatchBytes = size_t{8} << 10;
// A row may overwrite this many bytes after its end.
constexpr size_t kOutputPaddingBytes = kRecordPaddingBytes;

alignas(
    64) thread_local std::array<std::array<char, kBatchBytes + kOutputPaddingBytes>, kTreeCount> batch_memory;

constexpr size_t get_max_row_size(size_t key_size, size_t value_size) {
  return sizeof(BufferedRow) + BufferedRow::kMaxOverheadBytes + key_size + value_size;
}

char* copy_padded_varint(char* target, std::string_view varint) {
  std::memcpy(target, varint.data(), 16);
  return target + varint.size();
}

bool read_encoded_varint(PaddedReader& reader, std::string_view& varint) {
  const char* const start = reader.get_cursor();
  if (!reader.skip_varint()) return false;
  varint = {start, reader.get_cursor()};
  return true;
}

bool read_encoded_value(PaddedReader& reader, std::string_view& value) {
  const char* const start = reader.get_cursor();
  const auto kind = static_cast<ValueKind>(reader.read_byte());
  const bool is_valid = kind == ValueKind::kBytes ? reader.read_string(value)
                        : kind == ValueKind::kInteger
                            ? reader.skip_varint()
                            : kind == ValueKind::kAbsent && reader.is_within_input();
  value = {start, reader.get_cursor()};
  return is_valid;
}

bool read_encoded_header(PaddedReader& reader, std::string_view& header) {
  const char* const start = reader.get_cursor();
  if (reader.peek_byte() == RequestRowHeader::kFutureTimeMarker) [[unlikely]] {
    reader.read_byte();
    if (!reader.skip_varint()) return false;
  }
  const auto kind = static_cast<RequestRowKind>(reader.read_byte());
  if (kind > RequestRowKind::kLast || static_cast<StoredScope>(reader.read_byte()) > StoredScope::kLast)
    return false;
  const bool is_valid = kind == RequestRowKind::kPrimary ? reader.skip_uint32() && reader.skip_varint()
                                                         : reader.is_within_input();
  header = {start, reader.get_cursor()};
  return is_valid;
}

bool skip_bounds(PaddedReader& reader) {
  const uint8_t has_min = reader.read_byte();
  const uint8_t has_max = reader.read_byte();
  return (has_min | has_max) <= 1 && (has_min == 0 || reader.skip_varint()) &&
         (has_max == 0 || reader.skip_varint()) && reader.is_within_input();
}

}  // namespace

// Reads the encoding of Effect::visit_fields.
class RowEncoder::EffectReader {
 public:
  EffectReader(RowEncoder& encoder, const ConfirmedWrites& writes)
      : encoder_(encoder), writes_(writes), effects_(writes.effects.bytes), results_(writes.delta_results) {}

  bool add_rows() {
    if (!results_.read_varint(unused_result_count_)) return false;
    for (uint32_t count = writes_.effects.count; count > 0; --count) {
      const auto kind = static_cast<EffectKind>(effects_.read_byte());
      std::string_view partition;
      if (!effects_.read_string(partition) || !effects_.read_string(item_)) return false;
      if (!partition.empty()) {
        report_partition();
        partition_ = partition;
        partition_hash_ = hash_bytes(partition);
      }
      if (!add_row(kind)) return false;
    }
    report_partition();
    return effects_.is_at_end() && results_.is_at_end() && unused_result_count_ == 0;
  }

 private:
  bool add_row(EffectKind kind) {
    if (kind == EffectKind::kAdd) return add_delta();
    if (kind == EffectKind::kStampedPut) return add_put(RowKind::kStampedItem);
    if (kind == EffectKind::kRequest) return add_request(RowKind::kRequest);
    if (kind == EffectKind::kPut) return add_put(RowKind::kItem);
    if (kind == EffectKind::kShadowRequest) return add_request(RowKind::kShadowRequest);
    if (kind == EffectKind::kCopiedRequest) return add_copied_request();
    if (std::string_view end_item; kind == EffectKind::kReadRange) return effects_.read_string(end_item);
    return kind <= EffectKind::kLast;
  }

  bool add_put(RowKind kind) {
    const bool is_stamped = kind == RowKind::kStampedItem;
    std::string_view value;
    uint16_t operation_index = 0;
    if (!read_encoded_value(effects_, value) || (is_stamped && !effects_.read_varint(operation_index)))
      return false;
    if (!writes_.is_committed) return true;
    char* const row = reserve_row(kind, kStampSuffixBytes + value.size());
    if (row == nullptr) return false;
    char* key_end = write_key(row, kind);
    if (is_stamped) {
      std::memcpy(key_end, make_stamp_suffix(writes_.stamp, operation_index).data(), kStampSuffixBytes);
      key_end += kStampSuffixBytes;
    }
    char* const value_end = copy_padded_field(key_end, value);
    return complete_row(row, kind, key_end, value_end, write_clock(value_end));
  }

  bool add_delta() {
    std::string_view amount;
    if (!read_encoded_varint(effects_, amount) || !skip_bounds(effects_)) return false;
    if (!writes_.is_committed) return true;
    std::string_view result;
    if (!read_encoded_varint(results_, result)) return false;
    --unused_result_count_;
    char* const row = reserve_row(RowKind::kItem, 0);
    if (row == nullptr) return false;
    char* const key_end = write_key(row, RowKind::kItem);
    *key_end = static_cast<char>(ValueKind::kInteger);
    char* const value_end = copy_padded_varint(key_end + 1, result);
    char* end = write_clock(value_end);
    // Deltas resolve out of stamp order, so a snapshot needs their amounts.
    if (!is_planted(PlantedBug::version_delta_by_result)) end = copy_padded_varint(end, amount);
    return complete_row(row, RowKind::kItem, key_end, value_end, end);
  }

  bool add_request(RowKind kind) {
    std::string_view header;
    if (!read_encoded_header(effects_, header)) return false;
    const size_t size = header.size() + writes_.verdict.size();
    char* const row = reserve_row(kind, size);
    if (row == nullptr) return false;
    char* const key_end = write_key(row, kind);
    *key_end = static_cast<char>(ValueKind::kBytes);
    char* const end =
        copy_padded_field(copy_padded_field(write_varint(key_end + 1, size), header), writes_.verdict);
    return complete_row(row, kind, key_end, end, end);
  }

  bool add_copied_request() {
    std::string_view value;
    if (!read_encoded_value(effects_, value)) return false;
    char* const row = reserve_row(RowKind::kRequest, value.size());
    if (row == nullptr) return false;
    char* const key_end = write_key(row, RowKind::kRequest);
    char* const end = copy_padded_field(key_end, value);
    return complete_row(row, RowKind::kRequest, key_end, end, end);
  }

  char* reserve_row(RowKind kind, size_t value_size) {
    return encoder_.reserve_row(get_tree(kind), partition_.size() + item_.size(), value_size);
  }
  char* write_key(char* row, RowKind kind) const {
    return write_stored_key(
        {kind, partition_, item_, partition_hash_}, row + sizeof(BufferedRow),
        [](char* target, std::string_view bytes) { return copy_padded_field(target, bytes); });
  }
  char* write_clock(char* position) const {
    store_word(position, writes_.stamp.clock);
    return position + sizeof writes_.stamp.clock;
  }
  bool complete_row(char* row, RowKind kind, const char* key_end, const char* value_end, char* end) {
    BufferedRow::write_header(row, kind, key_end, value_end, end);
    encoder_.batches_[get_tree(kind)].end = end;
    ++encoder_.row_count_;
    partition_bytes_ += value_end - row - sizeof(BufferedRow);
    return true;
  }
  void report_partition() {
    if (partition_bytes_ > 0)
      encoder_.dominance_.record_write(partition_hash_, std::exchange(partition_bytes_, 0));
  }

  RowEncoder& encoder_;
  const ConfirmedWrites& writes_;
  PaddedReader effects_;
  PaddedReader results_;
  uint64_t unused_result_count_ = 0;
  // An empty one also needs its padding.
  std::string_view partition_ = writes_.effects.bytes.substr(0, 0);
  uint64_t partition_hash_ = 0;
  // The keys and values of the rows of partition_ that the DominanceMeter does not have yet.
  size_t partition_bytes_ = 0;
  std::string_view item_;
};

[[gnu::flatten]] bool RowEncoder::add_rows(const ConfirmedWrites& writes) {
  return EffectReader(*this, writes).add_rows();
}

inline char* RowEncoder::reserve_row(Tree tree, size_t key_size, size_t value_size) {
  const Batch& batch = batches_[tree];
  if (get_max_row_size(key_size, value_size) <= static_cast<size_t>(batch.limit - batch.end)) [[likely]]
    return batch.end;
  return reserve_row_in_new_batch(tree, key_size, value_size);
}

[[gnu::noinline]] char* RowEncoder::reserve_row_in_new_batch(Tree tree, size_t key_size, size_t value_size) {
  if (!BufferedRow::can_hold(key_size, value_size)) return nullptr;
  flush_batch(tree);
  Batch& batch = batches_[tree];
  const size_t size = std::max(kBatchBytes, get_max_row_size(key_size, value_size));
  // NOLINTNEXTLINE(modernize-avoid-c-arrays)
  batch.large_memory =
      size > kBatchBytes ? std::make_unique_for_overwrite<char[]>(size + kOutputPaddingBytes) : nullptr;
  batch.begin = batch.end = size > kBatchBytes ? batch.large_memory.get() : batch_memory[tree].data();
  batch.limit = batch.begin + size;
  return batch.end;
}

void RowEncoder::flush_batch(Tree tree) {
  Batch& batch = batches_[tree];
  if (batch.end != batch.begin) write_batch_(tree, {batch.begin, batch.end});
  // Only reserve_row_in_new_batch tests the sizes of a large row.
  batch.limit = batch.end = batch.begin;
}

void RowEncoder::flush_rows() {
  for (const Tree tree : kTrees) flush_batch(tree);
}

}  // namespace tideline
