#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "archive/feed/assembler.h"
#include "archive/feed/batch_builder.h"
#include "archive/feed/shard_decoder.h"

namespace tideline::archive {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kStartClock = 10;

Effect make_add(std::string_view partition, int64_t amount) {
  return {.kind = EffectKind::kAdd, .partition = partition, .item = "balance", .amount = amount};
}

Verdict make_commit(uint64_t clock, ShardId decider = 0) {
  return {.outcome = Outcome::kCommitted, .stamp = {clock, decider, 1}};
}

// The logs of three shards, and the streams that read them.
class FeedTest : public testing::Test {
 protected:
  struct Stream {
    // Returns the transactions since the last call, each as "request id: partition amount ...".
    std::vector<std::string> take_transactions() {
      std::vector<std::string> texts;
      for (const v1::FeedBatch& batch : std::exchange(batches, {})) {
        for (const v1::FeedTransaction& transaction : batch.transactions()) {
          std::string& text = texts.emplace_back(transaction.request_id() + ":");
          for (const v1::FeedChange& change : transaction.changes())
            text += fmt::format(" {}{:+}", change.partition(), change.amount());
        }
      }
      return texts;
    }

    v1::FeedRequest request;
    std::optional<BatchBuilder> builder;
    std::vector<v1::FeedBatch> batches;
  };

  FeedTest() {
    while (shards_.size() < 3) shards_.emplace_back();
    unordered.request.set_unordered(true);
  }

  Stream& add_stream(uint64_t after_clock = kStartClock, uint64_t end_clock = UINT64_MAX) {
    Stream& stream = streams_.emplace_back();
    stream.builder.emplace(stream.request, nullptr, TokenCodec("cluster", 1), after_clock, end_clock,
                           [&stream](const v1::FeedBatch& batch) { stream.batches.push_back(batch); });
    return stream;
  }

  void add_record(ShardId shard, const auto& record) {
    append_delimited(shards_[shard].records, record.kKind, record);
  }

  // If `is_resolved`, the results of its deltas are all 999.
  void add_writes(ShardId shard, const Verdict& verdict, const std::vector<Effect>& effects,
                  bool is_resolved = true) {
    EffectWriter writer;
    DeltaResults results;
    for (const Effect& effect : effects) {
      writer.append_effect(effect);
      if (effect.kind == EffectKind::kAdd && verdict.outcome == Outcome::kCommitted) results.push_back(999);
    }
    if (is_resolved) return add_record(shard, ResolvedWritesRecord{verdict, writer.get_list(), results});
    add_record(shard, WritesRecord{.verdict = verdict, .effects = writer.get_list()});
  }

  void seal_epoch(ShardId shard_id, uint64_t clock) {
    add_record(shard_id, ClockRecord{clock});
    Shard& shard = shards_[shard_id];
    const std::string payload = encode(EpochHeader{.previous_term = 1}) + std::exchange(shard.records, {});
    const Epoch epoch{shard.decoder.get_last_epoch().index + 1, 1,
                      std::make_shared<const std::string>(payload)};
    assembler.add_update(shard_id, shard.decoder.decode_epochs({&epoch, 1}));
    const FeedStep step = assembler.take_step();
    for (Stream& stream : streams_) stream.builder->add_step(step, !stream.request.unordered());
  }

  void seal_all_epochs(uint64_t clock) {
    for (ShardId shard = 0; shard < shards_.size(); ++shard) seal_epoch(shard, clock);
  }

 private:
  struct Shard {
    ShardDecoder decoder{LogCursor::start_new_log(7, kStartClock), kStartClock};
    std::string records;
  };

  std::deque<Shard> shards_;
  std::deque<Stream> streams_;

 protected:
  Assembler assembler{3};
  Stream& ordered = add_stream();
  Stream& unordered = add_stream();
};

TEST_F(FeedTest, OnlyTheOrderedFeedWaitsForOtherShards) {
  add_writes(1, make_commit(30, 1), {make_add("b", 2)});
  seal_epoch(1, 40);
  add_writes(0, make_commit(20),
             {make_add("a", 1), {.kind = EffectKind::kRequest, .partition = "a", .item = "id"}});
  seal_epoch(0, 40);
  EXPECT_THAT(unordered.take_transactions(), ElementsAre(": b+2", "id: a+1"));
  EXPECT_THAT(ordered.take_transactions(), IsEmpty());
  EXPECT_EQ(unordered.builder->get_cursor_clock(), kStartClock);
  seal_epoch(2, 40);
  EXPECT_THAT(ordered.take_transactions(), ElementsAre("id: a+1", ": b+2"));
  EXPECT_THAT(unordered.take_transactions(), IsEmpty());
  EXPECT_EQ(unordered.builder->get_cursor_clock(), 40);
  EXPECT_EQ(assembler.get_memory_bytes(), 0);
}

TEST_F(FeedTest, PassesNoTransactionOfAChildThatItDoesNotRead) {
  add_writes(0, make_commit(20), {make_add("a", 1)});
  add_record(0, SplitRecord{.child = 3, .clock = 25});
  add_writes(1, make_commit(30, 1), {make_add("b", 2)});
  add_record(1, CommitRecord{.verdict = make_commit(30, 1), .participants = {3}});
  add_writes(2, make_commit(31, 3), {make_add("c", 3)});
  seal_all_epochs(40);
  for (Stream* stream : {&ordered, &unordered}) {
    EXPECT_THAT(stream->take_transactions(), ElementsAre(": a+1"));
    EXPECT_EQ(stream->builder->get_cursor_clock(), 25);
  }
}

TEST(AssemblerTest, ResolvesTheClocksAfterASplitOnceItHasTheChild) {
  Assembler assembler(1);
  assembler.add_update(0, {.resolved_clock = 40, .split_clocks = {{1, 25}}});
  EXPECT_EQ(assembler.take_step().resolved_clock, 25);
  ASSERT_TRUE(assembler.lacks_shard());
  assembler.add_shard();
  EXPECT_EQ(assembler.take_step().resolved_clock, 25);
  assembler.add_update(1, {.resolved_clock = 35});
  EXPECT_EQ(assembler.take_step().resolved_clock, 35);
}

// If each step visited the waiting transactions, this would take 10^11 visits, and exceed the suite's
// timeout.
TEST(AssemblerTest, TheWorkForAStepDoesNotGrowWithTheBacklog) {
  constexpr uint64_t kCount = 300'000;
  Assembler assembler(2);
  ShardUpdate update{.resolved_clock = UINT64_MAX};
  for (uint64_t clock = 1; clock <= 2 * kCount; ++clock)
    update.parts.push_back({{{.clock = clock * 100}, 1, "", "change"}, ShardList(clock % 2, 1)});
  assembler.add_update(0, std::move(update));
  ASSERT_EQ(assembler.take_step().whole.size(), kCount);
  for (uint64_t clock = 2; clock <= 2 * kCount; clock += 2) {
    assembler.add_update(1, {.resolved_clock = clock * 100});
    const FeedStep step = assembler.take_step();
    ASSERT_EQ(step.whole.size(), 1);
    ASSERT_EQ(step.ordered.size(), 2);
    ASSERT_EQ(step.ordered.front().get_stamp().clock, (clock - 1) * 100);
  }
  EXPECT_EQ(assembler.get_memory_bytes(), 0);
}

TEST_F(FeedTest, WaitsForTheDeciderAndForEveryRecordOfAParticipant) {
  add_writes(1, make_commit(20), {make_add("c", 2)}, /*is_resolved=*/false);
  add_writes(1, make_commit(20), {make_add("b", 3)}, /*is_resolved=*/false);
  add_record(1, ResolveRecord{1, {2}});
  seal_epoch(1, 30);
  add_writes(2, make_commit(20), {make_add("d", 4)});
  seal_epoch(2, 30);
  add_writes(0, make_commit(20), {make_add("a", -9)});
  add_record(0, CommitRecord{.verdict = make_commit(20), .participants = {1, 2}});
  seal_epoch(0, 30);
  EXPECT_THAT(unordered.take_transactions(), IsEmpty());
  add_record(1, ResolveRecord{2, {3}});
  seal_epoch(1, 31);
  EXPECT_THAT(unordered.take_transactions(), ElementsAre(": a-9 b+3 c+2 d+4"));
  EXPECT_THAT(ordered.take_transactions(), ElementsAre(": a-9 b+3 c+2 d+4"));
  EXPECT_EQ(assembler.get_memory_bytes(), 0);
}

TEST_F(FeedTest, AParticipantWithoutRowsMustResolveTheClock) {
  add_record(2, PrepareRecord{});
  seal_epoch(2, 30);
  add_record(0, CommitRecord{.verdict = make_commit(20), .participants = {1, 2}});
  seal_epoch(0, 30);
  add_writes(1, make_commit(20), {make_add("b", 1)});
  seal_epoch(1, 30);
  EXPECT_THAT(unordered.take_transactions(), IsEmpty());
  add_record(2, CloseRecord{1});
  seal_epoch(2, 31);
  EXPECT_THAT(unordered.take_transactions(), ElementsAre(": b+1"));
}

TEST_F(FeedTest, OmitsRollbacksAndRejections) {
  add_writes(0, make_commit(20), {make_add("a", 1)}, /*is_resolved=*/false);
  add_record(0, CommitRecord{.verdict = make_commit(20), .participants = {1}});
  seal_epoch(0, 30);
  add_record(0, CloseRecord{1});
  add_writes(0,
             {.outcome = Outcome::kRejected, .reject_reason = RejectReason::kBelowMin, .stamp = {35, 0, 1}},
             {make_add("a", 1), {.kind = EffectKind::kRequest, .partition = "a", .item = "id"}});
  seal_all_epochs(40);
  EXPECT_THAT(ordered.take_transactions(), IsEmpty());
  EXPECT_THAT(unordered.take_transactions(), IsEmpty());
  EXPECT_EQ(ordered.builder->get_cursor_clock(), 40);
  EXPECT_EQ(assembler.get_memory_bytes(), 0);
}

TEST_F(FeedTest, FailsIfARowArrivesBelowTheResolvedClock) {
  seal_epoch(0, 30);
  add_writes(0, make_commit(30), {make_add("a", 1)});
  EXPECT_THROW(seal_epoch(0, 40), std::runtime_error);
}

TEST_F(FeedTest, StartsAfterItsCursorAndEndsAtItsEndCursor) {
  Stream& stream = add_stream(20, 22);
  for (int clock = 20; clock <= 23; ++clock) add_writes(0, make_commit(clock), {make_add("a", clock)});
  seal_all_epochs(30);
  EXPECT_THAT(stream.take_transactions(), ElementsAre(": a+21", ": a+22"));
  EXPECT_TRUE(stream.builder->has_reached_end());
  EXPECT_EQ(stream.builder->get_cursor_clock(), 22);
}

TEST_F(FeedTest, NoCursorSeparatesTransactionsOfOneClock) {
  const std::string bytes(size_t{1} << 20, 'x');
  const Effect put{.kind = EffectKind::kPut, .partition = "a", .value = Value::make_bytes(bytes)};
  add_writes(0, make_commit(20), {put});
  add_writes(1, make_commit(20, 1), {put});
  add_writes(1, make_commit(21, 1), {put});
  seal_all_epochs(30);
  ASSERT_EQ(ordered.batches.size(), 2);
  EXPECT_EQ(ordered.batches[0].transactions_size(), 2);
  EXPECT_EQ(get_token_clock(ordered.batches[0].cursor()), 20);
  EXPECT_EQ(get_token_clock(ordered.batches[1].cursor()), 30);
  ASSERT_EQ(unordered.batches.size(), 3);
  EXPECT_EQ(get_token_clock(unordered.batches[1].cursor()), kStartClock);
}

TEST_F(FeedTest, EachChangeAndEachTransactionHasOneOwner) {
  std::vector<Stream*> streams;
  for (uint32_t index = 0; index < 3; ++index) {
    v1::FeedRequest& request = streams.emplace_back(&add_stream())->request;
    request.set_consumer_index(index);
    request.set_consumer_count(3);
    request.set_partition_prefix("p");
  }
  for (int number = 0; number < 60; ++number) {
    const std::string payer = fmt::format("p{}", number);
    const std::string payee = fmt::format("p{}", number + 1);
    add_writes(0, make_commit(20 + number), {make_add("fees", 1), make_add(payer, -2), make_add(payee, 1)});
  }
  add_writes(0, make_commit(90), {make_add("fees", 1)});
  seal_all_epochs(100);
  int primary_count = 0;
  int owned_change_count = 0;
  std::map<std::string, std::set<const Stream*>> owners;
  for (const Stream* stream : streams) {
    ASSERT_EQ(stream->batches.size(), 1);
    EXPECT_LT(stream->batches[0].transactions_size(), 60);
    for (const v1::FeedTransaction& transaction : stream->batches[0].transactions()) {
      EXPECT_EQ(transaction.changes_size(), 3);
      primary_count += transaction.is_primary();
      for (const v1::FeedChange& change : transaction.changes()) {
        owned_change_count += !change.is_foreign();
        if (!change.is_foreign()) owners[change.partition()].insert(stream);
      }
    }
  }
  EXPECT_EQ(primary_count, 60);
  EXPECT_EQ(owned_change_count, 120);
  EXPECT_THAT(owners, testing::Each(testing::Pair(testing::StartsWith("p"), testing::SizeIs(1))));
}

TEST(BatchBuilderTest, ThePartitionMaskHidesNoChangeFromItsConsumer) {
  for (const uint32_t consumer_count : {1, 3, 24, 64, 100, 4096}) {
    for (uint32_t index = 0; index < consumer_count; ++index) {
      const auto get_first_hash = [&](uint64_t share) {
        return ((share << 32) + consumer_count - 1) / consumer_count;
      };
      FeedStep step{.resolved_clock = 1};
      for (const uint64_t hash : {get_first_hash(index), get_first_hash(index + 1) - 1})
        step.ordered.emplace_back(Stamp{.clock = 1}, uint64_t{1} << select_share(hash, kMaskShareCount), "",
                                  encode(Change{.partition_hash = hash}));
      v1::FeedRequest request;
      request.set_consumer_index(index);
      request.set_consumer_count(consumer_count);
      int transaction_count = 0;
      BatchBuilder(request, nullptr, TokenCodec("cluster", 1), 0, UINT64_MAX,
                   [&](const v1::FeedBatch& batch) { transaction_count += batch.transactions_size(); })
          .add_step(step, /*is_ordered=*/true);
      ASSERT_EQ(transaction_count, 2) << index << " of " << consumer_count;
    }
  }
}

}  // namespace
}  // namespace tideline::archive
