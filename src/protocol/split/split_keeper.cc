#include "protocol/split/split_keeper.h"

#include "base/check.h"
#include "protocol/split/child_checkpoint.h"

namespace tideline {
namespace {

// A check decodes every open record.
constexpr Duration kDrainCheckInterval = std::chrono::milliseconds(10);

class PartitionUseFinder final : public OpenRecordVisitor {
 public:
  explicit PartitionUseFinder(const PartitionSet& partitions) : partitions_(partitions) {}

  void visit_record(RecordId /*id*/, const PrepareRecord& record) override {
    if (!is_planted(PlantedBug::split_with_open_prepare)) examine_effects(record.effects);
  }
  void visit_record(RecordId /*id*/, const WritesRecord& record) override {
    if (!is_planted(PlantedBug::split_with_open_writes)) examine_effects(record.effects);
  }
  // It has no rows, and stays with the parent.
  void visit_record(RecordId /*id*/, const CommitRecord& /*record*/) override {}

  bool has_found_use() const { return has_found_use_; }

 private:
  void examine_effects(const EffectList& effects) {
    TIDELINE_CHECK(visit_effects(effects, [&](const Effect& effect, uint64_t partition_hash) {
      has_found_use_ = has_found_use_ || partitions_.contains(effect.partition, partition_hash);
    }));
  }

  const PartitionSet& partitions_;
  bool has_found_use_ = false;
};

}  // namespace

void SplitKeeper::resume_from_state(const LogState& state) {
  ownership_ = state.get_ownership();
  if (!ownership_.splits.empty() && !is_planted(PlantedBug::forget_split_as_new_leader))
    executor_.restrict_partitions(ownership_.compute_partitions(), get_last_child());
}

void SplitKeeper::append_record(const auto& record) {
  builder_.append_record(record);
  TIDELINE_CHECK(ownership_.apply_record(record));
}

void SplitKeeper::take_next_step() {
  if (is_pending()) {
    // Two sites then have the child's store.
    const bool has_durable_child = get_last_child() < context_.topology.shards.size() &&
                                   context_.tracker.get_durable_end(get_last_child()).term > kChildStart.term;
    // Replicas act on a change of the pending split at the end of its epoch.
    const bool is_split_applied =
        replica_.applier.get_state().get_ownership().get_last_child() == get_last_child();
    if (!is_split_applied || !(has_durable_child || is_planted(PlantedBug::finish_split_at_once))) return;
    // The rows end at the clock of this epoch, at which no snapshot has been read yet.
    builder_.create_stamp(0);
    return append_record(SplitDoneRecord());
  }
  if (!fence_) return raise_fence();
  // With outdated incarnations, the child's first election would need all three copies.
  if (!quorum_.is_membership_current() || !is_drained(*fence_)) return;
  Membership membership = replica_.get_membership();
  TIDELINE_CHECK(!membership.is_joint());
  // The child has had no leader, and has its own placement.
  membership.leader = {};
  membership.placement_version = 0;
  append_record(SplitRecord{fence_->child, std::move(fence_->partitions), builder_.create_stamp(0).clock,
                            term_id_, std::move(membership)});
  replica_.report_event(fmt::format("split off shard {}", get_last_child()));
  fence_.reset();
}

void SplitKeeper::raise_fence() {
  const SplitTree& tree = context_.topology.splits;
  const ShardId child = tree.list_children(replica_.shard)[ownership_.splits.size()];
  const Fence& fence =
      fence_.emplace(Fence{child, tree.compute_inherited_partitions(child), builder_.take_position().index});
  PartitionSet remainder = ownership_.compute_partitions();
  remainder.remove_part(fence.partitions);
  if (!is_planted(PlantedBug::serve_after_split)) executor_.restrict_partitions(std::move(remainder), child);
}

bool SplitKeeper::is_drained(const Fence& fence) {
  if (replica_.applier.get_applied_index() < fence.index || context_.clock.now < next_drain_check_)
    return false;
  next_drain_check_ = context_.clock.now + kDrainCheckInterval;
  PartitionUseFinder finder(fence.partitions);
  TIDELINE_CHECK(replica_.applier.get_state().visit_open_records(finder));
  return !finder.has_found_use();
}

}  // namespace tideline
