// What clients sent and received. It is the only input of the check.
//
// Calls must be made in real-time order: record a send before it leaves, and an answer after it arrives.
// The order of the calls defines real-time precedence; times appear only in explanations. A send without a
// final answer has an unknown outcome. Not thread-safe.
#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <string_view>

#include "base/time.h"
#include "model/answer.h"
#include "model/transaction.h"

namespace tideline::checker {

// A request is one payload. Its resends share its index; a look-up is a request of its own.
using RequestIndex = uint32_t;
using SendIndex = uint32_t;
// The position of a call in the history.
using EventIndex = uint32_t;
constexpr EventIndex kNoEvent = UINT32_MAX;

class History {
 public:
  struct Send {
    RequestIndex request = 0;
    EventIndex invocation = 0;
    // kNoEvent until the final answer.
    EventIndex response = kNoEvent;
    // An answer followed the final answer, or there were two provisional answers.
    bool has_extra_answer = false;
    Time invocation_time;
    Time response_time;
    // Encoded Answers, or empty.
    std::string_view provisional_answer;
    std::string_view final_answer;
  };

  // `topology` is needed only to check the pages of snapshots.
  explicit History(Topology topology = {}) : topology_(std::move(topology)) {}

  // Copies `transaction`, which must be valid.
  RequestIndex add_request(const Transaction& transaction);
  SendIndex record_send(RequestIndex request, Time now);
  // Copies `answer`.
  void record_answer(SendIndex send, const Answer& answer, Time now);

  const Topology& get_topology() const { return topology_; }
  size_t get_request_count() const { return requests_.size(); }
  // The result points into this history, and stays valid for its lifetime.
  Transaction get_transaction(RequestIndex request) const;
  const std::deque<Send>& get_sends() const { return sends_; }

 private:
  std::string_view store_bytes(std::string_view bytes);

  Topology topology_;
  std::deque<std::string> blocks_;
  std::deque<std::string_view> requests_;
  std::deque<Send> sends_;
  EventIndex next_event_ = 0;
};

// Decodes an answer of a Send. An empty `encoded_answer` gives Outcome::kUnknown.
Answer decode_answer(std::string_view encoded_answer);

}  // namespace tideline::checker
