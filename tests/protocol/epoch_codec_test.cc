#include <fmt/format.h>
#include <gtest/gtest.h>

#include <functional>

#include "base/lz4_block.h"
#include "base/random.h"
#include "protocol/records/epoch_decoder.h"
#include "protocol/records/epoch_encoder.h"
#include "protocol/records/records.h"

namespace tideline {
namespace {

EpochHeader read_header(std::string_view payload) {
  EpochHeader header;
  EXPECT_TRUE(Decoder(payload).read(header));
  return header;
}

// Writes records as a leader does.
class Traffic {
 public:
  std::string draw_bytes(size_t size) {
    std::string bytes(size, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random.draw_bits());
    return bytes;
  }
  void append_put(std::string_view partition, std::string_view item, std::string_view value) {
    effects_.append_effect(
        {.kind = EffectKind::kPut, .partition = partition, .item = item, .value = Value::make_bytes(value)});
  }
  // Logs the puts so far, with the request id `id`.
  void commit_puts(std::string_view id) {
    effects_.append_effect({.kind = EffectKind::kRequest,
                            .item = id,
                            .request_header = {.digest = {random.draw_bits(), 77777}}});
    append_record(ResolvedWritesRecord{make_verdict(), effects_.get_list()});
  }
  void commit_put(std::string_view partition, std::string_view item, std::string_view value) {
    append_put(partition, item, value);
    commit_puts(draw_bytes(16));
  }
  // Logs both sides of a cross-shard transaction, whose row repeats its request id.
  void commit_order() {
    const std::string partition = fmt::format("customer/{}", random.draw_index(1'000'000));
    const std::string id = draw_bytes(16);
    const std::string row = "order " + id + " is open";
    const auto shard = static_cast<ShardId>(random.draw_index(20));
    const auto append_effects = [&] {
      append_put(partition, "last-order", row);
      effects_.append_effect(
          {.kind = EffectKind::kAdd, .item = "total", .amount = random.draw_integer(1, 999)});
      effects_.append_effect({.kind = EffectKind::kRequest,
                              .item = id,
                              .request_header = {.digest = {random.draw_bits(), 77777}}});
    };
    append_effects();
    append_record(PrepareRecord{{.id = {3, 1, ++record_id_}, .decider = shard, .start_timestamp = clock_},
                                effects_.get_list()});
    append_effects();
    WritesRecord writes{.verdict = make_verdict(), .effects = effects_.get_list()};
    writes.dependencies.add_position({shard, 1, record_id_ / 8});
    append_record(writes);
    append_record(CommitRecord{{shard, 1, record_id_}, writes.dependencies, writes.verdict, {shard}});
    append_record(ResolveRecord{record_id_, {random.draw_integer(0, 99'999)}});
    append_record(CloseRecord{record_id_});
  }

  Random random{1};
  ByteBuffer records;

 private:
  Verdict make_verdict() {
    return {.outcome = Outcome::kCommitted, .stamp = {clock_ += 1 + random.draw_index(50), 3, 1}};
  }
  template <typename Record>
  void append_record(const Record& record) {
    append_delimited(records, Record::kKind, record);
    effects_.clear();
  }

  EffectWriter effects_;
  uint64_t clock_ = 1'800'000'000'000'000;
  uint64_t record_id_ = 5'000'000;
};

class EpochCodec : public ::testing::Test {
 protected:
  // Encodes the records so far, and requires that they decode unchanged.
  std::string seal_epoch() {
    const std::string payload = encoder_.encode_epoch({.previous_term = 1}, traffic_.records);
    EXPECT_TRUE(decoder_.decode_epoch(payload) == traffic_.records.get_view());
    traffic_.records.clear();
    return payload;
  }
  std::string seal_orders(int count) {
    for (int index = 0; index < count; ++index) traffic_.commit_order();
    return seal_epoch();
  }

  Traffic traffic_;
  EpochEncoder encoder_;
  EpochDecoder decoder_;
};

TEST_F(EpochCodec, KeepsLittleMoreThanTheVaryingFieldsEvenOfASingleTransaction) {
  seal_orders(200);
  constexpr int kEpochCount = 1000;
  size_t byte_count = 0;
  for (int count = 0; count < kEpochCount; ++count) byte_count += seal_orders(1).size();
  // Each side has an id, a digest, a number and an amount: 29 bytes. The header and the codes have 10, and
  // the 11 other varying fields have 16.
  EXPECT_LE(byte_count, kEpochCount * size_t{2 * 29 + 10 + 16});
}

TEST_F(EpochCodec, ContinuesFromTheStateAfterAnyEpoch) {
  for (int count = 0; count < 300; ++count) {
    seal_orders(count % 4);
    EpochDecoder restored;
    ASSERT_TRUE(restored.decode_state(decoder_.encode_state()));
    decoder_ = restored;
  }
}

TEST_F(EpochCodec, AdoptingAnEpochFromTheEncoderLeavesTheStateOfUnpackingIt) {
  EpochDecoder leader_decoder;
  int adopted_count = 0;
  for (int count = 0; count < 600; ++count) {
    if (count == 300) encoder_.discard_templates();
    for (int index = 0; index < count % 4; ++index) traffic_.commit_order();
    std::optional<UnpackedEpoch> unpacked;
    const std::string payload = encoder_.encode_epoch({.previous_term = 1}, traffic_.records, &unpacked);
    ASSERT_TRUE(decoder_.decode_epoch(payload).has_value());
    // A leader's queue may drop any epoch.
    if (count % 7 == 0) unpacked.reset();
    adopted_count += unpacked.has_value() ? 1 : 0;
    ASSERT_TRUE((unpacked ? leader_decoder.adopt_epoch(*unpacked) : leader_decoder.decode_epoch(payload)) ==
                traffic_.records.get_view());
    ASSERT_TRUE(leader_decoder.encode_state() == decoder_.encode_state()) << "epoch " << count;
    traffic_.records.clear();
  }
  EXPECT_GT(adopted_count, 300);
}

TEST_F(EpochCodec, RefusesAnEpochThatDoesNotFollowThePreviousOne) {
  seal_orders(5);
  const EpochDecoder first_state = decoder_;
  const std::string second = seal_orders(5);
  const std::string third = seal_orders(5);
  EXPECT_EQ(EpochDecoder().decode_epoch(second), std::nullopt);
  EXPECT_EQ(EpochDecoder(first_state).decode_epoch(third), std::nullopt);
  EXPECT_EQ(decoder_.decode_epoch(third), std::nullopt);
}

TEST_F(EpochCodec, DecodesANewLeadersEpochsAfterAnyPrefixOfTheOldOnes) {
  const std::vector<std::string> old_payloads = {seal_orders(5), seal_orders(5), seal_orders(5)};
  for (size_t count = 0; count <= old_payloads.size(); ++count) {
    decoder_ = {};
    for (size_t index = 0; index < count; ++index) ASSERT_TRUE(decoder_.decode_epoch(old_payloads[index]));
    encoder_ = {};
    seal_orders(0);
    seal_orders(3);
    seal_orders(3);
  }
}

TEST_F(EpochCodec, RestartsAfterABoundedNumberOfBytesAndSkipsLargeEpochs) {
  seal_orders(1);
  traffic_.commit_put("partition", "item", traffic_.draw_bytes(kMaxPackedEpochBytes));
  EXPECT_EQ(read_header(seal_epoch()).packing_number, 0);
  int restart_count = 0;
  for (size_t byte_count = 0; byte_count < EpochEncoder::kRestartBytes * 3 / 2;) {
    for (int count = 0; count < 100; ++count) traffic_.commit_order();
    byte_count += traffic_.records.get_size();
    restart_count += read_header(seal_epoch()).packing_number == kFirstPackingNumber ? 1 : 0;
  }
  EXPECT_EQ(restart_count, 1);
}

TEST_F(EpochCodec, RefusesEveryTruncatedBodyOrReturnsFewerRecords) {
  for (int count = 0; count < 3; ++count) traffic_.commit_order();
  const std::string records(traffic_.records.get_view());
  const std::string payload = seal_epoch();
  for (size_t size = 0; size < payload.size(); ++size) {
    const std::string_view prefix = EpochDecoder().decode_epoch(payload.substr(0, size)).value_or("");
    EXPECT_LT(prefix.size(), records.size());
  }
}

TEST_F(EpochCodec, RefusesABodyThatExpandsBeyondTheLimit) {
  const std::vector<TemplateStep> steps = {{std::string(998, 'x'), StepKind::kRecordEnd}};
  const std::string start =
      encode(EpochHeader{.packing_number = kFirstPackingNumber}, kMaxTemplateCount, steps);
  const size_t max_count = kMaxPackedEpochBytes / 1000;
  EXPECT_EQ(decoder_.decode_epoch(start + std::string(max_count, '\0')).value_or("").size(),
            max_count * 1000);
  EXPECT_EQ(decoder_.decode_epoch(start + std::string(max_count + 1, '\0')), std::nullopt);
}

struct TrafficCase {
  const char* name;
  int transaction_count;
  std::function<void(Traffic&, int)> commit_transaction;
};

void PrintTo(const TrafficCase& traffic_case, std::ostream* output) { *output << traffic_case.name; }

std::string draw_word(Traffic& traffic, int vocabulary_size) {
  Random random(traffic.random.draw_index(vocabulary_size));
  std::string word(random.draw_integer(3, 30), '\0');
  for (char& letter : word) letter = static_cast<char>('a' + random.draw_index(26));
  return word;
}

std::vector<TrafficCase> list_traffic_cases() {
  return {
      {"orders", 4000, [](Traffic& traffic, int) { traffic.commit_order(); }},
      {"small_random_values", 4000,
       [](Traffic& traffic, int) {
         traffic.commit_put(traffic.draw_bytes(12), traffic.draw_bytes(8),
                            traffic.draw_bytes(traffic.random.draw_index(300)));
       }},
      {"large_random_values", 200,
       [](Traffic& traffic, int) { traffic.commit_put("blobs", "item", traffic.draw_bytes(100'000)); }},
      {"repeated_bytes", 4000,
       [](Traffic& traffic, int index) {
         traffic.commit_put("blobs", std::to_string(index),
                            std::string(traffic.random.draw_index(6000), 'x'));
       }},
      {"few_distinct_strings", 4000,
       [](Traffic& traffic, int) {
         traffic.commit_put(draw_word(traffic, 5), draw_word(traffic, 5), draw_word(traffic, 5));
       }},
      {"documents", 4000,
       [](Traffic& traffic, int index) {
         traffic.commit_put(
             draw_word(traffic, 10'000) + "@example.com", "profile",
             fmt::format(R"({{"name": "{}", "city": "{}", "visits": {}, "is_verified": true}})",
                         draw_word(traffic, 10'000), draw_word(traffic, 20), index));
       }},
      {"more_shapes_than_templates", 4000,
       [](Traffic& traffic, int) {
         for (int count = traffic.random.draw_integer(1, 12); count > 0; --count)
           traffic.append_put("cart", draw_word(traffic, 100), traffic.random.draw_chance(50) ? "" : "value");
         traffic.commit_puts(traffic.draw_bytes(16));
       }},
      {"many_operations", 6,
       [](Traffic& traffic, int) {
         for (int index = 0; index < 20'000; ++index)
           traffic.append_put("table", std::to_string(index), "row");
         traffic.commit_puts(traffic.draw_bytes(16));
       }},
  };
}

class EpochSize : public EpochCodec, public ::testing::WithParamInterface<TrafficCase> {};

TEST_P(EpochSize, IsNoLargerThanWithLz4Alone) {
  // The packing number, and a longer code for a plain record.
  constexpr size_t kOverheadBytes = 2;
  for (const int epoch_size : {1, 5, 35, 200}) {
    encoder_ = {};
    size_t byte_count = 0;
    size_t lz4_byte_count = 0;
    size_t epoch_count = 0;
    std::string block;
    for (int index = 1; index <= GetParam().transaction_count; ++index) {
      GetParam().commit_transaction(traffic_, index);
      if (index % epoch_size != 0 && index != GetParam().transaction_count) continue;
      const std::string_view records = traffic_.records.get_view();
      const size_t block_size = compress_lz4_block(records, [&](size_t size) {
                                  block.resize(size);
                                  return block.data();
                                }).size();
      const bool is_compressed = block_size < records.size();
      lz4_byte_count += std::min(block_size, records.size()) +
                        get_encoded_size(EpochHeader{2, 1, 0, is_compressed ? uint32_t(records.size()) : 0});
      byte_count += seal_epoch().size();
      ++epoch_count;
    }
    EXPECT_LE(byte_count, lz4_byte_count + kOverheadBytes * epoch_count) << epoch_size << " per epoch";
  }
}

INSTANTIATE_TEST_SUITE_P(EveryTraffic, EpochSize, ::testing::ValuesIn(list_traffic_cases()));

}  // namespace
}  // namespace tideline
