// The hexadecimal strings are encodings of data directory versions 2 to 4.
#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include <map>

#include "protocol/records/records.h"
#include "protocol/records/row_expander.h"
#include "storage/migration/conversions.h"
#include "storage/row/stored_key.h"

namespace tideline {
namespace {

using Rows = std::map<std::string, std::string>;
using enum RequestRowKind;

constexpr Verdict kCommit{
    .outcome = Outcome::kCommitted, .stamp = {1700000000000000, 3, 2}, .results = "abc"};
constexpr RequestDigest kUnsaltedDigest{0x59eb227cebece1ef, 0};
constexpr RequestDigest kGlobalDigest{0x9c8c413620e1d1b6, 0x12345678};

Rows make_rows(std::string_view id, const RequestRowValue& value, RowKind kind = RowKind::kRequest) {
  return {{std::string(KeyEncoder().encode_key({kind, "p", id})), encode(Value::make_bytes(encode(value)))}};
}

Rows convert_row(std::string_view item, std::string_view old_value) {
  Rows rows;
  EXPECT_TRUE(
      convert_request_row(encode(item) + "p", encode(Value::make_bytes(old_value)),
                          [&](std::string_view key, std::string_view value) { rows.emplace(key, value); }));
  return rows;
}

Rows apply_converted_record(const EffectList& old_effects) {
  const std::string converted =
      convert_record(encode(RecordKind::kResolvedWrites, ResolvedWritesRecord{kCommit, old_effects}))
          .value_or("");
  RecordKind kind{};
  ResolvedWritesRecord record;
  EXPECT_TRUE(decode(converted, kind, record));
  Rows rows;
  EXPECT_TRUE(RowExpander().visit_rows(record.effects, record.verdict, [&](const Row& row) {
    rows.emplace(KeyEncoder().encode_key(row.key), encode(row.value));
  }));
  return rows;
}

// One replica may have the row in a table while another has it in its log.
void expect_conversion(std::string_view item, const RequestDigest& digest, const Rows& expected) {
  EXPECT_EQ(convert_row(item, encode(digest.value, kCommit, digest.salt)), expected);
  EXPECT_EQ(
      apply_converted_record({1, absl::HexStringToBytes("080170") + encode(item, digest.salt, digest.value)}),
      expected);
}

TEST(ConvertRequests, KeepsDigestsAndVerdicts) {
  const Verdict rejection{
      .outcome = Outcome::kRejected, .reject_reason = RejectReason::kBelowMin, .failed_operation = 2};
  const RequestRowHeader unsalted{kPrimary, StoredScope::kUndeclared, kUnsaltedDigest};
  const RequestRowHeader global{kPrimary, StoredScope::kGlobal, kGlobalDigest};
  for (const auto& [hex, expected] :
       {std::pair("efc3b3dfcecfc8f559008080f9c0c1c48203030203616263", RequestRowValue{unsalted, kCommit}),
        {"efc3b3dfcecfc8f559010202", {unsalted, rejection}},
        {"b6a38787e2a690c69c01008080f9c0c1c48203030203616263f8acd19101", {global, kCommit}},
        {"b6a38787e2a690c69c01010202f8acd19101", {global, rejection}}}) {
    EXPECT_EQ(convert_row("id", absl::HexStringToBytes(hex)), make_rows("id", expected));
  }
  EXPECT_EQ(apply_converted_record({1, absl::HexStringToBytes("060170026964efc3b3dfcecfc8f559")}),
            make_rows("id", {unsalted, kCommit}));
}

TEST(ConvertRequests, MakesKindAndScopeExplicit) {
  expect_conversion("id", {99, 7}, make_rows("id", {{kPrimary, StoredScope::kUndeclared, {99, 7}}, kCommit}));
  expect_conversion("id", {0, 8}, make_rows("id", {{kSecondary, StoredScope::kGlobal}, kCommit}));
  expect_conversion("id", {0, 1}, make_rows("id", {{kSecondary, StoredScope::kUndeclared}, kCommit}));
  expect_conversion("id", {1, 1}, make_rows("id", {{kMarker, StoredScope::kUndeclared}, kCommit}));
}

TEST(ConvertRequests, RemovesASuffixOnlyFromInternalRows) {
  const std::string_view shadow = "id\xFF\xFEshadow";
  const std::string_view hint = "id\xFF\xFEresend";
  expect_conversion(shadow, {0, 7},
                    make_rows("id", {{kMarker, StoredScope::kUndeclared}, kCommit}, RowKind::kShadowRequest));
  expect_conversion(hint, {0, 7}, {});
  for (const std::string_view id : {shadow, hint})
    expect_conversion(id, {99, 7}, make_rows(id, {{kPrimary, StoredScope::kUndeclared, {99, 7}}, kCommit}));
}

TEST(ConvertRequests, KeepsTheOtherEffectsOfAPrepare) {
  // All are in the partition "p", on the item "a".
  const std::string old_effects = absl::HexStringToBytes(
      "0001700161"
      "01000161"
      "02000161017a"
      "030001610203"
      "05000161020309"
      "0700016105010100"
      "14"
      "09000161");
  EffectWriter effects;
  const Value value = Value::make_integer(-2);
  const std::string_view partition = "p";
  for (Effect effect : {Effect{EffectKind::kRead},
                        {EffectKind::kReadPrefix},
                        {.kind = EffectKind::kReadRange, .end_item = "z"},
                        {.kind = EffectKind::kPut, .value = value},
                        {.kind = EffectKind::kStampedPut, .value = value, .operation_index = 9},
                        {.kind = EffectKind::kAdd, .amount = -3, .min_before = 0, .max_before = 10},
                        {EffectKind::kReadRequest}}) {
    effect.partition = partition;
    effect.item = "a";
    effects.append_effect(effect);
  }
  EXPECT_EQ(convert_record(encode(RecordKind::kPrepare, PrepareRecord{{.decider = 3}, {7, old_effects}})),
            encode(RecordKind::kPrepare, PrepareRecord{{.decider = 3}, effects.get_list()}));
}

TEST(ConvertRequests, RefusesMalformedInput) {
  const auto ignore_row = [](std::string_view /*key*/, std::string_view /*value*/) {};
  EXPECT_FALSE(convert_request_row("\2idp", encode(Value::make_bytes("\1")), ignore_row));
  for (const char* hex : {"0401700161", "0801700161", "000170016100"}) {
    const std::string effect = absl::HexStringToBytes(hex);
    EXPECT_EQ(convert_record(encode(RecordKind::kPrepare, PrepareRecord{.effects = {1, effect}})),
              std::nullopt);
  }
}

}  // namespace
}  // namespace tideline
