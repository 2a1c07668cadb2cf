// The model of one node's log: the batches that its workers have submitted.
#pragma once

#include <map>
#include <variant>

#include "ports/log.h"

namespace tideline::storage_sim {

class LogModel {
 public:
  struct Record {
    ShardId shard = 0;
    std::variant<Epoch, VoteState> content;
  };
  using Batch = std::vector<Record>;

  LogSequence get_last_sequence() const { return batches_.empty() ? 0 : batches_.rbegin()->first; }
  void add_batch(LogSequence sequence, Batch batch) { batches_[sequence] = std::move(batch); }
  void drop_batches_after(LogSequence sequence) {
    batches_.erase(batches_.upper_bound(sequence), batches_.end());
  }

  // Makes `log` the shard's state at the last batch.
  void reset_shard(ShardId shard, const RecoveredLog& log) {
    for (auto& [sequence, batch] : batches_) {
      std::erase_if(batch, [&](const Record& record) { return record.shard == shard; });
    }
    Batch& batch = batches_[get_last_sequence()];
    batch.push_back({shard, log.vote_state});
    for (const Epoch& epoch : log.epochs) batch.push_back({shard, epoch});
  }

  // Returns what a recovery must return if the store has a checkpoint at `checkpoint_index`.
  RecoveredLog replay_shard(ShardId shard, EpochIndex checkpoint_index) const {
    RecoveredLog log;
    for (const auto& [sequence, batch] : batches_) {
      for (const Record& record : batch) {
        if (record.shard != shard) continue;
        const auto* epoch = std::get_if<Epoch>(&record.content);
        if (epoch == nullptr) {
          log.vote_state = std::get<VoteState>(record.content);
          continue;
        }
        while (!log.epochs.empty() && log.epochs.back().index + 1 != epoch->index) log.epochs.pop_back();
        if (epoch->index > checkpoint_index) log.epochs.push_back(*epoch);
      }
    }
    return log;
  }

 private:
  std::map<LogSequence, Batch> batches_;
};

}  // namespace tideline::storage_sim
