// A candidate's search in the log of a copy that has lost its store, whose replies have one epoch each.
#include "replication/test_replica.h"

namespace tideline {
namespace {

// The candidate's log ends with epoch 6 of term 4. The peer has epochs 6 to 8 of term 3, and then one of
// term 5.
TEST(TailTransfer, CollectsDivergentEpochsUntilTheyPassTheEndOfTheLog) {
  std::vector<Epoch> own_epochs = make_default_epochs();
  std::vector<Epoch> peer_epochs = own_epochs;
  own_epochs.push_back(make_epoch(6, 4, {.previous_term = 2, .term_id = 44}));
  peer_epochs.push_back(make_epoch(6, 3, {.previous_term = 2, .term_id = 33}));
  for (const EpochIndex index : {7, 8}) peer_epochs.push_back(make_epoch(index, 3, {.previous_term = 3}));
  peer_epochs.push_back(make_epoch(9, 5, {.previous_term = 3, .term_id = 55}));
  TestReplica node({.vote_state = {.term = 4, .admitted_incarnation = 100}, .epochs = own_epochs});
  node.start_pre_vote();
  for (int step = 0; step < 100; ++step) {
    node.advance_time(std::chrono::milliseconds(100));
    node.replica.on_heartbeat();
    for (const auto& [peer, request] : node.worker.take_messages<TailRequest>()) {
      TailReply reply{.first_index = request.first_index};
      if (peer == 1 && request.first_index <= peer_epochs.size()) {
        const Epoch& epoch = peer_epochs[request.first_index - 1];
        reply.epochs.push_back({epoch.term, *epoch.payload});
      }
      node.receive_message(peer, reply);
    }
    // An earlier replacement would give up an epoch that may be confirmed.
    ASSERT_GE(node.replica.get_log().get_end(), (LogEnd{4, 6}));
  }
  EXPECT_EQ(node.replica.get_log().get_end(), (LogEnd{5, 9}));
  EXPECT_EQ(node.replica.get_log().get_term(6), 3);
}

}  // namespace
}  // namespace tideline
