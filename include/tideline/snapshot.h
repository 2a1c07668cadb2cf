// Passes over one consistent snapshot of the whole cluster. See Client::pin_snapshot.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>

#include "tideline/result.h"

namespace tideline::client {

__extension__ using Int128 = __int128;

// Selects the rows whose partition starts with `partition_prefix` and, if `item` is set, whose item equals
// it.
struct RowFilter {
  std::string_view partition_prefix;
  std::optional<std::string_view> item;
};

// A row that does not own its bytes. The field that `kind` does not select is zero or empty.
struct RowView {
  std::string_view partition;
  std::string_view item;
  Value::Kind kind = Value::Kind::kAbsent;
  int64_t integer = 0;
  std::string_view bytes;
  // The row is known to be stamped history, which a retention may expire.
  bool is_history = false;
};

struct ItemSum {
  Int128 total = 0;
  uint64_t integer_count = 0;
  // The selected values that are bytes, which `total` omits.
  uint64_t bytes_count = 0;

  // Returns `total` in decimal.
  std::string format_total() const;
};

// A snapshot could not be pinned, or a pass over it is incomplete.
class SnapshotError : public std::runtime_error {
 public:
  explicit SnapshotError(Result result)
      : std::runtime_error(result.to_string()), result_(std::make_shared<Result>(std::move(result))) {}

  // The result of the request that failed.
  const Result& get_result() const { return *result_; }

 private:
  std::shared_ptr<const Result> result_;
};

struct SnapshotPin;

// The cluster keeps the snapshot while a copy of this object exists, and for 15 s longer. The methods are
// thread-safe. They block, and throw SnapshotError if a page fails, so a pass that returns is complete.
class Snapshot {
 public:
  explicit Snapshot(std::shared_ptr<const SnapshotPin> pin) : pin_(std::move(pin)) {}

  // For RequestOptions::token.
  const std::string& get_token() const;

  // These call `visit` on this thread, with an argument that is valid only during the call. The rows of a
  // partition are consecutive and ascending. Partitions are not sorted, but equal data in one cluster has the
  // same order.
  void visit_rows(const RowFilter& filter, const std::function<void(const RowView&)>& visit) const;
  // Visits each partition that has a selected row once.
  void visit_partitions(const RowFilter& filter, const std::function<void(std::string_view)>& visit) const;
  // Returns the exact sum of `item` over all partitions that start with `partition_prefix`.
  ItemSum sum_item(std::string_view item, std::string_view partition_prefix = {}) const;

 private:
  std::shared_ptr<const SnapshotPin> pin_;
};

}  // namespace tideline::client
