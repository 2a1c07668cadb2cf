#include "archive/feed/shared_feed.h"

#include "archive/archive_error.h"

namespace tideline::archive {
namespace {

constexpr size_t kMaxStepCount = 4096;
// A live step covers the updates of this period, because each one wakes every stream.
constexpr Duration kStepInterval = std::chrono::milliseconds(10);
constexpr Duration kStopPollInterval = std::chrono::milliseconds(100);

}  // namespace

SharedFeed::SharedFeed(std::unique_ptr<StepSource> source, std::optional<uint64_t> after_clock,
                       std::function<size_t()> get_max_bytes)
    : source_(std::move(source)),
      after_clock_(after_clock),
      get_max_bytes_(std::move(get_max_bytes)),
      thread_([this](const std::stop_token& stop_token) { run_thread(stop_token); }) {}

void SharedFeed::run_thread(const std::stop_token& stop_token) {
  try {
    while (!stop_token.stop_requested()) {
      add_step(source_->take_step(kStopPollInterval));
      if (after_clock_) {
        std::unique_lock lock(mutex_);
        step_read_.wait(lock, stop_token, [this] { return unread_step_number_ == get_end_number(); });
      } else {
        std::this_thread::sleep_for(kStepInterval);
      }
    }
  } catch (const std::runtime_error& error) {
    const std::lock_guard lock(mutex_);
    // A gap before a live reader says nothing about the cursor of a consumer.
    failure_ =
        after_clock_ ? std::current_exception() : std::make_exception_ptr(UnavailableError(error.what()));
    step_added_.notify_all();
  }
}

void SharedFeed::add_step(FeedStep step) {
  if (after_clock_) step.whole = std::vector<FeedTransaction>();
  const size_t max_bytes = get_max_bytes_();
  // They are freed after the lock is released.
  std::vector<std::shared_ptr<const FeedStep>> removed_steps;
  const std::lock_guard lock(mutex_);
  // The source may have started.
  if (steps_.empty()) step_added_.notify_all();
  if (std::exchange(resolved_clock_, step.resolved_clock) == step.resolved_clock && step.whole.empty())
    return;
  ordered_bytes_ += step.ordered_bytes;
  const size_t unresolved_bytes = step.unresolved_bytes;
  steps_.push_back(std::make_shared<const FeedStep>(std::move(step)));
  while (steps_.size() > 1 &&
         (ordered_bytes_ + unresolved_bytes > max_bytes || steps_.size() > kMaxStepCount)) {
    const FeedStep& removed_step = *removed_steps.emplace_back(std::move(steps_.front()));
    steps_.pop_front();
    ++first_step_number_;
    ordered_bytes_ -= removed_step.ordered_bytes;
    if (!removed_step.ordered.empty()) removed_ordered_clock_ = removed_step.ordered.back().get_stamp().clock;
    for (const FeedTransaction& transaction : removed_step.whole)
      removed_whole_clock_ = std::max(removed_whole_clock_, transaction.get_stamp().clock);
  }
  step_added_.notify_all();
}

uint64_t SharedFeed::get_resolved_clock() const {
  const std::lock_guard lock(mutex_);
  return std::max(resolved_clock_, after_clock_.value_or(0));
}

bool SharedFeed::has_failed() const {
  const std::lock_guard lock(mutex_);
  return failure_ != nullptr;
}

bool SharedFeed::wait_for_start(Duration timeout) const {
  std::unique_lock lock(mutex_);
  const bool has_started =
      step_added_.wait_for(lock, timeout, [&] { return failure_ || source_->get_start_clock(); });
  if (failure_) std::rethrow_exception(failure_);
  return has_started;
}

std::optional<uint64_t> SharedFeed::find_first_step(uint64_t clock, bool is_ordered) const {
  const std::optional<uint64_t> start_clock = after_clock_ ? after_clock_ : source_->get_start_clock();
  const std::lock_guard lock(mutex_);
  if (!start_clock ||
      clock < std::max(*start_clock, is_ordered ? removed_ordered_clock_ : removed_whole_clock_))
    return std::nullopt;
  return first_step_number_;
}

std::shared_ptr<const FeedStep> SharedFeed::read_step(uint64_t& number, Duration timeout) {
  std::unique_lock lock(mutex_);
  const auto has_step = [&] { return number < get_end_number(); };
  step_added_.wait_for(lock, timeout, [&] { return failure_ || has_step(); });
  if (failure_) std::rethrow_exception(failure_);
  if (!has_step()) return std::make_shared<const FeedStep>();
  if (number < first_step_number_) return nullptr;
  unread_step_number_ = std::max(unread_step_number_, number + 1);
  step_read_.notify_one();
  return steps_[number++ - first_step_number_];
}

}  // namespace tideline::archive
