// Learns the template of one shape of record. Everything starts as a constant, and a field, or a byte of a
// string, becomes variable when an example differs in it. So a template only widens, and soon stops changing.
#pragma once

#include <bitset>
#include <string>
#include <vector>

#include "protocol/records/record_splitter.h"

namespace tideline {

class TemplateLearner {
 public:
  explicit TemplateLearner(const std::vector<RecordField>& fields);

  // Returns false, and learns nothing, if `fields` have another shape.
  [[nodiscard]] bool add_example(const std::vector<RecordField>& fields);
  std::vector<TemplateStep> make_steps() const;

 private:
  struct FieldSummary {
    StepKind kind = StepKind::kConstant;
    uint16_t argument = 0;
    bool is_variable = false;
    // All examples have the size of `first_bytes`, and differ only in `variable_bytes`.
    bool has_fixed_size = true;
    // All examples are the same text followed by a decimal number.
    bool is_numbered = false;
    std::bitset<kMaxRunBytes> variable_bytes;
    std::string first_bytes;
  };

  std::vector<FieldSummary> fields_;
};

}  // namespace tideline
