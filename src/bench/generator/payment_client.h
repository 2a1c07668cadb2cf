// Sends one generator's payments, follows each to its end, and enters the outcomes in a Ledger.
#pragma once

#include <memory>
#include <vector>

#include "bench/accounts/ledger.h"
#include "bench/generator/floor_table.h"
#include "bench/generator/recorder.h"
#include "bench/pending_counter.h"
#include "tideline/client.h"

namespace tideline::bench {

// One thread calls the public methods. The private ones also run on the client library's thread.
class PaymentClient {
 public:
  struct Request {
    Payment payment;
    Observation observation;
    // The client gives up when the request is refused, instead of resending it after the hinted delay.
    bool stops_on_refusal = false;
    // Interactive payments: the result of the last attempt.
    bool has_funds = true;
  };

  // All references must outlive this object.
  PaymentClient(const RunPlan& plan, const Workload& workload, const AccountSpace& accounts,
                const FloorTable& floors, Recorder& recorder, client::ClientOptions options);

  // Returns once the cluster has answered a read of `account`. Throws if it does not, or is not loaded.
  void check_connection(AccountId account);
  // Never blocks.
  void send_request(std::unique_ptr<Request> request);
  // Waits for all requests, and resolves the unknown outcomes.
  Ledger finish_requests();

 private:
  using RequestPointer = std::unique_ptr<Request>;
  struct UnknownRequest {
    RequestPointer request;
    std::string id_partition;
    std::string request_id;
  };

  Duration get_elapsed_time() const { return get_time() - start_time_; }
  void submit_request(RequestPointer request, client::Transaction& transaction);
  void handle_final_result(RequestPointer request, const client::Result& result);
  void record_confirmed_result(const Request& request, const client::Result& result);
  void check_reads(const Payment& payment, const client::Result& result);
  void resend_confirmed_payment(const Payment& payment, const client::Result& first_result);
  void resolve_outcome(const UnknownRequest& unknown);
  void record_resolved_outcome(const Request& request, const client::Result& result);
  void report_error(const Payment& payment, std::string_view problem);

  const Workload& workload_;
  const AccountSpace& accounts_;
  const FloorTable& floors_;
  Recorder& recorder_;
  uint64_t run_id_;
  Time start_time_;
  PaymentEncoder encoder_;
  AuditSample sample_;
  client::Transaction arrival_transaction_;

  alignas(64) PendingCounter pending_;
  // While requests are pending, only the client library's thread uses these three.
  alignas(64) Ledger ledger_;
  std::vector<UnknownRequest> unknown_requests_;
  client::Transaction callback_transaction_;
  // Last, because its destructor runs callbacks.
  client::Client client_;
};

}  // namespace tideline::bench
