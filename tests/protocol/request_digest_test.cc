// Stored request ids are kept forever, so these bytes must never change. The unsalted values were produced by
// the release with data directory version 2, and the salted digest by OpenSSL's SipHash.
#include "protocol/request_id/request_digest.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "model/expression.h"
#include "model/transaction.h"
#include "protocol/request_id/stored_row.h"

namespace tideline {
namespace {

constexpr RequestDigest kUnsaltedDigest{0x59eb227cebece1ef, 0};
constexpr RequestDigest kSaltedDigest{0x9c8c413620e1d1b6, 0x12345678};
constexpr Verdict kCommit{
    .outcome = Outcome::kCommitted, .stamp = {1700000000000000, 3, 2}, .results = "abc"};

std::string encode_operations(uint32_t scan_limit = 1000, int64_t amount = -30) {
  return encode(
      std::vector<Operation>{{.kind = OperationKind::kAdd,
                              .partition = "virginia/alice",
                              .item = "balance",
                              .amount = amount,
                              .has_min = true},
                             {OperationKind::kStampedPut, "tokyo/bob", "history/", Value::make_bytes("paid")},
                             {.kind = OperationKind::kScan,
                              .partition = "tokyo/bob",
                              .item = "a",
                              .end_item = "z",
                              .limit = scan_limit}});
}

TEST(RequestDigest, OperationsKeepTheirEncoding) {
  EXPECT_EQ(absl::BytesToHexString(encode_operations()),
            "03050e76697267696e69612f616c6963650762616c616e63653b000100000609746f6b796f2f626f6208686973746f"
            "72792f0104706169640109746f6b796f2f626f620161017ae8070000");
}

TEST(RequestDigest, SaltedDigestIsSipHashUnderTheSalt) {
  EXPECT_EQ(compute_request_digest(encode_operations(), kSaltedDigest.salt).value, kSaltedDigest.value);
  EXPECT_TRUE(matches_request_digest(encode_operations(), kSaltedDigest));
  EXPECT_FALSE(matches_request_digest(encode_operations(), {kSaltedDigest.value, 1}));
  EXPECT_FALSE(matches_request_digest(encode_operations(1000, -31), kSaltedDigest));
  EXPECT_FALSE(matches_request_digest(encode_operations(0), kSaltedDigest));
}

TEST(RequestDigest, UnsaltedDigestTreatsAScanWithoutALimitAsOneOfAThousand) {
  EXPECT_TRUE(matches_request_digest(encode_operations(), kUnsaltedDigest));
  EXPECT_TRUE(matches_request_digest(encode_operations(0), kUnsaltedDigest));
  EXPECT_FALSE(matches_request_digest(encode_operations(999), kUnsaltedDigest));
  EXPECT_FALSE(matches_request_digest(encode_operations(1000, -31), kUnsaltedDigest));
}

TEST(RequestDigest, CanonicalOrderChangesOnlyTheOperandsOfEqualities) {
  using enum NodeKind;
  // 7 != ((1 < $0) == $1) becomes ($1 == (1 < $0)) != 7.
  Expression expression{
      .nodes = {{kConstant, 7}, {kConstant, 1}, {kValue, 0}, {kLess}, {kValue, 1}, {kEqual}, {kNotEqual}}};
  const std::string expected = encode(Expression{
      .nodes = {{kValue, 1}, {kConstant, 1}, {kValue, 0}, {kLess}, {kEqual}, {kConstant, 7}, {kNotEqual}}});
  for (int pass = 0; pass < 2; ++pass) {
    order_equality_operands(expression);
    EXPECT_EQ(encode(expression), expected);
  }
  EXPECT_EQ(compute_canonical_digest(encode_operations(), kSaltedDigest.salt).value, kSaltedDigest.value);
}

TEST(ResultSources, MustCoverEveryResult) {
  const auto is_in_tokyo = [](std::string_view partition) { return partition.starts_with("tokyo/"); };
  std::string results = encode(OperationResult{.operation_index = 1}, OperationResult{.operation_index = 2});
  append_result_source(results, "tokyo/bob", 1);
  EXPECT_FALSE(has_only_sources(results, is_in_tokyo));
  std::string foreign_results = results;
  append_result_source(foreign_results, "oregon/ann", 1);
  EXPECT_FALSE(has_only_sources(foreign_results, is_in_tokyo));
  append_result_source(results, "tokyo/cat", 1);
  EXPECT_TRUE(has_only_sources(results, is_in_tokyo));
  std::vector<OperationResult> decoded;
  EXPECT_TRUE(decode_results(results, decoded) && decoded.size() == 2);
}

TEST(RequestRowValue, HasADigestOnlyInAPrimaryRow) {
  const auto encode_row = [](RequestRowKind kind, StoredScope scope) {
    return absl::BytesToHexString(encode(RequestRowValue{{kind, scope, kSaltedDigest}, kCommit}));
  };
  const std::string commit = "008080f9c0c1c48203030203616263";
  EXPECT_EQ(encode_row(RequestRowKind::kPrimary, StoredScope::kPartition),
            "0001f8acd19101b6a38787e2a690c69c01" + commit);
  EXPECT_EQ(encode_row(RequestRowKind::kSecondary, StoredScope::kGlobal), "0100" + commit);
  EXPECT_EQ(encode_row(RequestRowKind::kMarker, StoredScope::kUndeclared), "0202" + commit);
}

}  // namespace
}  // namespace tideline
