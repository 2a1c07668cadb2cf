#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "ports/shard_store.h"

namespace tideline::sim {

// The rows of one shard, in memory. Keys come from encode_row_key, and values are encoded Values.
class Rows {
 public:
  static std::string encode_row_key(const RowKey& key);

  // Returns the encoding of an absent Value if there is no such row.
  std::string read_row(const std::string& key) const;
  // The encoding of an absent Value deletes the row.
  void write_row(const std::string& key, const std::string& value);
  bool has_row(const std::string& key) const { return rows_.contains(key); }
  // Returns concatenated encoded Entries.
  std::string scan_rows(const ScanRequest& request) const;
  // Returns the items of `partition`.
  Rows copy_partition(std::string_view partition) const;
  // Stops after `max_visit_count` rows, matching or not.
  Page read_page(const PageRequest& request, size_t max_visit_count) const;
  uint64_t get_digest() const { return digest_; }
  // Calls `visit` with each row and its encoded value. It must not change the rows.
  void visit_rows(absl::FunctionRef<void(const RowKey&, std::string_view value)> visit) const;

  std::string encode_rows() const;
  static Rows decode_rows(std::string_view bytes);

 private:
  std::map<std::string, std::string> rows_;
  // The sum of the rows' hashes.
  uint64_t digest_ = 0;
};

}  // namespace tideline::sim
