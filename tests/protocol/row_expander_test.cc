#include "protocol/records/row_expander.h"

#include <gtest/gtest.h>

#include <random>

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

TEST(RowExpander, ReadsEveryKindOfEffectAndRefusesTruncatedOnes) {
  std::mt19937_64 random(1);
  RowExpander expander;
  for (int trial = 0; trial < 2000; ++trial) {
    std::vector<Effect> effects(1 + random() % 6);
    EffectWriter writer;
    for (Effect& effect : effects) writer.append_effect(effect = draw_effect(random));
    const Stamp stamp{1 + random() / 2, 3, 7};
    const Verdict verdict =
        trial % 4 == 0
            ? Verdict{.outcome = Outcome::kRejected, .reject_reason = RejectReason::kBelowMin, .stamp = stamp}
            : Verdict{
                  .outcome = Outcome::kCommitted, .stamp = stamp, .results = trial % 2 == 0 ? "results" : ""};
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
