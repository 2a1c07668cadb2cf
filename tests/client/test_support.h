#pragma once

#include <gmock/gmock.h>

#include <future>
#include <thread>

#include "client/fake_node.h"
#include "support/wait_until.h"
#include "tideline/client.h"

namespace tideline::client {

using namespace std::chrono_literals;

inline ClientOptions make_options(std::vector<std::string> endpoints) {
  return {.endpoints = std::move(endpoints), .timeout = 60s, .failover_timeout = 300ms};
}

inline Transaction make_write() { return Transaction().add("alice", "balance", 1); }

// Records the callbacks of one request. It must outlive the client.
struct CallbackLog {
  std::vector<std::string> events;
  std::promise<Result> final_result;

  Callbacks make_callbacks() {
    return {[this](const Result& result) {
              events.push_back("provisional " + std::string(to_string(result.outcome)));
            },
            [this] { events.emplace_back("rollback"); },
            [this](const Result& result) { final_result.set_value(result); }};
  }
  Result wait_for_result() { return final_result.get_future().get(); }
};

}  // namespace tideline::client
