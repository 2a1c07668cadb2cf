#include "import/csv_header.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <sstream>

#include "import/csv_records.h"

namespace tideline {
namespace {

constexpr size_t kMaxHeaderEndOffset = size_t{1} << 20;
constexpr uint64_t kMaxHeaderLineNumber = 100;

// Returns `text` up to its first line break outside quotes.
std::string_view find_first_record(std::string_view text) {
  bool is_quoted = false;
  const auto* const end = std::ranges::find_if(text, [&](char character) {
    is_quoted ^= character == '"';
    return !is_quoted && (character == '\r' || character == '\n');
  });
  return {text.begin(), end};
}

// Returns a header without columns if `text` is malformed with this delimiter.
CsvHeader parse_header(std::string_view text, char delimiter, uint64_t line_number) {
  CsvHeader header{.delimiter = delimiter, .line_number = line_number};
  std::istringstream input{std::string(text)};
  try {
    read_csv_records(input, delimiter, line_number, [&](const CsvRecord& record) {
      for (const std::string_view field : record.fields)
        header.column_names.emplace_back(trim_whitespace(field));
    });
  } catch (const InputError&) {
    header.column_names.clear();
  }
  return header;
}

PrecedingLine parse_preceding_line(std::string_view text, char delimiter, uint64_t line_number) {
  PrecedingLine line{line_number, std::string(text), parse_header(text, delimiter, line_number).column_names};
  if (!line.fields.empty()) return line;
  // A record with a misplaced quote or another encoding must not pass for a title.
  line.text.resize(std::min(text.size(), text.find_first_of("\r\n")));
  line.fields = absl::StrSplit(line.text, delimiter);
  for (std::string& field : line.fields) field = std::string(trim_whitespace(field));
  return line;
}

}  // namespace

std::optional<size_t> CsvHeader::find_column(const std::string& name) const {
  std::optional<size_t> match;
  for (size_t index = 0; index < column_names.size(); ++index) {
    if (!absl::EqualsIgnoreCase(column_names[index], name)) continue;
    if (match) throw InputError(line_number, "the header has several columns " + quote_input(name));
    match = index;
  }
  return match;
}

size_t CsvHeader::require_column(const std::string& name, const std::string& hint) const {
  if (const std::optional<size_t> index = find_column(name)) return *index;
  throw InputError(line_number, "expected a header in UTF-8 with the column " + quote_input(name) + hint);
}

CsvHeader seek_csv_header(std::istream& input, const std::vector<std::string>& required_names,
                          const std::string& hint) {
  std::string prefix(kMaxHeaderEndOffset, '\0');
  prefix.resize(input.read(prefix.data(), kMaxHeaderEndOffset).gcount());
  input.clear();
  CsvHeader best_header;
  ptrdiff_t best_match_count = 0;
  std::vector<std::string_view> skipped_records;
  std::string_view text = remove_byte_order_mark(prefix);
  for (uint64_t line_number = 1; line_number <= kMaxHeaderLineNumber && !text.empty(); ++line_number) {
    const std::string_view record = find_first_record(text);
    for (const char delimiter : {',', ';', '\t', '|'}) {
      CsvHeader header = parse_header(record, delimiter, line_number);
      const ptrdiff_t match_count = std::ranges::count_if(
          required_names, [&](const std::string& name) { return header.find_column(name).has_value(); });
      if (match_count <= best_match_count) continue;
      best_match_count = match_count;
      best_header = std::move(header);
    }
    if (best_match_count == std::ssize(required_names)) break;
    skipped_records.push_back(record);
    // A title may have an unbalanced quote, so the next candidate starts on the next line.
    text.remove_prefix(std::min(text.size(), text.find_first_of("\r\n")));
    if (text.starts_with('\r')) text.remove_prefix(1);
    if (text.starts_with('\n')) text.remove_prefix(1);
  }
  for (const std::string& name : required_names) best_header.require_column(name, hint);
  for (size_t index = 0; index < skipped_records.size(); ++index) {
    PrecedingLine line = parse_preceding_line(skipped_records[index], best_header.delimiter, index + 1);
    if (!std::ranges::all_of(line.fields, &std::string::empty))
      best_header.preceding_lines.push_back(std::move(line));
  }
  input.seekg(text.data() - prefix.data());
  return best_header;
}

}  // namespace tideline
