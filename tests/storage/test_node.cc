#include "storage/test_node.h"

#include <fstream>
#include <random>
#include <thread>

#include "base/hash.h"
#include "storage/directory_owner.h"

namespace tideline {

constexpr std::string_view kManifestRole = "the manifest of shard-0";

void FaultyFileSystem::fail_write(std::string path_suffix, int error_number) {
  const std::lock_guard lock(mutex_);
  write_fault_ = {std::move(path_suffix), error_number};
}

void FaultyFileSystem::fail_sync(std::string path_suffix, int error_number) {
  const std::lock_guard lock(mutex_);
  sync_fault_ = {std::move(path_suffix), error_number};
}

void FaultyFileSystem::set_blocked_suffix(std::optional<std::string> path_suffix) {
  const std::lock_guard lock(mutex_);
  blocked_suffix_ = std::move(path_suffix);
}

std::vector<std::string> FaultyFileSystem::take_synced_paths() {
  const std::lock_guard lock(mutex_);
  return std::exchange(synced_paths_, {});
}

bool FaultyFileSystem::take_fault(Fault& fault, const Path& path) {
  const std::lock_guard lock(mutex_);
  if (!fault || !path.string().ends_with(fault->first)) return false;
  errno = std::exchange(fault, std::nullopt)->second;
  return true;
}

ssize_t FaultyFileSystem::write_bytes(const Path& path, int descriptor, std::string_view bytes,
                                      uint64_t offset) {
  return take_fault(write_fault_, path) ? -1 : FileSystem::write_bytes(path, descriptor, bytes, offset);
}

int FaultyFileSystem::sync_file(const Path& path, int descriptor, bool is_directory) {
  wait_until([&] {
    const std::lock_guard lock(mutex_);
    return !blocked_suffix_ || !path.string().ends_with(*blocked_suffix_);
  });
  if (take_fault(sync_fault_, path)) return -1;
  if (remaining_sync_count_ == 0) {
    errno = EIO;
    return -1;
  }
  --remaining_sync_count_;
  const int result = FileSystem::sync_file(path, descriptor, is_directory);
  const std::lock_guard lock(mutex_);
  synced_paths_.push_back(path);
  return result;
}

void wait_until(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) throw std::runtime_error("wait_until timed out");
    std::this_thread::sleep_for(std::chrono::microseconds(50));
  }
}

std::string read_file(const Path& path) {
  std::ifstream file(path, std::ios::binary);
  return {std::istreambuf_iterator<char>(file), {}};
}

void overwrite_file(const Path& path, uint64_t offset, std::string_view bytes) {
  std::fstream file(path, std::ios::binary | std::ios::in | std::ios::out);
  file.exceptions(std::ios::failbit);
  file.seekp(static_cast<std::streamoff>(offset)) << bytes << std::flush;
}

void flip_byte(const Path& path, uint64_t offset) {
  overwrite_file(path, offset, std::string(1, static_cast<char>(~read_file(path).at(offset))));
}

std::vector<Path> list_files(const Path& directory, std::string_view extension) {
  std::vector<Path> paths;
  for (const std::string& name : list_directory(directory)) {
    if (name.ends_with(extension)) paths.push_back(directory / name);
  }
  return paths;
}

std::string make_random_bytes(size_t size, uint64_t seed) {
  std::string bytes;
  while (bytes.size() < size) {
    const uint64_t word = hash_bytes(encode(bytes.size()), seed);
    bytes.append(reinterpret_cast<const char*>(&word), sizeof(word));
  }
  return bytes.substr(0, size);
}

RowKey make_key(std::string_view partition, std::string_view item, RowKind kind) {
  return {kind, partition, item, hash_bytes(partition)};
}

uint64_t FaultyFileSystem::get_available_bytes(const Path& path) {
  uint64_t byte_count = available_bytes;
  if (!subtracts_files) return byte_count;
  for (const std::string& name : list_directory(path))
    byte_count -= std::min(byte_count, get_path_status(path / name).value_or(PathStatus{}).size);
  return byte_count;
}

TestNode::TestNode()
    : topology{.sites = {{"a"}, {"b"}, {"c"}},
               .nodes = {{"a-1", 0}, {"b-1", 1}, {"c-1", 2}},
               .shards = std::vector<Topology::Shard>(kShardCount, {{0, 1, 2}})} {
  std::string pattern = std::filesystem::temp_directory_path() / "tideline-storage-XXXXXX";
  if (mkdtemp(pattern.data()) == nullptr) throw std::runtime_error("cannot create " + pattern);
  root_ = pattern;
  config = {.location = {root_ / "node", "cluster-1", &topology, 0},
            .options = {.memory_budget_bytes = size_t{64} << 20, .log_retention_bytes = size_t{1} << 20},
            .wake_worker = [this](uint16_t) { ++wake_count; },
            .on_failure =
                [this](const absl::Status& cause) {
                  const std::lock_guard lock(mutex_);
                  failure_ = cause;
                },
            .file_system = &file_system};
  EXPECT_EQ(NodeStorage::create_storage(config.location, kInitialRecord), absl::OkStatus());
}

TestNode::~TestNode() {
  file_system.set_blocked_suffix(std::nullopt);
  close();
  EXPECT_EQ(failure_, absl::OkStatus());
  std::filesystem::remove_all(root_);
}

absl::Status TestNode::try_open() {
  close();
  events_.clear();
  auto result = NodeStorage::open_storage(config);
  if (!result.ok()) return result.status();
  storage = std::move(*result);
  replicas = storage->take_replicas(0);
  return absl::OkStatus();
}

void TestNode::reopen() {
  if (const absl::Status status = try_open(); !status.ok()) throw std::runtime_error(status.ToString());
}

void TestNode::crash() {
  std::filesystem::copy(config.location.directory, root_ / "copy", std::filesystem::copy_options::recursive);
  file_system.set_blocked_suffix(std::nullopt);
  close();
  std::filesystem::remove_all(config.location.directory);
  std::filesystem::rename(root_ / "copy", config.location.directory);
}

absl::Status TestNode::wait_for_failure() {
  absl::Status failure;
  wait_until([&] {
    const std::lock_guard lock(mutex_);
    failure = std::exchange(failure_, absl::OkStatus());
    return !failure.ok();
  });
  return failure;
}

bool TestNode::has_failure() {
  const std::lock_guard lock(mutex_);
  return !failure_.ok();
}

bool TestNode::take_failure() { return has_failure() && !wait_for_failure().ok(); }

double TestNode::get_statistic(std::string_view name) const {
  for (const StorageStatistic& statistic : storage->get_statistics()) {
    if (statistic.name == name) return statistic.value;
  }
  throw std::runtime_error("unknown statistic " + std::string(name));
}

bool TestNode::is_rebuilt() const {
  const VoteState& vote_state = replicas[0].log.vote_state;
  return vote_state.is_damaged() || vote_state.min_log_end != LogEnd();
}

FileOwner TestNode::read_owner() { return read_directory_owner(file_system, config.location.directory); }

Manifest TestNode::read_manifest() {
  const std::optional<std::string> bytes =
      read_owner().read_file(file_system, get_store_directory() / "manifest", kManifestRole);
  Manifest manifest;
  EXPECT_TRUE(decode_manifest(bytes.value_or(""), manifest));
  return manifest;
}

void TestNode::write_manifest(std::string_view manifest) {
  const FileOwner owner = read_owner();
  owner.write_file(file_system, get_store_directory() / "manifest", kManifestRole, manifest,
                   {owner.start_id});
}

void TestNode::append_epoch(ShardId shard, EpochIndex index, Term term, std::string payload) const {
  get_log().append_epoch(shard, {index, term, std::make_shared<const std::string>(std::move(payload))});
}

LogSequence TestNode::sync_log() const {
  const LogSequence sequence = get_log().submit_batch();
  wait_until([&] { return get_log().get_synced_sequence() >= sequence; });
  return sequence;
}

std::vector<Epoch> TestNode::read_log(ShardId shard, EpochIndex first_index, size_t max_bytes) const {
  get_log().start_read(shard, first_index, max_bytes);
  return wait_for_log_read(shard, first_index);
}

std::vector<Epoch> TestNode::read_tail(ShardId shard, EpochIndex first_index) const {
  get_log().start_tail_read(shard, first_index, SIZE_MAX);
  return wait_for_log_read(shard, first_index);
}

std::vector<Epoch> TestNode::wait_for_log_read(ShardId shard, EpochIndex first_index) const {
  std::vector<LogRead> reads;
  wait_until([&] { return !(reads = get_log().take_completed_reads()).empty(); });
  EXPECT_EQ(reads[0].shard, shard);
  EXPECT_EQ(reads[0].first_index, first_index);
  return reads[0].epochs;
}

void TestNode::put_bytes(std::string_view partition, std::string_view item, std::string_view bytes) const {
  get_store().write_row(make_key(partition, item), Value::make_bytes(bytes));
}

void TestNode::save_checkpoint(EpochIndex index, std::string metadata, ShardId shard) {
  const double count = get_statistic("store_checkpoints_total");
  get_store(shard).start_checkpoint({index, std::move(metadata)});
  wait_until([&] { return get_statistic("store_checkpoints_total") > count; });
  poll_store(shard);
}

StoreEvent TestNode::wait_for_event() {
  wait_until([this] {
    poll_store();
    return !events_.empty();
  });
  StoreEvent event = std::move(events_.front());
  events_.erase(events_.begin());
  return event;
}

std::string TestNode::read_row(const RowKey& key) {
  get_store().start_read(1, key);
  return std::get<ReadCompleted>(wait_for_event()).bytes;
}

std::string TestNode::scan_rows(const ScanRequest& request) {
  get_store().start_scan(1, request);
  return std::get<ReadCompleted>(wait_for_event()).bytes;
}

uint64_t TestNode::compute_digest() {
  get_store().start_digest(1);
  return std::get<DigestComputed>(wait_for_event()).digest;
}

}  // namespace tideline
