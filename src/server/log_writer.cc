#include "server/log_writer.h"

#include <poll.h>
#include <pthread.h>
#include <unistd.h>

#include <cerrno>

#include "base/clock.h"

namespace tideline {
namespace {

// Avoids stdio, whose lock a blocked write would hold against exit().
bool write_text(int descriptor, std::string_view text) {
  while (!text.empty()) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(write(descriptor, text.data(), text.size()));
    if (byte_count >= 0) {
      text.remove_prefix(byte_count);
      continue;
    }
    if (errno != EAGAIN) return false;
    pollfd entry{.fd = descriptor, .events = POLLOUT};
    poll(&entry, 1, /*timeout=*/-1);
  }
  return true;
}

}  // namespace

LogWriter::LogWriter(int descriptor, size_t max_queued_bytes, DropFormatter format_drop_report)
    : descriptor_(descriptor),
      max_queued_bytes_(max_queued_bytes),
      format_drop_report_(std::move(format_drop_report)),
      thread_([this] { run_loop(); }) {}

LogWriter::~LogWriter() {
  {
    const std::lock_guard lock(mutex_);
    should_stop_ = true;
  }
  has_work_.notify_one();
  thread_.join();
}

void LogWriter::queue_line(std::string line, bool is_fatal) {
  const std::lock_guard lock(mutex_);
  if (queued_bytes_ >= max_queued_bytes_ && !is_fatal) {
    ++dropped_line_count_;
    return;
  }
  queued_bytes_ += line.size();
  lines_.push_back(std::move(line));
  has_work_.notify_one();
}

bool LogWriter::wait_until_written(Duration timeout) const {
  const Time deadline = read_monotonic_clock() + timeout;
  while (queued_bytes_ > 0) {
    if (read_monotonic_clock() >= deadline) return false;
    poll(nullptr, 0, /*timeout=*/1);
  }
  return true;
}

void LogWriter::run_loop() {
  pthread_setname_np(pthread_self(), "log-writer");
  uint64_t reported_drop_count = 0;
  // Lines that were queued during a blocked write precede the dropped ones, and so their report.
  const auto is_queue_empty = [&] {
    const std::lock_guard queue_lock(mutex_);
    return lines_.empty();
  };
  std::unique_lock lock(mutex_);
  while (true) {
    has_work_.wait(lock, [&] { return should_stop_ || !lines_.empty(); });
    if (lines_.empty()) return;
    const std::string line = std::move(lines_.front());
    lines_.pop_front();
    lock.unlock();
    if (!write_text(descriptor_, line)) {
      ++dropped_line_count_;
    } else if (const uint64_t drop_count = dropped_line_count_;
               drop_count > reported_drop_count && is_queue_empty() &&
               write_text(descriptor_, format_drop_report_(drop_count - reported_drop_count))) {
      reported_drop_count = drop_count;
    }
    queued_bytes_ -= line.size();
    lock.lock();
  }
}

}  // namespace tideline
