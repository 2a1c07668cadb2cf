#include "checker/partition_pool.h"

#include <fmt/core.h>

#include <algorithm>

#include "checker/conventions.h"

namespace tideline::checker {
namespace {

constexpr std::array kKindNames = {"list", "wallet", "overflow", "register", "table", "ledger"};

}  // namespace

PartitionPool::PartitionPool(const Topology& topology, std::string_view run_name, Random& random)
    : random_(random), run_name_(run_name) {
  for (const Topology::Route& route : topology.routes) route_prefixes_.push_back(route.prefix);
  if (route_prefixes_.empty()) route_prefixes_.emplace_back();
}

void PartitionPool::initialize_partitions(int active_count) {
  max_access_count_ = random_.draw_integer(12, kMaxAccessCount);
  if (active_count <= 0) active_count = random_.draw_integer(1, 6);
  for (std::vector<Partition>& partitions : active_partitions_) partitions.resize(active_count);
  // A transfer needs two wallets.
  active_partitions_[static_cast<size_t>(Kind::kWallet)].emplace_back();
}

std::string PartitionPool::make_partition_name(std::string_view suffix) {
  return fmt::format("{}{}-{}", random_.draw_element(route_prefixes_), run_name_, suffix);
}

void PartitionPool::replace_partition(Partition& partition, Kind kind) {
  const std::string suffix =
      fmt::format("{}{}", kKindNames.at(static_cast<size_t>(kind)), used_partitions_.size());
  used_partitions_.push_back({make_partition_name(suffix)});
  partition = {.name = used_partitions_.back().name, .kind = kind};
  partition.remaining_access_count = random_.draw_integer(max_access_count_ / 3, max_access_count_);
  partition.is_variant = random_.draw_chance(35);
}

PartitionPool::Partition& PartitionPool::acquire_partition(Kind kind, size_t index) {
  Partition& partition = active_partitions_[static_cast<size_t>(kind)][index];
  if (partition.remaining_access_count == 0 || partition.next_tag + kMaxTagsPerAccess > kTagCount) {
    replace_partition(partition, kind);
  }
  --partition.remaining_access_count;
  return partition;
}

PartitionPool::Partition& PartitionPool::draw_partition(Kind kind) {
  // The first two partitions are hotter than the rest.
  const size_t count = active_partitions_[static_cast<size_t>(kind)].size();
  return acquire_partition(kind,
                           random_.draw_index(random_.draw_chance(30) ? std::min<size_t>(count, 2) : count));
}

PartitionPool::Partition* PartitionPool::find_active_partition(std::string_view name) {
  for (std::vector<Partition>& partitions : active_partitions_) {
    const auto match = std::ranges::find(partitions, name, &Partition::name);
    if (match != partitions.end()) return &*match;
  }
  return nullptr;
}

}  // namespace tideline::checker
