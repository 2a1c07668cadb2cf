#pragma once

#include <pthread.h>

#include <string>
#include <thread>
#include <utility>

namespace tideline {

// Starts `body` on a thread that profilers show as `name`, which has at most 15 bytes.
std::thread start_named_thread(std::string name, auto body) {
  return std::thread([name = std::move(name), body = std::move(body)] {
    pthread_setname_np(pthread_self(), name.c_str());
    body();
  });
}

}  // namespace tideline
