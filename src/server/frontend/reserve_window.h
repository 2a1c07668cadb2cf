// Admits sends while the window of a front-end thread is full. The sends to one slow shard can fill that
// window, because they stay in it longest. The reserve is divided by shard, so the other shards keep a part
// of it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/records/attempt.h"
#include "server/server_limits.h"

namespace tideline {

class ReserveWindow {
 public:
  // The reserve is an eighth of `window_limit`.
  explicit ReserveWindow(InFlightLimit window_limit)
      : limit_bytes_(window_limit.bytes / 8), min_send_bytes_(window_limit.bytes / window_limit.send_count) {}

  // Returns true if a send with `byte_count` of requests and results that touches `shards` may be added. They
  // are ascending and distinct.
  bool has_capacity(const ShardList& shards, size_t byte_count) const;
  void add_send(uint32_t slot, ShardList shards, size_t byte_count);
  void remove_send(uint32_t slot);

 private:
  struct Send {
    ShardList shards;
    size_t byte_count = 0;
  };

  const size_t limit_bytes_;
  // It makes the limit on bytes bound the count of sends too.
  const size_t min_send_bytes_;
  size_t used_bytes_ = 0;
  absl::flat_hash_map<uint32_t, Send> sends_;
  // The bytes of the sends that touch each shard, and of those that touch exactly each set of shards.
  absl::flat_hash_map<ShardId, size_t> bytes_by_shard_;
  absl::flat_hash_map<ShardList, size_t> bytes_by_shard_set_;
};

}  // namespace tideline
