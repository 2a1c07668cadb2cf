#include "protocol/replication/epoch_log.h"

#include "protocol/records/epoch_format.h"
#include "protocol/replication/election.h"
#include "protocol/session/node_record.h"
#include "protocol/test_worker.h"

namespace tideline {
namespace {

Epoch make_epoch(EpochIndex index, Term term, Term previous_term, TermId term_id = 0) {
  const EpochHeader header{
      .format_version = kTermIdVersion, .previous_term = previous_term, .term_id = term_id};
  return {index, term, std::make_shared<const std::string>(encode(header))};
}

// A snapshot had replaced epochs 1 and 2, and the store has lost that snapshot.
TEST(EpochLog, ReplicaThatDropsAcknowledgedEpochsElectsNoLogWithoutThem) {
  TestWorker worker;
  const ReplicationContext& context = worker.services.replication;
  EpochLog log(
      0, context.log, {},
      {{.term = 3}, {make_epoch(1, 1, 0), make_epoch(2, 1, 1), make_epoch(3, 3, 2), make_epoch(4, 3, 3)}});
  ASSERT_EQ(log.get_end(), (LogEnd{1, 2}));
  Election election(context, 0, log);
  EXPECT_TRUE(election.is_rebuilding());
  EXPECT_FALSE(election.can_be_elected());
  for (const EpochIndex last_index : {3, 4}) {
    election.handle_vote_request(1, {4, /*is_pre_vote=*/true, 3, last_index});
    EXPECT_EQ(worker.take_messages<VoteReply>().at(0).second.is_granted, last_index == 4);
  }
}

TEST(EpochLog, ConflictsOnlyWithAnotherLeaderOfATermOrAnotherDurableEpoch) {
  TestWorker worker;
  // Term 1 has the id 11 and is in the checkpoint. Term 3 has the id 33, and its epoch 4 is not durable.
  const EpochLog log(0, worker.services.replication.log, {{{1, 2}}, {11}},
                     {{.term = 3}, {make_epoch(3, 3, 1, 33), make_epoch(4, 3, 3)}});
  const auto conflicts = [&](const EpochIdentity& durable_epoch, const EpochIdentity& last_epoch) {
    return log.conflicts_with({durable_epoch, {last_epoch}}, /*durable_index=*/3);
  };
  EXPECT_FALSE(conflicts({}, {}));
  EXPECT_FALSE(conflicts({1, 11, 2}, {2, 22, 9}));
  EXPECT_FALSE(conflicts({4, 44, 4}, {4, 44, 4}));
  EXPECT_TRUE(conflicts({1, 12, 2}, {2, 22, 9}));
  EXPECT_TRUE(conflicts({1, 0, 9}, {1, 0, 9}));
  EXPECT_TRUE(conflicts({1, 11, 2}, {3, 34, 3}));
  EXPECT_TRUE(conflicts({2, 22, 3}, {2, 22, 3}));
}

// Log matching would keep the epoch of term 2, although another leader has written it.
TEST(EpochLog, ConflictsWithAnotherLeaderOfATermBetweenTheDurableAndTheLastEpoch) {
  TestWorker worker;
  const auto make_log = [&](TermId second_term_id, Term last_term) {
    return EpochLog(
        0, worker.services.replication.log, {{{1, 2}}, {11}},
        {{.term = last_term}, {make_epoch(3, 2, 1, second_term_id), make_epoch(4, last_term, 2, 99)}});
  };
  const EpochLog log = make_log(22, /*last_term=*/4);
  for (const TermId term_id : {22, 23}) {
    const HistorySummary summary = make_log(term_id, /*last_term=*/3).summarize_history(/*durable_index=*/2);
    EXPECT_EQ(log.conflicts_with(summary, /*durable_index=*/4), term_id != 22);
  }
}

// The peers know term 2 to be durable. This log ends later, but in a term of another history.
TEST(EpochLog, UnverifiedReplicaIsNotElectedWithoutTheDurableEpochOfItsPeers) {
  TestWorker worker;
  const ReplicationContext& context = worker.services.replication;
  for (const bool has_epoch : {true, false}) {
    EpochLog log(0, context.log, {},
                 {{.term = 3, .verified_continuity_id = context.start.continuity_id + 1},
                  {make_epoch(1, has_epoch ? 2 : 1, 0, 22), make_epoch(2, 3, has_epoch ? 2 : 1, 33)}});
    Election election(context, 0, log);
    election.accept_survey({.term = 2, .log_end = {2, 1}, .durable_epoch = {2, 22, 1}});
    election.advance_verification();
    EXPECT_EQ(election.can_be_elected(), has_epoch);
    EXPECT_EQ(election.is_unverified(), !has_epoch);
  }
}

TEST(NodeRecord, VersionOneKeepsItsCountsAndIsItsOwnHistory) {
  // One witness, which has seen start 3 at sequence 40.
  const std::string bytes = encode(1U, 7U, 2U, 1U, StartIdentity{3, 99}, DiskProgress{3, 40}, true);
  NodeRecord record = decode_node_record(bytes).value_or(NodeRecord());
  EXPECT_EQ(record.start_count, 7U);
  EXPECT_EQ(record.recovery_start, 2U);
  EXPECT_EQ(record.witnessed.at(0).progress, (DiskProgress{3, 40}));
  EXPECT_FALSE(record.witnessed.at(0).is_rolled_back);
  record.history.add_start({8, 5}, 100);
  EXPECT_FALSE(record.history.lacks_progress({.progress = {6, 90}}));
  EXPECT_FALSE(record.history.lacks_progress({.progress = {7, 100}}));
  EXPECT_TRUE(record.history.lacks_progress({.progress = {7, 101}}));
  EXPECT_FALSE(record.history.lacks_progress({.progress = {8, 500}, .progress_nonce = 5}));
  EXPECT_TRUE(record.history.lacks_progress({.progress = {8, 500}, .progress_nonce = 6}));
}

}  // namespace
}  // namespace tideline
