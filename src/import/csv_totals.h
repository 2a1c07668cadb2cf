// Finds the totals of a spreadsheet, each of which would become an account that doubles the money.
#pragma once

#include <span>

#include "import/input_row.h"

namespace tideline {

// A label alone proves little, because a customer may be called "Sum". So a record is a total if its label
// says so and it is the last one, or if its label has such a word and its amount is the sum of other records.
class TotalDetector {
 public:
  // `non_total_partitions` must outlive this object.
  explicit TotalDetector(std::span<const std::string> non_total_partitions)
      : non_total_partitions_(non_total_partitions) {}

  // The rows of one record are consecutive. Both methods throw InputError.
  void add_row(const InputRow& row);
  void finish_input();

 private:
  enum class Label : uint8_t { kNone, kHasTotalWord, kTotal, kSubtotal };
  struct Record {
    // 0 if there is no record.
    uint64_t line_number = 0;
    Label label = Label::kNone;
    // Empty if `label` is kNone.
    std::string partition;
    // The sum of its integers. All sums wrap around.
    uint64_t amount = 0;
  };

  static Label classify_label(std::string_view partition);
  [[noreturn]] static void report_total(const Record& record, std::string_view subject);
  void finish_record();

  const std::span<const std::string> non_total_partitions_;
  Record first_record_;
  Record record_;
  // Of the records before record_.
  uint64_t sum_ = 0;
};

}  // namespace tideline
