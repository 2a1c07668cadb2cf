// The path of transactions through one front-end thread: it validates and admits them, hands them to the
// workers in batches, and routes the answers back to their calls.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "rpc/slot_ring.h"
#include "server/frontend/answer_encoder.h"
#include "server/frontend/backlog_gate.h"
#include "server/frontend/frontend_statistics.h"
#include "server/frontend/request_parser.h"
#include "server/frontend/send_window.h"
#include "server/runtime/node_runtime.h"

namespace tideline {

// The call that a transaction came from. It must exist until each of its sends has its final answer.
class AnswerSink {
 public:
  virtual ~AnswerSink() = default;

  virtual SendWindow& get_window() = 0;
  virtual bool accepts_provisional_answers() const = 0;
  virtual size_t get_unsent_bytes() const = 0;
  // `answer` is valid only during the call, which must not call back into the Dispatcher.
  virtual void write_answer(const AnswerEncoder& answer) = 0;
};

class Dispatcher {
 public:
  Dispatcher(NodeRuntime& runtime, uint16_t frontend_index, FrontendStatistics& statistics);

  // Gives the serialized v1::Transaction `bytes` exactly one final answer, possibly before it returns.
  void dispatch_transaction(std::string_view bytes, AnswerSink& sink, Time now);
  void answer_invalid(uint64_t tag, const absl::Status& cause, AnswerSink& sink);
  // Hands the admitted sends to the workers.
  void submit_batches();
  // Routes the workers' answers. Once the workers have stopped, the remaining sends are answered as unknown.
  // Returns false if there was nothing to do.
  bool deliver_answers(Time now);
  // True if this thread has used up its share of ServerLimits::node_buffer_bytes.
  bool is_short_of_buffers() const { return statistics_.buffered_bytes.get_value() > max_buffered_bytes_; }

 private:
  struct alignas(32) PendingSend {
    // Null if the slot is free.
    AnswerSink* sink = nullptr;
    uint64_t tag = 0;
    Time arrival;
    uint32_t request_bytes = 0;
    bool is_final_only = false;
    bool has_write = false;
    bool has_results = false;
  };

  // Returns kNone if a send for the worker is admitted.
  AbortReason check_admission(size_t worker_index, AnswerSink& sink, Time now);
  void submit_batch(size_t worker_index);
  void route_batch(const AnswerBatch& batch, Time now);
  void route_answer(uint32_t slot, const Answer& answer, Time now);
  void write_bounded_answer(const PendingSend& send, const Answer& answer);
  void write_answer(uint64_t tag, const Answer& answer, AnswerSink& sink);
  Answer make_refusal(AbortReason reason, uint64_t age) const;

  NodeRuntime& runtime_;
  const ServerLimits& limits_;
  const uint16_t frontend_index_;
  FrontendStatistics& statistics_;
  const size_t max_buffered_bytes_;
  // This thread's share of ServerLimits::node_in_flight. It counts only request bytes, so that one client's
  // large results do not get the others refused.
  SendWindow window_;

  TransactionParser parser_;
  AnswerEncoder encoder_;
  // Indexed by SendHeader::slot.
  rpc::SlotRing<PendingSend> sends_;
  // Indexed by worker.
  std::vector<SendBatch> open_batches_;
  std::vector<BacklogGate> backlog_gates_;
  std::vector<AnswerBatch> answer_batches_;
};

// Returns the part of a node-wide limit that each front-end thread enforces.
size_t get_frontend_share(const NodeRuntime& runtime, size_t node_limit);
InFlightLimit get_frontend_share(const NodeRuntime& runtime, InFlightLimit node_limit);

}  // namespace tideline
