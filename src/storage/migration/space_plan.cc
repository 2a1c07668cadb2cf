#include "storage/migration/space_plan.h"

#include <algorithm>
#include <numeric>
#include <span>

#include "storage/io/storage_error.h"

namespace tideline {

uint64_t SpacePlan::Volume::get_required_bytes(size_t thread_count) const {
  // For the identity, the node record and the directories.
  constexpr uint64_t kSmallFileBytes = uint64_t{64} << 10;
  const auto largest = std::span(temporary_bytes).first(std::min(thread_count, temporary_bytes.size()));
  const uint64_t store_bytes = std::accumulate(largest.begin(), largest.end(), growth_bytes);
  return kSmallFileBytes + written_log_bytes + store_bytes - std::min(store_bytes, freed_log_bytes);
}

SpacePlan::Volume& SpacePlan::get_volume(const Path& directory) {
  const std::optional<PathStatus> status = get_path_status(directory);
  if (!status) throw_removal(directory);
  return volumes_.try_emplace(status->id.device, Volume{.directory = directory}).first->second;
}

void SpacePlan::add_log(const Path& directory, uint64_t written_bytes, uint64_t freed_bytes) {
  Volume& volume = get_volume(directory);
  volume.written_log_bytes = written_bytes;
  volume.freed_log_bytes = freed_bytes;
}

void SpacePlan::add_store(const Path& directory, const SpaceEstimate& estimate) {
  Volume& volume = get_volume(directory);
  volume.growth_bytes += estimate.growth_bytes;
  std::vector<uint64_t>& sizes = volume.temporary_bytes;
  sizes.insert(std::ranges::lower_bound(sizes, estimate.temporary_bytes, std::greater()),
               estimate.temporary_bytes);
}

size_t SpacePlan::choose_thread_count(size_t max_thread_count) const {
  size_t thread_count = max_thread_count;
  for (const auto& [device, volume] : volumes_) {
    const uint64_t available_bytes = file_system_.get_available_bytes(volume.directory);
    while (thread_count > 0 && volume.get_required_bytes(thread_count) > available_bytes) --thread_count;
    if (thread_count > 0) continue;
    throw StorageError(absl::StatusCode::kResourceExhausted,
                       fmt::format("the migration of the data directory needs {} MiB of free space on the "
                                   "volume of {}, which has {} MiB. Free or add space, and start again",
                                   (volume.get_required_bytes(1) >> 20) + 1, volume.directory.string(),
                                   available_bytes >> 20));
  }
  return thread_count;
}

}  // namespace tideline
