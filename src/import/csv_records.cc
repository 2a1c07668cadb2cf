#include "import/csv_records.h"

#include <csv.h>
#include <simdjson.h>

#include <exception>
#include <vector>

#include "model/limits.h"

namespace tideline {
namespace {

constexpr size_t kChunkBytes = size_t{64} << 10;
constexpr size_t kMaxRecordBytes = kMaxTransactionBytes;

// A line ends with CR, LF or CRLF.
uint64_t count_line_breaks(std::string_view text) {
  uint64_t count = 0;
  char previous = 0;
  for (const char character : text) {
    count += static_cast<uint64_t>(character == '\r' || (character == '\n' && previous != '\r'));
    previous = character;
  }
  return count;
}

class RecordParser {
 public:
  RecordParser(char delimiter, uint64_t line_number, absl::FunctionRef<void(const CsvRecord&)> visit_record)
      : visit_record_(visit_record), line_number_(line_number) {
    csv_init(&parser_, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL);
    csv_set_delim(&parser_, delimiter);
    csv_set_blk_size(&parser_, kChunkBytes);
    // Databases do not quote a value for its leading or trailing spaces.
    csv_set_space_func(&parser_, [](unsigned char /*character*/) { return 0; });
  }
  ~RecordParser() { csv_free(&parser_); }
  RecordParser(const RecordParser&) = delete;
  RecordParser& operator=(const RecordParser&) = delete;

  void parse_chunk(std::string_view chunk) {
    csv_parse(&parser_, chunk.data(), chunk.size(), handle_field, handle_record_end, this);
    check_errors();
  }

  void finish_input() {
    csv_fini(&parser_, handle_field, handle_record_end, this);
    check_errors();
  }

 private:
  static void handle_field(void* data, size_t size, void* context) {
    auto& self = *static_cast<RecordParser*>(context);
    self.record_bytes_.append(static_cast<const char*>(data), size);
    self.field_end_offsets_.push_back(self.record_bytes_.size());
  }

  static void handle_record_end(int terminator, void* context) {
    auto& self = *static_cast<RecordParser*>(context);
    // An exception must not unwind the C library's frames.
    try {
      if (!self.exception_) self.finish_record(terminator);
    } catch (...) {
      self.exception_ = std::current_exception();
    }
  }

  void finish_record(int terminator) {
    const bool follows_carriage_return = std::exchange(previous_terminator_, terminator) == '\r';
    if (follows_carriage_return && terminator == '\n' && field_end_offsets_.empty()) return;
    if (!simdjson::validate_utf8(record_bytes_))
      throw InputError(line_number_, "the text is not UTF-8; save the file as UTF-8");
    fields_.clear();
    for (size_t start_offset = 0; const size_t end_offset : field_end_offsets_) {
      fields_.emplace_back(record_bytes_.data() + start_offset, end_offset - start_offset);
      start_offset = end_offset;
    }
    if (!trim_whitespace(record_bytes_).empty()) visit_record_({fields_, line_number_});
    line_number_ += 1 + count_line_breaks(record_bytes_);
    record_bytes_.clear();
    field_end_offsets_.clear();
  }

  void check_errors() {
    if (exception_) std::rethrow_exception(exception_);
    if (csv_error(&parser_) == CSV_EPARSE) {
      throw InputError(line_number_,
                       "a quote is misplaced or not closed; quote the whole field, and double its quotes");
    }
    if (csv_error(&parser_) != CSV_SUCCESS) throw InputError(line_number_, csv_strerror(csv_error(&parser_)));
    if (record_bytes_.size() + field_end_offsets_.size() + parser_.entry_pos > kMaxRecordBytes) {
      throw InputError(line_number_,
                       fmt::format("the record exceeds {} bytes, or a quote is not closed", kMaxRecordBytes));
    }
  }

  const absl::FunctionRef<void(const CsvRecord&)> visit_record_;
  csv_parser parser_{};
  uint64_t line_number_;
  int previous_terminator_ = 0;
  std::string record_bytes_;
  std::vector<size_t> field_end_offsets_;
  std::vector<std::string_view> fields_;
  std::exception_ptr exception_;
};

}  // namespace

void read_csv_records(std::istream& input, char delimiter, uint64_t first_line_number,
                      absl::FunctionRef<void(const CsvRecord&)> visit_record) {
  RecordParser parser(delimiter, first_line_number, visit_record);
  std::string chunk(kChunkBytes, '\0');
  while (const size_t size = input.read(chunk.data(), kChunkBytes).gcount())
    parser.parse_chunk({chunk.data(), size});
  parser.finish_input();
}

}  // namespace tideline
