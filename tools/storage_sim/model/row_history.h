// The model of one shard's rows: every value that each key has had, with the index of the epoch that wrote
// it.
#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "storage_sim/model/expiry_history.h"

namespace tideline::storage_sim {

// The epochs that a replica had applied when a read started and when it completed. The read may reflect any
// of the writes between them.
struct IndexRange {
  EpochIndex first = 0;
  EpochIndex last = 0;
};

class RowHistory {
 public:
  explicit RowHistory(const ExpiryHistory& expiry) : expiry_(expiry) {}

  // `index` never decreases, and the bytes of `value` outlive the history. Returns `key` with bytes that the
  // history owns.
  RowKey add_write(EpochIndex index, const RowKey& key, const Value& value);
  // Must follow each change of the horizons. Returns the number of rows that have expired data.
  size_t apply_horizons(EpochIndex index);

  // Every key that has been written.
  const std::vector<RowKey>& get_keys() const { return keys_; }
  std::vector<std::string_view> list_partitions() const;
  // Returns up to `max_count` consecutive items of the partition of `key`, from its item on.
  std::vector<std::string_view> list_items(const RowKey& key, size_t max_count) const;
  // Equal rows have equal hashes, whichever writes and expiries led to them.
  uint64_t get_rows_hash() const { return rows_hash_; }

  bool is_valid_read(const RowKey& key, const Value& value, IndexRange range) const;
  // Returns the reason why `bytes` is not a valid result, or an empty string. Sets `is_limited` if a limit of
  // `request` ended the scan.
  std::string find_scan_error(const ScanRequest& request, std::string_view bytes, IndexRange range,
                              bool& is_limited) const;

 private:
  using Versions = std::vector<std::pair<EpochIndex, Value>>;
  using Items = std::map<std::string, Versions, std::less<>>;
  using Partitions = std::map<std::string, Items, std::less<>>;

  bool has_value(const RowKey& key, const Versions& versions, const Value& value, IndexRange range) const;
  const Items& get_items(RowKind kind, std::string_view partition) const;

  const ExpiryHistory& expiry_;
  // Indexed by whether the rows are requests.
  std::array<Partitions, 2> key_spaces_;
  std::vector<RowKey> keys_;
  uint64_t rows_hash_ = 0;
};

// Returns a short, printable description of arbitrary bytes.
std::string describe_bytes(std::string_view bytes);

}  // namespace tideline::storage_sim
