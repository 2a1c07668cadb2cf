#include "archive/feed/live_feed.h"

#include "archive/archive_error.h"

namespace tideline::archive {
namespace {

constexpr size_t kMaxStepCount = 4096;
// A step visits every unresolved transaction, so it covers the updates of this period.
constexpr Duration kStepInterval = std::chrono::milliseconds(10);
constexpr Duration kStopPollInterval = std::chrono::milliseconds(100);

}  // namespace

LiveFeed::LiveFeed(const LogSources& sources)
    : reader_(sources, std::nullopt,
              {kMaxReaderThreadCount, kMaxLiveUnresolvedBytes, [] { return kMaxLiveEpochBytes; }}),
      thread_([this](const std::stop_token& stop_token) { run_thread(stop_token); }) {}

void LiveFeed::run_thread(const std::stop_token& stop_token) {
  try {
    while (!stop_token.stop_requested()) {
      add_step(reader_.take_step(kStopPollInterval));
      std::this_thread::sleep_for(kStepInterval);
    }
  } catch (const std::runtime_error& error) {
    const std::lock_guard lock(mutex_);
    failure_ = error.what();
    step_added_.notify_all();
  }
}

void LiveFeed::add_step(FeedStep step) {
  // They are freed after the lock is released.
  std::vector<std::shared_ptr<const FeedStep>> removed_steps;
  const std::lock_guard lock(mutex_);
  if (step.whole.empty() && !steps_.empty() && steps_.back()->resolved_clock == step.resolved_clock) return;
  memory_bytes_ += step.memory_bytes;
  steps_.push_back(std::make_shared<const FeedStep>(std::move(step)));
  while (steps_.size() > 1 && (memory_bytes_ > kMaxLiveStepBytes || steps_.size() > kMaxStepCount)) {
    const FeedStep& removed_step = *removed_steps.emplace_back(std::move(steps_.front()));
    steps_.pop_front();
    ++first_step_number_;
    memory_bytes_ -= removed_step.memory_bytes;
    for (const SharedTransaction& entry : removed_step.whole)
      removed_clock_ = std::max(removed_clock_, entry.clock);
  }
  step_added_.notify_all();
}

bool LiveFeed::has_failed() const {
  const std::lock_guard lock(mutex_);
  return failure_.has_value();
}

std::optional<uint64_t> LiveFeed::find_first_step(uint64_t clock, Duration timeout) const {
  std::unique_lock lock(mutex_);
  step_added_.wait_for(lock, timeout, [&] { return failure_ || reader_.get_start_clock(); });
  if (failure_) throw UnavailableError(*failure_);
  const std::optional<uint64_t> start_clock = reader_.get_start_clock();
  if (!start_clock || clock < std::max(*start_clock, removed_clock_)) return std::nullopt;
  return first_step_number_;
}

std::shared_ptr<const FeedStep> LiveFeed::read_step(uint64_t& number, Duration timeout) const {
  std::unique_lock lock(mutex_);
  const auto has_step = [&] { return number < first_step_number_ + steps_.size(); };
  step_added_.wait_for(lock, timeout, [&] { return failure_ || has_step(); });
  if (failure_) throw UnavailableError(*failure_);
  if (!has_step()) return std::make_shared<const FeedStep>();
  return number < first_step_number_ ? nullptr : steps_[number++ - first_step_number_];
}

}  // namespace tideline::archive
