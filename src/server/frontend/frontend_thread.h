// A thread that serves gRPC calls from one completion queue.
#pragma once

#include <grpcpp/alarm.h>

#include <atomic>
#include <memory>
#include <thread>

#include "server/frontend/call.h"

namespace tideline {

class FrontendThread {
 public:
  // Starts the thread. The gRPC server that `queue` belongs to has started.
  FrontendThread(NodeRuntime& runtime, FrontendServices& services, uint16_t index,
                 grpc::ServerCompletionQueue& queue, FrontendStatistics& statistics);
  // Joins the thread. The workers have stopped, and the gRPC server has shut down.
  ~FrontendThread();

 private:
  void run_loop();
  // Blocks until an event, an answer or the next timer tick.
  void wait_for_input();
  // Handles the events that are ready, for two periods at most. Returns false if there was none.
  bool poll_events();
  void handle_event(void* tag, bool is_ok);
  void flush_calls();

  CallEnvironment environment_;
  AnswerQueue& answer_queue_;
  grpc::Alarm wakeup_alarm_;
  bool is_alarm_pending_ = false;
  // The last poll ended at its deadline, so the thread must not sleep.
  bool has_unhandled_events_ = false;
  Time last_complete_poll_time_;
  Time next_tick_;
  NodeState last_state_ = NodeState::kStarting;
  std::vector<Call*> flushed_calls_;
  std::atomic<bool> should_stop_ = false;
  std::thread thread_;
};

}  // namespace tideline
