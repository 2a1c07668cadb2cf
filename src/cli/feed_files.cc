#include "cli/feed_files.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>

#include "archive/clock_text.h"
#include "config/files.h"
#include "model/token.h"

namespace tideline {
namespace {

constexpr std::string_view kCursorLineStart = R"({"cursor":")";
constexpr size_t kCursorDigitCount = 2 * sizeof(Token);
// The line also has the time.
constexpr size_t kCursorLineBytes = kCursorLineStart.size() + kCursorDigitCount + 40;
constexpr off_t kSearchBlockBytes = 1 << 20;
constexpr uint64_t kMicrosecondsPerSecond = 1'000'000;

std::string format_hex(std::string_view bytes) {
  return absl::BytesToHexString({bytes.data(), bytes.size()});
}

std::string read_bytes(int descriptor, off_t offset, size_t max_bytes) {
  std::string bytes(max_bytes, '\0');
  const ssize_t size = pread(descriptor, bytes.data(), bytes.size(), offset);
  if (size < 0) throw std::system_error(errno, std::generic_category(), "cannot read the output file");
  bytes.resize(size);
  return bytes;
}

// Returns the offset of the last complete cursor line, in a file that starts with one. Quotes within keys and
// values are escaped, so no other line has kCursorLineStart.
off_t find_last_cursor_line(int descriptor, off_t file_size) {
  for (off_t end = file_size; true; end -= kSearchBlockBytes) {
    const off_t offset = std::max<off_t>(end - kSearchBlockBytes, 0);
    const std::string block = read_bytes(descriptor, offset, end - offset + kCursorLineBytes);
    const size_t position = block.rfind(kCursorLineStart, block.size() - kCursorLineBytes);
    if (position != std::string::npos) return offset + static_cast<off_t>(position);
  }
}

}  // namespace

std::optional<std::string> parse_cursor(std::string_view text) {
  if (text.size() != kCursorDigitCount || !std::ranges::all_of(text, absl::ascii_isxdigit))
    return std::nullopt;
  return absl::HexStringToBytes({text.data(), text.size()});
}

std::string read_cursor_file(const std::filesystem::path& file) {
  if (!std::filesystem::exists(file)) return "";
  std::string text = read_file(file);
  if (text.starts_with("\xEF\xBB\xBF")) text.erase(0, 3);
  absl::StripAsciiWhitespace(&text);
  if (const std::optional<std::string> cursor = parse_cursor(text)) return *cursor;
  throw std::runtime_error(
      fmt::format("{} holds no cursor: expected {} hexadecimal digits", file.string(), kCursorDigitCount));
}

void write_cursor_file(const std::filesystem::path& file, std::string_view cursor) {
  replace_file(file, format_hex(cursor) + "\n");
}

FeedOutputFile::FeedOutputFile(const std::filesystem::path& file)
    : stream_(std::fopen(file.c_str(), "a+e"), std::fclose) {
  if (!stream_) throw std::system_error(errno, std::generic_category(), "cannot open " + file.string());
  const int descriptor = fileno(stream_.get());
  if (flock(descriptor, LOCK_EX | LOCK_NB) != 0)
    throw std::runtime_error(fmt::format("{} is in use by another process", file.string()));
  const auto file_size = static_cast<off_t>(std::filesystem::file_size(file));
  const std::string start = read_bytes(descriptor, 0, kCursorLineStart.size());
  off_t kept_size = 0;
  bool is_valid = kCursorLineStart.starts_with(start);
  if (is_valid && file_size >= off_t{kCursorLineBytes}) {
    const off_t offset = find_last_cursor_line(descriptor, file_size);
    const std::string line = read_bytes(descriptor, offset, kCursorLineBytes);
    cursor_ =
        parse_cursor(std::string_view(line).substr(kCursorLineStart.size(), kCursorDigitCount)).value_or("");
    is_valid = !cursor_.empty() && line.ends_with("}\n");
    kept_size = offset + off_t{kCursorLineBytes};
  }
  if (!is_valid)
    throw std::runtime_error(fmt::format("{} was not written by `tideline feed`", file.string()));
  std::filesystem::resize_file(file, kept_size);
}

void FeedWriter::write_batch(const client::FeedBatch& batch) {
  for (const client::FeedTransaction& transaction : batch.transactions) {
    writer_.append_text(R"({"stamp":")");
    writer_.append_text(format_hex(transaction.stamp));
    append_time_member(transaction.get_time().time_since_epoch().count());
    writer_.append_text(R"(,")");
    writer_.append_bytes_member("request_id", transaction.request_id);
    if (!transaction.is_primary) writer_.append_text(R"(,"is_primary":false)");
    writer_.append_text(R"(,"changes":[)");
    for (const client::FeedChange& change : transaction.changes) {
      if (&change != transaction.changes.data()) writer_.append_text(",");
      append_change(change);
    }
    writer_.append_text("]");
    writer_.finish_line();
  }
  writer_.append_text(kCursorLineStart);
  writer_.append_text(format_hex(batch.cursor));
  append_time_member(get_token_clock(batch.cursor));
  writer_.finish_line();
  writer_.flush_buffer();
}

void FeedWriter::append_change(const client::FeedChange& change) {
  using enum client::FeedChange::Kind;
  writer_.append_text(R"({")");
  writer_.append_bytes_member("partition", change.partition);
  writer_.append_text(R"(,")");
  writer_.append_bytes_member("item", change.item);
  writer_.append_text(R"(,")");
  if (change.kind == kPutBytes) writer_.append_bytes_member("bytes", change.bytes);
  if (change.kind == kPutInteger) writer_.append_integer_member("integer", change.integer);
  if (change.kind == kAdd) writer_.append_integer_member("amount", change.integer);
  if (change.kind == kDelete) writer_.append_text(R"(is_deleted":true)");
  writer_.append_text(change.is_foreign ? R"(,"is_foreign":true})" : "}");
}

// It also closes the string before it.
void FeedWriter::append_time_member(uint64_t clock) {
  if (std::exchange(second_, clock / kMicrosecondsPerSecond) != clock / kMicrosecondsPerSecond) {
    second_text_ = R"(","time":")" + archive::format_clock(clock);
    second_text_.resize(second_text_.rfind('.') + 1);
  }
  const fmt::format_int digits(kMicrosecondsPerSecond + clock % kMicrosecondsPerSecond);
  writer_.append_text(second_text_);
  writer_.append_text({digits.data() + 1, digits.size() - 1});
  writer_.append_text(R"(Z")");
}

}  // namespace tideline
