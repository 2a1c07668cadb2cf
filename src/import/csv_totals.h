// Finds the totals of a spreadsheet, each of which would become an account that doubles the money.
#pragma once

#include "import/input_row.h"

namespace tideline {

// A label alone proves little, because a customer may be called "Sum". So a record is a total if its label
// says so and it is the last one, or if its label has such a word and its amount is the sum of other records.
class TotalDetector {
 public:
  // The rows of one record are consecutive. Both methods throw InputError.
  void add_row(const InputRow& row);
  void finish_input();

 private:
  enum class Label : uint8_t { kNone, kHasTotalWord, kTotal, kSubtotal };
  struct Record {
    // 0 if there is no record.
    uint64_t line_number = 0;
    Label label = Label::kNone;
    // The sum of its integers. All sums wrap around.
    uint64_t amount = 0;
  };

  static Label classify_label(std::string_view partition);
  void finish_record();

  Record first_record_;
  Record record_;
  // Of the records before record_.
  uint64_t sum_ = 0;
};

}  // namespace tideline
