#include "archive/feed/cluster_reader.h"

#include <absl/cleanup/cleanup.h>

#include "archive/archive_error.h"
#include "base/clock.h"
#include "config/machine_limits.h"
#include "server/runtime/process_allocator.h"

namespace tideline::archive {
namespace {

// All shards are polled at its multiples, because the ordered feed waits for the last one.
constexpr Duration kPollInterval = std::chrono::milliseconds(50);
constexpr Duration kPauseDelay = std::chrono::milliseconds(10);
constexpr Duration kRetryDelay = std::chrono::milliseconds(200);
// The consumers then move to another archiver.
constexpr Duration kFailureTimeout = std::chrono::seconds(5);
constexpr size_t kMaxDecodedBytes = size_t{128} << 10;
constexpr size_t kMinWindowBytes = size_t{4} << 10;
// In microseconds.
constexpr uint64_t kMaxPolledLead = 1'000'000;
constexpr Duration kMaxOnTimeLag = std::chrono::seconds(1);
constexpr Duration kCollectInterval = std::chrono::milliseconds(100);

// Streams free what the threads of their readers allocate, and there can be hundreds of those.
void collect_memory_if_due() {
  thread_local Time due_time = Time::min();
  const Time now = read_monotonic_clock();
  if (now < due_time) return;
  collect_thread_memory();
  due_time = now + kCollectInterval;
}

}  // namespace

ClusterReader::ClusterReader(const LogSources& sources, std::optional<uint64_t> after_clock,
                             ReaderLimits limits)
    : sources_(sources),
      first_shard_count_(sources.client.get_shard_count()),
      is_catching_up_(after_clock.has_value()),
      limits_(std::move(limits)),
      archive_(sources.archive),
      reading_semaphore_(limits_.max_reading_thread_count),
      decoding_mutexes_(std::max(count_cores(), 2)),
      assembler_(first_shard_count_) {
  for (ShardId shard = 0; shard < first_shard_count_; ++shard) add_shard(after_clock);
  loop_.emplace(shards_.size(), limits_.max_search_thread_count,
                [this](size_t index, const std::stop_token& stop_token) {
                  collect_memory_if_due();
                  return run_task(static_cast<ShardId>(index), stop_token);
                });
}

std::optional<uint64_t> ClusterReader::get_start_clock() const {
  const std::lock_guard lock(mutex_);
  return started_shard_count_ == first_shard_count_ ? std::optional(start_clock_) : std::nullopt;
}

uint64_t ClusterReader::get_search_progress() const {
  const std::lock_guard lock(mutex_);
  return started_shard_count_ + archive_.get_progress();
}

FeedStep ClusterReader::take_step(Duration timeout) {
  std::unique_lock lock(mutex_);
  add_children();
  update_added_.wait_for(lock, timeout, [&] { return !pending_updates_.empty() || error_; });
  if (error_) std::rethrow_exception(error_);
  auto updates = std::exchange(pending_updates_, {});
  const size_t previous_bytes = unresolved_bytes_;
  lock.unlock();
  for (auto& [shard, update] : updates) assembler_.add_update(shard, std::move(update));
  FeedStep step = assembler_.take_step();
  lock.lock();
  step_clock_ = step.resolved_clock;
  unresolved_bytes_ = unresolved_bytes_ - previous_bytes + step.unresolved_bytes;
  return step;
}

void ClusterReader::add_shard(std::optional<uint64_t> after_clock) {
  const size_t window_bytes = std::max(limits_.max_transaction_bytes / first_shard_count_, kMinWindowBytes);
  shards_.push_back({ShardLog(sources_, archive_, static_cast<ShardId>(shards_.size())), after_clock,
                     ReadAheadWindow(window_bytes)});
}

void ClusterReader::add_children() {
  if (started_shard_count_ < first_shard_count_) return;
  while (assembler_.lacks_shard() && shards_.size() < sources_.client.get_shard_count()) {
    add_shard(std::max(start_clock_, step_clock_));
    assembler_.add_shard();
    loop_.value().extend_tasks(shards_.size());
  }
}

Duration ClusterReader::run_task(ShardId shard_id, const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  Shard& shard = shards_[shard_id];
  lock.unlock();
  try {
    const Duration delay = advance_shard(shard_id, shard, stop_token);
    shard.first_failure_time.reset();
    return delay;
  } catch (const std::runtime_error& error) {
    const Time now = read_monotonic_clock();
    if (!shard.first_failure_time) shard.first_failure_time = now;
    // The retries of a search would count as its progress.
    const bool is_searching = !shard.decoder && shard.after_clock && shard_id < first_shard_count_;
    // Epochs remain if their decoding has failed.
    const bool is_permanent =
        dynamic_cast<const LogGapError*>(&error) != nullptr || is_searching || !shard.epochs.empty();
    if (!is_permanent && now < *shard.first_failure_time + kFailureTimeout) return kRetryDelay;
    lock.lock();
    if (!error_) error_ = std::current_exception();
    update_added_.notify_all();
    return kRetryDelay;
  }
}

void ClusterReader::drop_excess_epochs(Shard& shard) {
  if (shard.epochs.size() <= 1) return;
  const size_t max_bytes = limits_.get_max_epoch_bytes();
  for (; shard.epochs.size() > 1 && epoch_bytes_ > max_bytes &&
         shard.epoch_bytes > max_bytes / first_shard_count_;
       shard.epochs.pop_back())
    release_epoch_bytes(shard, shard.epochs.back());
}

void ClusterReader::release_epoch_bytes(Shard& shard, const Epoch& epoch) {
  shard.epoch_bytes -= epoch.payload->size();
  epoch_bytes_ -= epoch.payload->size();
}

bool ClusterReader::must_pause(Shard& shard) const {
  const std::lock_guard lock(mutex_);
  const uint64_t step_clock = std::max(step_clock_, start_clock_);
  shard.window.release_epochs(step_clock);
  // A reader that is behind serves only steps in order, so its polls would just delay those of late shards.
  if (is_catching_up_ && shard.resolved_clock > step_clock + kMaxPolledLead && shard.epochs.empty() &&
      shard.log.is_at_end(shard.decoder.value().get_last_epoch().index))
    return true;
  // A shard that holds back the next step never pauses.
  return error_ || (unresolved_bytes_ > limits_.max_transaction_bytes && shard.window.is_full() &&
                    shard.resolved_clock > step_clock);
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

Duration ClusterReader::advance_shard(ShardId shard_id, Shard& shard, const std::stop_token& stop_token) {
  drop_excess_epochs(shard);
  if (must_pause(shard)) return kPauseDelay;
  if (!shard.decoder) start_shard(shard_id, shard);
  if (!reading_semaphore_.acquire_weight(1, stop_token)) return kPauseDelay;
  const absl::Cleanup release_weight = [this] { reading_semaphore_.release_weight(1); };
  if (shard.epochs.empty()) {
    for (Epoch& epoch : shard.log.read_epochs(shard.decoder->get_last_epoch())) {
      shard.epoch_bytes += epoch.payload->size();
      epoch_bytes_ += epoch.payload->size();
      shard.epochs.push_back(std::move(epoch));
    }
    drop_excess_epochs(shard);
  }
  if (!shard.epochs.empty()) {
    decode_epochs(shard_id, shard);
    if (!shard.log.is_at_end(shard.decoder->get_last_epoch().index)) return Duration(0);
  }
  return kPollInterval - read_monotonic_clock().time_since_epoch() % kPollInterval;
}

void ClusterReader::decode_epochs(ShardId shard_id, Shard& shard) {
  ShardDecoder& decoder = shard.decoder.value();
  const bool is_late = !is_catching_up_ && Duration(shard.resolved_clock) < read_wall_clock() - kMaxOnTimeLag;
  const size_t mutex_count = std::max<size_t>(decoding_mutexes_.size() / (is_late ? 1 : 4), 2);
  std::unique_lock decoding_lock(decoding_mutexes_[shard_id % mutex_count]);
  ShardUpdate update =
      decoder.decode_epochs(shard.epochs, std::min(kMaxDecodedBytes, shard.window.get_max_bytes()));
  decoding_lock.unlock();
  const auto remaining_epochs =
      std::ranges::upper_bound(shard.epochs, decoder.get_last_epoch().index, {}, &Epoch::index);
  for (const Epoch& epoch : std::span(shard.epochs.begin(), remaining_epochs))
    release_epoch_bytes(shard, epoch);
  shard.epochs.erase(shard.epochs.begin(), remaining_epochs);
  shard.resolved_clock = update.resolved_clock;
  shard.window.add_epochs(update.logged_clock, update.byte_count);
  const std::lock_guard lock(mutex_);
  unresolved_bytes_ += update.byte_count;
  pending_updates_.emplace_back(shard_id, std::move(update));
  ++update_count_;
  update_added_.notify_one();
}

}  // namespace tideline::archive
