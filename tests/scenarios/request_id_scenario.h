// The fixture of the scenarios about request ids.
#pragma once

#include "scenarios/scenario.h"
#include "sim/cluster/formatting.h"

namespace tideline::sim {

class RequestIdScenario : public Scenario {
 protected:
  std::string send_once(NodeId gateway, const Transaction& transaction) {
    last_send_ = cluster_->submit_transaction(gateway, transaction);
    return await_answer(last_send_);
  }
  std::string get_stored_answer() const {
    return format_answer(
        {.is_final = true, .verdict = get_stored_verdict(last_send_->final->answer.verdict)});
  }

  SendHandle last_send_;
};

}  // namespace tideline::sim
