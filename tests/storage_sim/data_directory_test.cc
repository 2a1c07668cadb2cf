// Scripted cases of a data directory that only a simulated disk can show.
#include <gmock/gmock.h>

#include "storage/node_storage.h"
#include "storage_sim/system/isolated_run.h"
#include "storage_sim/system/simulated_disk.h"

namespace tideline::storage_sim {
namespace {

using testing::AllOf;
using testing::HasSubstr;

const Topology kTopology{
    .sites = {{"a"}, {"b"}, {"c"}}, .nodes = {{"a-1", 0}, {"b-1", 1}, {"c-1", 2}}, .shards = {{{0, 1, 2}}}};
const StorageLocation kLocation{"/simulated-volume/node", "cluster", &kTopology, 0};

// Initializes a new, unsynced directory on one disk, cuts the power, and opens a copy on another disk.
// Returns the first error, if any.
std::string create_and_open(size_t first_block_bytes, size_t second_block_bytes, uint64_t seed = 1) {
  const auto simulation = [&](RunContext& context) {
    SimulatedDisk first_disk(context, "first", first_block_bytes);
    SimulatedProcess process{&first_disk};
    ThreadScheduler::enter_process(process);
    std::filesystem::create_directories(kLocation.directory);
    absl::Status status = NodeStorage::create_storage(kLocation, "record");
    context.require_condition(status.ok(), "create_storage: {}", status.ToString());
    first_disk.get_tree().lose_power(context.random, context.coverage);

    SimulatedDisk second_disk(context, "second", second_block_bytes);
    second_disk.get_tree() = first_disk.get_tree();
    process.disk = &second_disk;
    status = NodeStorage::open_storage({.location = kLocation, .wake_worker = [](uint16_t) {}}).status();
    context.require_condition(status.ok(), "open_storage: {}", status.ToString());
  };
  return run_in_child_process(seed, false, simulation).failure;
}

TEST(SimulatedDataDirectory, SurvivesAPowerLossIfAnotherProgramCreatedIt) {
  for (uint64_t seed = 1; seed <= 20; ++seed) EXPECT_EQ(create_and_open(512, 512, seed), "");
}

TEST(SimulatedDataDirectory, MovesBetweenDisksWithBlocksOf512And4096Bytes) {
  EXPECT_EQ(create_and_open(512, 4096), "");
  EXPECT_EQ(create_and_open(4096, 512), "");
}

TEST(SimulatedDataDirectory, IsRefusedOnADiskWithLargerBlocks) {
  const auto names_cause = AllOf(HasSubstr("FAILED_PRECONDITION"), HasSubstr("logical block size"));
  EXPECT_THAT(create_and_open(16'384, 4096), AllOf(HasSubstr("create_storage"), names_cause));
  EXPECT_THAT(create_and_open(4096, 16'384), AllOf(HasSubstr("open_storage"), names_cause));
}

}  // namespace
}  // namespace tideline::storage_sim
