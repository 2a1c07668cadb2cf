// Buffers the JSON Lines of `export` and `feed`, which encode keys and values alike.
#pragma once

#include <fmt/format.h>

#include <cstdio>
#include <string>
#include <string_view>

namespace tideline {

class JsonLinesWriter {
 public:
  // If `output` fails, the methods throw std::system_error with `failure_message`.
  JsonLinesWriter(std::FILE* output, std::string failure_message)
      : output_(output), failure_message_(std::move(failure_message)) {}

  void append_text(std::string_view text) { buffer_.append(text); }
  // These append a member without its opening quote. It is `name`_base64 unless `bytes` is UTF-8.
  void append_bytes_member(std::string_view name, std::string_view bytes);
  // Many JSON parsers round a number to 53 bits, so the value is a string.
  void append_integer_member(std::string_view name, int64_t integer);
  // Appends the end of an object and of its line.
  void finish_line();
  void flush_buffer();

 private:
  std::FILE* const output_;
  const std::string failure_message_;
  fmt::memory_buffer buffer_;
};

}  // namespace tideline
