#include "storage/log/catch_up_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "storage/io/checksum.h"
#include "storage/io/direct_reader.h"
#include "storage/io/storage_error.h"

namespace tideline {
namespace {

constexpr size_t kFrameBodyBytes = size_t{256} << 10;
constexpr size_t kSegmentWindowBytes = size_t{256} << 10;

// Returns the first epoch from `first_index` on with which an archive continues `shard`, or UINT64_MAX.
EpochIndex find_unarchived_index(const ArchiverPositions::Indexes& archived_indexes, ShardId shard,
                                 EpochIndex first_index) {
  EpochIndex min_index = UINT64_MAX;
  for (auto entry = archived_indexes.lower_bound({shard, 0});
       entry != archived_indexes.end() && entry->first.shard == shard; ++entry) {
    const EpochIndex index = entry->second == 0 ? first_index : entry->second + 1;
    if (index >= first_index) min_index = std::min(min_index, index);
  }
  return min_index;
}

}  // namespace

EpochIndex CatchUpLog::Demand::find_leased_index(EpochIndex min_index) const {
  const auto lease = leases.lower_bound(min_index);
  return lease == leases.end() ? UINT64_MAX : lease->first;
}

CatchUpLog::CatchUpLog(FileSystem& file_system, const Path& directory, const FileOwner& owner,
                       uint64_t file_bytes, const LogIndex& index, std::mutex& index_mutex)
    : file_system_(file_system),
      directory_(directory),
      index_(index),
      index_mutex_(index_mutex),
      files_(file_system, directory, owner, file_bytes) {
  for (const auto& [shard, extent] : files_.list_extents()) {
    const auto log = index_.shards.find(shard);
    if (log == index_.shards.end() || log->second.checkpoint_index < extent.first_index) {
      discard_shard(shard);
    } else {
      demands_[shard].copy_index = extent.first_index;
    }
  }
}

void CatchUpLog::set_copy_index(ShardId shard, EpochIndex first_index) {
  const std::lock_guard lock(demand_mutex_);
  demands_[shard].copy_index = first_index;
}

void CatchUpLog::add_lease(ShardId shard, EpochIndex first_index, Clock::time_point expiry_time) {
  const std::lock_guard lock(demand_mutex_);
  demands_[shard].leases[first_index] = expiry_time;
}

CatchUpLog::NeededIndexes CatchUpLog::list_lagging_copies() const {
  const std::map<ShardId, ReadableRange> ranges = list_readable_ranges(files_.list_extents());
  const std::lock_guard lock(demand_mutex_);
  NeededIndexes copy_indexes;
  for (const auto& [shard, range] : ranges) {
    const auto demand = demands_.find(shard);
    const EpochIndex index = demand != demands_.end() ? demand->second.copy_index : 0;
    if (index >= range.first_index && index <= range.checkpoint_index) copy_indexes[shard] = index;
  }
  return copy_indexes;
}

void CatchUpLog::start_purge() {
  const std::scoped_lock lock(index_mutex_, demand_mutex_);
  for (const auto& [shard, log] : index_.shards)
    demands_[shard].purged_index = std::max(log.last_index, log.checkpoint_index);
}

bool CatchUpLog::has_purged_epochs() const {
  const std::map<ShardId, CatchUpFiles::Extent> extents = files_.list_extents();
  const std::lock_guard lock(demand_mutex_);
  return std::ranges::any_of(extents, [&](const auto& entry) {
    const auto demand = demands_.find(entry.first);
    return demand != demands_.end() && entry.second.first_index <= demand->second.purged_index;
  });
}

bool CatchUpLog::has_purged_epoch(ShardId shard, EpochIndex index) const {
  const std::map<ShardId, CatchUpFiles::Extent> extents = files_.list_extents();
  const std::lock_guard lock(demand_mutex_);
  return extents.contains(shard) && demands_.contains(shard) && extents.at(shard).first_index <= index &&
         index <= demands_.at(shard).purged_index;
}

std::map<ShardId, CatchUpLog::ReadableRange> CatchUpLog::list_readable_ranges(
    const std::map<ShardId, CatchUpFiles::Extent>& extents) const {
  const std::lock_guard lock(index_mutex_);
  std::map<ShardId, ReadableRange> ranges;
  for (const auto& [shard, log] : index_.shards) {
    if (log.checkpoint_index == 0) continue;
    const auto extent = extents.find(shard);
    const EpochIndex first_index =
        extent != extents.end() ? extent->second.first_index : log.get_first_index();
    ranges[shard] = {std::max(log.snapshot_index + 1, first_index), log.get_first_index(),
                     log.checkpoint_index};
  }
  return ranges;
}

std::map<ShardId, CatchUpLog::Demand> CatchUpLog::list_demands() {
  const Clock::time_point now = Clock::now();
  const std::lock_guard lock(demand_mutex_);
  for (auto& [shard, demand] : demands_)
    std::erase_if(demand.leases, [&](const auto& lease) { return lease.second <= now; });
  return demands_;
}

CatchUpLog::NeededIndexes CatchUpLog::remove_unneeded_files(const Limits& limits) {
  const std::lock_guard change_lock(change_mutex_);
  const std::map<ShardId, CatchUpFiles::Extent> extents = files_.list_extents();
  std::map<ShardId, Demand> demands = list_demands();
  const std::map<ShardId, ReadableRange> ranges = list_readable_ranges(extents);
  const bool has_archive_space =
      files_.get_total_bytes() < std::min(limits.archive_bytes, limits.awaiting_bytes);
  NeededIndexes needed_indexes;
  for (const auto& [shard, range] : ranges) {
    const auto extent = extents.find(shard);
    const bool has_files = extent != extents.end();
    const Demand& demand = demands[shard];
    const bool serves_copy =
        demand.copy_index >= range.first_index && limits.awaiting_bytes > 0 &&
        (has_files ? extent->second.first_index : demand.copy_index) > demand.purged_index &&
        (!has_files || extent->second.byte_count <= limits.get_snapshot_bytes(shard));
    const EpochIndex archive_index = find_unarchived_index(limits.archived_indexes, shard, range.first_index);
    const bool serves_archive =
        has_archive_space && (!limits.removes_purged_epochs ||
                              (has_files ? extent->second.first_index : archive_index) > demand.purged_index);
    const EpochIndex index =
        std::min({demand.find_leased_index(range.first_index), serves_copy ? demand.copy_index : UINT64_MAX,
                  serves_archive ? archive_index : UINT64_MAX});
    if (index <= range.checkpoint_index && limits.leased_bytes > 0) needed_indexes[shard] = index;
  }
  bool has_removed_file = false;
  for (const auto& [shard, extent] : extents) {
    const auto needed = needed_indexes.find(shard);
    const bool needs_files =
        needed != needed_indexes.end() && needed->second < ranges.at(shard).first_segment_index;
    has_removed_file |= files_.remove_files_before(shard, needs_files ? needed->second : UINT64_MAX);
  }
  // A shard's files are useless without the oldest, so one shard loses all: the largest that is not being
  // read.
  const auto is_leased = [&](const auto& entry) {
    return demands[entry.first].find_leased_index(entry.second.first_index) <
           ranges.at(entry.first).first_segment_index;
  };
  while (files_.get_total_bytes() > limits.awaiting_bytes) {
    const std::map<ShardId, CatchUpFiles::Extent> remaining_extents = files_.list_extents();
    const auto victim = std::ranges::max_element(remaining_extents, {}, [&](const auto& entry) {
      return std::pair(!is_leased(entry), entry.second.byte_count);
    });
    if (is_leased(*victim) && files_.get_total_bytes() <= limits.leased_bytes) break;
    const auto& [shard, extent] = *victim;
    spdlog::warn(
        "shard {} drops {} bytes of epochs that another copy lacks, because the disk is short of space",
        shard, extent.byte_count);
    has_removed_file |= files_.remove_files_before(shard, UINT64_MAX);
    needed_indexes.erase(shard);
  }
  if (has_removed_file) sync_directory(file_system_, directory_);
  return needed_indexes;
}

void CatchUpLog::copy_oldest_segment(const NeededIndexes& needed_indexes) {
  struct OpenFrame {
    EpochIndex first_index = 0;
    size_t epoch_count = 0;
    std::string records;
  };
  const std::lock_guard change_lock(change_mutex_);
  std::map<ShardId, OpenFrame> frames;
  std::vector<std::pair<EpochLocation, ShardId>> locations;
  Path path;
  for (const auto& [shard, needed_index] : needed_indexes) {
    const std::lock_guard lock(index_mutex_);
    const auto entry = index_.shards.find(shard);
    if (entry == index_.shards.end()) continue;
    const ShardLog& log = entry->second;
    path = get_segment_path(directory_, index_.segments.front().number);
    for (EpochIndex index = frames[shard].first_index = std::max(needed_index, log.get_first_index());
         index <= std::min(log.last_index, log.checkpoint_index) &&
         &index_.get_segment(*log.find_location(index)) == &index_.segments.front();
         ++index) {
      locations.emplace_back(*log.find_location(index), shard);
    }
  }
  if (locations.empty()) return;
  const auto write_frame = [&](ShardId shard, OpenFrame& frame) {
    const EpochIndex next_index = frame.first_index + frame.epoch_count;
    if (frame.epoch_count > 0) files_.append_records(shard, frame.first_index, next_index - 1, frame.records);
    frame = {next_index};
  };
  std::ranges::sort(locations, {}, [](const auto& entry) { return entry.first.offset; });
  DirectReader reader(file_system_, path, kSegmentWindowBytes);
  for (const auto& [location, shard] : locations) {
    const std::string_view record = reader.read_bytes(location.offset, location.size);
    if (compute_crc32c(record) != location.checksum)
      throw_corruption(path, "checksum mismatch at offset {1} of {0}", location.offset);
    OpenFrame& frame = frames[shard];
    frame.records += record;
    ++frame.epoch_count;
    if (frame.records.size() >= kFrameBodyBytes) write_frame(shard, frame);
  }
  for (auto& [shard, frame] : frames) write_frame(shard, frame);
}

void CatchUpLog::discard_shard(ShardId shard) {
  const std::lock_guard change_lock(change_mutex_);
  if (files_.remove_files_before(shard, UINT64_MAX)) sync_directory(file_system_, directory_);
  const std::lock_guard lock(demand_mutex_);
  demands_.erase(shard);
}

std::vector<Epoch> CatchUpLog::read_epochs(ShardId shard, EpochIndex first_index, size_t max_bytes) {
  {
    const std::lock_guard lock(index_mutex_);
    const auto log = index_.shards.find(shard);
    if (log == index_.shards.end() || first_index <= log->second.snapshot_index ||
        first_index > log->second.checkpoint_index)
      return {};
  }
  return files_.read_epochs(shard, first_index, max_bytes);
}

}  // namespace tideline
