#include "storage/scrubber.h"

#include <pthread.h>

#include <algorithm>
#include <random>

#include "storage/io/checksum.h"
#include "storage/io/thread_pool.h"

namespace tideline {

Scrubber::Scrubber(std::vector<Task> tasks, std::chrono::milliseconds interval, size_t bytes_per_second,
                   StopSignal& stop_signal)
    : tasks_(std::move(tasks)),
      interval_(interval),
      bytes_per_second_(bytes_per_second),
      stop_signal_(stop_signal) {
  // A node that restarts more often than a pass takes still reaches all files eventually.
  std::shuffle(tasks_.begin(), tasks_.end(), std::mt19937_64(generate_unique_id()));
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "store-scrub");
    stop_signal_.run_task([&] { run_passes(stop_token); });
  });
}

void Scrubber::run_passes(const std::stop_token& stop_token) {
  const auto wait = [&](std::chrono::microseconds duration) {
    sleep_unless_stopped(stop_token, duration);
    stop_signal_.throw_if_stopped();
  };
  // Each sleep costs a wakeup, so small reads share one.
  constexpr size_t kMinBytesPerSleep = size_t{256} << 10;
  size_t unpaced_bytes = 0;
  const auto on_read = [&](size_t size) {
    verified_bytes_ += size;
    unpaced_bytes += size;
    if (unpaced_bytes < kMinBytesPerSleep) return;
    wait(std::chrono::microseconds(std::exchange(unpaced_bytes, 0) * std::micro::den / bytes_per_second_));
  };
  while (true) {
    wait(interval_);
    for (const Task& task : tasks_) task(on_read);
    ++pass_count_;
  }
}

}  // namespace tideline
