// Maps the columns of a CSV file with a header to rows.
#pragma once

#include <istream>
#include <vector>

#include "import/csv_titles.h"
#include "import/input_row.h"

namespace tideline {

// With a `partition_column`, a record is a partition, and each nonempty field of the listed columns is an
// item that is named like its column. Without one, a record is one row, in the columns "partition", "item",
// and "integer" or "bytes". Column names ignore ASCII case.
struct CsvMapping {
  std::string partition_column;
  std::vector<std::string> integer_columns;
  std::vector<std::string> bytes_columns;
  // Partitions, as the file spells them, whose records are never totals.
  std::vector<std::string> non_total_partitions;
};

// The header is the first line with all required columns, and determines the delimiter. `input` must be
// seekable. Throws InputError.
void read_csv(std::istream& input, const CsvMapping& mapping, InputRowVisitor visit_row,
              SkipReporter report_skip);

}  // namespace tideline
