// The files in which `tideline feed` keeps its position, and the lines that it prints.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "cli/json_lines_writer.h"
#include "tideline/feed.h"

namespace tideline {

// Returns none unless `text` is a cursor in hexadecimal.
std::optional<std::string> parse_cursor(std::string_view text);
// Returns an empty string if `file` does not exist.
std::string read_cursor_file(const std::filesystem::path& file);
void write_cursor_file(const std::filesystem::path& file, std::string_view cursor);

// A file of feed lines that is continued after its last cursor line.
class FeedOutputFile {
 public:
  // Creates and locks `file`, and removes what follows that line. Refuses a file with other content.
  explicit FeedOutputFile(const std::filesystem::path& file);

  std::FILE* get_stream() const { return stream_.get(); }
  // Empty for a new file.
  const std::string& get_cursor() const { return cursor_; }

 private:
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> stream_;
  std::string cursor_;
};

class FeedWriter {
 public:
  explicit FeedWriter(std::FILE* output) : writer_(output, "cannot write the feed") {}

  // Writes a line for each transaction and one for the cursor, and flushes them.
  void write_batch(const client::FeedBatch& batch);

 private:
  void append_change(const client::FeedChange& change);
  void append_time_member(uint64_t clock);

  JsonLinesWriter writer_;
  // The text of the last time up to its decimal point, which is costly to format.
  uint64_t second_ = UINT64_MAX;
  std::string second_text_;
};

}  // namespace tideline
