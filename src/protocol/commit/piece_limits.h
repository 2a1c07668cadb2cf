// The PieceLimits that a worker has received, for its origins.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/time.h"
#include "protocol/messages/status.h"

namespace tideline {

class PieceLimits {
 public:
  void record_limit(const PieceLimit& limit, Time expiry) {
    for (const ShardId shard : limit.shards) entries_[shard] = {limit.refused_share, expiry};
    last_expiry_ = expiry;
  }
  RefusedShare get_refused_share(ShardId shard, Time now) const {
    if (last_expiry_ <= now) return 0;
    const auto entry = entries_.find(shard);
    return entry == entries_.end() || entry->second.expiry <= now ? 0 : entry->second.refused_share;
  }
  // True for `refused_share` of all send ids, evenly spread over consecutive ones.
  static bool is_refused(uint64_t send_id, RefusedShare refused_share) {
    return (send_id * 0x9E37'79B9'7F4A'7C15 >> 32) * kWholeShare >> 32 < refused_share;
  }

 private:
  struct Entry {
    RefusedShare refused_share = 0;
    Time expiry;
  };

  absl::flat_hash_map<ShardId, Entry> entries_;
  Time last_expiry_ = Time::min();
};

}  // namespace tideline
