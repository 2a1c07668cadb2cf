// Splits encoded records into their fields, so that templates can be learned. Only compression depends on it.
#pragma once

#include <string_view>
#include <vector>

#include "protocol/records/record_template.h"

namespace tideline {

// Records have the same *shape* if their fields have the same kinds and arguments.
struct RecordField {
  // The step that codes the field if its bytes vary.
  StepKind kind = StepKind::kConstant;
  // That step's argument, or for kConstant the value: a kind, a flag or a count.
  uint16_t argument = 0;
  std::string_view bytes;
};

class RecordSplitter {
 public:
  // `record` has its size prefix. Returns false if it is malformed or has too many fields. `records`
  // and `context` are as in RecordTemplate::pack_record.
  [[nodiscard]] bool split_record(const char* records, std::string_view record,
                                  const PackingContext& context);

  const std::vector<RecordField>& get_fields() const { return fields_; }
  uint64_t get_shape_hash() const { return shape_hash_; }
  // True if this shape's template would also match records that another packs better.
  bool is_fallback_shape() const { return is_fallback_shape_; }

 private:
  class Visitor;

  std::vector<RecordField> fields_;
  uint64_t shape_hash_ = 0;
  bool is_fallback_shape_ = false;
};

}  // namespace tideline
