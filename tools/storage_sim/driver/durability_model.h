// What one node's storage has promised to keep. It outlives the node's processes, and checks each recovery.
#pragma once

#include "storage_sim/driver/cluster_state.h"
#include "storage_sim/model/damage_list.h"
#include "storage_sim/model/log_model.h"

namespace tideline::storage_sim {

class DurabilityModel {
 public:
  DurabilityModel(ClusterState& cluster, NodeId node) : cluster_(cluster), node_(node) {}

  void add_batch(LogSequence sequence, LogModel::Batch batch);
  void mark_synced(LogSequence sequence) { synced_sequence_ = std::max(synced_sequence_, sequence); }
  void mark_checkpoint_durable(ShardId shard, EpochIndex index) { checkpoint_indexes_[shard] = index; }
  // Returns a new node record and its number.
  std::pair<std::string, uint64_t> make_record();
  void mark_record_saved(uint64_t number) { saved_record_number_ = number; }
  void forget_all_data();
  // Damage has lost batches that may have replaced the shard's epochs up to this index.
  EpochIndex get_unreliable_index(ShardId shard) { return unreliable_indexes_[shard]; }

  // Fails the run unless the storage has recovered everything that was promised and nothing that was never
  // written. It may instead report a loss that `damage` explains. Then adopts the recovered state.
  void check_recovery(const NodeStorage& storage, const std::vector<StoredReplica>& replicas,
                      const DamageList& damage);

 private:
  void check_record(const std::optional<std::string>& record, bool has_damage);
  void check_sequence(LogSequence sequence, bool has_damage);
  std::string get_name(const StoredReplica& replica) const;
  // What a replica recovers must have been written, whatever it has lost.
  void check_consistency(const StoredReplica& replica) const;
  void accept_loss(const StoredReplica& replica, bool has_lost_batches);
  void check_completeness(const StoredReplica& replica);

  ClusterState& cluster_;
  const NodeId node_;
  LogModel log_;
  LogSequence synced_sequence_ = 0;
  std::map<ShardId, EpochIndex> checkpoint_indexes_;
  std::map<ShardId, EpochIndex> unreliable_indexes_;
  // The last batch before each shard's last loss was recorded.
  std::map<ShardId, LogSequence> mark_sequences_;
  uint64_t last_record_number_ = 0;
  // 0 if the node need not have a record.
  uint64_t saved_record_number_ = 0;
};

}  // namespace tideline::storage_sim
