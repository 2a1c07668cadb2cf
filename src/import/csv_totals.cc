#include "import/csv_totals.h"

#include <re2/re2.h>

#include <algorithm>

namespace tideline {
namespace {

// As spreadsheets and reports write them, in widespread languages.
const std::string kTotalWords =
    "totals?|sum|summe|gesamt(?:summe|ergebnis)?|ergebnis|total[ei]|totaal|somm[ae]|razem|"
    "итого?|всего|合計|総計|合计|总计|합계";
// These are also common names of people, so only the amount shows a total.
const std::string kAmbiguousWords = "summa|suma|soma";
const std::string kSubtotalWords = "sub[ -]?tota(?:ls?|le|al)|zwischensumme|sous[ -]total|小計|小计|소계";

}  // namespace

TotalDetector::Label TotalDetector::classify_label(std::string_view partition) {
  static const RE2 kWordPattern(fmt::format(R"((?i)(?:^|\s)[(*]*(?:{}|{}|{})(?:$|[\s:：.=)*]))", kTotalWords,
                                            kAmbiguousWords, kSubtotalWords));
  constexpr std::string_view kWholeLabel =
      R"((?i)[(*\s]*(?:grand\s+)?(?:{})(?:\s+g[eé]n[eé]ral)?[\s:：.=)*]*)";
  static const RE2 kTotalPattern(fmt::format(kWholeLabel, kTotalWords));
  static const RE2 kSubtotalPattern(fmt::format(kWholeLabel, kSubtotalWords));
  const re2::StringPiece text(partition.data(), partition.size());
  if (!RE2::PartialMatch(text, kWordPattern)) return Label::kNone;
  if (RE2::FullMatch(text, kSubtotalPattern)) return Label::kSubtotal;
  return RE2::FullMatch(text, kTotalPattern) ? Label::kTotal : Label::kHasTotalWord;
}

void TotalDetector::report_total(const Record& record, std::string_view subject) {
  throw InputError(record.line_number,
                   fmt::format("{} is a total; delete it, or pass --not-total {} if it is a partition",
                               subject, quote_input(record.partition)));
}

void TotalDetector::add_row(const InputRow& row) {
  if (row.line_number != record_.line_number) {
    finish_record();
    record_ = {row.line_number, classify_label(row.partition)};
    if (record_.label != Label::kNone) {
      record_.partition = row.partition;
      if (std::ranges::count(non_total_partitions_, record_.partition) > 0) record_ = {row.line_number};
    }
  }
  record_.amount += static_cast<uint64_t>(row.integer);
}

void TotalDetector::finish_record() {
  const bool is_sum = record_.amount != 0 && record_.amount == sum_;
  if (record_.label == Label::kSubtotal || (record_.label != Label::kNone && is_sum))
    report_total(record_, "the record");
  if (first_record_.line_number == 0) first_record_ = record_;
  sum_ += record_.amount;
}

void TotalDetector::finish_input() {
  if (record_.label == Label::kTotal) report_total(record_, "the last record");
  finish_record();
  if (first_record_.label != Label::kNone && first_record_.amount != 0 && 2 * first_record_.amount == sum_)
    report_total(first_record_, "the first record");
}

}  // namespace tideline
