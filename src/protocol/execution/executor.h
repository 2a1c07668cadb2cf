// The execution state of one shard's leader during one term.
#pragma once

#include "protocol/execution/evaluator.h"
#include "protocol/execution/scheduler.h"

namespace tideline {

struct Executor {
  // `position` and `header` are those of the term's first epoch.
  Executor(Context& context, ShardStore& store, const Position& position, const EpochHeader& header)
      : context(context),
        store(store),
        shard(position.shard),
        term(position.term),
        first_index(position.index),
        builder(position, header),
        overlay(context, store),
        write_sets(context, overlay, builder),
        scan_loader(context, store, overlay),
        evaluator(context, shard, overlay, write_sets, scan_loader),
        scheduler(context, overlay, evaluator, hot_partitions) {}

  // Orders a transaction here and now. If `is_write`, it stamps evaluation.verdict and installs the effects.
  // Afterwards the verdict holds once evaluation.dependencies is durable.
  Answer commit_evaluation(Evaluation& evaluation, bool is_write, bool stores_outcome,
                           uint64_t touched_shards);
  void finish_read(ReadCompleted& read);
  // Return the work that this leader holds in memory, without and with the pieces that have not run.
  size_t get_executed_bytes() const {
    return unapplied_bytes + builder.get_size() + write_sets.get_memory_bytes();
  }
  size_t get_backlog_bytes() const { return get_executed_bytes() + scheduler.get_piece_bytes(); }

  Context& context;
  ShardStore& store;
  const ShardId shard;
  const Term term;
  const EpochIndex first_index;
  // Replication is slower than the links explain.
  bool is_lagging = false;
  // The log has a standing queue, and the followers do not make up for it.
  bool is_disk_saturated = false;
  size_t unapplied_bytes = 0;

  EpochBuilder builder;
  Overlay overlay;
  WriteSets write_sets;
  ScanLoader scan_loader;
  Evaluator evaluator;
  HotPartitions hot_partitions;
  Scheduler scheduler;
};

}  // namespace tideline
