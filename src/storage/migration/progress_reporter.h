#pragma once

#include <spdlog/spdlog.h>

#include <chrono>
#include <mutex>

namespace tideline {

// Logs how much of the tables a migration has rewritten, and the estimated remaining time. Thread-safe.
class ProgressReporter {
 public:
  ProgressReporter(uint64_t total_bytes, size_t thread_count) : total_bytes_(total_bytes) {
    spdlog::info("migration: rewriting {} MiB of tables, in up to {} shards at a time", total_bytes >> 20,
                 thread_count);
  }

  void add_bytes(uint64_t byte_count) {
    const std::lock_guard lock(mutex_);
    rewritten_bytes_ += byte_count;
    const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time_;
    if (elapsed < next_report_) return;
    next_report_ = elapsed + kReportInterval;
    const double fraction = static_cast<double>(rewritten_bytes_) / static_cast<double>(total_bytes_);
    spdlog::info("migration: {} of {} MiB rewritten ({:.0f}%), about {:.0f} s remaining",
                 rewritten_bytes_ >> 20, total_bytes_ >> 20, 100 * fraction,
                 elapsed.count() * (1 - fraction) / fraction);
  }

 private:
  static constexpr std::chrono::seconds kReportInterval{2};

  const uint64_t total_bytes_;
  const std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  std::mutex mutex_;
  uint64_t rewritten_bytes_ = 0;
  // Relative to start_time_.
  std::chrono::duration<double> next_report_ = kReportInterval;
};

}  // namespace tideline
