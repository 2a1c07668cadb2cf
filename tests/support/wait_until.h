#pragma once

#include <chrono>
#include <functional>
#include <thread>

namespace tideline {

// Polls `condition`, and returns false if it stays false for two minutes, which allows for a busy machine.
[[nodiscard]] inline bool wait_until(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(2);
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  return true;
}

}  // namespace tideline
