#include "checker/order_inference.h"

#include <fmt/format.h>

#include "checker/observations.h"

namespace tideline::checker {
namespace {

class OrderInference {
 public:
  OrderInference(PartitionHistory& partition, uint32_t partition_index, std::vector<Dependency>& dependencies)
      : partition_(partition), partition_index_(partition_index), dependencies_(dependencies) {}

  bool has_cycle() const { return has_cycle_; }

  void apply_observation(const KeyHistory& key, const Observation& observation) {
    const int reader = observation.reader;
    const StepSet writers = key.writers & ~make_step_set(reader);
    if (!observation.value) return apply_existence(writers & ~key.deleters, reader);

    StepSet visible = 0;
    visit_steps(get_tags(*observation.value) & ~observation.own_tags,
                [&](int tag) { visible |= make_step_set(key.writer_by_tag[tag]); });
    visible &= writers;
    apply_list_order(key, observation.value->bytes);
    visit_steps(visible, [&](int writer) { add_order(writer, reader, DependencyKind::kWriteRead); });

    const StepSet hidden = writers & ~visible;
    StepSet bases = visible & key.overwriters;
    if (bases == 0) {
      bases = find_possible_deleters(key.deleters & hidden, hidden, reader);
      if (bases == 0) {
        visit_steps(hidden, [&](int writer) { add_order(reader, writer, DependencyKind::kReadWrite); });
      }
      const bool may_be_initial = (hidden & partition_.predecessors[reader]) == 0;
      if (may_be_initial || !std::has_single_bit(bases)) return;
    }
    apply_base(std::countr_zero(bases), visible, hidden, reader);
  }

 private:
  bool is_ordered_before(int earlier, int later) const {
    return contains_step(partition_.predecessors[later], earlier);
  }

  void apply_existence(StepSet creators, int reader) {
    visit_steps(creators, [&](int creator) {
      if (is_ordered_before(reader, creator)) creators &= ~make_step_set(creator);
    });
    if (std::has_single_bit(creators))
      add_order(std::countr_zero(creators), reader, DependencyKind::kWriteRead);
  }

  void apply_list_order(const KeyHistory& key, std::string_view list) {
    for (size_t index = 1; index < list.size(); ++index) {
      const int earlier = key.writer_by_tag[kTagCharacters.find(list[index - 1])];
      const int later = key.writer_by_tag[kTagCharacters.find(list[index])];
      if (earlier != later) add_order(earlier, later, DependencyKind::kWriteWrite);
    }
  }

  // A delete is not the base if it follows the reader, or a hidden write lies between the two.
  StepSet find_possible_deleters(StepSet deleters, StepSet hidden, int reader) const {
    visit_steps(hidden & partition_.predecessors[reader],
                [&](int writer) { deleters &= ~partition_.predecessors[writer]; });
    visit_steps(deleters, [&](int deleter) {
      if (is_ordered_before(reader, deleter)) deleters &= ~make_step_set(deleter);
    });
    return deleters;
  }

  void apply_base(int base, StepSet visible, StepSet hidden, int reader) {
    const StepSet others = ~make_step_set(base);
    add_order(base, reader, DependencyKind::kWriteRead);
    visit_steps(visible & others, [&](int writer) { add_order(base, writer, DependencyKind::kWriteWrite); });
    visit_steps(hidden & others, [&](int writer) {
      if (is_ordered_before(base, writer)) {
        add_order(reader, writer, DependencyKind::kReadWrite);
      } else if (is_ordered_before(writer, reader)) {
        add_order(writer, base, DependencyKind::kWriteWrite);
      }
    });
  }

  void add_order(int earlier, int later, DependencyKind kind) {
    if (has_cycle_ || is_ordered_before(earlier, later)) return;
    dependencies_.push_back({partition_.steps[earlier].execution_index,
                             partition_.steps[later].execution_index, kind, partition_index_});
    has_cycle_ = is_ordered_before(later, earlier);
    const StepSet added = partition_.predecessors[earlier] | make_step_set(earlier);
    for (int step = 0; step < partition_.get_step_count(); ++step) {
      if (step == later || is_ordered_before(later, step)) partition_.predecessors[step] |= added;
    }
  }

  PartitionHistory& partition_;
  uint32_t partition_index_;
  std::vector<Dependency>& dependencies_;
  bool has_cycle_ = false;
};

bool check_tags_are_committed(const PartitionHistory& partition, const KeyHistories& keys, Report& report) {
  for (const auto& [item, key] : keys) {
    for (const Observation& observation : key.observations) {
      const TagSet unknown_tags = get_tags(observation.value.value_or(Value{})) & ~key.committed_tags;
      if (unknown_tags == 0) continue;
      const int tag = std::countr_zero(unknown_tags);
      report.add_uncommitted_read(partition.steps[observation.reader].execution.request, partition.name, item,
                                  tag);
      return false;
    }
  }
  return true;
}

}  // namespace

bool infer_order(PartitionHistory& partition, uint32_t partition_index, std::vector<Dependency>& dependencies,
                 Report& report) {
  const KeyHistories keys = collect_observations(partition);
  if (!check_tags_are_committed(partition, keys, report)) return false;
  OrderInference inference(partition, partition_index, dependencies);
  size_t previous_count = 0;
  do {
    previous_count = dependencies.size();
    for (const auto& [item, key] : keys) {
      for (const Observation& observation : key.observations) inference.apply_observation(key, observation);
    }
  } while (dependencies.size() > previous_count);
  return !inference.has_cycle();
}

}  // namespace tideline::checker
