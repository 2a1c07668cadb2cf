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
  const auto find_home = [&](uint32_t shard) -> std::optional<uint16_t> {
    if (shard >= static_cast<uint32_t>(description.shards_size())) return std::nullopt;
    const auto& replicas = description.shards(static_cast<int>(shard)).replicas();
    const auto entry = replicas.empty() ? indexes_by_name.end() : indexes_by_name.find(replicas[0]);
    return entry == indexes_by_name.end() ? std::nullopt : std::optional(entry->second);
  };
  for (const auto& route : description.routes()) {
    if (route.shards().empty()) continue;
    routes_.push_back({route.prefix(), {}});
    for (const uint32_t shard : route.shards()) routes_.back().target_indexes.push_back(find_home(shard));
  }
  std::ranges::stable_sort(routes_, std::greater(), [](const Route& route) { return route.prefix.size(); });
}

std::optional<size_t> RouteTable::find_partition_target(std::string_view partition) const {
  for (const Route& route : routes_) {
    if (partition.starts_with(route.prefix))
      return route
          .target_indexes[XXH3_64bits(partition.data(), partition.size()) % route.target_indexes.size()];
  }
  return std::nullopt;
}

std::optional<size_t> RouteTable::find_target(std::string_view operations) const {
  if (routes_.empty()) return std::nullopt;
  rpc::FieldReader fields(operations);
  for (int count = 0; count < kMaxExaminedOperationCount && fields.read_field(); ++count) {
    if (fields.get_key() != rpc::make_bytes_key(v1::Transaction::kOperationsFieldNumber)) continue;
    if (const auto index = find_partition_target(find_partition(fields.get_bytes()))) return index;
  }
  return std::nullopt;
}

}  // namespace tideline::client
