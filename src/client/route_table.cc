#include "client/route_table.h"

// The library links no other component, so it cannot call hash_bytes.
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <map>

#include "rpc/field_reader.h"

namespace tideline::client {
namespace {

// Bounds the cost for a large transaction.
constexpr int kMaxExaminedOperationCount = 8;

std::string_view find_partition(std::string_view operation) {
  for (rpc::FieldReader fields(operation); fields.read_field();) {
    if (fields.get_key() == rpc::make_bytes_key(v1::Operation::kPartitionFieldNumber))
      return fields.get_bytes();
  }
  return {};
}

}  // namespace

RouteTable::RouteTable(const v1::ClusterDescription& description, const std::string& site,
                       const std::vector<std::string>& endpoints) {
  std::map<std::string, uint16_t> indexes_by_name;
  for (const auto& node : description.nodes()) {
    if (node.site() != site || std::ranges::count(endpoints, node.client_address()) == 0) continue;
    indexes_by_name[node.name()] = static_cast<uint16_t>(targets_.size());
    targets_.push_back(node.client_address());
  }
  if (targets_.size() < 2) {
    targets_.clear();
    return;
  }
  const auto find_shard_copy = [&](uint32_t shard) -> std::optional<Copy> {
    if (shard >= static_cast<uint32_t>(description.shards_size())) return std::nullopt;
    const auto& replicas = description.shards(static_cast<int>(shard)).replicas();
    for (int index = 0; index < replicas.size(); ++index) {
      if (const auto entry = indexes_by_name.find(replicas[index]); entry != indexes_by_name.end())
        return Copy{entry->second, index == 0};
    }
    return std::nullopt;
  };
  for (const auto& route : description.routes()) {
    if (route.shards().empty()) continue;
    routes_.push_back({route.prefix(), {}});
    for (const uint32_t shard : route.shards()) routes_.back().copies.push_back(find_shard_copy(shard));
  }
  std::ranges::stable_sort(routes_, std::greater(), [](const Route& route) { return route.prefix.size(); });
}

std::optional<RouteTable::Copy> RouteTable::find_copy(std::string_view partition) const {
  for (const Route& route : routes_) {
    if (partition.starts_with(route.prefix))
      return route.copies[XXH3_64bits(partition.data(), partition.size()) % route.copies.size()];
  }
  return std::nullopt;
}

std::optional<size_t> RouteTable::find_target(std::string_view operations) const {
  if (routes_.empty()) return std::nullopt;
  std::optional<size_t> follower_index;
  rpc::FieldReader fields(operations);
  for (int count = 0; count < kMaxExaminedOperationCount && fields.read_field(); ++count) {
    if (fields.get_key() != rpc::make_bytes_key(v1::Transaction::kOperationsFieldNumber)) continue;
    const std::optional<Copy> copy = find_copy(find_partition(fields.get_bytes()));
    if (copy && copy->is_home) return copy->target_index;
    if (copy && !follower_index) follower_index = copy->target_index;
  }
  return follower_index;
}

}  // namespace tideline::client
