#include "cli/export_writer.h"

namespace tideline {

ExportWriter::ExportWriter(std::FILE* output, std::string_view partition_prefix)
    : writer_(output, "the export is incomplete: its output failed") {
  writer_.append_text(R"({"format":"tideline-export","version":1,")");
  writer_.append_bytes_member("partition_prefix", partition_prefix);
  writer_.finish_line();
}

void ExportWriter::write_row(const client::RowView& row) {
  writer_.append_text(R"({")");
  writer_.append_bytes_member("partition", row.partition);
  writer_.append_text(R"(,")");
  writer_.append_bytes_member("item", row.item);
  writer_.append_text(R"(,")");
  if (row.kind == client::Value::Kind::kInteger) {
    writer_.append_integer_member("integer", row.integer);
  } else {
    writer_.append_bytes_member("bytes", row.bytes);
  }
  if (row.is_history) writer_.append_text(R"(,"history":true)");
  writer_.finish_line();
  ++row_count_;
}

void ExportWriter::finish_export() {
  writer_.append_text(fmt::format("{{\"row_count\":{}}}\n", row_count_));
  writer_.flush_buffer();
}

}  // namespace tideline
