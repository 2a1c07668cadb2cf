#include "protocol/records/template_learner.h"

#include <algorithm>

#include "protocol/records/padded_integers.h"

namespace tideline {
namespace {

// Returns the text before the decimal number that ends the encoded string `bytes`, or none.
std::optional<std::string_view> find_number_prefix(std::string_view bytes) {
  if (bytes.size() > kMaxRunBytes) return std::nullopt;
  const std::string_view text = bytes.substr(1);
  const size_t prefix_size = text.find_last_not_of("0123456789") + 1;
  if (!parse_decimal(text.substr(prefix_size)).has_value()) return std::nullopt;
  return text.substr(0, prefix_size);
}

class StepWriter {
 public:
  void append_constant(std::string_view bytes) { constant_ += bytes; }
  // A selector that never varies is added to the argument of the next counter instead.
  void append_constant_selector(std::string_view bytes, uint16_t weight) {
    append_constant(bytes);
    selector_ += static_cast<uint64_t>(static_cast<uint8_t>(bytes[0])) * weight;
  }
  void append_step(StepKind kind, size_t argument = 0) {
    if (kind == StepKind::kCounter) argument = (argument + std::exchange(selector_, 0)) % kCounterCount;
    if (kind == StepKind::kBytes && constant_.empty() && !steps_.empty() && steps_.back().kind == kind &&
        steps_.back().argument + argument <= kMaxRunBytes) {
      steps_.back().argument += argument;
    } else {
      steps_.push_back({std::exchange(constant_, {}), kind, static_cast<uint16_t>(argument)});
    }
  }
  void append_masked_bytes(std::string_view bytes, const std::bitset<kMaxRunBytes>& variable_bytes) {
    for (size_t offset = 0; offset < bytes.size(); ++offset) {
      if (variable_bytes[offset]) {
        append_step(StepKind::kBytes, 1);
      } else {
        constant_ += bytes[offset];
      }
    }
  }
  std::vector<TemplateStep> take_steps() { return std::move(steps_); }

 private:
  std::vector<TemplateStep> steps_;
  std::string constant_;
  uint64_t selector_ = 0;
};

}  // namespace

TemplateLearner::TemplateLearner(const std::vector<RecordField>& fields) {
  fields_.reserve(fields.size());
  for (const RecordField& field : fields) {
    const bool is_long = field.bytes.size() > kMaxRunBytes;
    fields_.push_back({.kind = field.kind,
                       .argument = field.argument,
                       .is_variable = is_long,
                       .has_fixed_size = !is_long,
                       .is_numbered = field.kind == StepKind::kString && find_number_prefix(field.bytes),
                       .first_bytes = is_long ? std::string() : std::string(field.bytes)});
  }
}

bool TemplateLearner::add_example(const std::vector<RecordField>& fields) {
  if (!std::ranges::equal(fields_, fields, [](const FieldSummary& summary, const RecordField& field) {
        return summary.kind == field.kind && summary.argument == field.argument;
      })) {
    return false;
  }
  for (size_t index = 0; index < fields.size(); ++index) {
    FieldSummary& summary = fields_[index];
    const std::string_view bytes = fields[index].bytes;
    if (bytes == summary.first_bytes) continue;
    summary.is_variable = true;
    summary.is_numbered =
        summary.is_numbered && find_number_prefix(bytes) == find_number_prefix(summary.first_bytes);
    summary.has_fixed_size = summary.has_fixed_size && bytes.size() == summary.first_bytes.size();
    for (size_t offset = 0; summary.has_fixed_size && offset < bytes.size(); ++offset) {
      if (bytes[offset] != summary.first_bytes[offset]) summary.variable_bytes.set(offset);
    }
  }
  return true;
}

std::vector<TemplateStep> TemplateLearner::make_steps() const {
  StepWriter writer;
  for (const FieldSummary& field : fields_) {
    const bool is_string = field.kind == StepKind::kString || field.kind == StepKind::kBytes;
    // These are steps whatever their bytes are.
    const bool is_structural = field.kind == StepKind::kBegin || field.kind == StepKind::kEnd ||
                               field.kind == StepKind::kMark || field.kind == StepKind::kCopy ||
                               field.kind == StepKind::kCounter || field.kind == StepKind::kRecordEnd;
    if (!field.is_variable && field.kind == StepKind::kSelector) {
      writer.append_constant_selector(field.first_bytes, field.argument);
    } else if (field.kind == StepKind::kConstant || (!field.is_variable && !is_structural)) {
      writer.append_constant(field.first_bytes);
    } else if (field.is_numbered) {
      writer.append_step(StepKind::kBegin);
      writer.append_constant(find_number_prefix(field.first_bytes).value_or(""));
      writer.append_step(StepKind::kDecimalEnd);
    } else if (is_string && field.has_fixed_size) {
      writer.append_masked_bytes(field.first_bytes, field.variable_bytes);
    } else {
      writer.append_step(field.kind, field.argument);
    }
  }
  return writer.take_steps();
}

}  // namespace tideline
