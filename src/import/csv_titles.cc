#include "import/csv_titles.h"

#include <algorithm>

#include "import/input_row.h"

namespace tideline {
namespace {

// True if a space follows every delimiter, as in "Accounts, as of January 5, 2027".
bool is_prose(std::string_view text, char delimiter) {
  return std::ranges::adjacent_find(text, [&](char character, char next_character) {
           return character == delimiter && next_character != ' ';
         }) == text.end();
}

bool is_record(const PrecedingLine& line, const CsvHeader& header, const RecordColumns& columns) {
  const std::vector<std::string>& fields = line.fields;
  const auto has_value = [&](size_t index) { return !fields[index].empty(); };
  const auto is_number = [&](size_t index) {
    return has_value(index) && fields[index].find_first_not_of("0123456789+-., ") == std::string::npos;
  };
  if (fields.size() < header.column_names.size()) return false;
  // An unquoted delimiter shifts the later fields. Spreadsheets pad no title beyond the header.
  if (fields.size() > header.column_names.size())
    return std::ranges::count(fields, "") + 1 < std::ssize(fields) && !is_prose(line.text, header.delimiter);
  return has_value(columns.partition_index) && (std::ranges::any_of(columns.integer_indexes, has_value)
                                                    ? std::ranges::any_of(columns.integer_indexes, is_number)
                                                    : std::ranges::any_of(columns.text_indexes, has_value));
}

}  // namespace

void check_title_lines(const CsvHeader& header, const RecordColumns& columns, SkipReporter report_skip) {
  for (const PrecedingLine& line : header.preceding_lines) {
    if (is_record(line, header, columns))
      throw InputError(line.line_number,
                       fmt::format("a record precedes the header of line {}; move the header above it, or "
                                   "delete the line if it is a title",
                                   header.line_number));
  }
  for (const PrecedingLine& line : header.preceding_lines) {
    report_skip(fmt::format("skipping line {} as a title above the header: {}", line.line_number,
                            quote_input(line.text)));
  }
}

}  // namespace tideline
