#include "cli/export_writer.h"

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

ExportWriter::ExportWriter(std::FILE* output, std::string_view partition_prefix) : output_(output) {
  append_text(R"({"format":"tideline-export","version":1,")");
  append_member("partition_prefix", partition_prefix);
  append_text("}\n");
}

void ExportWriter::write_row(const client::RowView& row) {
  append_text(R"({")");
  append_member("partition", row.partition);
  append_text(R"(,")");
  append_member("item", row.item);
  if (row.kind == client::Value::Kind::kInteger) {
    // Many JSON parsers round a number to 53 bits, so the integer is a string.
    const fmt::format_int digits(row.integer);
    append_text(R"(,"integer":")");
    append_text({digits.data(), digits.size()});
    append_text("\"}\n");
  } else {
    append_text(R"(,")");
    append_member("bytes", row.bytes);
    append_text("}\n");
  }
  ++row_count_;
  if (buffer_.size() >= kFlushBytes) flush_buffer();
}

void ExportWriter::finish_export() {
  append_text(fmt::format("{{\"row_count\":{}}}\n", row_count_));
  flush_buffer();
}

void ExportWriter::append_member(std::string_view name, std::string_view bytes) {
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

void ExportWriter::flush_buffer() {
  if (std::fwrite(buffer_.data(), 1, buffer_.size(), output_) != buffer_.size() || std::fflush(output_) != 0)
    throw std::system_error(errno, std::generic_category(), "the export is incomplete: its output failed");
  buffer_.clear();
}

}  // namespace tideline
