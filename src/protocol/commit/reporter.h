// Passes verdicts from the leaders of a worker to the gateways of their sends.
#pragma once

#include "base/prefetch.h"
#include "protocol/messages/commit.h"
#include "protocol/messaging/outbox.h"
#include "protocol/options.h"

namespace tideline {

// The gateway of the same worker. These methods must not call a leader.
class LocalGateway {
 public:
  virtual ~LocalGateway() = default;
  virtual void handle_report(const Report& report) = 0;
  virtual void handle_wait_report(const WaitReport& report) = 0;
  virtual void prefetch_send(uint64_t id, PrefetchStage stage) const = 0;
};

class Reporter {
 public:
  Reporter(Outbox& outbox, NodeId node, uint16_t worker_index)
      : outbox_(outbox), node_(node), worker_index_(worker_index) {}

  // Most sends start on the worker of their origin, whose reports then need no encoding.
  void set_local_gateway(LocalGateway& gateway) { local_gateway_ = &gateway; }

  void send_report(const SendAddress& send, const Report& report) const {
    // An abort must follow its ReturnedSubmit, and the Outbox accounts for the memory of large results.
    const Verdict& verdict = report.answer.verdict;
    if (is_local(send) && verdict.outcome != Outcome::kAborted &&
        verdict.results.size() <= kSmallOutputBytes) {
      local_gateway_->handle_report(report);
    } else {
      outbox_.send_report(send, report);
    }
  }
  // See WorkerHost::logs_waits.
  void enable_wait_reports() { reports_waits_ = true; }
  // It must precede the final report about `send`.
  void report_wait(const SendAddress& send, ShardId shard, Wait wait) const {
    if (!reports_waits_) return;
    wait.shard = shard;
    const WaitReport report{send.id, std::move(wait)};
    is_local(send) ? local_gateway_->handle_wait_report(report) : outbox_.send_to_gateway(send, report);
  }
  // Starts to load what a report about `send` will access.
  void prefetch_send(const SendAddress& send, PrefetchStage stage) const {
    if (is_local(send)) local_gateway_->prefetch_send(send.id, stage);
  }

 private:
  bool is_local(const SendAddress& send) const {
    return send.node == node_ && send.worker == worker_index_ && local_gateway_ != nullptr;
  }

  Outbox& outbox_;
  const NodeId node_;
  const uint16_t worker_index_;
  LocalGateway* local_gateway_ = nullptr;
  bool reports_waits_ = false;
};

}  // namespace tideline
