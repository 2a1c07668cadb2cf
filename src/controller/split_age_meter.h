// Measures how long a node has seen no split, which a new controller cannot know by itself.
#pragma once

#include <cstdint>

#include "base/time.h"
#include "model/topology.h"

namespace tideline {

class SplitAgeMeter {
 public:
  // Returns the value of LoadReport::split_age_seconds.
  uint32_t measure_age_seconds(const Topology& topology, Time now) {
    if (topology.shards.size() != shard_count_) change_time_ = now;
    shard_count_ = topology.shards.size();
    return topology.cluster_version >= kVersion6
               ? static_cast<uint32_t>((now - change_time_) / std::chrono::seconds(1))
               : 0;
  }

 private:
  size_t shard_count_ = 0;
  Time change_time_;
};

}  // namespace tideline
