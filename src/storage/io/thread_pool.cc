#include "storage/io/thread_pool.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include "base/affinity.h"

namespace tideline {

void ThreadPool::post_task(Task task) {
  const Clock::time_point now = Clock::now();
  std::unique_lock lock(mutex_);
  if (is_stopping_) return;
  // If a task is queued, a thread is running or has been woken.
  const bool has_active_thread = !tasks_.empty() || threads_.size() > idle_thread_count_;
  tasks_.push_back({std::move(task), now});
  if (!request_thread(now, has_active_thread)) return;
  lock.unlock();
  has_task_.notify_one();
}

bool ThreadPool::request_thread(Clock::time_point now, bool has_active_thread) {
  const bool may_wait = has_active_thread && options_.max_queue_delay.count() > 0;
  if (may_wait && now - tasks_.front().post_time < options_.max_queue_delay) return false;
  if (tasks_.size() > idle_thread_count_ && threads_.size() < options_.max_thread_count) {
    threads_.emplace_back([this] { run_thread(); });
  }
  return idle_thread_count_ > 0;
}

void ThreadPool::stop_threads() {
  // Destroyed without the lock, because the destructor of a task's state may post a task.
  std::deque<QueuedTask> discarded_tasks;
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
    discarded_tasks.swap(tasks_);
  }
  has_task_.notify_all();
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
}

void ThreadPool::run_thread() {
  pthread_setname_np(pthread_self(), options_.thread_name.c_str());
  // A new thread inherits the affinity and the nice value of its creator, which may be a worker.
  reset_allowed_cores();
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, getpid()) + options_.nice_increment);
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_thread_count_;
    has_task_.wait(lock, [this] { return is_stopping_ || !tasks_.empty(); });
    --idle_thread_count_;
    if (is_stopping_) return;
    Task task = std::move(tasks_.front().task);
    tasks_.pop_front();
    const bool should_notify = !tasks_.empty() && options_.max_queue_delay.count() > 0 &&
                               request_thread(Clock::now(), /*has_active_thread=*/true);
    lock.unlock();
    if (should_notify) has_task_.notify_one();
    stop_signal_.run_task(task);
    task = nullptr;
    lock.lock();
    if (tasks_.empty() && options_.batch_interval.count() > 0) {
      lock.unlock();
      std::this_thread::sleep_for(options_.batch_interval);
      lock.lock();
    }
  }
}

void SerialQueue::post_task(ThreadPool::Task task) {
  const std::lock_guard lock(mutex_);
  tasks_.push_back(std::move(task));
  if (tasks_.size() == 1) pool_.post_task([this] { run_first_task(); });
}

void SerialQueue::run_first_task() {
  std::unique_lock lock(mutex_);
  ThreadPool::Task task = std::move(tasks_.front());
  lock.unlock();
  task();
  task = nullptr;
  lock.lock();
  tasks_.pop_front();
  if (!tasks_.empty()) pool_.post_task([this] { run_first_task(); });
}

bool sleep_unless_stopped(const std::stop_token& stop_token, std::chrono::microseconds duration) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  return !std::condition_variable_any().wait_for(lock, stop_token, duration,
                                                 [&] { return stop_token.stop_requested(); });
}

}  // namespace tideline
