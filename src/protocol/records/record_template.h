// A template describes the bytes of similar records: the constants that they share, and how each varying
// field is coded. Packing a record leaves only those fields. A template knows no kind of record, and packs a
// record only if unpacking restores exactly its bytes. docs/internals/formats.md specifies the format.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "base/prefetch.h"

namespace tideline {

// The maximum size of a record that is packed, and of what a template's steps take apart from their strings.
constexpr size_t kMaxPackedRecordBytes = 4096;
constexpr size_t kMaxTemplateSteps = 256;
// The maximum size of a kBytes or a kCopy.
constexpr size_t kMaxRunBytes = 128;
constexpr size_t kCounterCount = 1024;
// The encoder gives each 64-bit field of a structure its own counters, one for each value of its selectors.
constexpr uint16_t kCountersPerField = 128;
constexpr size_t kMarkCount = 2;
// Packing or unpacking a record may read this many bytes past the end of its input, but its result does not
// depend on them.
constexpr size_t kInputPaddingBytes = kMaxPackedRecordBytes + 64;
// The memory that it may write: strings, and then all other steps.
constexpr size_t kRecordBufferBytes = kMaxPackedRecordBytes + kInputPaddingBytes;

enum class StepKind : uint8_t {
  // No field.
  kConstant,
  // `argument` bytes.
  kBytes,
  kString,
  kVarint,
  // A varint that is packed as 8 bytes.
  kWord,
  // A varint, whose first byte is also added `argument` times to the selector.
  kSelector,
  // A varint of at most 8 bytes that is packed as its XOR with counter (`argument` + selector) %
  // kCounterCount, and then
  // replaces that counter. The selector becomes 0.
  kCounter,
  // The size of the bytes up to the matching kEnd or kDecimalEnd, which is not packed.
  kBegin,
  kEnd,
  // Decimal digits that are packed as a varint, and then like kEnd.
  kDecimalEnd,
  // Sets mark `argument` to the current offset.
  kMark,
  // Repeats `argument` / kMarkCount bytes from mark `argument` % kMarkCount, which are not packed.
  kCopy,
  // The last step. The record's size prefix has no step, and is not packed.
  kRecordEnd,
  kLast = kRecordEnd,
};

// Constant bytes, followed by one field.
struct TemplateStep {
  std::string constant;
  StepKind kind = StepKind::kConstant;
  uint16_t argument = 0;

  bool operator==(const TemplateStep&) const = default;
  TIDELINE_FIELDS(constant, kind, argument)
};

// What packing and unpacking carry from one record to the next.
struct PackingContext {
  // Loads the counters with the lowest selectors.
  void prefetch_counters() const {
    constexpr size_t kUsedFieldCount = 6;
    for (size_t index = 0; index < kUsedFieldCount * kCountersPerField; index += kCountersPerField)
      prefetch_bytes(counters + index, 3 * kCacheLineBytes);
  }

  // kCounterCount values as spread_varint_groups returns them, which outlive the epoch.
  uint64_t* counters = nullptr;
  // Offsets in the epoch's records.
  std::array<uint32_t, kMarkCount> marks{};
  // A bit for each counter that packing may have changed.
  std::array<uint64_t, kCounterCount / 64> changed_counters{};
  // A bit for each template that unpacking has used.
  uint64_t used_templates = 0;
};

// A set of indexes below 64, which recent epochs have used and the next is likely to use.
class RecentUsage {
 public:
  void add_index(size_t index) { masks_[0] |= uint64_t{1} << index; }
  void add_indexes(uint64_t mask) { masks_[0] |= mask; }
  // Calls `visit` with each index, at the start of an epoch.
  void visit_and_advance(const auto& visit) {
    for (uint64_t mask = masks_[0] | masks_[1] | masks_[2]; mask != 0; mask &= mask - 1)
      visit(std::countr_zero(mask));
    masks_ = {0, masks_[0], masks_[1]};
  }

 private:
  // One for each epoch, the latest first.
  std::array<uint64_t, 3> masks_{};
};

class RecordTemplate {
 public:
  // Returns none if `steps` exceed a limit or their kBegin and kEnd do not match.
  static std::optional<RecordTemplate> compile_steps(const std::vector<TemplateStep>& steps);
  // Returns the encoded steps.
  const std::string& get_definition() const { return definition_; }
  // A shard's templates leave the cache between its epochs, and loading them step by step would stall at
  // every cache line.
  void prefetch_steps() const {
    prefetch_bytes(instructions_.data(), instructions_.size() * sizeof(Instruction));
  }

  // Packs `record`, which has its size prefix and at most kMaxPackedRecordBytes, and lies in the records that
  // start at `records`, into kRecordBufferBytes at `output`. Returns the end, or null with the counters and
  // marks unchanged if it does not match.
  char* pack_record(const char* records, std::string_view record, PackingContext& context,
                    char* output) const;
  // `input` starts with an index of `templates`. Consumes such entries, and appends their records to
  // `records`, until those exceed `run_bytes`. Returns false if one is malformed.
  [[nodiscard]] static bool unpack_records(std::span<const std::optional<RecordTemplate>> templates,
                                           std::string_view& input, size_t run_bytes, PackingContext& context,
                                           ByteBuffer& records);

 private:
  static constexpr size_t kMaxConstantBytes = 16;
  // A record's effects, and a name in them.
  static constexpr size_t kMaxDepth = 2;

  // A TemplateStep whose constant one load copies. A longer constant takes several.
  struct Instruction {
    std::array<char, kMaxConstantBytes> constant{};
    uint8_t constant_size = 0;
    StepKind kind = StepKind::kConstant;
    uint16_t argument = 0;
    // The number of open kBegin steps.
    uint8_t depth = 0;
  };

  std::vector<Instruction> instructions_;
  std::string definition_;
};

}  // namespace tideline
