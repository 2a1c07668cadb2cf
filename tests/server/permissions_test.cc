// The rules of grants, and the filter of the audit log.
#include "server/access/permissions.h"

#include <gmock/gmock.h>

#include "model/transaction.h"
#include "server/access/audit_log.h"

namespace tideline {
namespace {

using namespace std::chrono_literals;

std::string find_denial(const Permissions& permissions, const Transaction& transaction) {
  return std::string(permissions.check_transaction(transaction).message());
}

TEST(PrefixSetTest, MatchesExactlyTheTextsThatStartWithAPrefix) {
  std::vector<std::string> texts = {""};
  for (size_t index = 0; texts[index].size() < 2; ++index) {
    for (const char character : {'a', '\xFF'}) texts.push_back(texts[index] + character);
  }
  for (unsigned mask = 0; mask < 1U << texts.size(); ++mask) {
    std::vector<std::string> prefixes;
    for (size_t index = 0; index < texts.size(); ++index) {
      if ((mask >> index & 1) != 0) prefixes.push_back(texts[index]);
    }
    for (const std::string& text : texts) {
      const bool is_expected =
          std::ranges::any_of(prefixes, [&](const std::string& prefix) { return text.starts_with(prefix); });
      ASSERT_EQ(PrefixSet(prefixes).matches_text(text), is_expected) << mask;
    }
  }
}

TEST(PermissionsTest, EachOperationNeedsTheGrantsForWhatItRevealsAndChanges) {
  const Permissions permissions({"shop", {"read/", "both/"}, {"write/", "both/"}}, std::nullopt);
  using enum OperationKind;
  for (int number = 0; number <= static_cast<int>(kLast); ++number) {
    const auto kind = static_cast<OperationKind>(number);
    const auto is_allowed = [&](std::string_view partition) {
      return find_denial(permissions, {.operations = {{.partition = "both/a"}, {kind, partition}}}).empty();
    };
    const bool is_blind_write = kind == kPut || kind == kDelete || kind == kStampedPut;
    EXPECT_TRUE(is_allowed("both/a")) << number;
    EXPECT_EQ(is_allowed("read/a"), !is_blind_write && kind != kAdd && kind != kAppend) << number;
    EXPECT_EQ(is_allowed("write/a"), is_blind_write) << number;
    EXPECT_FALSE(is_allowed("both")) << number;
  }
}

TEST(PermissionsTest, IdPartitionOfAWriteNeedsAWriteGrant) {
  const Permissions permissions({"shop", {""}, {"shop/"}}, std::nullopt);
  Transaction transaction{.operations = {{OperationKind::kPut, "shop/a"}}, .id_partition = "order\n1"};
  EXPECT_EQ(find_denial(permissions, transaction),
            R"(id_partition: "shop" has no grant to write "order\n1")");
  transaction.operations[0].kind = OperationKind::kGet;
  EXPECT_EQ(find_denial(permissions, transaction), "");
}

TEST(PermissionsTest, OnlyTheProbeOfALibraryNeedsNoGrantAndNoSitePrefix) {
  const Permissions permissions({"shop", {"tokyo/"}, {"tokyo/"}}, PrefixSet({"tokyo/"}));
  using enum OperationKind;
  for (const std::string_view partition : {"probe-123", "probe-12-3"})
    EXPECT_EQ(find_denial(permissions, {.operations = {{kLookUp, partition, "probe"}}}), "");
  EXPECT_NE(find_denial(permissions, {.operations = {{kGet, "probe-1", "probe"}}}), "");
  EXPECT_NE(find_denial(permissions, {.operations = {{kLookUp, "probe-1", "order-1"}}}), "");
  EXPECT_NE(find_denial(permissions, {.operations = {{kLookUp, "probe-ann", "probe"}}}), "");
  EXPECT_NE(find_denial(permissions, {.operations = {{kLookUp, "probe-1", "probe"}, {kGet, "ann"}}}), "");
}

TEST(PermissionsTest, PageNeedsAGrantForItsWholePrefix) {
  const Permissions permissions({"shop", {"tokyo/"}, {""}}, PrefixSet({"virginia/"}));
  const auto find_page_denial = [&](std::string_view prefix) {
    return find_denial(permissions, {.read_options = {.page = {PageKind::kSum, 0, prefix}}});
  };
  EXPECT_EQ(find_page_denial("tokyo/a"), "");
  EXPECT_EQ(find_page_denial("tokyo"), R"("shop" has no grant to read "tokyo")");
  EXPECT_EQ(find_page_denial(""), R"("shop" has no grant to read all partitions)");
}

TEST(PermissionsTest, PinNeedsAGrantToRead) {
  for (const ReadMode mode : {ReadMode::kFresh, ReadMode::kPinned}) {
    const Transaction pin{.read_options = {.mode = mode}};
    EXPECT_EQ(find_denial(Permissions({"shop", {"tokyo/"}, {}}, std::nullopt), pin), "");
    EXPECT_THAT(find_denial(Permissions({"shop", {}, {""}}, std::nullopt), pin),
                testing::HasSubstr("to pin a snapshot"));
  }
}

TEST(RepeatFilterTest, AdmitsEachKeyOncePerMinuteAndCountsTheRest) {
  RepeatFilter filter;
  EXPECT_EQ(filter.admit_event("a", Time(0s)), 0);
  EXPECT_EQ(filter.admit_event("a", Time(1s)), std::nullopt);
  EXPECT_EQ(filter.admit_event("b", Time(2s)), 0);
  EXPECT_EQ(filter.admit_event("a", Time(59s)), std::nullopt);
  EXPECT_EQ(filter.admit_event("a", Time(60s)), 2);
  EXPECT_EQ(filter.admit_event("a", Time(120s)), 0);
}

}  // namespace
}  // namespace tideline
