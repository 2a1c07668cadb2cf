#include "import/csv_reader.h"

#include <span>

#include "import/csv_header.h"
#include "import/csv_keys.h"
#include "import/csv_records.h"
#include "import/csv_totals.h"

namespace tideline {
namespace {

using Kind = client::Value::Kind;

void read_data_records(std::istream& input, const CsvHeader& header,
                       absl::FunctionRef<void(const CsvRecord&)> visit_record) {
  read_csv_records(input, header.delimiter, header.line_number, [&](const CsvRecord& record) {
    if (record.line_number == header.line_number) return;
    // Even an additional empty field is an error: in "a,1,234," the amount has an unquoted delimiter.
    if (record.fields.size() != header.column_names.size()) {
      throw InputError(record.line_number, fmt::format("the record has {} fields, expected {}",
                                                       record.fields.size(), header.column_names.size()));
    }
    visit_record(record);
  });
}

void set_value(InputRow& row, Kind kind, std::string_view text, std::string_view column_name) {
  row.kind = kind;
  row.integer = kind == Kind::kInteger ? parse_input_integer(text, column_name, row.line_number) : 0;
  row.bytes = kind == Kind::kInteger ? std::string_view() : text;
}

void read_row_records(std::istream& input, InputRowVisitor visit_row, SkipReporter report_skip) {
  const CsvHeader header =
      seek_csv_header(input, {"partition", "item"},
                      "; for other columns, pass --partition COLUMN, and --integer COLUMN or --bytes COLUMN");
  const size_t partition_index = header.require_column("partition");
  const size_t item_index = header.require_column("item");
  const std::optional<size_t> integer_index = header.find_column("integer");
  const std::optional<size_t> bytes_index = header.find_column("bytes");
  if (!integer_index && !bytes_index)
    throw InputError(header.line_number, R"(expected a column "integer" or "bytes")");
  // With a column of bytes, an item without a value is a row too.
  const std::vector<size_t> text_indexes =
      bytes_index ? std::vector{item_index, *bytes_index} : std::vector<size_t>();
  check_title_lines(header,
                    {partition_index,
                     integer_index ? std::span(&*integer_index, 1) : std::span<const size_t>(), text_indexes},
                    report_skip);
  read_data_records(input, header, [&](const CsvRecord& record) {
    InputRow row{{parse_csv_key(record.fields[partition_index], "partition", record.line_number),
                  parse_csv_key(record.fields[item_index], "item", record.line_number)},
                 record.line_number};
    const std::string_view integer = integer_index ? trim_whitespace(record.fields[*integer_index]) : "";
    const std::string_view bytes = bytes_index ? record.fields[*bytes_index] : "";
    if (!integer.empty() && !trim_whitespace(bytes).empty())
      throw InputError(row.line_number, R"(the record has both "integer" and "bytes")");
    const bool is_bytes = bytes_index && integer.empty();
    set_value(row, is_bytes ? Kind::kBytes : Kind::kInteger, is_bytes ? bytes : integer, "integer");
    visit_row(row);
  });
}

void read_partition_records(std::istream& input, const CsvMapping& mapping, InputRowVisitor visit_row,
                            SkipReporter report_skip) {
  std::vector<std::string> names = mapping.integer_columns;
  names.insert(names.end(), mapping.bytes_columns.begin(), mapping.bytes_columns.end());
  const size_t item_count = names.size();
  names.push_back(mapping.partition_column);
  const CsvHeader header = seek_csv_header(input, names);
  std::vector<size_t> column_indexes;
  column_indexes.reserve(names.size());
  for (const std::string& name : names) column_indexes.push_back(header.require_column(name));
  const std::span<const size_t> item_indexes = std::span(column_indexes).first(item_count);
  check_title_lines(header,
                    {column_indexes.back(), item_indexes.first(mapping.integer_columns.size()),
                     item_indexes.subspan(mapping.integer_columns.size())},
                    report_skip);
  read_data_records(input, header, [&](const CsvRecord& record) {
    InputRow row{{parse_csv_key(record.fields[column_indexes.back()], names.back(), record.line_number)},
                 record.line_number};
    for (size_t index = 0; index < item_count; ++index) {
      const Kind kind = index < mapping.integer_columns.size() ? Kind::kInteger : Kind::kBytes;
      const std::string_view text = record.fields[column_indexes[index]];
      if ((kind == Kind::kInteger ? trim_whitespace(text) : text).empty()) continue;
      row.item = names[index];
      set_value(row, kind, text, names[index]);
      visit_row(row);
    }
  });
}

}  // namespace

void read_csv(std::istream& input, const CsvMapping& mapping, InputRowVisitor visit_row,
              SkipReporter report_skip) {
  TotalDetector total_detector(mapping.non_total_partitions);
  const auto visit_checked_row = [&](const InputRow& row) {
    total_detector.add_row(row);
    visit_row(row);
  };
  if (mapping.partition_column.empty()) {
    read_row_records(input, visit_checked_row, report_skip);
  } else {
    read_partition_records(input, mapping, visit_checked_row, report_skip);
  }
  total_detector.finish_input();
}

}  // namespace tideline
