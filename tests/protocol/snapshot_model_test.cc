#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "model/answer.h"
#include "model/token.h"
#include "model/transaction.h"

namespace tideline {
namespace {

using testing::HasSubstr;

std::string format_token(const TokenCodec& codec, uint64_t clock) {
  const Token token = codec.encode_token(clock);
  return {token.begin(), token.end()};
}

std::string get_error(const absl::Status& status) { return std::string(status.message()); }

TEST(TokenTest, KeepsItsClockAndSortsByIt) {
  const TokenCodec codec("cluster", 1);
  EXPECT_EQ(codec.decode_token(format_token(codec, UINT64_MAX - 1)).value(), UINT64_MAX - 1);
  EXPECT_LT(format_token(codec, 0xFF), format_token(codec, 0x100));
}

TEST(TokenTest, IsRefusedByAnotherClusterOrIfMalformed) {
  const TokenCodec codec("cluster", 1);
  const std::string token = format_token(codec, 7);
  EXPECT_THAT(get_error(TokenCodec("restored", 1).decode_token(token).status()),
              HasSubstr("another cluster"));
  for (const std::string& malformed : {std::string(), token.substr(1), token + "x", "\3" + token.substr(1)})
    EXPECT_THAT(get_error(codec.decode_token(malformed).status()), HasSubstr("malformed"));
}

TEST(TokenTest, IsRefusedByAnotherIncarnation) {
  const std::array incarnations = {kLegacyIncarnation, ClusterIncarnation{1}, ClusterIncarnation{0x80000001}};
  for (const ClusterIncarnation issuer : incarnations) {
    const std::string token = format_token({"cluster", issuer}, 7);
    EXPECT_EQ(get_token_incarnation(token), issuer);
    for (const ClusterIncarnation receiver : incarnations) {
      EXPECT_EQ(get_error(TokenCodec("cluster", receiver).decode_token(token).status()),
                issuer == receiver ? "" : "token was issued by another cluster with the same cluster_id");
    }
  }
}

TEST(VerdictTest, DecodesRejectionsWithAndWithoutStamp) {
  Verdict verdict;
  // As record format 2 stored it.
  ASSERT_TRUE(decode(std::string_view("\1\2\5"), verdict));
  EXPECT_EQ(verdict.outcome, Outcome::kRejected);
  EXPECT_EQ(verdict.reject_reason, RejectReason::kBelowMin);
  EXPECT_EQ(verdict.failed_operation, 5);
  EXPECT_EQ(verdict.stamp, Stamp());
  EXPECT_EQ(encode(verdict), "\1\2\5");

  verdict.stamp = {1000, 3, 2};
  Verdict stamped;
  ASSERT_TRUE(decode(encode(verdict), stamped));
  EXPECT_EQ(stamped.reject_reason, RejectReason::kBelowMin);
  EXPECT_EQ(stamped.failed_operation, 5);
  EXPECT_EQ(stamped.stamp, verdict.stamp);
}

TEST(ReadOptionsTest, ValidationNamesTheError) {
  const Operation get{OperationKind::kGet, "partition", "item"};
  const auto validate = [](const ReadOptions& options, std::vector<Operation> operations) {
    return get_error(validate_transaction(
        {.request_id = "id", .operations = std::move(operations), .read_options = options}));
  };
  const PageQuery page{.kind = PageKind::kSum};
  EXPECT_EQ(validate({.mode = ReadMode::kLocal, .clock = 1, .max_staleness_ms = 1}, {get}), "");
  EXPECT_EQ(validate({.mode = ReadMode::kFresh}, {}), "");
  EXPECT_EQ(validate({.mode = ReadMode::kPinned, .clock = 1, .page = page}, {}), "");
  EXPECT_THAT(validate({.mode = ReadMode::kLocal}, {}), HasSubstr("has 0 operations"));
  EXPECT_THAT(validate({.mode = ReadMode::kLocal}, {{OperationKind::kDelete, "partition"}}),
              HasSubstr("only gets, scans and checks"));
  EXPECT_THAT(validate({.clock = 1}, {get}), HasSubstr("requires a snapshot read mode"));
  EXPECT_THAT(validate({.max_staleness_ms = 1}, {get}), HasSubstr("requires the local read mode"));
  EXPECT_THAT(validate({.mode = ReadMode::kPinned}, {get}), HasSubstr("requires a token"));
  EXPECT_THAT(validate({.mode = ReadMode::kFresh, .page = page}, {}), HasSubstr("requires the pinned"));
  EXPECT_THAT(validate({.mode = ReadMode::kPinned, .clock = 1, .page = page}, {get}),
              HasSubstr("must have no operations"));
}

}  // namespace
}  // namespace tideline
