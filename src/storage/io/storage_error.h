// Inside src/storage, a failed disk operation throws. NodeStorage and its threads convert it to a status.
#pragma once

#include <absl/status/status.h>
#include <fmt/format.h>

#include <atomic>
#include <filesystem>
#include <functional>
#include <stdexcept>
#include <string>

namespace tideline {

class StorageError : public std::runtime_error {
 public:
  StorageError(absl::StatusCode code, const std::string& message, std::filesystem::path corrupt_path = {})
      : runtime_error(message), code_(code), corrupt_path_(std::move(corrupt_path)) {}

  absl::Status get_status() const { return {code_, what()}; }
  bool is_corruption() const { return code_ == absl::StatusCode::kDataLoss; }
  // The damaged file, which tells the next start what to rebuild. Empty unless is_corruption.
  const std::filesystem::path& get_corrupt_path() const { return corrupt_path_; }

 private:
  absl::StatusCode code_;
  std::filesystem::path corrupt_path_;
};

// `path` is the damaged file, and also the first argument of `format`.
template <typename... Arguments>
[[noreturn]] void throw_corruption(const std::filesystem::path& path,
                                   fmt::format_string<std::string, Arguments...> format,
                                   Arguments&&... arguments) {
  throw StorageError(
      absl::StatusCode::kDataLoss,
      "corrupt data: " + fmt::format(format, path.string(), std::forward<Arguments>(arguments)...), path);
}

// Stops all storage work of a node at the first error, or when the node closes. Thread-safe.
class StopSignal {
 public:
  explicit StopSignal(std::function<void(const StorageError&)> on_failure)
      : on_failure_(std::move(on_failure)) {}

  void request_stop() { is_stopped_ = true; }
  // Ends a long task early.
  void throw_if_stopped() const {
    if (is_stopped_) throw StorageError(absl::StatusCode::kCancelled, "the storage is stopped");
  }

  // Runs `task` unless the storage is stopped, and reports the first error of any task.
  void run_task(const std::function<void()>& task) {
    try {
      if (!is_stopped_) task();
    } catch (const StorageError& error) {
      if (!is_stopped_.exchange(true)) on_failure_(error);
    }
  }

 private:
  std::function<void(const StorageError&)> on_failure_;
  std::atomic<bool> is_stopped_ = false;
};

}  // namespace tideline
