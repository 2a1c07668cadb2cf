// Sends one generator's payments, follows each to its end, and enters the outcomes in a Ledger.
#pragma once

#include <array>
#include <atomic>
#include <deque>

#include "bench/accounts/ledger.h"
#include "bench/generator/floor_table.h"
#include "bench/generator/recorder.h"
#include "bench/generator/token_table.h"
#include "bench/pending_counter.h"
#include "rpc/slot_ring.h"
#include "tideline/client.h"

namespace tideline::bench {

// Only the client library's thread may call create_request and send_request. One other thread calls the rest.
class PaymentClient {
 public:
  struct alignas(64) Request {
    Payment payment;
    Observation observation;
    uint32_t slot = 0;
    // Interactive payments: the result of the last attempt.
    bool has_funds = true;
    // Snapshot reads: the clock of the token, or 0.
    uint64_t token_clock = 0;
  };

  // All references must outlive this object.
  PaymentClient(const ClusterConfig& config, const RunPlan& plan, const Workload& workload,
                const AccountSpace& accounts, const FloorTable& floors, Recorder& recorder,
                client::ClientOptions options);
  ~PaymentClient();

  // Returns once the cluster has answered a read of `account`. Throws if it does not, or is not loaded.
  void check_connection(AccountId account);
  client::Client& get_client() { return client_; }
  // The caller fills the payment of the new request, and passes the request to send_request.
  Request& create_request(Duration arrival_time);
  // Never blocks.
  void send_request(Request& request);
  // Returns what has ended since the last call.
  Progress take_progress();
  // Waits for all requests, and for the resolution of their unknown outcomes.
  Ledger finish_requests();

 private:
  struct UnknownRequest {
    Request request;
    std::string id_partition;
    std::string request_id;
  };

  struct QueuedAnswer {
    Request* request = nullptr;
    // When the client library reported it.
    Duration time{0};
    bool is_final = false;
    // Only if is_final.
    client::Result result;
  };

  Duration get_elapsed_time() const { return read_monotonic_clock() - start_time_; }
  client::ClientOptions add_failure_callback(client::ClientOptions options);
  void submit_request(Request& request);
  // Sets the floor, the kind and the token of a snapshot read.
  void prepare_snapshot_read(Request& request) const;
  void schedule_capture(std::shared_ptr<const Payment> capture);
  client::RequestOptions make_request_options(const Payment& payment) const;
  // `request` has left the cache since it was sent. Answers are handled in batches, whose cache misses
  // overlap. `final_result` is null for a provisional answer.
  void queue_answer(Request& request, const client::Result* final_result);
  void handle_queued_answers();
  void handle_final_result(Request& request, const client::Result& result, Duration time);
  void record_confirmed_result(const Request& request, const client::Result& result);
  void record_snapshot_read(const Request& request, const client::Result& result);
  void resend_confirmed_payment(const Payment& payment, const client::Result& first_result);
  // Unknown outcomes are resolved at once, because a retention may forget their ids before the run ends.
  void start_resolutions();
  void resolve_outcome(const std::shared_ptr<const UnknownRequest>& unknown);
  // `result` is none if the request has had no effect, and can no longer have one.
  void finish_resolution(std::shared_ptr<const UnknownRequest> unknown,
                         const std::optional<client::Result>& result);
  void record_resolved_outcome(const Request& request, const client::Result& result);
  void report_error(const Payment& payment, std::string_view problem);

  const Workload& workload_;
  const AccountSpace& accounts_;
  const FloorTable& floors_;
  Recorder& recorder_;
  uint64_t run_id_;
  Time start_time_;
  Duration start_unix_time_;
  PaymentEncoder encoder_;
  PendingCounter pending_;
  // From then on, a resolution that times out is an error.
  std::atomic<bool> has_run_ended_ = false;

  // While requests are pending, only the client library's thread uses these and the recorder.
  rpc::SlotRing<Request> requests_;
  // The first queued_answer_count_ are in use. The others keep the memory of their results.
  std::array<QueuedAnswer, 16> queued_answers_;
  size_t queued_answer_count_ = 0;
  // The client library will call handle_queued_answers after its current answers.
  bool has_answer_task_ = false;
  LedgerBuilder ledger_;
  // It has no accounts unless the workload has snapshot reads.
  TokenTable tokens_;
  // Those whose resolution has yet to start.
  std::deque<std::shared_ptr<const UnknownRequest>> unknown_requests_;
  size_t resolution_count_ = 0;
  bool is_closing_ = false;
  client::Transaction transaction_;
  const client::ClientOptions resolution_options_;
  // Last, because their destructors run callbacks. Those of resolver_ pass their results to client_'s thread.
  client::Client client_;
  // Created for the first unknown outcome. gRPC has one epoll set per process, so an idle client's thread
  // would be woken by every message for client_.
  std::optional<client::Client> resolver_;
};

}  // namespace tideline::bench
