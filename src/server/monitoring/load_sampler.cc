#include "server/monitoring/load_sampler.h"

#include <absl/strings/str_replace.h>

#include "server/access/permissions.h"

namespace tideline {
namespace {

constexpr Duration kWindowDuration = std::chrono::milliseconds(100);
// The interval doubles when a window has this many operations in its samples, and halves after a window with
// less than a quarter of that.
constexpr size_t kMaxWindowOperationCount = 512;

}  // namespace

ClientName make_client_name(std::string caller, std::string_view peer) {
  peer.remove_prefix(peer.find(':') + 1);
  const std::string host(peer.substr(0, peer.rfind(':')));
  return {std::move(caller), absl::StrReplaceAll(host, {{"%5B", ""}, {"%5D", ""}})};
}

void LoadRecording::add_sample(const Transaction& transaction, const ClientName& client, uint64_t weight) {
  // Clients send probes when the cluster is slow, and their partitions have no data.
  if (is_probe(transaction)) return;
  absl::flat_hash_map<std::string_view, bool> is_partition_written;
  for (const Operation& operation : transaction.operations)
    is_partition_written[operation.partition] |= operation.is_write();
  absl::flat_hash_map<ShardId, bool> is_shard_written;
  bool has_write = false;
  for (const auto& [partition, is_written] : is_partition_written) {
    partitions.add_transactions(std::string(partition), weight, is_written);
    is_shard_written[topology->find_shard(partition)] |= is_written;
    has_write |= is_written;
  }
  for (const auto& [shard, is_written] : is_shard_written) shards.add_transactions(shard, weight, is_written);
  clients.add_transactions(client, weight, has_write);
  total.add_transactions(weight, has_write);
}

bool LoadRecorder::start_recording(LoadRecording& recording) {
  const std::lock_guard lock(mutex_);
  if (recordings_.size() == kMaxRecordingCount) return false;
  recordings_.push_back(&recording);
  is_recording_ = true;
  return true;
}

void LoadRecorder::stop_recording(LoadRecording& recording) {
  const std::lock_guard lock(mutex_);
  std::erase(recordings_, &recording);
  is_recording_ = !recordings_.empty();
}

void LoadRecorder::add_sample(const Transaction& transaction, const ClientName& client, uint64_t weight) {
  const std::lock_guard lock(mutex_);
  for (LoadRecording* recording : recordings_) recording->add_sample(transaction, client, weight);
}

void LoadSampler::record_sample(const Transaction& transaction, const ClientName& client, Time now) {
  recorder_.add_sample(transaction, client, interval_);
  operation_count_ += std::max<size_t>(1, transaction.operations.size());
  if (operation_count_ >= kMaxWindowOperationCount) {
    interval_ *= 2;
    start_window(now);
  } else {
    draw_countdown();
  }
}

void LoadSampler::start_window(Time now) {
  if (now >= window_end_ + kWindowDuration) {
    interval_ = 1;
  } else if (operation_count_ < kMaxWindowOperationCount / 4) {
    interval_ = std::max<uint64_t>(1, interval_ / 2);
  }
  operation_count_ = 0;
  window_end_ = now + kWindowDuration;
  draw_countdown();
}

// A fixed gap would miss the transactions at certain positions of periodic traffic. The geometric
// distribution has no memory, so a countdown may be drawn again at any time without a bias.
void LoadSampler::draw_countdown() {
  countdown_ = 1;
  if (interval_ > 1)
    countdown_ += std::geometric_distribution<uint64_t>(1 / static_cast<double>(interval_))(generator_);
}

}  // namespace tideline
