#include <gtest/gtest.h>

#include "import/progress_file.h"
#include "model/shard_split.h"
#include "support/temporary_directory.h"

namespace tideline {
namespace {

// A resumed import skips batches by their number, so it must form the same ones.
TEST(ProgressRouting, KeepsTheSplitsOfItsFirstRun) {
  Topology topology{.shards = std::vector<Topology::Shard>(3)};
  ASSERT_TRUE(split_shard(topology, 1).ok());
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "progress";
  write_progress_file(path, {.import_id = std::string(16, 'i'), .routing = topology});
  const Topology routing = read_progress_file(path).routing;
  for (int index = 0; index < 100; ++index)
    EXPECT_EQ(routing.find_shard(std::to_string(index)), topology.find_shard(std::to_string(index)));
}

}  // namespace
}  // namespace tideline
