// The change feed of confirmed transactions. See Client::read_feed and docs/applications/feed.md.
#pragma once

#include <chrono>
#include <cstdint>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>

namespace tideline::client {

struct FeedOptions {
  // The feed starts after this FeedBatch::cursor, Snapshot::get_token() or Result::token. Empty means after
  // everything that was confirmed before the call or, with from_oldest, at the oldest instant of the archive.
  std::string cursor;
  bool from_oldest = false;
  // The feed ends at this cursor. Empty means never or, with until_present, once it has everything that was
  // confirmed before the call.
  std::string end_cursor;
  bool until_present = false;
  // Transactions arrive sooner, but not in stamp order, and those after the last cursor may arrive again.
  bool unordered = false;
  // Selects the transactions that write a partition with this prefix that belongs to consumer
  // `consumer_index`.
  std::string partition_prefix;
  uint32_t consumer_index = 0;
  uint32_t consumer_count = 1;
};

// One write. The field that `kind` does not select is zero or empty.
struct FeedChange {
  // kAdd adds `integer` to the key's value, or to 0 if it is absent.
  enum class Kind : uint8_t { kDelete, kPutBytes, kPutInteger, kAdd };

  std::string_view partition;
  std::string_view item;
  Kind kind = Kind::kDelete;
  int64_t integer = 0;
  std::string_view bytes;
  // FeedOptions does not select the partition.
  bool is_foreign = false;
};

struct FeedTransaction {
  // Identifies the transaction. Compared as bytes, stamps give a serial order.
  std::string_view stamp;
  std::string_view request_id;
  // Ordered by partition and item.
  std::span<const FeedChange> changes;
  // True for exactly one of the consumers that get this transaction.
  bool is_primary = false;

  // Returns the time of `stamp`.
  std::chrono::sys_time<std::chrono::microseconds> get_time() const;
};

struct FeedBatch {
  // It may be empty.
  std::span<const FeedTransaction> transactions;
  // Every selected transaction up to this cursor has been delivered.
  std::string_view cursor;
};

class FeedError : public std::runtime_error {
 public:
  enum class Kind : uint8_t {
    // No archiver has served the feed in time. A later call may succeed.
    kUnavailable,
    // The archive lacks transactions after the cursor.
    kOutOfRange,
    // The options or the certificate are not valid.
    kRefused,
  };

  FeedError(Kind kind, const std::string& message) : std::runtime_error(message), kind_(kind) {}

  Kind get_kind() const { return kind_; }

 private:
  Kind kind_;
};

}  // namespace tideline::client
