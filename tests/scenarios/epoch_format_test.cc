#include "protocol/records/epoch_format.h"

#include "protocol/messages/replication.h"
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class EpochFormatScenario : public Scenario {
 protected:
  // Passes Oregon the next epoch of Virginia's shard, and returns whether it has stored it.
  bool offer_epoch(const std::string& payload) {
    const ReplicaStatus before = get_status(kOregon, kVirginia);
    std::string packet;
    append_delimited(packet, Envelope{get_message_type<Append>(), kVirginia},
                     Append{before.term, 1, before.last_index, before.term, before.term, payload});
    get_node(kOregon).get_process()->post_input(
        0, [&](Worker& worker) { worker.receive_packet(kVirginia, packet); });
    run_for(5ms);
    return get_status(kOregon, kVirginia).last_index > before.last_index;
  }
};

TEST_F(EpochFormatScenario, FollowerRefusesAnEpochThatItCannotRead) {
  const LinkFaultId fault = block_link(kVirginia, kOregon);
  // The epochs that are in flight still arrive.
  run_for(50ms);
  while (get_leader_status(kVirginia).last_index < get_status(kOregon, kVirginia).last_index + 1) {
    submit_transaction(kVirginia, {make_add(virginia_wallet_, 1)});
    run_for(100ms);
  }
  run_for(100ms);
  const EpochIndex index = get_status(kOregon, kVirginia).last_index + 1;
  const Epoch* epoch = get_node(kVirginia).get_disk().shards.at(kVirginia).epochs.find_epoch(index);
  ASSERT_NE(epoch, nullptr);
  const std::string payload = *epoch->payload;

  EXPECT_FALSE(offer_epoch(encode(kRecordFormatVersion + 1) + payload.substr(1)));
  EXPECT_FALSE(offer_epoch(encode(kRecordFormatVersion - 1) + payload.substr(1)));
  EXPECT_FALSE(offer_epoch(payload.substr(0, 2)));
  EXPECT_TRUE(offer_epoch(payload));
  remove_link_fault(fault);
}

}  // namespace
}  // namespace tideline::sim
