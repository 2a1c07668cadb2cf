#include "server/monitoring/data_volumes.h"

#include <sys/stat.h>

#include <algorithm>
#include <optional>
#include <set>
#include <utility>

namespace tideline {

namespace fs = std::filesystem;

DataVolumes::DataVolumes(fs::path data_directory) : data_directory_(std::move(data_directory)) {
  list_volumes();
}

void DataVolumes::list_volumes() {
  const std::vector<Volume> previous_volumes = std::exchange(volumes_, {});
  store_devices_.clear();
  std::set<dev_t> devices;
  const auto add_directory = [&](const fs::path& directory, bool has_data) {
    struct stat status {};
    if (stat(directory.c_str(), &status) != 0 || !S_ISDIR(status.st_mode)) return;
    if (devices.insert(status.st_dev).second) volumes_.push_back({{directory}, has_data, status.st_dev});
    if (has_data && directory.filename() != "log") store_devices_.insert(status.st_dev);
  };
  std::error_code error;
  for (fs::directory_iterator entry(data_directory_ / "data", error); entry != end(entry);
       entry.increment(error)) {
    if (entry->path().filename() != "lost+found") add_directory(entry->path(), /*has_data=*/true);
  }
  // The first replica of a node that has none will be there.
  add_directory(data_directory_ / "data", /*has_data=*/store_devices_.empty());
  add_directory(data_directory_, /*has_data=*/false);
  for (Volume& volume : volumes_) {
    const auto previous = std::ranges::find(previous_volumes, volume.device, &Volume::device);
    if (previous != previous_volumes.end()) volume.report.space = previous->report.space;
  }
}

VolumeReport DataVolumes::measure_volumes(uint64_t working_bytes, bool is_storage_idle) {
  std::error_code time_error;
  const fs::file_time_type time = fs::last_write_time(data_directory_ / "data", time_error);
  const bool is_modified = std::exchange(modification_time_, time) != time;
  if (std::exchange(was_modified_, is_modified) || is_modified) list_volumes();
  for (auto& [report, has_data, device] : volumes_) {
    std::error_code error;
    const fs::space_info info = fs::space(report.directory, error);
    // The storage stops the node if its directory is unusable.
    if (error) continue;
    const DiskUsage usage{info.capacity, info.available, has_data ? working_bytes : 0, is_storage_idle};
    report.space = classify_disk_space(usage, report.space);
    report.available_bytes = usage.available_bytes;
    report.reserve_bytes = get_disk_reserve_bytes(usage);
  }
  // While all have enough space, the figures of a volume with data are the useful ones.
  const auto worst = std::ranges::max_element(volumes_, {}, [](const Volume& volume) {
    const VolumeReport& report = volume.report;
    return std::tuple(report.space, volume.has_data,
                      static_cast<int64_t>(report.reserve_bytes - report.available_bytes));
  });
  return worst == volumes_.end() ? VolumeReport() : worst->report;
}

uint64_t DataVolumes::get_spare_bytes() const {
  std::optional<uint64_t> spare_bytes;
  for (const auto& [report, has_data, device] : volumes_) {
    if (!has_data && report.directory == data_directory_) continue;
    const uint64_t byte_count =
        report.available_bytes - std::min(report.available_bytes, report.reserve_bytes);
    spare_bytes = std::min(spare_bytes.value_or(byte_count), byte_count);
  }
  return spare_bytes.value_or(0);
}

UsableDiskBytes DataVolumes::measure_usable_bytes(
    uint64_t working_bytes, const std::function<uint64_t(uint64_t device)>& get_pending_bytes) const {
  UsableDiskBytes usable_bytes;
  for (const auto& [report, has_data, device] : volumes_) {
    // In this order, bytes that are written meanwhile count twice instead of not at all.
    const uint64_t pending_bytes = get_pending_bytes(device);
    std::error_code error;
    const fs::space_info info = fs::space(report.directory, error);
    if (error || !has_data) continue;
    const uint64_t byte_count =
        get_usable_disk_bytes({info.capacity, info.available, working_bytes}, pending_bytes);
    usable_bytes.on_all_volumes = std::min(usable_bytes.on_all_volumes, byte_count);
    if (store_devices_.contains(device))
      usable_bytes.on_store_volumes = std::min(usable_bytes.on_store_volumes, byte_count);
  }
  return usable_bytes;
}

}  // namespace tideline
