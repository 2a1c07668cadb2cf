#include "storage_sim/driver/simulated_node.h"

#include <future>
#include <thread>

namespace tideline::storage_sim {
namespace {

using std::chrono::milliseconds;

constexpr std::string_view kVolumePath = "/simulated-volume";

double get_statistic(const NodeStorage& storage, std::string_view name) {
  const std::vector<StorageStatistic> statistics = storage.get_statistics();
  return statistics.at(std::ranges::find(statistics, name, &StorageStatistic::name) - statistics.begin())
      .value;
}

}  // namespace

SimulatedNode::SimulatedNode(ClusterState& cluster, NodeId node)
    : cluster_(cluster),
      context_(cluster.context),
      node_(node),
      disk_(context_, fmt::format("node {}", node), context_.random.draw_element<size_t>({512, 4096})),
      model_(cluster, node) {
  SimulatedProcess process{&disk_};
  std::jthread([&] {
    ThreadScheduler::enter_process(process);
    const auto [record, number] = model_.make_record();
    const absl::Status status = NodeStorage::create_storage(get_location(), record);
    context_.require_condition(status.ok(), "node {}: create_storage failed: {}", node_, status.ToString());
    model_.mark_record_saved(number);
  });
}

bool SimulatedNode::is_settled() const {
  return is_running() && !process_->is_opening && !process_->should_stop && !process_->exit_time &&
         !damage_.has_damage() && !process_->has_leaked_tables &&
         std::ranges::all_of(process_->workers, &WorkerDriver::is_settled);
}

std::string SimulatedNode::describe_state() const {
  return fmt::format("node {} (is_running {}, has_damage {}, has_leaked_tables {}, last failure {:?})", node_,
                     is_running(), damage_.has_damage(), is_running() && process_->has_leaked_tables,
                     last_failure_);
}

void SimulatedNode::supervise_process() {
  if (is_running()) {
    if (process_->exit_time && context_.get_time() >= *process_->exit_time) kill_process();
    return;
  }
  if (context_.get_time() < restart_time_) return;
  context_.record_event("node {}: starts", node_);
  Process& process = *(process_ = &processes_.emplace_back());
  process.disk = &disk_;
  process.disk_error_count = disk_.get_error_count();
  process.damage_count = damage_.get_total_count();
  for (uint16_t index = 0; index < cluster_.worker_count; ++index)
    process.workers.emplace_back(cluster_, node_, model_);
  std::thread([this, &process] {
    ThreadScheduler::enter_process(process);
    // The process may have been killed before this thread ran.
    if (process_ == &process) run_process(process);
  }).detach();
}

void SimulatedNode::kill_process() {
  if (!is_running()) return;
  context_.record_event("node {}: is killed", node_);
  ++context_.coverage.process_kills;
  end_process();
}

void SimulatedNode::cut_power() {
  context_.record_event("node {}: loses power", node_);
  ++context_.coverage.power_losses;
  disk_.get_tree().lose_power(context_.random, context_.coverage);
  if (is_running()) end_process();
}

void SimulatedNode::request_clean_stop() {
  if (!is_running()) return;
  process_->should_stop = true;
  context_.scheduler.wake_threads(process_);
}

void SimulatedNode::wipe_disk() {
  context_.record_event("node {}: gets an empty disk", node_);
  disk_.get_tree() = {};
  model_.forget_all_data();
  is_wiped_ = true;
  damage_.mark_checked(damage_.get_total_count());
  if (is_running()) end_process();
}

void SimulatedNode::damage_file() {
  if (const auto path = disk_.damage_random_file()) damage_.add_path(*path);
}

void SimulatedNode::wake_workers() {
  if (!is_running()) return;
  for (WorkerDriver& worker : process_->workers) worker.wake_worker();
}

StorageLocation SimulatedNode::get_location() const {
  return {std::filesystem::path(kVolumePath) / "node", "cluster", &cluster_.topology, node_};
}

void SimulatedNode::run_process(Process& process) {
  if (!open_storage(process)) return;
  std::vector<std::vector<StoredReplica>> replicas_by_worker;
  std::vector<StoredReplica> replicas;
  for (uint16_t index = 0; index < cluster_.worker_count; ++index) {
    replicas_by_worker.push_back(process.storage->take_replicas(index));
    std::ranges::copy(replicas_by_worker.back(), std::back_inserter(replicas));
  }
  model_.check_recovery(*process.storage, replicas, damage_);
  process.is_opening = false;
  // Like a server, it saves its start before it uses its log.
  save_record(process);
  run_workers(process, replicas_by_worker);
  for (auto& peers : cluster_.peers) peers[node_] = nullptr;
  process.storage.reset();
  context_.record_event("node {}: has stopped", node_);
  ++context_.coverage.clean_stops;
  end_process();
}

bool SimulatedNode::open_storage(Process& process) {
  auto storage = NodeStorage::open_storage({
      .location = get_location(),
      .options = cluster_.storage_options,
      .worker_count = cluster_.worker_count,
      .wake_worker = [&process](uint16_t index) { process.workers.at(index).wake_worker(); },
      .on_failure = [this, &process](const absl::Status& cause) { handle_failure(process, cause); },
  });
  if (storage.ok()) {
    process.storage = std::move(*storage);
    is_wiped_ = false;
  } else if (absl::IsFailedPrecondition(storage.status()) && (is_wiped_ || damage_.has_damage())) {
    context_.record_event("node {}: reports {}", node_, storage.status().ToString());
    declare_loss(process);
  } else {
    handle_failure(process, storage.status());
  }
  return storage.ok();
}

// Does what the manual tells an operator to do with a refused directory.
void SimulatedNode::declare_loss(Process& process) {
  const absl::Status status = NodeStorage::declare_loss(get_location());
  // Damage has destroyed both copies of the identity, or the only one that a new directory had yet.
  if (absl::IsFailedPrecondition(status) && damage_.count_paths("/identity") >= (is_wiped_ ? 1 : 2))
    return wipe_disk();
  if (!status.ok()) return handle_failure(process, status);
  ++context_.coverage.declared_losses;
  process.exit_time = context_.get_time();
}

void SimulatedNode::run_workers(Process& process, const std::vector<std::vector<StoredReplica>>& replicas) {
  const ReplicaHooks hooks{
      .on_snapshot_installed =
          [this](ShardId shard, EpochIndex index) {
            model_.mark_checkpoint_durable(shard, index);
            count_snapshot();
          },
      .get_statistic = [&](std::string_view name) { return get_statistic(*process.storage, name); }};
  std::vector<std::jthread> threads;
  for (uint16_t index = 0; index < cluster_.worker_count; ++index) {
    threads.emplace_back([&, index] {
      process.workers[index].run_worker(process.storage->get_log(index), replicas[index], hooks);
    });
  }
  while (!process.should_stop) {
    context_.scheduler.wait_for_wake(&process, context_.get_time() + milliseconds(50));
    read_statistics(process);
    process.storage->set_disk_space_low(!cluster_.is_settling && context_.random.draw_chance(20));
    if (!cluster_.is_settling && context_.random.draw_chance(20)) save_record(process);
  }
  for (WorkerDriver& worker : process.workers) worker.request_stop();
}

void SimulatedNode::save_record(Process& process) {
  const auto [record, number] = model_.make_record();
  const auto saved = std::make_shared<std::promise<void>>();
  process.storage->save_record(record, [saved] { saved->set_value(); });
  saved->get_future().wait();
  model_.mark_record_saved(number);
}

void SimulatedNode::read_statistics(Process& process) {
  const auto read_increase = [&](const std::string& name) {
    const double value = get_statistic(*process.storage, name);
    return static_cast<uint64_t>(value - std::exchange(process.statistics[name], value));
  };
  context_.coverage.checkpoints += read_increase("store_checkpoints_total");
  context_.coverage.compactions += read_increase("store_compactions_total");
  context_.coverage.purged_tables += read_increase("store_purged_tables_total");
  context_.coverage.expired_tables += read_increase("store_expired_tables_total");
  context_.coverage.concurrent_merges += read_increase("store_concurrent_merges_total");
  // A table that is being written or removed counts as leaked only until that ends.
  double table_bytes = get_statistic(*process.storage, "store_table_bytes");
  for (const auto& [path, inode] : list_tables())
    table_bytes -= static_cast<double>(inode->file.get_contents().size());
  process.has_leaked_tables = table_bytes < 0;
  if (read_increase("storage_scrub_passes_total") == 0 || process.exit_time) return;
  damage_.mark_checked(process.damage_count);
  // Some damage shows only at a start.
  if (cluster_.is_settling && damage_.has_damage()) process.should_stop = true;
}

FileTree::FileList SimulatedNode::list_tables() {
  FileTree::FileList files = disk_.get_tree().list_files();
  std::erase_if(files, [](const auto& file) {
    return file.first.extension() != ".sst" ||
           !file.first.parent_path().filename().string().starts_with("shard-");
  });
  return files;
}

void SimulatedNode::count_snapshot() {
  ++context_.coverage.snapshots;
  std::set<std::pair<std::filesystem::path, std::string_view>> tables;
  for (const auto& [path, inode] : list_tables()) {
    const std::string_view contents = inode->file.get_contents();
    context_.coverage.identical_tables +=
        !contents.empty() && !tables.emplace(path.parent_path(), contents).second;
  }
}

void SimulatedNode::handle_failure(Process& process, const absl::Status& cause) {
  last_failure_ = cause.ToString();
  context_.record_event("node {}: reports {}", node_, last_failure_);
  const bool is_corruption = absl::IsDataLoss(cause);
  const bool has_disk_error = disk_.get_error_count() > process.disk_error_count;
  context_.require_condition(damage_.has_damage() || (has_disk_error && !is_corruption),
                             "node {} reported a failure that no fault explains: {}", node_, last_failure_);
  context_.coverage.corruption_reports += is_corruption;
  // Until it exits, its workers go on using the failed storage.
  process.exit_time = context_.get_time() + context_.random.draw_duration(milliseconds(20));
}

void SimulatedNode::end_process() {
  Process& process = *std::exchange(process_, nullptr);
  context_.coverage.crashes_in_recovery += process.is_opening && !process.exit_time;
  for (auto& peers : cluster_.peers) peers[node_] = nullptr;
  disk_.close_all_files();
  restart_time_ = context_.get_time() +
                  context_.random.draw_duration(milliseconds(context_.random.draw_element({10, 200})));
  context_.scheduler.kill_process(process);
}

}  // namespace tideline::storage_sim
