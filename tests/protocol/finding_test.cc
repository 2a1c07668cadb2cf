// Markers and migrated rows. RequestIdRule in tests/scenarios covers the others.
#include "protocol/request_id/finding.h"

#include <gtest/gtest.h>

namespace tideline {
namespace {

constexpr ShardRequestId kGlobalRequest{.id = "id", .digest_input = "operations"};
constexpr ShardRequestId kScopedRequest{
    .id = "id", .scope = IdScope::kPartition, .digest_input = "operations"};

TEST(Finding, UndeclaredRowStopsAGlobalIdEverywhereAndAScopedOneWhereEarlierReleasesLooked) {
  const RequestRowHeader row{.scope = StoredScope::kUndeclared,
                             .digest = compute_request_digest("operations", 7)};
  for (const RowRole role : {RowRole::kIdPartition, RowRole::kFirstPartition}) {
    EXPECT_EQ(classify_row(kGlobalRequest, role, row), Finding::kDuplicate);
    EXPECT_EQ(classify_row(kScopedRequest, role, row), Finding::kDuplicate);
  }
  for (const RowRole role : {RowRole::kWrittenPartition, RowRole::kReadPartition}) {
    EXPECT_EQ(classify_row(kGlobalRequest, role, row), Finding::kPrimaryRow);
    EXPECT_EQ(classify_row(kScopedRequest, role, row), Finding::kNone);
  }
}

TEST(Finding, MarkerCausesAConflictThatNamesNoPartitionAndIsHiddenFromALookUp) {
  const RequestRowHeader marker{RequestRowKind::kMarker, StoredScope::kUndeclared};
  EXPECT_EQ(classify_row(kScopedRequest, RowRole::kIdPartition, marker), Finding::kIdPartitionMarker);
  EXPECT_EQ(classify_row(kGlobalRequest, RowRole::kShadow, marker), Finding::kMarker);
  EXPECT_EQ(classify_row(kGlobalRequest, RowRole::kLookUp, marker), Finding::kNone);
  std::string buffer;
  const Verdict conflict =
      make_finding_verdict(kGlobalRequest, Finding::kMarker, "p", {.outcome = Outcome::kCommitted}, buffer);
  EXPECT_EQ(get_stored_verdict(conflict).outcome, Outcome::kCommitted);
  EXPECT_EQ(get_conflict_partition(conflict), "");
}

}  // namespace
}  // namespace tideline
