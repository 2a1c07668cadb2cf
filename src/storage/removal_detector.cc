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

RemovalDetector::RemovalDetector(std::vector<WatchedDirectory> directories, StopSignal& stop_signal) {
  for (WatchedDirectory& directory : directories) {
    const FileId id = get_directory_id(directory.path);
    states_.push_back({std::move(directory), id});
  }
  thread_ = std::jthread([this, &stop_signal](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "store-watch");
    const auto interval = std::max(kMinPollInterval, kPollIntervalPerDirectory * std::ssize(states_));
    while (sleep_unless_stopped(stop_token, interval)) {
      stop_signal.run_task([this] { std::ranges::for_each(states_, check_directory); });
    }
  });
}

void RemovalDetector::check_directory(DirectoryState& state) {
  const Path& path = state.directory.path;
  if (get_directory_id(path) != state.id) throw_removal(path);
  const int64_t modification_time = get_modification_time(path);
  const bool is_modified = std::exchange(state.modification_time, modification_time) != modification_time;
  // Timestamps are coarse, so a removal just after one poll may leave the timestamp that it saw.
  if (std::exchange(state.was_modified, is_modified) || is_modified) state.directory.check_files();
}

}  // namespace tideline
