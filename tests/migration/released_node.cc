#include "migration/released_node.h"

#include <fmt/format.h>

#include "base/hash.h"
#include "config/cluster_config.h"

namespace tideline {

FileContents read_files(const Path& directory) {
  FileContents files;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    if (entry.is_regular_file()) files[entry.path()] = read_file(entry.path());
  }
  return files;
}

std::vector<std::string> describe_replicas(const std::vector<StoredReplica>& replicas) {
  std::vector<std::string> lines;
  for (const auto& [shard, store, checkpoint, log] : replicas) {
    uint64_t epoch_hash = 0;
    for (const Epoch& epoch : log.epochs)
      epoch_hash = hash_bytes(encode(epoch.index, epoch.term, *epoch.payload), epoch_hash);
    std::vector<StoreEvent> events;
    store->start_digest(1);
    wait_until([&events, polled_store = store] {
      polled_store->poll_events(events);
      return !events.empty();
    });
    lines.push_back(fmt::format("shard {}: vote {:x}, checkpoint {} {:x}, {} epochs {:x}, rows {:x}", shard,
                                hash_bytes(encode(log.vote_state)), checkpoint.index,
                                hash_bytes(checkpoint.metadata), log.epochs.size(), epoch_hash,
                                std::get<DigestComputed>(events.front()).digest));
  }
  return lines;
}

ReleasedNode::ReleasedNode(uint32_t format_version, NodeId node) {
  const std::map<uint32_t, std::string> releases = {{2, "496d624"}, {3, "2334fa5"}, {4, "d5f339d"}};
  const ClusterConfig cluster =
      read_cluster_config(Path(TIDELINE_FIXTURES) / releases.at(format_version) / "cluster.toml");
  fixture_directory_ = cluster.nodes[node].data_directory;
  topology = cluster.make_topology();
  config.location.cluster_id = cluster.cluster_id;
  config.location.node = node;
  restore_fixture();
}

void ReleasedNode::restore_fixture() {
  close();
  remove_path(get_directory());
  std::filesystem::copy(fixture_directory_, get_directory(), std::filesystem::copy_options::recursive);
}

absl::Status ReleasedNode::try_start() {
  close();
  const absl::Status status = migrate_data_directory(config);
  return status.ok() ? try_open() : status;
}

std::vector<std::string> ReleasedNode::start_and_describe() {
  if (const absl::Status status = try_start(); !status.ok()) throw std::runtime_error(status.ToString());
  return describe_replicas(replicas);
}

absl::Status ReleasedNode::declare_loss() const {
  const absl::Status status = migrate_data_directory(config, MissingVolumes::kExpect);
  return status.ok() ? NodeStorage::declare_loss(config.location) : status;
}

}  // namespace tideline
