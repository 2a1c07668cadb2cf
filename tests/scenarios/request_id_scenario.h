// The fixture of the scenarios about request ids.
#pragma once

#include "scenarios/scenario.h"
#include "sim/cluster/formatting.h"

namespace tideline::sim {

inline Transaction make_scoped_request(std::string_view id, const Operations& operations,
                                       const Key& id_partition) {
  return {.request_id = id,
          .operations = operations,
          .id_partition = id_partition.partition,
          .id_scope = IdScope::kPartition};
}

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
