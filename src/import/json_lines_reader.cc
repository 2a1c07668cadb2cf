#include "import/json_lines_reader.h"

#include <absl/strings/escaping.h>
#include <simdjson.h>

#include <algorithm>
#include <array>
#include <optional>

#include "model/limits.h"

namespace tideline {
namespace {

// JSON needs up to six characters for a byte.
constexpr size_t kMaxLineBytes = 7 * kMaxValueBytes;

class LineParser {
 public:
  explicit LineParser(InputRowVisitor visit_row) : visit_row_(visit_row) {}

  // At least SIMDJSON_PADDING readable bytes must follow `line`.
  void parse_line(std::string_view line, uint64_t line_number) {
    line_number_ = line_number;
    simdjson::dom::object object;
    if (const auto error = parser_.parse(line.data(), line.size(), /*realloc_if_needed=*/false).get(object)) {
      throw_error(fmt::format("expected one JSON object (for CSV, pass --format csv): {}",
                              simdjson::error_message(error)));
    }
    if (has_trailer_) throw_error("expected the end of the file after the export's trailer");
    if (object["format"].error() == simdjson::SUCCESS) return parse_header(object);
    if (object["row_count"].error() == simdjson::SUCCESS) return parse_trailer(object);
    visit_row_(parse_row(object));
    ++row_count_;
  }

  void check_end() const {
    if (line_number_ == 0) throw InputError(1, "the file is empty, as after a failed export");
    if (has_header_ && !has_trailer_) throw_error("the export is incomplete: it ends without its trailer");
  }

 private:
  enum Field : uint8_t { kPartition, kItem, kValue, kFieldCount };
  static constexpr std::array<std::string_view, kFieldCount> kFieldNames = {"partition", "item", "bytes"};

  [[noreturn]] void throw_error(std::string_view cause) const { throw InputError(line_number_, cause); }

  void parse_header(simdjson::dom::object header) {
    std::string_view format;
    int64_t version = 0;
    if (header["format"].get(format) != simdjson::SUCCESS || format != "tideline-export" ||
        header["version"].get(version) != simdjson::SUCCESS || version != 1) {
      throw_error(R"(expected a header with the format "tideline-export" and the version 1)");
    }
    if (has_header_ || row_count_ > 0) throw_error("the export's header is not the first line");
    has_header_ = true;
  }

  void parse_trailer(simdjson::dom::object trailer) {
    uint64_t row_count = 0;
    if (trailer["row_count"].get(row_count) != simdjson::SUCCESS) throw_error("row_count is not a count");
    if (row_count != row_count_)
      throw_error(fmt::format("row_count is {}, but the file has {} rows", row_count, row_count_));
    has_trailer_ = true;
  }

  InputRow parse_row(simdjson::dom::object object) {
    constexpr std::string_view kBase64Suffix = "_base64";
    InputRow row{.line_number = line_number_, .is_from_export = has_header_};
    const std::array<std::string_view*, kFieldCount> fields = {&row.partition, &row.item, &row.bytes};
    std::array<size_t, kFieldCount> member_counts{};
    for (const auto [name, value] : object) {
      if (name == "integer") {
        row.kind = client::Value::Kind::kInteger;
        if (value.get(row.integer) != simdjson::SUCCESS) {
          row.integer = value.is_string() ? parse_input_integer(value, name, line_number_)
                                          : parse_input_integer(simdjson::minify(value), name, line_number_);
        }
        ++member_counts[kValue];
        continue;
      }
      if (name == "history") {
        if (value.get(row.is_history) != simdjson::SUCCESS) throw_error(R"("history" is not true or false)");
        continue;
      }
      const bool is_base64 = name.ends_with(kBase64Suffix);
      const std::string_view stem = name.substr(0, name.size() - (is_base64 ? kBase64Suffix.size() : 0));
      const size_t field = std::ranges::find(kFieldNames, stem) - kFieldNames.begin();
      if (field == kFieldCount) throw_error("unknown member " + quote_input(name));
      if (value.get(*fields[field]) != simdjson::SUCCESS) throw_error(quote_input(name) + " is not a string");
      if (is_base64) {
        if (!absl::Base64Unescape({fields[field]->data(), fields[field]->size()}, &decoded_fields_[field]))
          throw_error(quote_input(name) + " is not base64");
        *fields[field] = decoded_fields_[field];
      }
      if (field == kValue) row.kind = client::Value::Kind::kBytes;
      ++member_counts[field];
    }
    if (std::ranges::count(member_counts, 1) != kFieldCount)
      throw_error(R"(expected one "partition", one "item", and either "integer" or "bytes")");
    return row;
  }

  const InputRowVisitor visit_row_;
  simdjson::dom::parser parser_;
  std::array<std::string, kFieldCount> decoded_fields_;
  uint64_t line_number_ = 0;
  uint64_t row_count_ = 0;
  bool has_header_ = false;
  bool has_trailer_ = false;
};

}  // namespace

void read_json_lines(std::istream& input, InputRowVisitor visit_row) {
  LineParser parser(visit_row);
  simdjson::padded_string buffer(kMaxLineBytes + 1);
  uint64_t line_number = 1;
  for (; input.getline(buffer.data(), kMaxLineBytes + 1); ++line_number) {
    std::string_view line(buffer.data(), input.gcount() - (input.eof() ? 0 : 1));
    if (line_number == 1) line = remove_byte_order_mark(line);
    if (!trim_whitespace(line).empty()) parser.parse_line(line, line_number);
  }
  if (!input.eof()) throw InputError(line_number, fmt::format("the line exceeds {} bytes", kMaxLineBytes));
  parser.check_end();
}

}  // namespace tideline
