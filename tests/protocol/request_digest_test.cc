// Stored request ids are kept forever, so these bytes must never change. The unsalted values were produced by
// the release with data directory version 2, and the salted digest by OpenSSL's SipHash.
#include "protocol/records/request_digest.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "model/transaction.h"
#include "protocol/records/effects.h"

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

// Checks that `outcome` is encoded as `hex`, and that decoding restores all of it.
void expect_encoding(const StoredOutcome& outcome, const std::string& hex) {
  EXPECT_EQ(absl::BytesToHexString(encode(outcome)), hex);
  const std::string bytes = absl::HexStringToBytes(hex);
  StoredOutcome decoded;
  ASSERT_TRUE(decode(bytes, decoded));
  EXPECT_EQ(decoded.digest.value, outcome.digest.value);
  EXPECT_EQ(decoded.digest.salt, outcome.digest.salt);
  EXPECT_EQ(encode(decoded.verdict), encode(outcome.verdict));
}

TEST(StoredOutcome, CommitKeepsItsBytesInBothFormats) {
  expect_encoding({kUnsaltedDigest, kCommit}, "efc3b3dfcecfc8f559008080f9c0c1c48203030203616263");
  expect_encoding({kSaltedDigest, kCommit}, "b6a38787e2a690c69c01008080f9c0c1c48203030203616263f8acd19101");
}

TEST(StoredOutcome, RejectionKeepsItsBytesInBothFormats) {
  const Verdict rejection{
      .outcome = Outcome::kRejected, .reject_reason = RejectReason::kBelowMin, .failed_operation = 2};
  expect_encoding({kUnsaltedDigest, rejection}, "efc3b3dfcecfc8f559010202");
  expect_encoding({kSaltedDigest, rejection}, "b6a38787e2a690c69c01010202f8acd19101");
}

TEST(StoredOutcome, UnsaltedRequestEffectOfAnOldLogBecomesAnUnsaltedRow) {
  const std::string effect = absl::HexStringToBytes("060170026964efc3b3dfcecfc8f559");
  std::vector<std::string> rows;
  EXPECT_TRUE(RowExpander().visit_rows({1, effect}, kCommit, [&](const Row& row) {
    EXPECT_EQ(row.key.kind, RowKind::kRequest);
    EXPECT_EQ(row.key.item, "id");
    rows.emplace_back(row.value.bytes);
  }));
  EXPECT_EQ(rows, std::vector{encode(StoredOutcome{kUnsaltedDigest, kCommit})});
}

}  // namespace
}  // namespace tideline
