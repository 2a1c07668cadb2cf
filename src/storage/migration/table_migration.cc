#include "storage/migration/table_migration.h"

#include "storage/migration/conversions.h"
#include "storage/migration/unconvertible_data.h"
#include "storage/table/table_writer.h"

namespace tideline {
namespace {

// Holds the converted rows of one table, whose order may have changed.
class RowSorter {
 public:
  void add_row(std::string_view key, std::string_view value) {
    rows_.push_back({bytes_.size(), static_cast<uint32_t>(key.size()), static_cast<uint32_t>(value.size())});
    bytes_.append(key).append(value);
  }

  // Writes each key once.
  void write_rows(RunWriter& writer) {
    const auto get_key = [this](const Row& row) {
      return std::string_view(&bytes_[row.offset], row.key_size);
    };
    if (!std::ranges::is_sorted(rows_, {}, get_key)) std::ranges::stable_sort(rows_, {}, get_key);
    std::string_view previous_key;
    for (const Row& row : rows_) {
      const std::string_view key = get_key(row);
      if (key != std::exchange(previous_key, key)) writer.add_row(key, {key.end(), row.value_size});
    }
  }

 private:
  // The value follows the key in bytes_.
  struct Row {
    size_t offset;
    uint32_t key_size;
    uint32_t value_size;
  };

  std::string bytes_;
  std::vector<Row> rows_;
};

}  // namespace

bool needs_rewrite(const legacy::TableInfo& table, Tree tree) {
  return tree == kRequestTree || !table.has_stored_id || table.is_mixed;
}

TableInfo convert_table_info(const legacy::TableInfo& table) {
  return {.file_id = table.file_id,
          .size = table.size,
          .checksum = table.checksum,
          .filter_size = table.filter_size,
          .first_key = table.first_key,
          .last_key = table.last_key,
          .table_id = table.table_id,
          .stamp_clocks = {table.min_stamp_clock, table.max_stamp_clock}};
}

TablesByFamily rewrite_table(StoreContext& context, const Path& directory, const legacy::TableInfo& table,
                             Tree tree) {
  const Path path = get_table_path(directory, table.file_id);
  std::array<std::unique_ptr<RunWriter>, kFamilyCount> writers;
  for (const Family family : kFamilies)
    writers[family] = std::make_unique<RunWriter>(context, directory, RunWriteOptions{family});
  RowSorter requests;
  const auto add_request = [&](std::string_view key, std::string_view value) {
    requests.add_row(key, value);
  };
  legacy::read_table_rows(context.file_system, path, table,
                          [&](std::string_view key, std::string_view value) {
                            if (tree == kItemTree) {
                              writers[get_family(tree, key)]->add_row(key, value);
                            } else if (!convert_request_row(key, value, add_request)) {
                              throw_unconvertible_data("a row of " + path.string());
                            }
                          });
  requests.write_rows(*writers[kRequestFamily]);
  TablesByFamily outputs;
  for (const Family family : kFamilies) outputs[family] = writers[family]->finish_run();
  return outputs;
}

}  // namespace tideline
