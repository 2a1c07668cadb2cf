#include "protocol/replication/epoch_export.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/replication/applied_epoch_cache.h"

namespace tideline {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

Epoch make_epoch(EpochIndex index, Term term = 1) {
  return {index, term, std::make_shared<const std::string>(1000, 'x')};
}

TEST(EpochExportTest, OmitsStoredEpochsThatAreNotApplied) {
  EpochExport result{.cuts = {{1, 5}, {3, 6}}};
  result.add_stored_epochs({make_epoch(5, 1), make_epoch(6, 3), make_epoch(7, 3)});
  EXPECT_THAT(result.epochs, SizeIs(2));
}

TEST(EpochExportTest, OmitsStoredEpochsThatASnapshotHasReplaced) {
  EpochExport result{.cuts = {{1, 5}, {3, 9}}};
  result.add_stored_epochs({make_epoch(5, 1), make_epoch(6, 2), make_epoch(7, 3)});
  EXPECT_THAT(result.epochs, SizeIs(1));
}

TEST(AppliedEpochCacheTest, KeepsEpochsOnlyWhileItHasAReader) {
  AppliedEpochCache cache;
  cache.add_epoch(make_epoch(1), Time());
  cache.record_demand(Time(), SIZE_MAX);
  cache.add_epoch(make_epoch(2), Time());
  EXPECT_THAT(cache.read_epochs(1, SIZE_MAX), IsEmpty());
  EXPECT_THAT(cache.read_epochs(2, SIZE_MAX), SizeIs(1));
  cache.add_epoch(make_epoch(3), Time() + 2 * AppliedEpochCache::kRetention);
  EXPECT_THAT(cache.read_epochs(2, SIZE_MAX), IsEmpty());
  EXPECT_THAT(cache.read_epochs(3, SIZE_MAX), IsEmpty());
}

TEST(AppliedEpochCacheTest, EvictsEpochsInsteadOfWaitingForASlowReader) {
  AppliedEpochCache cache;
  cache.record_demand(Time(), 3500);
  for (EpochIndex index = 1; index <= 5; ++index) cache.add_epoch(make_epoch(index), Time());
  EXPECT_THAT(cache.read_epochs(2, SIZE_MAX), IsEmpty());
  EXPECT_THAT(cache.read_epochs(3, SIZE_MAX), SizeIs(3));
  EXPECT_THAT(cache.read_epochs(3, 1001), SizeIs(2));
}

TEST(AppliedEpochCacheTest, ServesNoEpochsAcrossASnapshot) {
  AppliedEpochCache cache;
  cache.record_demand(Time(), SIZE_MAX);
  cache.add_epoch(make_epoch(1), Time());
  cache.add_epoch(make_epoch(9), Time());
  EXPECT_THAT(cache.read_epochs(1, SIZE_MAX), IsEmpty());
  EXPECT_THAT(cache.read_epochs(9, SIZE_MAX), SizeIs(1));
}

}  // namespace
}  // namespace tideline
