#include "archive/feed/cluster_reader.h"

#include "archive/archive_error.h"
#include "base/clock.h"
#include "config/machine_limits.h"

namespace tideline::archive {
namespace {

// All shards are polled at its multiples, because the ordered feed waits for the last one.
constexpr Duration kPollInterval = std::chrono::milliseconds(50);
constexpr Duration kPauseDelay = std::chrono::milliseconds(10);
constexpr Duration kRetryDelay = std::chrono::milliseconds(200);
// The consumers then move to another archiver.
constexpr Duration kFailureTimeout = std::chrono::seconds(5);
// A thread waits for one replica at a time, which may be far away.
constexpr size_t kMaxThreadCount = 64;
constexpr size_t kMaxDecodedBytes = size_t{128} << 10;
// A shard whose logged clock is within this many microseconds of the last step never pauses.
constexpr uint64_t kMinReadAhead = 1'000'000;

}  // namespace

ClusterReader::ClusterReader(const LogSources& sources, std::optional<uint64_t> after_clock, size_t max_bytes)
    : sources_(sources),
      first_shard_count_(sources.client.get_shard_count()),
      max_bytes_(max_bytes),
      decoding_mutexes_(std::max(count_cores() / 4, 2)),
      assembler_(first_shard_count_) {
  for (ShardId shard = 0; shard < first_shard_count_; ++shard)
    shards_.push_back({ShardLog(sources, shard), after_clock});
  loop_.emplace(shards_.size(), kMaxThreadCount, [this](size_t index, const std::stop_token&) {
    return run_task(static_cast<ShardId>(index));
  });
}

std::optional<uint64_t> ClusterReader::get_start_clock() const {
  const std::lock_guard lock(mutex_);
  return started_shard_count_ == first_shard_count_ ? std::optional(start_clock_) : std::nullopt;
}

FeedStep ClusterReader::take_step(Duration timeout) {
  std::unique_lock lock(mutex_);
  add_children();
  update_added_.wait_for(lock, timeout, [&] { return has_update_ || error_; });
  if (std::exchange(has_update_, false) && !error_) return assembler_.take_step();
  if (error_) std::rethrow_exception(error_);
  return {.resolved_clock = assembler_.get_resolved_clock()};
}

void ClusterReader::add_children() {
  if (started_shard_count_ < first_shard_count_) return;
  while (assembler_.lacks_shard() && shards_.size() < sources_.client.get_shard_count()) {
    shards_.push_back({ShardLog(sources_, static_cast<ShardId>(shards_.size())),
                       std::max(start_clock_, assembler_.get_resolved_clock())});
    assembler_.add_shard();
    loop_.value().extend_tasks(shards_.size());
  }
}

Duration ClusterReader::run_task(ShardId shard_id) {
  std::unique_lock lock(mutex_);
  Shard& shard = shards_[shard_id];
  lock.unlock();
  try {
    const Duration delay = advance_shard(shard_id, shard);
    shard.first_failure_time.reset();
    return delay;
  } catch (const std::runtime_error& error) {
    const Time now = read_monotonic_clock();
    if (!shard.first_failure_time) shard.first_failure_time = now;
    // Epochs remain if their decoding has failed.
    const bool is_permanent = dynamic_cast<const LogGapError*>(&error) != nullptr || !shard.epochs.empty();
    if (!is_permanent && now < *shard.first_failure_time + kFailureTimeout) return kRetryDelay;
    lock.lock();
    if (!error_) error_ = std::current_exception();
    update_added_.notify_all();
    return kRetryDelay;
  }
}

bool ClusterReader::must_pause(const Shard& shard) const {
  const std::lock_guard lock(mutex_);
  const uint64_t step_clock = std::max(assembler_.get_resolved_clock(), start_clock_);
  return error_ || (assembler_.get_memory_bytes() > max_bytes_ && shard.resolved_clock > step_clock &&
                    shard.logged_clock > step_clock + kMinReadAhead);
}

void ClusterReader::start_shard(ShardId shard_id, Shard& shard) {
  LogCursor cursor =
      shard.after_clock ? shard.log.find_state(*shard.after_clock) : shard.log.read_current_state();
  const uint64_t after_clock = shard.after_clock.value_or(cursor.get_logged_clock());
  shard.decoder.emplace(std::move(cursor), after_clock);
  if (shard_id >= first_shard_count_) return;
  const std::lock_guard lock(mutex_);
  start_clock_ = std::max(start_clock_, after_clock);
  ++started_shard_count_;
}

Duration ClusterReader::advance_shard(ShardId shard_id, Shard& shard) {
  if (must_pause(shard)) return kPauseDelay;
  if (!shard.decoder) start_shard(shard_id, shard);
  if (shard.epochs.empty())
    std::ranges::move(shard.log.read_epochs(shard.decoder->get_last_epoch()),
                      std::back_inserter(shard.epochs));
  if (!shard.epochs.empty()) {
    decode_epochs(shard_id, shard);
    if (!shard.log.is_at_end(shard.decoder->get_last_epoch().index)) return Duration(0);
  }
  return kPollInterval - read_monotonic_clock().time_since_epoch() % kPollInterval;
}

void ClusterReader::decode_epochs(ShardId shard_id, Shard& shard) {
  std::vector<Epoch> epochs;
  for (size_t byte_count = 0; epochs.size() < shard.epochs.size() && byte_count < kMaxDecodedBytes;)
    byte_count += epochs.emplace_back(shard.epochs[epochs.size()]).payload->size();
  std::unique_lock decoding_lock(decoding_mutexes_[shard_id % decoding_mutexes_.size()]);
  ShardUpdate update = shard.decoder.value().decode_epochs(epochs);
  decoding_lock.unlock();
  shard.epochs.erase(shard.epochs.begin(), shard.epochs.begin() + std::ssize(epochs));
  shard.resolved_clock = update.resolved_clock;
  shard.logged_clock = update.logged_clock;
  const std::lock_guard lock(mutex_);
  assembler_.add_update(shard_id, std::move(update));
  if (!std::exchange(has_update_, true)) update_added_.notify_all();
}

}  // namespace tideline::archive
