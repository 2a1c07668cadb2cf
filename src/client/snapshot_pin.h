// A pinned snapshot, whose lease is renewed while the object exists.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "client/dispatcher.h"

namespace tideline::client {

// Throws SnapshotError for a page that is malformed.
[[noreturn]] void throw_malformed_page();

// It is immutable, and so thread-safe.
struct SnapshotPin {
  // `result` is that of a fresh read without operations. Throws SnapshotError if it is not a snapshot.
  static std::shared_ptr<const SnapshotPin> hold_pin(Dispatcher& dispatcher, const Result& result,
                                                     std::optional<std::chrono::milliseconds> timeout);

  // `page_query` is a serialized v1::PageQuery. An empty one only renews the lease.
  void submit_read(std::string_view page_query, Callbacks callbacks) const;

  Dispatcher& dispatcher;
  std::string token;
  uint32_t shard_count = 0;
  std::optional<std::chrono::milliseconds> timeout;
};

}  // namespace tideline::client
