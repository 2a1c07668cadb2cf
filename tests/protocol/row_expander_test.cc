#include "protocol/records/row_expander.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/records/epoch_builder.h"
#include "protocol/records/row_encoder.h"

namespace tideline {
namespace {

std::string describe_row(const Row& row) {
  return encode(row.key.kind, row.key.partition, row.key.item, row.key.partition_hash, row.value,
                row.is_delta);
}

// The rule of RowExpander, on decoded Effects.
std::vector<std::string> list_expected_rows(const std::vector<Effect>& effects, const Verdict& verdict) {
  std::vector<std::string> rows;
  for (const Effect& effect : effects) {
    Row row{{RowKind::kItem, effect.partition, effect.item, hash_bytes(effect.partition)}, effect.value};
    std::string bytes;
    if (effect.stores_request_row()) {
      bytes = encode(RequestRowValue{effect.request_header, verdict});
      row.key.kind = effect.kind == EffectKind::kRequest ? RowKind::kRequest : RowKind::kShadowRequest;
      row.value = Value::make_bytes(bytes);
    } else if (effect.kind == EffectKind::kCopiedRequest) {
      row.key.kind = RowKind::kRequest;
    } else if (effect.kind == EffectKind::kStampedPut) {
      append_stamp_suffix(bytes.assign(effect.item), verdict.stamp, effect.operation_index);
      row.key.kind = RowKind::kStampedItem;
      row.key.item = bytes;
    } else if (effect.kind == EffectKind::kAdd) {
      row.value = Value::make_integer(effect.amount);
      row.is_delta = true;
    } else if (effect.kind != EffectKind::kPut) {
      continue;
    }
    if (verdict.outcome == Outcome::kCommitted || is_request_row(row.key.kind))
      rows.push_back(describe_row(row));
  }
  return rows;
}

Effect draw_effect(std::mt19937_64& random) {
  static const std::string kLongText(300, 'x');
  static const std::array<std::string_view, 3> kTexts = {"a", "sixteen-byte-key", kLongText};
  const auto draw_text = [&] { return kTexts[random() % kTexts.size()]; };
  const auto draw_integer = [&] { return static_cast<int64_t>(random()) >> random() % 64; };
  const std::array values = {Value(), Value::make_bytes(draw_text()), Value::make_integer(draw_integer())};
  return {.kind = static_cast<EffectKind>(random() % (static_cast<size_t>(EffectKind::kLast) + 1)),
          .partition = draw_text(),
          .item = draw_text(),
          .value = values[random() % values.size()],
          .end_item = draw_text(),
          .amount = draw_integer(),
          .min_before = random() % 2 == 0 ? INT64_MIN : draw_integer(),
          .max_before = random() % 2 == 0 ? INT64_MAX : draw_integer(),
          .operation_index = static_cast<uint16_t>(random()),
          .request_header = {.kind = static_cast<RequestRowKind>(random() % 3),
                             .scope = static_cast<StoredScope>(random() % 3),
                             .digest = {random(), static_cast<uint32_t>(random())},
                             .future_time = random() % 2 == 0 ? 0 : random()}};
}

Verdict draw_verdict(std::mt19937_64& random, int trial) {
  const Stamp stamp{1 + random() / 2, 3, 7};
  return trial % 4 == 0 ? Verdict{.outcome = Outcome::kRejected,
                                  .reject_reason = RejectReason::kBelowMin,
                                  .stamp = stamp}
                        : Verdict{.outcome = Outcome::kCommitted,
                                  .stamp = stamp,
                                  .results = trial % 2 == 0 ? "results" : ""};
}

using TreeRows = std::array<std::vector<std::string>, kTreeCount>;

// Returns none if the epoch is malformed.
std::optional<TreeRows> apply_records(std::string_view records, bool uses_encoder) {
  const Epoch epoch{.payload =
                        std::make_shared<const std::string>(encode(EpochHeader()) + std::string(records))};
  TreeRows rows;
  const auto write_row = [&](const RowKey& key, const Value& value, const RowVersion& version) {
    rows[get_tree(key.kind)].push_back(
        encode(key.kind, key.partition, key.item, value, is_request_row(key.kind) ? 0 : version.clock,
               version.delta_amount.has_value(), version.delta_amount.value_or(0)));
  };
  const auto write_batch = [&](Tree tree, std::string_view bytes) {
    decode_buffered_rows(tree, bytes, write_row);
  };
  DominanceMeter dominance;
  RowEncoder encoder(write_batch, dominance);
  LogState state;
  if (!(uses_encoder ? state.apply_epoch(epoch, nullptr, encoder, [] {})
                     : state.apply_epoch(epoch, write_row, [] {})))
    return std::nullopt;
  encoder.flush_rows();
  return rows;
}

TEST(RowEncoder, WritesTheRowsOfRowExpanderAndRefusesTheSameRecords) {
  std::mt19937_64 random(2);
  // It exceeds a batch.
  const std::string large_value(20'000, 'v');
  for (int trial = 0; trial < 3000; ++trial) {
    const Verdict verdict = draw_verdict(random, trial);
    EffectWriter writer;
    DeltaResults results;
    for (size_t count = 1 + random() % (trial % 100 == 1 ? 200 : 6); count > 0; --count) {
      Effect effect = draw_effect(random);
      if (random() % 50 == 0) effect.value = Value::make_bytes(large_value);
      writer.append_effect(effect);
      if (effect.kind == EffectKind::kAdd && verdict.outcome == Outcome::kCommitted)
        results.push_back(static_cast<int64_t>(random()) >> random() % 64);
    }
    std::string records;
    const auto append_record = [&](const auto& record) { append_delimited(records, record.kKind, record); };
    if (trial % 3 == 0) {
      append_record(ResolvedWritesRecord{verdict, writer.get_list(), results});
    } else if (trial % 3 == 1) {
      append_record(WritesRecord{0, {}, verdict, writer.get_list()});
      append_record(ResolveRecord{1, results});
    } else {
      append_record(PrepareRecord{{.start_timestamp = random()}, writer.get_list()});
      WritesRecord writes{1, {}, verdict};
      writes.dependencies.add_position({1, 2, random()});
      append_record(writes);
      append_record(ResolveRecord{2, results});
    }
    ASSERT_TRUE(apply_records(records, false).has_value()) << "trial " << trial;
    for (int damaged_count = 0; damaged_count < 10; ++damaged_count) {
      std::string damaged = records;
      if (damaged_count > 0)
        damaged[random() % std::min<size_t>(damaged.size(), 200)] =
            static_cast<char>(random() % 2 == 0 ? random() % 12 : random());
      const std::optional<TreeRows> expected_rows = apply_records(damaged, false);
      const std::optional<TreeRows> rows = apply_records(damaged, true);
      ASSERT_EQ(rows.has_value(), expected_rows.has_value()) << "trial " << trial;
      // Damage can leave a varint longer than necessary, which only RowExpander shortens in a stored verdict.
      ASSERT_TRUE(rows == expected_rows ||
                  (damaged_count > 0 && (*rows)[kItemTree] == (*expected_rows)[kItemTree]))
          << "trial " << trial;
    }
  }
}

TEST(RowExpander, ReadsEveryKindOfEffectAndRefusesTruncatedOnes) {
  std::mt19937_64 random(1);
  RowExpander expander;
  for (int trial = 0; trial < 2000; ++trial) {
    std::vector<Effect> effects(1 + random() % 6);
    EffectWriter writer;
    for (Effect& effect : effects) writer.append_effect(effect = draw_effect(random));
    const Verdict verdict = draw_verdict(random, trial);
    EffectList list = writer.get_list();
    std::vector<std::string> rows;
    ASSERT_TRUE(
        expander.visit_rows(list, verdict, [&](const Row& row) { rows.push_back(describe_row(row)); }));
    ASSERT_EQ(rows, list_expected_rows(effects, verdict)) << "trial " << trial;
    list.bytes = list.bytes.substr(0, random() % list.bytes.size());
    ASSERT_FALSE(expander.visit_rows(list, verdict, [](const Row& /*row*/) {})) << "trial " << trial;
  }
}

}  // namespace
}  // namespace tideline
