#include "chaos/fault_injector.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <future>
#include <stdexcept>
#include <thread>

#include "chaos/chaos_run.h"
#include "chaos/file_faults.h"
#include "cluster/cluster_directory.h"
#include "storage/log/local_witness.h"

namespace tideline::chaos {
namespace {

using std::chrono::milliseconds;

constexpr size_t kMaxAddedNodeCount = 2;

std::string read_last_line(const std::filesystem::path& log_file) {
  std::ifstream file(log_file);
  std::string last_line;
  for (std::string line; std::getline(file, line);) last_line = line;
  return last_line;
}

bool is_refusal(const std::string& cause) {
  return absl::StrContains(cause, "volume is mounted") || absl::StrContains(cause, "the data directory");
}

}  // namespace

FaultInjector::FaultInjector(LocalCluster& cluster, uint64_t seed, Duration recovery_timeout, LogFunction log,
                             bool changes_placement, size_t max_split_count)
    : cluster_(cluster),
      admin_(cluster.get_config()),
      random_(seed),
      recovery_timeout_(recovery_timeout),
      log_(std::move(log)),
      original_node_count_(cluster.get_config().nodes.size()) {
  if (changes_placement)
    placement_driver_.emplace(cluster.get_config(), ~seed,
                              cluster.get_topology().shards.size() + max_split_count, log_);
}

void FaultInjector::run_episode() {
  sleep_between(200, 2000);
  if (random_.draw_chance(25)) move_leaders();
  if (placement_driver_) {
    if (random_.draw_chance(25)) add_or_remove_node();
    cluster_.refresh_topology();
    placement_driver_->resume_requests();
  }
  const bool has_disk_fault = random_.draw_chance(40);
  if (has_disk_fault) inject_disk_fault();
  for (int count = random_.draw_integer(has_disk_fault ? 0 : 1, 3); count > 0; --count) {
    random_.draw_chance(50) ? inject_process_fault() : inject_link_fault();
    sleep_between(0, 2000);
    // The next fault then strikes during a recovery.
    if (random_.draw_chance(25)) {
      start_stopped_nodes();
      sleep_between(0, 800);
    }
  }
  heal_faults();
  if (has_disk_fault || random_.draw_chance(40)) wait_until_healthy();
  nodes_with_replaced_files_.clear();
}

void FaultInjector::wait_until_healthy() {
  admin_.wait_until_healthy(recovery_timeout_, LeaderRequirement::kAnyNode, [this] { check_processes(); });
}

void FaultInjector::settle_placement() {
  if (!placement_driver_) return wait_until_healthy();
  placement_driver_->pause_requests();
  admin_.wait_until_settled(recovery_timeout_, [this] { check_processes(); });
  cluster_.refresh_topology();
}

std::map<std::string, int> FaultInjector::get_fault_counts() const {
  std::map<std::string, int> counts = fault_counts_;
  if (placement_driver_) counts.merge(placement_driver_->get_request_counts());
  return counts;
}

void FaultInjector::run_supervised(const std::function<void()>& task) {
  std::future<void> future = std::async(std::launch::async, task);
  while (future.wait_for(milliseconds(100)) == std::future_status::timeout) check_processes();
  // An exit is a likelier cause than the task's own error.
  check_processes();
  future.get();
}

void FaultInjector::check_processes() {
  for (const NodeId node : cluster_.find_nodes("all")) {
    if (stopped_nodes_.contains(node) || cluster_.get_node_state(node) != ProcessState::kStopped) continue;
    const std::string cause = read_last_line(cluster_.get_log_file(node));
    if (corrupted_nodes_.contains(node) && absl::StrContains(absl::AsciiStrToLower(cause), "corrupt")) {
      record_fault("restart after detected corruption", {node});
      corrupted_nodes_.erase(corrupted_nodes_.find(node));
    } else if (nodes_with_replaced_files_.erase(node) > 0 && is_refusal(cause)) {
      record_fault("new disk after refused start", {node});
      cluster_.wipe_disk(node);
    } else {
      throw std::runtime_error(
          fmt::format("node {} exited unexpectedly: {}", cluster_.get_config().nodes[node].name, cause));
    }
    cluster_.start_node(node);
  }
}

void FaultInjector::inject_process_fault() {
  const int choice = random_.draw_integer(0, 99);
  const NodeSet nodes = choice < 10 ? cluster_.find_nodes("all") : draw_target();
  if (choice < 50) return crash_nodes(nodes);
  check_processes();
  record_fault(choice < 65 ? "planned stop" : "pause", nodes);
  for (const NodeId node : nodes) {
    if (stopped_nodes_.contains(node) || paused_nodes_.contains(node)) continue;
    (choice < 65 ? stopped_nodes_ : paused_nodes_).insert(node);
    choice < 65 ? cluster_.stop_node(node) : cluster_.pause_node(node);
  }
}

void FaultInjector::inject_link_fault() {
  const NodeSet all = cluster_.find_nodes("all");
  const NodeSet nodes = draw_target();
  // The link between a preferred leader and one of its followers.
  const auto& replicas = random_.draw_element(cluster_.get_topology().shards).replicas;
  const NodeId leader = replicas.front();
  const NodeId follower = replicas[random_.draw_integer(1, kReplicaCount - 1)];
  constexpr LinkFault kCut{.is_cut = true};
  switch (random_.draw_integer(0, 7)) {
    case 0:
      record_fault("isolation", nodes);
      return cluster_.isolate_nodes(nodes);
    case 1:
      record_fault("split", {leader, follower});
      return cluster_.isolate_nodes({leader, follower});
    case 2:
      record_fault("outbound cut", nodes);
      return cluster_.set_link_fault(nodes, all, kCut, LinkDirection::kOneWay);
    case 3:
      record_fault("inbound cut", nodes);
      return cluster_.set_link_fault(all, nodes, kCut, LinkDirection::kOneWay);
    case 4:
      record_fault("link cut", {leader, follower});
      return cluster_.set_link_fault(
          {leader}, {follower}, kCut,
          random_.draw_chance(50) ? LinkDirection::kOneWay : LinkDirection::kBothWays);
    case 5:
      return flap_link(leader, follower);
    case 6:
      record_fault("delay", nodes);
      return cluster_.set_link_fault(
          nodes, all,
          {.extra_delay = milliseconds(random_.draw_integer(20, 1000)), .jitter = milliseconds(20)});
    default:
      record_fault("loss", nodes);
      return cluster_.set_link_fault(nodes, all, {.loss_probability = random_.draw_integer(1, 20) / 100.0});
  }
}

void FaultInjector::flap_link(NodeId from, NodeId to) {
  const bool flaps_all_links = random_.draw_chance(50);
  const NodeSet peers = flaps_all_links ? cluster_.find_nodes("all") : NodeSet{to};
  record_fault("flapping", flaps_all_links ? NodeSet{from} : NodeSet{from, to});
  for (int change = 0; change < 7; ++change) {
    cluster_.set_link_fault({from}, peers, {.is_cut = change % 2 == 0});
    sleep_between(50, 900);
  }
}

// In the worst case for a disk fault, the faulty copy and one intact copy alone have the last confirmed
// writes, and the intact one returns last.
void FaultInjector::inject_disk_fault() {
  const ClusterConfig& config = cluster_.get_config();
  auto replicas = random_.draw_element(cluster_.get_topology().shards).replicas;
  std::rotate(replicas.begin(), replicas.begin() + random_.draw_integer(0, kReplicaCount - 1),
              replicas.end());
  if (random_.draw_chance(50)) std::swap(replicas[1], replicas[2]);
  const auto [faulty_node, intact_node, lagging_node] = replicas;
  const SiteId site = config.nodes[faulty_node].site;
  const NodeSet nodes = random_.draw_chance(70) ? NodeSet{faulty_node} : config.get_site_nodes(site);
  const DiskFault fault =
      random_.draw_element({DiskFault::kWipedDisk, DiskFault::kStaleDisk, DiskFault::kCorruptFile,
                            DiskFault::kDamagedLogEnd, DiskFault::kOlderFile, DiskFault::kForeignFile});
  limit_latent_damage(site);

  if (fault == DiskFault::kStaleDisk || fault == DiskFault::kOlderFile) save_disks(nodes);
  const bool has_lagging_copy = random_.draw_chance(60);
  if (has_lagging_copy) {
    record_fault("lagging copy", {lagging_node});
    // If the other two are cut off together, no other node learns of their writes either.
    cluster_.isolate_nodes(random_.draw_chance(50) ? NodeSet{lagging_node}
                                                   : NodeSet{faulty_node, intact_node});
    sleep_between(100, 2000);
  }
  NodeSet crashed_nodes = nodes;
  if (has_lagging_copy || fault == DiskFault::kForeignFile) crashed_nodes.push_back(intact_node);
  crash_nodes(random_.draw_chance(30) ? cluster_.find_nodes("all") : crashed_nodes);
  for (const NodeId node : nodes) damage_disk(node, fault, intact_node);
  if (has_lagging_copy) {
    cluster_.heal_links();
    start_stopped_nodes(intact_node);
    sleep_between(500, 3000);
  }
  if (random_.draw_chance(60)) start_stopped_nodes();
}

void FaultInjector::save_disks(const NodeSet& nodes) {
  record_fault("saved disk", nodes);
  kill_nodes(nodes);
  for (const NodeId node : nodes) cluster_.save_disk(node);
  start_stopped_nodes();
  sleep_between(500, 3000);
}

void FaultInjector::damage_disk(NodeId node, DiskFault fault, NodeId foreign_node) {
  const std::vector<NodeConfig>& nodes = cluster_.get_config().nodes;
  const std::filesystem::path& directory = nodes[node].data_directory;
  // The number of draws depends on the files, and must not change the sequence of faults.
  Random random(random_.draw_bits());
  switch (fault) {
    case DiskFault::kWipedDisk:
      record_fault("wiped disk", {node});
      return cluster_.wipe_disk(node);
    case DiskFault::kStaleDisk:
      record_fault("stale disk", {node});
      return cluster_.restore_disk(node);
    case DiskFault::kCorruptFile:
      record_fault("corrupt disk", {node});
      corrupted_nodes_.insert(node);
      return log_("  in " + cluster_.corrupt_file(node, random.draw_bits()).filename().string());
    case DiskFault::kDamagedLogEnd:
      record_fault("damaged log end", {node});
      return log_("  " + damage_log_end(directory, random));
    case DiskFault::kOlderFile:
      record_fault("older file", {node});
      nodes_with_replaced_files_.insert(node);
      return log_("  " + replace_random_entry(
                             directory,
                             ClusterDirectory(cluster_.get_directory()).get_saved_disk(nodes[node].name),
                             random));
    case DiskFault::kForeignFile:
      record_fault("foreign file", {node});
      nodes_with_replaced_files_.insert(node);
      return log_("  " + replace_random_entry(directory, nodes[foreign_node].data_directory, random));
  }
}

// A shard survives a damaged table that is found during another copy's rebuild, but not the loss of all three
// stores. So damage that no read has found yet may remain at only one other site than `site`.
void FaultInjector::limit_latent_damage(SiteId site) {
  wait_until_healthy();
  std::set<SiteId> sites = {site};
  for (const NodeId node : corrupted_nodes_) sites.insert(cluster_.get_config().nodes[node].site);
  if (sites.size() < kReplicaCount) return;
  compare_replicas();
  if (placement_driver_) placement_driver_->resume_requests();
}

void FaultInjector::compare_replicas() {
  settle_placement();
  while (true) {
    const size_t damage_count = corrupted_nodes_.size();
    try {
      run_supervised([&] { check_replicas_are_equal(admin_, recovery_timeout_); });
      break;
    } catch (const std::runtime_error&) {
      // A node that has found its damage has exited without a digest.
      if (corrupted_nodes_.size() == damage_count) throw;
    }
    wait_until_healthy();
  }
  corrupted_nodes_.clear();
  wait_until_healthy();
}

void FaultInjector::move_leaders() {
  settle_placement();
  const Topology& topology = cluster_.get_topology();
  for (int count = random_.draw_integer(1, 3); count > 0; --count) {
    const auto shard = static_cast<ShardId>(random_.draw_index(topology.shards.size()));
    const NodeId node = random_.draw_element(topology.shards[shard].replicas);
    record_fault("leader move", {node});
    run_supervised([&] { admin_.move_leader(shard, topology.nodes[node].name, recovery_timeout_); });
  }
}

// The faults that follow coincide with the balancing of an added node.
void FaultInjector::add_or_remove_node() {
  placement_driver_->pause_requests();
  // These steps cannot restart a node that exits because it has found its damage.
  corrupted_nodes_.empty() ? wait_until_healthy() : compare_replicas();
  const size_t added_count = cluster_.get_config().nodes.size() - original_node_count_;
  const std::string site = random_.draw_element(cluster_.get_config().sites).name;
  if (random_.draw_index(kMaxAddedNodeCount) >= added_count)
    return record_fault("added node", {cluster_.add_node(site, recovery_timeout_)});
  const auto node = static_cast<NodeId>(original_node_count_ + added_count - 1);
  record_fault("removed node", {node});
  placement_driver_->cancel_drains(recovery_timeout_);
  cluster_.remove_node(node, recovery_timeout_);
}

void FaultInjector::heal_faults() {
  const size_t first_step = random_.draw_index(3);
  for (size_t step = first_step; step < first_step + 3; ++step) {
    sleep_between(0, 400);
    if (step % 3 == 0) start_stopped_nodes();
    if (step % 3 == 1) resume_paused_nodes();
    if (step % 3 == 2) cluster_.heal_links();
  }
  log_("healed");
}

void FaultInjector::crash_nodes(const NodeSet& nodes) {
  const bool is_reboot = random_.draw_chance(40);
  record_fault(fmt::format("{}{}", is_reboot ? "reboot" : "kill",
                           nodes.size() == cluster_.get_config().nodes.size() ? " all" : ""),
               nodes);
  kill_nodes(nodes);
  if (!is_reboot) return;
  for (const NodeId node : nodes)
    LocalWitness::remove_witness(cluster_.get_config().get_local_witness_name(node));
}

void FaultInjector::kill_nodes(const NodeSet& nodes) {
  check_processes();
  cluster_.kill_nodes(nodes, random_.draw_chance(50) ? InFlightData::kDrop : InFlightData::kDeliver);
  for (const NodeId node : nodes) {
    stopped_nodes_.insert(node);
    paused_nodes_.erase(node);
  }
}

void FaultInjector::start_stopped_nodes(NodeId excluded_node) {
  for (const NodeId node : std::set(stopped_nodes_)) {
    if (node == excluded_node) continue;
    stopped_nodes_.erase(node);
    log_("start " + cluster_.get_config().nodes[node].name);
    cluster_.start_node(node);
  }
}

void FaultInjector::resume_paused_nodes() {
  for (const NodeId node : std::exchange(paused_nodes_, {})) cluster_.resume_node(node);
}

void FaultInjector::record_fault(const std::string& name, const NodeSet& nodes) {
  ++fault_counts_[name];
  std::vector<std::string_view> names;
  for (const NodeId node : nodes) names.push_back(cluster_.get_config().nodes[node].name);
  log_(fmt::format("{}: {}", name, fmt::join(names, ", ")));
}

void FaultInjector::sleep_between(int min_ms, int max_ms) {
  std::this_thread::sleep_for(milliseconds(random_.draw_integer(min_ms, max_ms)));
  check_processes();
}

NodeId FaultInjector::draw_node() {
  return static_cast<NodeId>(random_.draw_index(cluster_.get_config().nodes.size()));
}

FaultInjector::NodeSet FaultInjector::draw_target() {
  const NodeId node = draw_node();
  if (random_.draw_chance(70)) return {node};
  return cluster_.get_config().get_site_nodes(cluster_.get_config().nodes[node].site);
}

}  // namespace tideline::chaos
