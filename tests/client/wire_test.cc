// Checks the in-place parser of answers and the containers of src/rpc.
#include <gmock/gmock.h>

#include <random>
#include <set>

#include "client/answer_batch.h"
#include "rpc/message_buffer.h"
#include "rpc/slot_ring.h"

namespace tideline::client {
namespace {

std::string make_scan_answer() {
  v1::AnswerBatch batch;
  v1::Answer& answer = *batch.add_answers();
  answer.set_tag(UINT64_MAX);
  answer.set_outcome(v1::COMMITTED);
  answer.add_results()->set_integer_value(-7);
  v1::Result& scan = *answer.add_results();
  scan.set_operation_index(300);
  scan.set_is_scan(true);
  v1::Entry& entry = *scan.add_entries();
  entry.set_item("item");
  entry.set_bytes_value("");
  for (google::protobuf::Message* message :
       std::initializer_list<google::protobuf::Message*>{&batch, &answer, &scan, &entry}) {
    message->GetReflection()->MutableUnknownFields(message)->AddFixed64(98, 1);
    message->GetReflection()->MutableUnknownFields(message)->AddLengthDelimited(99, "newer");
  }
  return batch.SerializeAsString();
}

TEST(AnswerBatchTest, IgnoresUnknownFields) {
  const std::string bytes = make_scan_answer();
  AnswerBatch batch;
  ASSERT_TRUE(batch.parse_batch(bytes));
  ASSERT_EQ(batch.get_answers().size(), 1);
  EXPECT_EQ(batch.get_answers()[0].tag, UINT64_MAX);
  std::vector<ReadResult> reads;
  batch.copy_reads(batch.get_answers()[0], reads);
  EXPECT_THAT(reads, testing::ElementsAre(ReadResult{.value = Value::make_integer(-7)},
                                          ReadResult{300, true, {}, {{"item", Value::make_bytes("")}}}));
}

TEST(AnswerBatchTest, AcceptsTheSamePrefixesAsTheGeneratedParser) {
  const std::string bytes = make_scan_answer();
  for (size_t size = 0; size <= bytes.size(); ++size) {
    const std::string prefix = bytes.substr(0, size);
    EXPECT_EQ(AnswerBatch().parse_batch(prefix), v1::AnswerBatch().ParseFromString(prefix)) << size;
  }
}

TEST(MessageBufferTest, KeepsEarlierMessagesIntact) {
  rpc::MessageBuffer buffer;
  std::vector<std::pair<grpc::ByteBuffer, std::string>> messages;
  std::minstd_rand random;
  for (int message_index = 0; message_index < 50; ++message_index) {
    std::string expected;
    for (int part_index = 0; part_index < message_index % 5; ++part_index) {
      const std::string part(random() % (1U << random() % 17), static_cast<char>(random()));
      std::ranges::copy(part, buffer.append_bytes(part.size()));
      expected += part;
    }
    EXPECT_EQ(buffer.get_size(), expected.size());
    messages.emplace_back(buffer.take_message(), expected);
  }
  for (auto& [message, expected] : messages) EXPECT_EQ(rpc::view_slice(rpc::take_slice(message)), expected);
}

TEST(SlotRingTest, SkipsUsedSlotsAndShrinksAfterBurst) {
  constexpr size_t kBurstCount = 10'000;
  rpc::SlotRing<int> ring;
  std::set<uint32_t> used_slots;
  while (used_slots.size() < kBurstCount) ASSERT_TRUE(used_slots.insert(ring.allocate_slot()).second);
  std::erase_if(used_slots, [&](uint32_t slot) {
    if (slot % 100 != 0) ring.release_slot(slot);
    return slot % 100 != 0;
  });
  for (size_t count = 0; count < kBurstCount; ++count) {
    const uint32_t slot = ring.allocate_slot();
    ASSERT_FALSE(used_slots.contains(slot));
    ASSERT_TRUE(count < 64 || slot < 256) << slot;
    ring.release_slot(slot);
  }
  EXPECT_EQ(ring.get_used_count(), used_slots.size());
}

}  // namespace
}  // namespace tideline::client
