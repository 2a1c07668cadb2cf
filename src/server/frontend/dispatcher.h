// The path of transactions through one front-end thread: it validates and admits them, hands them to the
// workers in batches, and routes the answers back to their calls.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "rpc/slot_ring.h"
#include "server/frontend/answer_encoder.h"
#include "server/frontend/read_pacer.h"
#include "server/frontend/request_parser.h"
#include "server/frontend/resend_schedule.h"
#include "server/frontend/reserve_window.h"
#include "server/frontend/send_window.h"
#include "server/monitoring/frontend_statistics.h"
#include "server/monitoring/load_sampler.h"
#include "server/monitoring/slow_request_log.h"
#include "server/runtime/node_runtime.h"

namespace tideline {

// The call that a transaction came from. It must exist until each of its sends has its final answer.
class AnswerSink {
 public:
  virtual ~AnswerSink() = default;

  virtual ClientId get_client_id() const = 0;
  virtual ClientName get_client_name() const = 0;
  // Fails with PermissionDenied and the cause, which it logs.
  virtual absl::Status authorize_transaction(const Transaction& transaction) = 0;
  // Makes the next authorize_transaction apply the current rules and the expiry of the caller's certificate.
  virtual void refresh_authorization() = 0;
  // False if the caller may not read `results`, the Verdict::results of another request.
  virtual bool may_see_stored_results(std::string_view results) const = 0;
  // True once the client has cancelled the call, its deadline has passed or its connection has closed.
  virtual bool is_abandoned() const = 0;
  virtual SendWindow& get_window() = 0;
  // Null if the sink cannot defer reads. Its sends are then refused while its window is full.
  virtual ReadPacer* get_read_pacer() { return nullptr; }
  // Returns true if the sink keeps the serialized v1::Transaction `bytes`, and will dispatch it again.
  virtual bool defer_read(ReadGroupId /*id*/, std::string_view /*bytes*/) { return false; }
  virtual bool accepts_provisional_answers() const = 0;
  virtual size_t get_unsent_bytes() const = 0;
  // True if the node is short of buffers, and the unsent bytes exceed an equal part for each open stream.
  virtual bool exceeds_buffer_share() const = 0;
  // `answer` is valid only during the call, which must not call back into the Dispatcher.
  virtual void write_answer(const AnswerEncoder& answer) = 0;
};

class Dispatcher {
 public:
  Dispatcher(NodeRuntime& runtime, uint16_t frontend_index, FrontendStatistics& statistics,
             LoadRecorder& load_recorder);

  // Gives the serialized v1::Transaction `bytes` exactly one final answer, possibly before it returns,
  // unless `sink` defers it.
  void dispatch_transaction(std::string_view bytes, AnswerSink& sink, Time now);
  // The outcome is DENIED if `cause` is PermissionDenied, and otherwise INVALID.
  void answer_invalid(uint64_t tag, const absl::Status& cause, AnswerSink& sink);
  // Returns the id of a new stream. The ids of different threads differ.
  ClientId allocate_client_id() {
    return frontend_index_ + stream_count_++ * runtime_.get_node_config().resources.frontend_threads;
  }
  // Notes that an AnswerSink with pending sends has been abandoned. Its read-only sends are then cancelled.
  void on_sink_abandoned() { has_abandoned_sink_ = true; }
  // Hands the admitted sends to the workers.
  void submit_batches();
  // Routes the workers' answers. Once the workers have stopped, the remaining sends are answered as unknown.
  // Returns false if there was nothing to do.
  bool deliver_answers(Time now);
  // Returns when deliver_answers has to start the next resend.
  Time get_next_resend_time() const { return resend_schedule_.get_next_time(); }
  // Records a change of the memory that the calls hold on behalf of their clients.
  void add_buffered_bytes(int64_t difference) {
    statistics_.buffered_bytes.add_amount(difference);
    buffer_charge_.set_bytes(statistics_.buffered_bytes.get_value());
  }
  // True if the node has reached ServerLimits::node_buffer_bytes.
  bool is_short_of_buffers() const { return runtime_.get_buffer_pool().is_full(); }
  // True if deferred reads may take more of those buffers. The rest is for answers.
  bool has_buffers_for_deferred_reads() const {
    return runtime_.get_buffer_pool().get_total_bytes() < limits_.node_buffer_bytes / 4;
  }

 private:
  struct PendingSend {
    // Null if the slot is free.
    AnswerSink* sink = nullptr;
    uint64_t tag = 0;
    Time arrival;
    // With a resend timeout: its end, and a copy of the serialized v1::Transaction.
    Time resend_deadline;
    std::unique_ptr<char[]> request;  // NOLINT(modernize-avoid-c-arrays)
    uint32_t request_bytes = 0;
    uint32_t resend_count = 0;
    // Set if it has results and its sink has a ReadPacer.
    ReadGroupId read_group = 0;
    ShardId origin = 0;
    bool is_final_only : 1 = false;
    bool has_write : 1 = false;
    bool has_results : 1 = false;
    bool has_answer : 1 = false;
    bool is_cancelled : 1 = false;
    // Its caller has lost the permission for it since its first attempt.
    bool is_resend_denied : 1 = false;
    bool has_operations : 1 = false;
    bool is_look_up : 1 = false;
    // Its provisional answer had large results, which the node keeps until the final answer.
    bool has_retained_results : 1 = false;
    // It counts in reserve_ instead of window_.
    bool is_in_reserve : 1 = false;
    // slow_request_log_ has waits of it.
    bool has_waits : 1 = false;
    PageKind page_kind = PageKind::kNone;

    bool is_large() const { return request_bytes > kMaxSmallRequestBytes; }
    // What a large send takes of large_request_pool_.
    size_t get_pool_bytes() const { return size_t{request_bytes} * (request == nullptr ? 1 : 2); }
  };

  // Returns kNone if the send is admitted, provided that window_ or reserve_ has capacity.
  Cause check_admission(ShardId origin, size_t request_bytes, AnswerSink& sink);
  void cancel_abandoned_reads(Time now);
  void start_attempt(uint32_t slot, const Transaction& transaction);
  // Returns true if the send will run again after its final `answer`.
  bool try_schedule_resend(uint32_t slot, const Answer& answer, Time now);
  bool may_resend(const PendingSend& send) const;
  void start_resends(Time now);
  void submit_batch(size_t worker_index);
  void route_batch(const AnswerBatch& batch, Time now);
  // Schedules a resend, or else calls return_answer.
  void route_answer(uint32_t slot, const Answer& answer, Time now);
  // Passes `answer` to the send's call. A final one releases the slot.
  void return_answer(uint32_t slot, const Answer& answer, Time now);
  void record_slow_request(uint32_t slot, const Verdict& verdict, Time now);
  void write_bounded_answer(const PendingSend& send, const Answer& answer);
  void count_failure(const Verdict& verdict);
  void write_answer(uint64_t tag, const Answer& answer, AnswerSink& sink, AnswerForm form = {});

  NodeRuntime& runtime_;
  std::shared_ptr<const Topology> topology_;
  Time next_topology_refresh_;
  const ServerLimits& limits_;
  const uint16_t frontend_index_;
  FrontendStatistics& statistics_;
  MemoryCharge buffer_charge_;
  MemoryPool& large_request_pool_;
  // This thread's share of ServerLimits::node_in_flight. It counts only the bytes of small requests and
  // results, so that one client's large ones do not get the others refused.
  SendWindow window_;
  ReserveWindow reserve_;

  // That of the tokens of parser_ and encoder_.
  ClusterIncarnation incarnation_;
  TransactionParser parser_;
  AnswerEncoder encoder_;
  // Indexed by SendHeader::slot.
  rpc::SlotRing<PendingSend> sends_;
  ResendSchedule resend_schedule_{std::random_device{}()};
  LoadSampler load_sampler_;
  SlowRequestLog slow_request_log_;
  const Duration slow_request_threshold_;
  // Indexed by worker.
  std::vector<SendBatch> open_batches_;
  std::vector<AnswerBatch> answer_batches_;
  ClientId stream_count_ = 0;
  bool has_abandoned_sink_ = false;
  Time next_cancellation_;
};

// Returns the part of a node-wide limit that each front-end thread enforces.
size_t get_frontend_share(const NodeRuntime& runtime, size_t node_limit);
InFlightLimit get_frontend_share(const NodeRuntime& runtime, InFlightLimit node_limit);

}  // namespace tideline
