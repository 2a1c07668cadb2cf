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
  // These two use the request id "payment".
  void expect_conflict(const Operations& operations, const std::string& stored_answer,
                       std::string_view id_partition = {}) {
    for (NodeId gateway = 0; gateway < kSiteCount; ++gateway) {
      ASSERT_EQ(send_once(gateway, {"payment", 0, operations, id_partition}), "id_conflict");
      EXPECT_EQ(get_stored_answer(), stored_answer);
    }
  }
  std::string look_up_id(const Key& key) {
    return send_once(kOregon, {.operations = {make_look_up(key, "payment")}});
  }

  SendHandle last_send_;
};

}  // namespace tideline::sim
