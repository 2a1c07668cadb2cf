#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <random>

namespace tideline::client {

using Clock = std::chrono::steady_clock;

// Returns now + `timeout`. Timeouts above a year are shortened, so that the sum cannot overflow.
inline Clock::time_point get_deadline(std::chrono::milliseconds timeout) {
  return Clock::now() + std::clamp<std::chrono::milliseconds>(timeout, {}, std::chrono::years(1));
}

// Returns a random delay whose upper bound doubles with `failure_count`, from 2 ms to 256 ms.
inline Clock::duration draw_backoff(uint32_t failure_count) {
  thread_local std::minstd_rand generator(std::random_device{}());
  const int max_us = 1000 << std::clamp(failure_count, 1U, 8U);
  return std::chrono::microseconds(std::uniform_int_distribution(max_us / 4, max_us)(generator));
}

}  // namespace tideline::client
