// Inside src/storage, a failed disk operation throws. NodeStorage and its threads convert it to a status.
#pragma once

#include <absl/status/status.h>
#include <fmt/format.h>

#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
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

// Stops all storage work of a node, or of one store, at the first error or when that closes. Thread-safe.
class StopSignal {
 public:
  // The signal also counts as stopped when `parent` is.
  explicit StopSignal(std::function<void(const StorageError&)> on_failure, const StopSignal* parent = nullptr)
      : on_failure_(std::move(on_failure)), parent_(parent) {}

  // `owner` is the object that contains this signal, and whatever else its tasks refer to.
  void set_owner(std::weak_ptr<const void> owner) { owner_ = std::move(owner); }
  // The result keeps that owner alive, if there is one.
  std::shared_ptr<const StopSignal> get_reference() const { return {owner_.lock(), this}; }

  void request_stop() { is_stopped_ = true; }
  // Ends a long task early.
  void throw_if_stopped() const {
    if (is_stopped()) throw StorageError(absl::StatusCode::kCancelled, "the storage is stopped");
  }
  // Stops, and reports `error` unless it was stopped already.
  void report_error(const StorageError& error) {
    if (!is_stopped_.exchange(true)) on_failure_(error);
  }

  // Runs `task` unless the storage is stopped, and reports the first error of any task.
  void run_task(const std::function<void()>& task) {
    ++running_task_count_;
    try {
      if (!is_stopped()) task();
    } catch (const StorageError& error) {
      report_error(error);
    }
    --running_task_count_;
  }
  // Once this is false after a stop, no task runs again.
  bool has_running_tasks() const { return running_task_count_ > 0; }
  bool is_stopped() const { return is_stopped_ || (parent_ != nullptr && parent_->is_stopped_); }

 private:
  std::function<void(const StorageError&)> on_failure_;
  const StopSignal* parent_;
  std::weak_ptr<const void> owner_;
  std::atomic<bool> is_stopped_ = false;
  std::atomic<size_t> running_task_count_ = 0;
};

}  // namespace tideline
