#include "server/monitoring/disk_space_monitor.h"

#include "server/logging.h"
#include "server/runtime/named_thread.h"

namespace tideline {
namespace {

constexpr Duration kMeasurementInterval = std::chrono::milliseconds(100);

std::string_view describe_space(DiskSpace space) {
  if (space == DiskSpace::kSufficient) return "disk space suffices, accepting all writes";
  if (space == DiskSpace::kFull) return "disk is full, refusing all writes and logging no idle clock";
  return space == DiskSpace::kLow ? "disk space is low, refusing writes except deletes"
                                  : "disk space is exhausted, refusing all writes";
}

}  // namespace

DiskSpaceMonitor::DiskSpaceMonitor(NodeRuntime& runtime)
    : runtime_(runtime), volumes_(runtime.get_node_config().data_directory) {
  measure_space();
  thread_ = start_named_thread("disk-space", [this, stop_request = stop_request_.get_future().share()] {
    while (stop_request.wait_for(kMeasurementInterval) == std::future_status::timeout) measure_space();
  });
}

DiskSpaceMonitor::~DiskSpaceMonitor() {
  stop_request_.set_value();
  thread_.join();
}

void DiskSpaceMonitor::measure_space() {
  NodeStorage& storage = runtime_.get_storage();
  const uint64_t working_bytes = storage.get_working_disk_bytes();
  const VolumeReport volume = volumes_.measure_volumes(working_bytes, !storage.is_writing_tables());
  available_bytes_ = volume.available_bytes;
  reserve_bytes_ = volume.reserve_bytes;
  spare_bytes_ = volumes_.get_spare_bytes();
  storage.set_disk_reserve(volume.reserve_bytes);
  storage.set_disk_space_low(volume.space != DiskSpace::kSufficient);
  UsableDiskBytes usable_bytes = volumes_.measure_usable_bytes(
      working_bytes, [&](uint64_t device) { return storage.get_pending_disk_bytes(device); });
  usable_bytes.is_writing_tables = storage.is_writing_tables();
  runtime_.get_worker(0).post_task(
      [usable_bytes, store_bytes = storage.get_largest_store_bytes()](Worker& worker) {
        worker.record_disk_usage(usable_bytes, store_bytes);
      },
      TaskKind::kDiskUsage);
  const DiskSpace space = volume.space;
  if (space_.exchange(space) == space) return;
  log_event(describe_space(space), {{"available_bytes", volume.available_bytes},
                                    {"reserve_bytes", volume.reserve_bytes},
                                    {"directory", volume.directory.string()}});
  runtime_.get_worker(0).post_task([space](Worker& worker) { worker.set_disk_space(space); });
}

}  // namespace tideline
