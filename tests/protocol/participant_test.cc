#include "protocol/commit/participant.h"

#include "protocol/test_executor.h"

namespace tideline {
namespace {

// Shard 0 prepares a piece of an attempt whose origin is shard 1, and whose decider is shard 2.
class ParticipantTest : public testing::Test, protected TestExecutor {
 protected:
  ParticipantTest() {
    for (const int index : {0, 1, 2})
      services.cluster_view.record_leader(index, {index, 1}, services.clock.now);
  }

  void prepare_attempt(const Attempt& attempt) {
    const std::string operations = encode(uint16_t{1}, make_add("a", 5));
    const std::string fields = encode(PrepareRequest{attempt, {operations, {}}});
    PrepareRequest request;
    ASSERT_TRUE(decode(fields, request) && participant_.handle_prepare_request(request, fields));
    run_until_idle();
    ASSERT_EQ(participant_.get_prepared_count(), 1U);
  }

  LagMonitor lag_monitor_{replica};
  Admission admission_{services.admission, 0, store, executor, lag_monitor_};
  OpenAttempts open_attempts_{services.commit, 0, 1, admission_};
  Participant participant_{services.commit, builder, lag_monitor_, executor, admission_, open_attempts_};
};

// A piece that has waited for the attempt's locks must get a later stamp than all that the attempt has read.
TEST_F(ParticipantTest, DecisionWithoutAStampAdvancesTheClock) {
  const Attempt attempt{.id = {1, 1, 1},
                        .decider = 2,
                        .decider_term = 1,
                        .expiry_index = 2,
                        .vote_count = 2,
                        .start_timestamp = 100,
                        .send = {.node = 2}};
  prepare_attempt(attempt);
  const uint64_t decider_clock = builder.get_clock() + services.clock.wall_clock + 1000;

  participant_.handle_decision(
      {.attempt = attempt.id, .decider = 2, .kind = Decision::Kind::kNoWrites, .clock = decider_clock});
  participant_.apply_decisions();

  EXPECT_EQ(participant_.get_prepared_count(), 0U);
  EXPECT_GE(builder.get_clock(), decider_clock);
}

}  // namespace
}  // namespace tideline
