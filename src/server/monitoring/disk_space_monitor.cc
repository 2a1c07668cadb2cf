#include "server/monitoring/disk_space_monitor.h"

#include <filesystem>

#include "server/logging.h"
#include "server/runtime/named_thread.h"

namespace tideline {
namespace {

constexpr Duration kMeasurementInterval = std::chrono::milliseconds(100);

std::string_view describe_space(DiskSpace space) {
  if (space == DiskSpace::kAmple) return "disk space suffices, accepting all writes";
  return space == DiskSpace::kLow ? "disk space is low, refusing writes except deletes"
                                  : "disk space is exhausted, refusing all writes";
}

}  // namespace

DiskSpaceMonitor::DiskSpaceMonitor(NodeRuntime& runtime) : runtime_(runtime) {
  thread_ = start_named_thread("disk-space", [this, stop_request = stop_request_.get_future().share()] {
    do {
      measure_space();
    } while (stop_request.wait_for(kMeasurementInterval) == std::future_status::timeout);
  });
}

DiskSpaceMonitor::~DiskSpaceMonitor() {
  stop_request_.set_value();
  thread_.join();
}

void DiskSpaceMonitor::measure_space() {
  std::error_code error;
  const std::filesystem::space_info info =
      std::filesystem::space(runtime_.get_node_config().data_directory, error);
  // The storage stops the node if its directory is unusable.
  if (error) return;
  const DiskUsage usage{info.capacity, info.available, runtime_.get_storage().get_working_disk_bytes()};
  reserve_bytes_ = get_disk_reserve_bytes(usage);
  const DiskSpace space = classify_disk_space(usage, space_);
  if (space_.exchange(space) == space) return;
  log_event(describe_space(space),
            {{"available_bytes", usage.available_bytes}, {"reserve_bytes", get_reserve_bytes()}});
  runtime_.get_worker(0).post_task([space](Worker& worker) { worker.set_disk_space(space); });
}

}  // namespace tideline
