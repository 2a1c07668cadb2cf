#include "storage/log/node_log.h"

#include <fcntl.h>
#include <pthread.h>

#include <algorithm>

#include "base/check.h"
#include "base/scheduling.h"
#include "storage/io/checksum.h"
#include "storage/io/direct_reader.h"
#include "storage/log/checkpoint_pacing.h"

namespace tideline {
namespace {

using Clock = std::chrono::steady_clock;

// An idle log appends an empty frame, which proves to recovery that the previous one was synced.
constexpr auto kIdleFrameDelay = std::chrono::milliseconds(200);
constexpr auto kStopPollInterval = std::chrono::milliseconds(20);
constexpr size_t kMinSegmentBytes = size_t{64} << 10;
constexpr size_t kMaxSegmentBytes = size_t{64} << 20;
// On a nearly full volume, a segment's file grows by at most this much.
constexpr size_t kSpaceCheckBytes = size_t{1} << 20;
constexpr size_t kMaxGroupBytes = size_t{4} << 20;
constexpr size_t kMaxRelocatedBytes = size_t{1} << 30;
// Bounds the memory of the write buffers and the time of a restart, whatever the retention and the budget.
constexpr size_t kMaxCheckpointPeriodBytes = size_t{1} << 30;
constexpr size_t kPacingStepsPerPeriod = 512;
// Epochs that are being read may take this multiple of the retention, and beyond that half of the spare disk
// space. Any fixed limit would be too short for some snapshot, which then needs another.
constexpr size_t kCatchUpRetentionFactor = 3;

std::vector<Epoch> decode_epochs(const std::vector<std::string>& records) {
  std::vector<Epoch> epochs;
  for (const std::string& bytes : records) {
    LogRecord record;
    // The index has decoded these bytes, and read_records has compared their checksum with its own.
    TIDELINE_CHECK(decode(bytes, record));
    epochs.push_back(record.copy_epoch());
  }
  return epochs;
}

}  // namespace

NodeLog::NodeLog(NodeLogConfig config, std::map<ShardId, ShardLog> shards, FileSystem& file_system,
                 StopSignal& stop_signal)
    : config_(std::move(config)),
      segment_bytes_(std::clamp(std::min(config_.retention_bytes, config_.budget.total) / 16,
                                kMinSegmentBytes, kMaxSegmentBytes)),
      max_pinned_bytes_(
          std::max(std::min(config_.retention_bytes / 8 * 7, config_.budget.total / 2), 4 * segment_bytes_)),
      checkpoint_period_bytes_(std::min(max_pinned_bytes_ / 8 * 7, kMaxCheckpointPeriodBytes)),
      file_system_(file_system),
      stop_signal_(stop_signal),
      writer_(file_system, config_.directory, config_.owner),
      local_witness_(config_.local_witness_name),
      index_{.shards = std::move(shards)},
      read_pool_({.thread_name = "log-read"}, stop_signal),
      retirement_pool_({.thread_name = "log-retire"}, stop_signal) {
  recovered_logs_ =
      recover_log(file_system_, config_.directory, index_, writer_, local_witness_, config_.known_damage);
  catch_up_log_.emplace(file_system_, config_.directory, config_.owner, segment_bytes_, index_, index_mutex_);
  synced_sequence_ = submitted_sequence_ = index_.sequence;
  writer_thread_ = std::thread([this] {
    pthread_setname_np(pthread_self(), "log-write");
    set_time_slice(kIoTimeSlice);
    stop_signal_.run_task([this] { run_writer(); });
  });
}

void NodeLog::stop_threads() {
  {
    const std::lock_guard lock(queue_mutex_);
    is_closing_ = true;
  }
  has_batch_.notify_one();
  if (writer_thread_.joinable()) writer_thread_.join();
  read_pool_.stop_threads();
  retirement_pool_.stop_threads();
}

VoteState NodeLog::get_recovered_vote_state(ShardId shard) const {
  const auto entry = recovered_logs_.find(shard);
  return entry == recovered_logs_.end() ? VoteState() : entry->second.vote_state;
}

bool NodeLog::has_deleted_epochs(const std::vector<ShardId>& replica_shards) const {
  const std::lock_guard lock(index_mutex_);
  return std::ranges::any_of(index_.shards, [&](const auto& entry) {
    return entry.second.last_discarded_segment >= index_.segments.front().number &&
           !std::ranges::binary_search(replica_shards, entry.first);
  });
}

bool NodeLog::has_lost_all_epochs(ShardId shard) const {
  const std::lock_guard lock(index_mutex_);
  const ShardLog& log = index_.shards.at(shard);
  return log.last_index == 0 &&
         (log.vote_state.is_damaged() || log.vote_state.min_log_end.index > log.checkpoint_index);
}

std::optional<VoteState> NodeLog::find_vote_state_after_discard(ShardId shard) const {
  const std::lock_guard lock(index_mutex_);
  const ShardLog& log = index_.shards.at(shard);
  if (!log.is_end_known()) return std::nullopt;
  VoteState vote_state = log.vote_state;
  vote_state.min_log_end = log.get_bound_after_discard();
  return vote_state;
}

LogSequence NodeLog::submit_batch(LogBatch batch) {
  queued_bytes_ += batch.encoded_size;
  std::unique_lock lock(queue_mutex_);
  const LogSequence sequence = batch.sequence = ++submitted_sequence_;
  queue_.push_back(std::move(batch));
  const bool is_writer_holding = is_writer_holding_;
  lock.unlock();
  if (!is_writer_holding) has_batch_.notify_one();
  return sequence;
}

void NodeLog::request_sync(Clock::time_point next_deadline) {
  {
    const std::lock_guard lock(queue_mutex_);
    if (std::exchange(requested_sequence_, submitted_sequence_) == submitted_sequence_) return;
    hold_deadline_ = next_deadline;
  }
  has_batch_.notify_one();
}

void NodeLog::run_writer() {
  std::optional<Clock::time_point> idle_deadline;
  while (true) {
    const std::vector<LogBatch> batches = take_batches(idle_deadline);
    if (batches.empty() && !idle_deadline && is_closing_) return;
    write_batches(batches);
    idle_deadline = batches.empty() ? std::nullopt : std::optional(Clock::now() + kIdleFrameDelay);
    if (unpaced_bytes_ >= checkpoint_period_bytes_ / kPacingStepsPerPeriod) pace_checkpoints();
    if (is_roll_due()) roll_segment();
  }
}

std::vector<LogBatch> NodeLog::take_batches(std::optional<Clock::time_point> idle_deadline) {
  std::unique_lock lock(queue_mutex_);
  while (!is_closing_ && (queue_.empty() || queue_.front().sequence > requested_sequence_)) {
    const Clock::time_point now = Clock::now();
    is_writer_holding_ = now < hold_deadline_;
    if (is_writer_holding_) {
      has_batch_.wait_until(lock, hold_deadline_);
    } else if (!queue_.empty() || is_purge_roll_due_ || (idle_deadline && now >= *idle_deadline)) {
      break;
    } else {
      idle_deadline ? void(has_batch_.wait_until(lock, *idle_deadline)) : has_batch_.wait(lock);
    }
  }
  std::vector<LogBatch> batches;
  for (size_t size = 0; !queue_.empty() && size < std::min(kMaxGroupBytes, segment_bytes_);) {
    size += queue_.front().encoded_size;
    batches.push_back(std::move(queue_.front()));
    queue_.pop_front();
  }
  return batches;
}

void NodeLog::write_batches(const std::vector<LogBatch>& batches) {
  size_t body_size = 0;
  for (const LogBatch& batch : batches) body_size += batch.encoded_size;
  char* body = writer_.reserve_body(body_size);
  std::vector<bool> has_batch(config_.worker_count);
  for (const LogBatch& batch : batches) {
    for (const LogRecord& record : batch.records) body = write_encoded(body, record);
    has_batch[batch.worker_index] = true;
  }
  write_frame(batches.empty() ? get_synced_sequence() : batches.back().sequence);
  unpaced_bytes_ += get_frame_size(body_size);
  const bool was_backlogged = queued_bytes_.fetch_sub(body_size) > config_.budget.log_queue;
  for (uint16_t index = 0; index < config_.worker_count; ++index) {
    if (has_batch[index] || was_backlogged) config_.wake_worker(index);
  }
}

void NodeLog::write_frame(LogSequence sequence, bool is_relocation) {
  const Clock::time_point start_time = Clock::now();
  const Frame frame = writer_.write_frame(sequence);
  sync_latency_.record_sync(frame.body.size(), std::chrono::ceil<Duration>(Clock::now() - start_time));
  local_witness_.record_sync(writer_.get_salt(), sequence);
  stop_signal_.throw_if_stopped();
  {
    const std::lock_guard lock(index_mutex_);
    index_.add_frame(config_.directory, frame, [&](const LogRecord& record) {
      if (!is_relocation) ++index_.shards[record.shard].synced_record_count;
    });
    statistics_.written_bytes += get_frame_size(frame.body.size());
    statistics_.sync_seconds += std::chrono::duration<double>(Clock::now() - start_time).count();
    ++statistics_.sync_count;
  }
  writer_.release_large_buffer();
  synced_sequence_.store(sequence, std::memory_order_release);
  has_synced_.notify_all();
}

// On a nearly full volume the log reuses its oldest segments instead of growing, so the epochs of reads and
// of idle leaders do not use up the space that deletes need.
bool NodeLog::is_roll_due() {
  const uint64_t end_offset = writer_.get_end_offset();
  if (end_offset >= segment_bytes_ || is_purge_roll_due_) return true;
  if (end_offset < std::max(space_check_offset_, kSpaceCheckBytes)) return false;
  // A recycled file is used to its end.
  space_check_offset_ = writer_.get_file_bytes();
  if (space_check_offset_ > end_offset) return false;
  space_check_offset_ = end_offset + kSpaceCheckBytes;
  return config_.is_volume_nearly_full();
}

void NodeLog::roll_segment() {
  space_check_offset_ = 0;
  std::unique_lock lock(index_mutex_);
  const SegmentHeader header = index_.make_next_segment_header();
  if (is_purge_roll_due_.exchange(false) && purge_) purge_->segment_number = header.number;
  const bool reuses_spare_file = !purge_;
  lock.unlock();
  const uint64_t end_offset = writer_.start_segment(header, get_synced_sequence(), reuses_spare_file);
  writer_.publish_segment();
  local_witness_.record_sync(writer_.get_salt(), get_synced_sequence());
  lock.lock();
  index_.add_segment(header.number, writer_.get_salt(), end_offset);
  std::vector<ShardId> shards;
  for (const auto& [shard, log] : index_.shards) {
    if (log.last_index > 0) shards.push_back(shard);
  }
  lock.unlock();
  const bool needs_oldest_segment = config_.is_volume_nearly_full();
  for (const ShardId shard : shards) release_old_epochs(shard, needs_oldest_segment);
  start_retirement();
}

void NodeLog::pace_checkpoints() {
  unpaced_bytes_ = 0;
  const auto get_first_index = [](const ShardLog& log) {
    return std::max(log.checkpoint_index, log.paced_index) + 1;
  };
  std::unique_lock lock(index_mutex_);
  std::vector<PinnedLog> pinned_logs;
  for (const auto& [shard, log] : index_.shards) {
    if (const EpochLocation* location = log.find_location(get_first_index(log))) {
      pinned_logs.push_back({index_.get_distance_to_end(*location), shard});
    }
  }
  const std::optional<ShardId> shard =
      pick_paced_checkpoint(std::move(pinned_logs), checkpoint_period_bytes_);
  if (!shard) return;
  ShardLog& log = index_.shards[*shard];
  const EpochIndex first_index = get_first_index(log);
  log.paced_index = log.last_index;
  lock.unlock();
  config_.request_checkpoint(*shard, first_index);
}

// Asks again for a checkpoint of a shard that pins too much of the log. If that has not helped, because the
// shard cannot apply its epochs, copies them to the end of the log.
void NodeLog::release_old_epochs(ShardId shard, bool needs_oldest_segment) {
  std::unique_lock lock(index_mutex_);
  const ShardLog& log = index_.shards[shard];
  const EpochIndex first_index = log.checkpoint_index + 1;
  const EpochLocation* location = log.find_location(first_index);
  if (location == nullptr) return;
  const uint64_t pinned_bytes = index_.get_distance_to_end(*location);
  const bool blocks_reuse =
      needs_oldest_segment && &index_.get_segment(*location) == &index_.segments.front();
  if (pinned_bytes > max_pinned_bytes_ || blocks_reuse) config_.request_checkpoint(shard, first_index);
  const bool is_overdue = pinned_bytes >= 2 * max_pinned_bytes_;
  if (!is_overdue && (!blocks_reuse || std::exchange(blocking_indexes_[shard], first_index) != first_index))
    return;
  size_t body_size = 0;
  for (EpochIndex index = first_index; index <= log.last_index; ++index) {
    body_size += log.find_location(index)->size;
  }
  // Copying must release much more than it writes.
  if (body_size > std::min<size_t>(pinned_bytes / (is_overdue ? 4 : 16), kMaxRelocatedBytes)) return;
  lock.unlock();
  // If a new checkpoint has released the epochs meanwhile, nothing is read, and the frame is empty.
  const std::vector<std::string> records = read_records(shard, first_index, SIZE_MAX);
  char* body = writer_.reserve_body(records.empty() ? 0 : body_size);
  for (const std::string& record : records) body = std::copy(record.begin(), record.end(), body);
  write_frame(get_synced_sequence(), /*is_relocation=*/true);
}

void NodeLog::retain_epochs(ShardId shard, EpochIndex first_index) {
  catch_up_log_->add_lease(shard, first_index, Clock::now() + config_.catch_up_timeout);
}

void NodeLog::start_retirement() {
  retirement_pool_.post_task([this] { retire_segments(); });
}

void NodeLog::start_purge() {
  catch_up_log_->start_purge();
  {
    const std::lock_guard lock(index_mutex_);
    purge_ = Purge();
    is_purge_roll_due_ = true;
  }
  // A node without replicas may never write again, so the writer adds an empty frame.
  const std::lock_guard lock(queue_mutex_);
  has_batch_.notify_one();
}

bool NodeLog::is_epoch_before_purge(ShardId shard, EpochIndex index) const {
  if (catch_up_log_->has_purged_epoch(shard, index)) return true;
  const std::lock_guard lock(index_mutex_);
  const auto log = index_.shards.find(shard);
  const EpochLocation* location = log != index_.shards.end() ? log->second.find_location(index) : nullptr;
  return purge_ && location != nullptr &&
         (purge_->segment_number == 0 || index_.get_segment(*location).number < purge_->segment_number);
}

bool NodeLog::finish_purge() {
  std::unique_lock lock(index_mutex_);
  if (!purge_) return true;
  if (purge_->segment_number == 0) return false;
  purge_->is_removing = true;
  std::map<ShardId, EpochIndex> pinning_indexes;
  for (const auto& [shard, log] : index_.shards) {
    const EpochLocation* location = log.find_location(log.checkpoint_index + 1);
    if (location != nullptr && index_.get_segment(*location).number < purge_->segment_number)
      pinning_indexes[shard] = log.checkpoint_index + 1;
  }
  lock.unlock();
  for (const auto& [shard, index] : pinning_indexes) config_.request_checkpoint(shard, index);
  start_retirement();
  return false;
}

CatchUpLog::NeededIndexes NodeLog::trim_catch_up_log() {
  CatchUpLog::Limits limits{.get_snapshot_bytes = config_.get_store_bytes,
                            .archived_indexes = config_.list_archived_indexes()};
  {
    // The index's memory can retire segments long before they fill the retention, if the epochs are small.
    const std::lock_guard lock(index_mutex_);
    const uint64_t used_bytes = index_.get_retained_bytes() + segment_bytes_;
    limits.archive_bytes = config_.retention_bytes - std::min<uint64_t>(config_.retention_bytes, used_bytes);
    limits.removes_purged_epochs = purge_ && purge_->is_removing;
  }
  if (config_.can_retain_epochs()) {
    limits.awaiting_bytes = config_.get_spare_bytes();
    limits.leased_bytes = limits.awaiting_bytes + kCatchUpRetentionFactor * config_.retention_bytes;
  }
  return catch_up_log_->remove_unneeded_files(limits);
}

void NodeLog::retire_segments() {
  const Path spare_path = SegmentWriter::get_spare_path(config_.directory);
  const Path retired_path = get_retired_path(config_.directory);
  while (!is_closing_) {
    // Retiring the spare file early, and no other before it is taken, saves removing and growing files.
    const size_t advance_bytes = path_exists(spare_path) ? 0 : segment_bytes_;
    const bool needs_spare_file = advance_bytes > 0 && config_.is_volume_nearly_full();
    const uint64_t retention_bytes = needs_spare_file ? 0 : config_.retention_bytes;
    std::unique_lock lock(index_mutex_);
    const bool is_over_limit = index_.get_retained_bytes() + advance_bytes > retention_bytes ||
                               index_.get_memory_bytes() > config_.budget.log_index;
    const uint64_t purge_number = purge_ && purge_->is_removing ? purge_->segment_number : 0;
    const bool has_purged_segment = index_.segments.front().number < purge_number;
    const bool is_due = (is_over_limit || has_purged_segment) && !index_.is_oldest_segment_pinned();
    lock.unlock();
    const CatchUpLog::NeededIndexes needed_indexes = trim_catch_up_log();
    if (purge_number != 0 && !has_purged_segment && !catch_up_log_->has_purged_epochs()) {
      remove_path(spare_path);
      sync_directory(file_system_, config_.directory);
      lock.lock();
      return purge_.reset();
    }
    if (!is_due) return;
    catch_up_log_->copy_oldest_segment(needed_indexes);
    std::unique_lock retirement_lock(retirement_mutex_);
    lock.lock();
    if (index_.is_oldest_segment_pinned()) return;
    const Path path = get_segment_path(config_.directory, index_.remove_oldest_segment());
    lock.unlock();
    retirement_lock.unlock();
    File(file_system_, path, O_RDONLY).advise_access(POSIX_FADV_DONTNEED);
    // The file may be overwritten only when its old name is durably gone.
    rename_durably(file_system_, path, retired_path);
    if (path_exists(spare_path)) {
      remove_file_gradually(retired_path);
      continue;
    }
    // The next segment may end at segment_bytes_, and the retention counts only the bytes that it uses.
    if (!has_other_links(retired_path) && get_file_size(retired_path) > segment_bytes_)
      File(file_system_, retired_path, O_WRONLY).truncate_to(round_up_to_page(segment_bytes_));
    rename_path(retired_path, spare_path);
  }
}

void NodeLog::start_read(ShardId shard, EpochIndex first_index, size_t max_bytes,
                         std::function<void(LogRead)> on_read) {
  read_pool_.post_task([=, this, on_read = std::move(on_read)] {
    retain_epochs(shard, first_index);
    on_read({shard, first_index, read_epochs(shard, first_index, max_bytes)});
  });
}

void NodeLog::start_tail_read(ShardId shard, EpochIndex first_index, size_t max_bytes,
                              std::function<void(LogRead)> on_read) {
  read_pool_.post_task([=, this, on_read = std::move(on_read)] {
    std::vector<Epoch> epochs =
        decode_epochs(read_records(shard, first_index, max_bytes, /*reads_discarded_epochs=*/true));
    on_read({shard, first_index,
             epochs.empty() ? read_epochs(shard, first_index, max_bytes) : std::move(epochs)});
  });
}

std::vector<Epoch> NodeLog::read_epochs(ShardId shard, EpochIndex first_index, size_t max_bytes) {
  std::vector<Epoch> epochs;
  // A read of catch-up files ends with its file.
  for (size_t total_bytes = 0; total_bytes <= max_bytes / 2;) {
    std::vector<Epoch> part =
        decode_epochs(read_records(shard, first_index + epochs.size(), max_bytes - total_bytes));
    const bool is_in_segments = !part.empty();
    if (!is_in_segments)
      part = catch_up_log_->read_epochs(shard, first_index + epochs.size(), max_bytes - total_bytes);
    for (const Epoch& epoch : part) {
      total_bytes += epoch.payload->size();
      if (!epochs.empty() && total_bytes > max_bytes) return epochs;
      epochs.push_back(epoch);
    }
    if (is_in_segments || part.empty()) break;
  }
  return epochs;
}

std::vector<std::string> NodeLog::read_records(ShardId shard, EpochIndex first_index, size_t max_bytes,
                                               bool reads_discarded_epochs) {
  const std::lock_guard retirement_lock(retirement_mutex_);
  std::vector<std::pair<uint64_t, EpochLocation>> locations;
  {
    const std::lock_guard lock(index_mutex_);
    const ShardLog& log = index_.shards[shard];
    if (!reads_discarded_epochs && first_index <= log.snapshot_index) return {};
    size_t total_size = 0;
    const EpochRange& epochs =
        reads_discarded_epochs ? static_cast<const EpochRange&>(log.discarded_epochs) : log;
    while (const EpochLocation* location = epochs.find_location(first_index + locations.size())) {
      total_size += location->size;
      if (!locations.empty() && total_size > max_bytes) break;
      locations.emplace_back(index_.get_segment(*location).number, *location);
    }
  }
  std::vector<std::string> records;
  for (auto begin = locations.begin(); begin != locations.end();) {
    const auto end =
        std::find_if(begin, locations.end(), [&](const auto& entry) { return entry.first != begin->first; });
    const Path path = get_segment_path(config_.directory, begin->first);
    const File file(file_system_, path, O_RDONLY);
    // Without readahead, the page cache holds no page that the writer has yet to write.
    file.advise_access(POSIX_FADV_RANDOM);
    for (auto entry = begin; entry != end; ++entry) {
      file.advise_access(POSIX_FADV_WILLNEED, entry->second.offset, entry->second.size);
    }
    for (; begin != end; ++begin) {
      const EpochLocation& location = begin->second;
      records.push_back(file.read_string(location.size, location.offset));
      if (compute_crc32c(records.back()) == location.checksum) continue;
      // The page cache need not be coherent with O_DIRECT writes, so only the disk proves corruption.
      records.back() = DirectReader(file_system_, path, 0).read_bytes(location.offset, location.size);
      if (compute_crc32c(records.back()) != location.checksum) {
        throw_corruption(path, "checksum mismatch at offset {1} of {0}", location.offset);
      }
    }
  }
  return records;
}

void NodeLog::wait_until_synced(ShardId shard, uint64_t record_count) {
  std::unique_lock lock(index_mutex_);
  while (index_.shards[shard].synced_record_count < record_count) {
    stop_signal_.throw_if_stopped();
    has_synced_.wait_for(lock, kStopPollInterval);
  }
}

void NodeLog::wait_for_sequence(LogSequence sequence) {
  std::unique_lock lock(index_mutex_);
  while (index_.sequence < sequence) {
    stop_signal_.throw_if_stopped();
    has_synced_.wait_for(lock, kStopPollInterval);
  }
}

void NodeLog::set_checkpoint(ShardId shard, EpochIndex checkpoint_index, EpochIndex snapshot_index) {
  {
    const std::lock_guard lock(index_mutex_);
    index_.shards[shard].checkpoint_index = checkpoint_index;
    index_.shards[shard].snapshot_index = snapshot_index;
  }
  if (checkpoint_index == 0) catch_up_log_->discard_shard(shard);
  start_retirement();
}

void NodeLog::verify_segments(absl::FunctionRef<void(size_t)> on_read) const {
  std::unique_lock lock(index_mutex_);
  const std::deque<Segment> segments = index_.segments;
  lock.unlock();
  for (const Segment& segment : segments) {
    try {
      verify_segment(file_system_, get_segment_path(config_.directory, segment.number), segment.end_offset,
                     on_read);
    } catch (const StorageError&) {
      // The file of a segment that was retired meanwhile has been renamed or overwritten.
      const std::lock_guard index_lock(index_mutex_);
      if (segment.number >= index_.segments.front().number) throw;
    }
  }
}

void NodeLog::check_segments_exist() const {
  std::unique_lock lock(index_mutex_);
  const uint64_t last_number = index_.segments.back().number;
  for (uint64_t number = index_.segments.front().number; number <= last_number; ++number) {
    lock.unlock();
    const Path path = get_segment_path(config_.directory, number);
    const bool exists = path_exists(path);
    lock.lock();
    // A segment leaves the index before its file is renamed.
    if (!exists && number >= index_.segments.front().number) throw_removal(path);
  }
}

NodeLog::Statistics NodeLog::get_statistics() const {
  const std::lock_guard lock(index_mutex_);
  Statistics statistics = statistics_;
  statistics.retained_bytes = index_.get_retained_bytes();
  statistics.catch_up_bytes = catch_up_log_->get_file_bytes();
  statistics.memory_bytes = index_.get_memory_bytes() + queued_bytes_;
  return statistics;
}

}  // namespace tideline
