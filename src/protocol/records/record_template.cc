#include "protocol/records/record_template.h"

#include "protocol/records/padded_integers.h"

namespace tideline {
namespace {

constexpr size_t kBlockBytes = 16;
static_assert(get_varint_size(kRecordBufferBytes) == 2);

// Copies `size` bytes from `cursor`, which it advances. It may read and overwrite kBlockBytes.
[[gnu::always_inline]] inline char* copy_padded_bytes(char* output, const char*& cursor, size_t size) {
  if (size <= kBlockBytes) [[likely]] {
    // The source of a kCopy may end just before `output`.
    std::memmove(output, cursor, kBlockBytes);
  } else {
    std::memcpy(output, cursor, size);
  }
  cursor += size;
  return output + size;
}

// Reads kBlockBytes of `bytes` and of `prefix`.
[[gnu::always_inline]] inline bool has_prefix(const char* bytes, const char* prefix, size_t size) {
  static constexpr std::array<uint64_t, 4> kMasks = {UINT64_MAX, UINT64_MAX, 0, 0};
  const char* mask = reinterpret_cast<const char*>(kMasks.data()) + kBlockBytes - size;
  return (((load_word(bytes) ^ load_word(prefix)) & load_word(mask)) |
          ((load_word(bytes + 8) ^ load_word(prefix + 8)) & load_word(mask + 8))) == 0;
}

// Returns false for a varint that write_padded_varint would not restore.
[[gnu::always_inline]] inline bool read_canonical_varint(const char*& cursor, uint64_t& value) {
  const char* start = cursor;
  value = read_padded_varint(cursor);
  const size_t size = cursor - start;
  const auto last_byte = static_cast<uint8_t>(cursor[-1]);
  return static_cast<bool>((static_cast<int>(size == 1) | static_cast<int>(last_byte != 0)) &
                           (static_cast<int>(size < kMaxVarintBytes) | static_cast<int>(last_byte == 1)));
}

[[gnu::always_inline]] inline uint64_t& select_counter(uint64_t* counters, uint16_t argument,
                                                       uint64_t& selector) {
  return counters[(argument + std::exchange(selector, 0)) % kCounterCount];
}

// Copies a selector, and returns its first byte.
[[gnu::always_inline]] inline uint64_t copy_selector(const char*& cursor, char*& output) {
  const auto first_byte = static_cast<uint8_t>(*cursor);
  output = copy_padded_bytes(output, cursor, first_byte < 0x80 ? 1 : measure_padded_varint(cursor));
  return first_byte;
}

// Returns the end of the range [start, end) after its size has been written before it, where one byte was
// left.
[[gnu::always_inline]] inline char* write_size_prefix(char* start, char* end, const char* records,
                                                      PackingContext& context) {
  const size_t size = end - start;
  if (size < 0x80) {
    start[-1] = static_cast<char>(size);
    return end;
  }
  std::memmove(start + 1, start, size);
  write_varint(start - 1, size);
  for (uint32_t& mark : context.marks) mark += records + mark >= start ? 1 : 0;
  return end + 1;
}

// The source of a copy must not include a size that is still unknown while unpacking. So it lies in earlier
// records, or in the innermost open range.
bool is_copy_source(const char* source, size_t size, const char* record, const char* range,
                    const char* cursor) {
  return static_cast<ptrdiff_t>(size) <= (source >= range ? cursor : record) - source;
}

// Restores the counters of a record that turns out not to match.
class CounterUndoLog {
 public:
  CounterUndoLog() {}  // NOLINT(modernize-use-equals-default): the entries stay uninitialized.
  CounterUndoLog(const CounterUndoLog&) = delete;
  CounterUndoLog& operator=(const CounterUndoLog&) = delete;
  ~CounterUndoLog() {
    for (; size_ > 0; --size_) *entries_[size_ - 1].counter = entries_[size_ - 1].value;
  }

  void set_counter(uint64_t& counter, uint64_t value) {
    entries_[size_++] = {&counter, std::exchange(counter, value)};
  }
  void commit_changes() { size_ = 0; }

 private:
  struct Entry {
    uint64_t* counter;
    uint64_t value;
  };

  std::array<Entry, kMaxTemplateSteps> entries_;
  size_t size_ = 0;
};

bool is_valid_argument(const TemplateStep& step) {
  if (step.kind == StepKind::kBytes) return step.argument <= kMaxRunBytes;
  if (step.kind == StepKind::kCopy) return step.argument / kMarkCount <= kMaxRunBytes;
  return step.kind != StepKind::kMark || step.argument < kMarkCount;
}

// Bounds the bytes that `step` reads or writes in either direction, apart from the content of a kString.
size_t get_max_step_bytes(const TemplateStep& step) {
  constexpr size_t kMaxDecimalDigits = 20;
  const size_t run_bytes = step.kind == StepKind::kBytes  ? step.argument
                           : step.kind == StepKind::kCopy ? step.argument / kMarkCount
                                                          : 0;
  // The digits may lengthen a size prefix.
  return step.constant.size() + run_bytes +
         (step.kind == StepKind::kDecimalEnd ? kMaxDecimalDigits + 1 : kMaxVarintBytes);
}

}  // namespace

std::optional<RecordTemplate> RecordTemplate::compile_steps(const std::vector<TemplateStep>& steps) {
  if (steps.empty() || steps.size() > kMaxTemplateSteps) return std::nullopt;
  RecordTemplate result;
  uint8_t depth = 0;
  size_t max_bytes = 0;
  for (const TemplateStep& step : steps) {
    max_bytes += get_max_step_bytes(step);
    const bool is_end = step.kind == StepKind::kEnd || step.kind == StepKind::kDecimalEnd;
    const bool is_last = &step == &steps.back();
    depth += step.kind == StepKind::kBegin ? 1 : 0;
    if (!is_valid_argument(step) || max_bytes > kMaxPackedRecordBytes || depth > kMaxDepth ||
        (is_end && depth == 0) || is_last != (step.kind == StepKind::kRecordEnd)) {
      return std::nullopt;
    }
    std::string_view constant = step.constant;
    do {
      Instruction& instruction = result.instructions_.emplace_back();
      instruction.constant_size = constant.copy(instruction.constant.data(), kMaxConstantBytes);
      constant.remove_prefix(instruction.constant_size);
    } while (!constant.empty());
    Instruction& instruction = result.instructions_.back();
    instruction.kind = step.kind;
    instruction.argument = step.argument;
    instruction.depth = depth;
    depth -= is_end ? 1 : 0;
  }
  if (depth != 0) return std::nullopt;
  result.definition_ = encode(steps);
  return result;
}

// The cursor may pass the record's end, which the padding allows and the last step detects.
[[gnu::flatten]] char* RecordTemplate::pack_record(const char* records, std::string_view record,
                                                   PackingContext& context, char* output) const {
  const char* cursor = record.data();
  const char* const end = cursor + record.size();
  // The record's fields, and the ranges of the open kBegin steps.
  std::array<const char*, kMaxDepth + 1> starts;
  std::array<const char*, kMaxDepth + 1> ends;
  const auto read_size_prefix = [&](size_t depth) {
    uint64_t size = static_cast<uint8_t>(*cursor++);
    if (size >= 0x80 && (!read_canonical_varint(--cursor, size) || size > record.size())) return false;
    starts[depth] = cursor;
    ends[depth] = cursor + size;
    return true;
  };
  if (!read_size_prefix(0)) return nullptr;
  uint64_t* const counters = context.counters;
  uint64_t selector = 0;
  CounterUndoLog undo_log;
  auto marks = context.marks;
  for (const Instruction* instruction = instructions_.data();; ++instruction) {
    if (!has_prefix(cursor, instruction->constant.data(), instruction->constant_size)) return nullptr;
    cursor += instruction->constant_size;
    uint64_t value = 0;
    switch (instruction->kind) {
      case StepKind::kConstant:
        break;
      case StepKind::kBytes:
        output = copy_padded_bytes(output, cursor, instruction->argument);
        break;
      case StepKind::kString:
        if (!read_canonical_varint(cursor, value) || cursor > end ||
            value > static_cast<size_t>(end - cursor))
          return nullptr;
        output = copy_padded_bytes(write_padded_varint(output, value), cursor, value);
        break;
      case StepKind::kVarint:
        output = copy_padded_bytes(output, cursor, measure_padded_varint(cursor));
        break;
      case StepKind::kWord:
        if (!read_canonical_varint(cursor, value)) return nullptr;
        store_word(output, value);
        output += sizeof value;
        break;
      case StepKind::kSelector:
        selector += copy_selector(cursor, output) * instruction->argument;
        break;
      case StepKind::kCounter: {
        const char* const start = cursor;
        value = read_varint_groups(cursor);
        // Unpacking restores only the shortest varint, of at most 8 bytes.
        if (static_cast<uint8_t>(cursor[-1] - 1) >= 0x7F && (cursor - start > 1 || *start != 0))
          return nullptr;
        uint64_t& counter = select_counter(counters, instruction->argument, selector);
        output = write_varint_groups(output, value ^ counter);
        undo_log.set_counter(counter, value);
        const size_t index = &counter - counters;
        context.changed_counters[index / 64] |= uint64_t{1} << index % 64;
        break;
      }
      case StepKind::kBegin:
        if (!read_size_prefix(instruction->depth)) return nullptr;
        break;
      case StepKind::kEnd:
        if (cursor != ends[instruction->depth]) return nullptr;
        break;
      case StepKind::kDecimalEnd: {
        const char* const start = std::exchange(cursor, ends[instruction->depth]);
        const std::optional<uint64_t> number =
            start < cursor && cursor <= end ? parse_padded_decimal({start, cursor}) : std::nullopt;
        if (!number.has_value()) return nullptr;
        output = write_padded_varint(output, *number);
        break;
      }
      case StepKind::kMark:
        marks[instruction->argument] = cursor - records;
        break;
      case StepKind::kCopy: {
        const char* source = records + marks[instruction->argument % kMarkCount];
        const size_t size = instruction->argument / kMarkCount;
        if (!is_copy_source(source, size, record.data(), starts[instruction->depth], cursor) ||
            std::memcmp(source, cursor, size) != 0) {
          return nullptr;
        }
        cursor += size;
        break;
      }
      case StepKind::kRecordEnd:
        if (cursor != end || cursor != ends[0]) return nullptr;
        undo_log.commit_changes();
        context.marks = marks;
        return output;
      default:
        __builtin_unreachable();
    }
  }
}

// Only a kString checks its bounds at once. compile_steps limits what all other steps read and write.
[[gnu::flatten]] bool RecordTemplate::unpack_records(std::span<const std::optional<RecordTemplate>> templates,
                                                     std::string_view& input, size_t run_bytes,
                                                     PackingContext& context, ByteBuffer& records) {
  const char* cursor = input.data();
  const char* const input_end = input.end();
  char* output = records.reserve_tail(run_bytes + kRecordBufferBytes);
  const char* const base = records.get_view().data();
  const char* const last_start = output + run_bytes;
  char* record = nullptr;
  // The starts of the record's fields and of the open kBegin steps.
  std::array<char*, kMaxDepth + 1> starts;
  uint64_t* const counters = context.counters;
  uint64_t selector = 0;
  const auto begin_record = [&]() -> const Instruction* {
    const auto index = static_cast<uint8_t>(*cursor++);
    context.used_templates |= uint64_t{1} << index;
    record = output;
    starts[0] = ++output;
    selector = 0;
    return templates[index].has_value() ? templates[index]->instructions_.data() : nullptr;
  };
  const Instruction* next_instruction = begin_record();
  if (next_instruction == nullptr) return false;
  while (true) {
    const Instruction* const instruction = next_instruction++;
    std::memcpy(output, instruction->constant.data(), kMaxConstantBytes);
    output += instruction->constant_size;
    switch (instruction->kind) {
      case StepKind::kConstant:
        break;
      case StepKind::kBytes:
        output = copy_padded_bytes(output, cursor, instruction->argument);
        break;
      case StepKind::kString: {
        const uint64_t size = read_padded_varint(cursor);
        if (size > kMaxPackedRecordBytes ||
            static_cast<ptrdiff_t>(size) >
                std::min(input_end - cursor, record + kMaxPackedRecordBytes - output)) {
          return false;
        }
        output = copy_padded_bytes(write_padded_varint(output, size), cursor, size);
        break;
      }
      case StepKind::kVarint:
        output = copy_padded_bytes(output, cursor, measure_padded_varint(cursor));
        break;
      case StepKind::kWord:
        output = write_padded_varint(output, load_word(cursor));
        cursor += sizeof(uint64_t);
        break;
      case StepKind::kSelector:
        selector += copy_selector(cursor, output) * instruction->argument;
        break;
      case StepKind::kCounter: {
        uint64_t& counter = select_counter(counters, instruction->argument, selector);
        counter ^= read_varint_groups(cursor);
        output = write_varint_groups(output, counter);
        break;
      }
      case StepKind::kBegin:
        starts[instruction->depth] = ++output;
        break;
      case StepKind::kEnd:
        output = write_size_prefix(starts[instruction->depth], output, base, context);
        break;
      case StepKind::kDecimalEnd:
        output = write_padded_decimal(output, read_padded_varint(cursor));
        output = write_size_prefix(starts[instruction->depth], output, base, context);
        break;
      case StepKind::kMark:
        context.marks[instruction->argument] = output - base;
        break;
      case StepKind::kCopy: {
        const char* source = base + context.marks[instruction->argument % kMarkCount];
        const size_t size = instruction->argument / kMarkCount;
        if (!is_copy_source(source, size, record, starts[instruction->depth], output)) return false;
        output = copy_padded_bytes(output, source, size);
        break;
      }
      case StepKind::kRecordEnd:
        output = write_size_prefix(starts[0], output, base, context);
        if (cursor >= input_end || static_cast<uint8_t>(*cursor) >= templates.size() || output > last_start)
            [[unlikely]] {
          if (cursor > input_end) return false;
          input = {cursor, input_end};
          records.set_end(output);
          return true;
        }
        next_instruction = begin_record();
        if (next_instruction == nullptr) return false;
        break;
      default:
        __builtin_unreachable();
    }
  }
}

}  // namespace tideline
