#include "storage/removal_detector.h"

#include <pthread.h>

#include <algorithm>
#include <utility>

#include "storage/io/thread_pool.h"

namespace tideline {
namespace {

constexpr std::chrono::milliseconds kMinPollInterval(200);
// Bounds the CPU time on a node with thousands of shards.
constexpr std::chrono::milliseconds kPollIntervalPerDirectory(1);

FileId get_directory_id(const Path& path) {
  const std::optional<PathStatus> status = get_path_status(path);
  if (!status) throw_removal(path);
  return status->id;
}

}  // namespace

RemovalDetector::RemovalDetector(StopSignal& stop_signal) {
  thread_ = std::jthread([this, &stop_signal](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "store-watch");
    int directory_count = 0;
    while (sleep_unless_stopped(stop_token,
                                std::max(kMinPollInterval, kPollIntervalPerDirectory * directory_count))) {
      stop_signal.run_task([&] { directory_count = static_cast<int>(check_directories()); });
    }
  });
}

void RemovalDetector::watch_directory(const Path& directory, std::function<void()> check_files) {
  const FileId id = get_directory_id(directory);
  const std::lock_guard lock(mutex_);
  states_[directory] = {std::move(check_files), id};
}

void RemovalDetector::forget_directory(const Path& directory) {
  const std::lock_guard lock(mutex_);
  states_.erase(directory);
}

size_t RemovalDetector::check_directories() {
  const std::lock_guard lock(mutex_);
  for (auto& [path, state] : states_) {
    if (get_directory_id(path) != state.id) throw_removal(path);
    const int64_t modification_time = get_modification_time(path);
    const bool is_modified = std::exchange(state.modification_time, modification_time) != modification_time;
    // Timestamps are coarse, so a removal just after one poll may leave the timestamp that it saw.
    if (std::exchange(state.was_modified, is_modified) || is_modified) state.check_files();
  }
  return states_.size();
}

}  // namespace tideline
