// The clients of a checked run, without I/O. It generates transactions, resends them through other sites,
// looks up and reuses their ids, and records the history. It is deterministic and not thread-safe.
//
// A driver does this:
//   1. Under faults: call start_request at any rate, poll take_due_send every few milliseconds, deliver each
//      OutgoingSend once to a gateway of its site, and pass every answer to record_answer.
//   2. After healing: call begin_final_phase, and keep polling take_due_send until is_finished. A cluster
//      that does not get there has failed to make progress.
//   3. check_history(get_history()).
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/time.h"
#include "checker/history.h"
#include "model/topology.h"

namespace tideline::checker {

struct WorkloadOptions {
  // Also selects the mix of transaction kinds, and how strongly they contend.
  uint64_t seed = 0;
  // Part of every partition and request id. Runs that share a cluster need different names.
  std::string run_name = "c";
  // The number of partitions of each kind that are in use at one time, or 0 to derive 1 to 6 from the seed.
  // Fewer partitions give more conflicts.
  int active_partition_count = 0;
  // A send without a final answer is resent after this time. A later answer is still recorded.
  Duration send_timeout = std::chrono::seconds(3);
  // Local and fresh reads accompany the other requests.
  bool sends_snapshot_reads = true;
  // So do pins and their single pages, which no client library exposes.
  bool sends_pages = true;
};

struct OutgoingSend {
  SendIndex index = 0;
  // The site of the gateway. A driver may use another site.
  SiteId site = 0;
  // Its bytes stay valid for the lifetime of the Workload. A look-up is one kLookUp operation.
  Transaction transaction;
};

class Workload {
 public:
  // Copies `topology`.
  Workload(const Topology& topology, const WorkloadOptions& options);
  ~Workload();

  // Returns the first send of a new request. Not allowed after begin_final_phase.
  OutgoingSend start_request(Time now);
  // Returns a resend, a look-up or a final read that is due at `now`. Call it until it returns nothing.
  std::optional<OutgoingSend> take_due_send(Time now);

  // Records a provisional or final answer.
  void record_answer(SendIndex send, const Answer& answer, Time now);
  // Reports that `send` will get no final answer, for example because its gateway is down. Optional: it only
  // makes the resend due before send_timeout.
  void record_lost_send(SendIndex send, Time now);

  // Determines the outcome of every request, and then reads all data.
  void begin_final_phase(Time now);
  bool is_finished() const;

  // The number of requests, other than snapshot reads, that still need a send or an answer. Drivers use it to
  // limit concurrency.
  size_t get_pending_count() const;
  // Lists a few pending requests with their sends, to explain a lack of progress.
  std::string describe_pending_requests() const;
  const History& get_history() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tideline::checker
