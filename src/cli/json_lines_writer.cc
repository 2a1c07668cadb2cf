#include "cli/json_lines_writer.h"

#include <absl/strings/escaping.h>
#include <google/protobuf/stubs/common.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <system_error>

namespace tideline {
namespace {

constexpr size_t kFlushBytes = size_t{256} << 10;

bool is_plain_ascii(std::string_view bytes) {
  return std::ranges::all_of(
      bytes, [](uint8_t byte) { return byte >= ' ' && byte <= '~' && byte != '"' && byte != '\\'; });
}

}  // namespace

void JsonLinesWriter::append_bytes_member(std::string_view name, std::string_view bytes) {
  append_text(name);
  // The JSON library costs several times as much as the rest of a row, so it gets only what needs escapes.
  if (is_plain_ascii(bytes)) {
    append_text(R"(":")");
    append_text(bytes);
    append_text(R"(")");
  } else if (google::protobuf::internal::IsStructurallyValidUTF8(bytes.data(),
                                                                 static_cast<int>(bytes.size()))) {
    append_text(R"(":)");
    append_text(nlohmann::json(bytes).dump());
  } else {
    append_text(R"(_base64":")");
    append_text(absl::Base64Escape({bytes.data(), bytes.size()}));
    append_text(R"(")");
  }
}

void JsonLinesWriter::append_integer_member(std::string_view name, int64_t integer) {
  const fmt::format_int digits(integer);
  append_text(name);
  append_text(R"(":")");
  append_text({digits.data(), digits.size()});
  append_text(R"(")");
}

void JsonLinesWriter::finish_line() {
  append_text("}\n");
  if (buffer_.size() >= kFlushBytes) flush_buffer();
}

void JsonLinesWriter::flush_buffer() {
  if (std::fwrite(buffer_.data(), 1, buffer_.size(), output_) != buffer_.size() || std::fflush(output_) != 0)
    throw std::system_error(errno, std::generic_category(), failure_message_);
  buffer_.clear();
}

}  // namespace tideline
