// What each node sends to the controller, about once a second.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/codec.h"
#include "model/ids.h"

namespace tideline {

struct ReplicaLoad {
  ShardId shard = 0;
  Term term = 0;
  bool is_leader = false;
  // It has the shard's data, and is not an incoming or outgoing copy.
  bool is_complete = false;
  // A moving average of the log bytes per second that it applies.
  uint64_t log_rate = 0;
  uint64_t stored_bytes = 0;
  EpochIndex applied_index = 0;

  // The other fields are a leader's, and describe its latest membership.
  // It may be joint.
  bool is_membership_durable = false;
  // See Topology::Shard::placement_version.
  uint64_t placement_version = 0;
  // A fourth copy is not a voter: it catches up, or is about to be released.
  std::vector<NodeId> copies;
  // Also the arbiters.
  std::vector<NodeId> voters;
  // Of the snapshot for an incoming copy.
  uint64_t sent_bytes = 0;

  // True if `node` is one of the three copies that own a voter's slot.
  bool has_established_copy(NodeId node) const {
    return std::ranges::find(copies, node) - copies.begin() <
           std::min<ptrdiff_t>(std::ssize(copies), kReplicaCount);
  }

  TIDELINE_FIELDS(shard, term, is_leader, is_complete, log_rate, stored_bytes, applied_index,
                  is_membership_durable, placement_version, copies, voters, sent_bytes)
};

struct LoadReport {
  // The workers had at least this version when they described their replicas.
  uint64_t topology_version = 0;
  uint32_t worker_count = 1;
  // The free space above the reserve at which the node's shards refuse new data.
  uint64_t spare_disk_bytes = 0;
  // One of its complete replicas is impaired.
  bool is_impaired = false;
  // It has refused sends since its last report, or one of its shards lags.
  bool is_overloaded = false;
  // Indexed by SiteId. 0 where it has no link.
  std::vector<uint32_t> round_trips_ms;
  std::vector<ReplicaLoad> replicas;
  // The shards of which one partition has most of the writes. Requires kVersion6.
  std::vector<ShardId> dominated_shards;
  // WakeDelayMeter::get_average, or 0 if it is not measured or the node itself uses most of its cores.
  // Requires kVersion6.
  uint32_t wake_delay_us = 0;
  // No shard of `topology_version` was split for at least this long. Requires kVersion6.
  uint32_t split_age_seconds = 0;

  // A report is the end of its message.
  void visit_fields(auto& visit) {
    visit(topology_version, worker_count, spare_disk_bytes, is_impaired, is_overloaded, round_trips_ms,
          replicas);
    if (visit.has_trailing_field(!dominated_shards.empty() || wake_delay_us > 0 || split_age_seconds > 0))
      visit(dominated_shards, wake_delay_us, split_age_seconds);
  }
};

}  // namespace tideline
