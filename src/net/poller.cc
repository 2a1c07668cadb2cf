#include "net/poller.h"

#include <sys/eventfd.h>

#include <algorithm>

#include "base/check.h"

namespace tideline::net {

Poller::Poller(Duration batch_period)
    : event_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)), batch_period_(batch_period) {
  TIDELINE_CHECK(event_.is_open());
  add_descriptor(event_.get_descriptor());
}

void Poller::add_descriptor(int descriptor) { entries_.push_back({.fd = descriptor, .events = POLLIN}); }

void Poller::wait_until(Time deadline) {
  const Time now = read_monotonic_clock();
  const int64_t timeout_us = (std::max(deadline, now) - now).count();
  const timespec timeout{.tv_sec = timeout_us / 1'000'000, .tv_nsec = timeout_us % 1'000'000 * 1000};
  ppoll(entries_.data(), entries_.size(), deadline == Time::max() ? nullptr : &timeout, nullptr);
  is_busy_ = read_monotonic_clock() - now < batch_period_;
  eventfd_t wake_count = 0;
  if (entries_[0].revents != 0) eventfd_read(event_.get_descriptor(), &wake_count);
}

void Poller::wake_thread() const { eventfd_write(event_.get_descriptor(), 1); }

}  // namespace tideline::net
