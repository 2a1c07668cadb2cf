// The states that the simulated file system can have after a power loss: all that POSIX permits, and no
// other.
#include <gmock/gmock.h>

#include "storage_sim/system/file_tree.h"

namespace tideline::storage_sim {
namespace {

using testing::UnorderedElementsAre;

constexpr size_t kSectorBytes = SimulatedFile::kSectorBytes;

// Describes each tree as its paths, each with the first byte of each sector of the file.
std::set<std::string> list_outcomes(const std::function<void(FileTree&, Random&)>& change_tree) {
  std::set<std::string> outcomes;
  Random random(1);
  for (int count = 0; count < 2000; ++count) {
    FileTree tree;
    Coverage coverage;
    change_tree(tree, random);
    tree.lose_power(random, coverage);
    std::string outcome;
    for (const auto& [path, inode] : tree.list_files()) {
      outcome += path.string() + "=";
      const std::string_view contents = inode->file.get_contents();
      for (size_t offset = 0; offset < contents.size(); offset += kSectorBytes) {
        outcome += contents[offset] == '\0' ? '0' : contents[offset];
      }
    }
    outcomes.insert(outcome);
  }
  return outcomes;
}

SimulatedFile& write_sectors(FileTree& tree, const std::string& path, char byte, size_t sector_count) {
  tree.create_inode(path, /*is_directory=*/false);
  SimulatedFile& file = tree.find_inode(path)->file;
  file.write_bytes(std::string(sector_count * kSectorBytes, byte), 0, /*is_direct=*/false);
  return file;
}

void sync_root(FileTree& tree) { tree.sync_directory(*tree.find_inode("/")); }

TEST(SimulatedFileSystem, SyncOfAFileDoesNotKeepItsName) {
  EXPECT_THAT(list_outcomes([](FileTree& tree, Random&) { write_sectors(tree, "/f", 'a', 1).sync_data(); }),
              UnorderedElementsAre("", "/f=a"));
}

TEST(SimulatedFileSystem, UnsyncedWriteKeepsAnySubsetOfItsSectors) {
  EXPECT_THAT(list_outcomes([](FileTree& tree, Random&) {
                write_sectors(tree, "/f", 'a', 1).sync_data();
                sync_root(tree);
                write_sectors(tree, "/f", 'b', 2);
              }),
              UnorderedElementsAre("/f=a", "/f=b", "/f=a0", "/f=ab", "/f=b0", "/f=bb"));
}

TEST(SimulatedFileSystem, RenameIsAtomicAndDurableOnlyAfterADirectorySync) {
  const auto replace_file = [](FileTree& tree, Random&) {
    write_sectors(tree, "/f", 'a', 1).sync_data();
    sync_root(tree);
    write_sectors(tree, "/t", 'b', 1).sync_data();
    tree.rename_entry("/t", "/f");
  };
  EXPECT_THAT(list_outcomes(replace_file), UnorderedElementsAre("/f=a", "/f=a/t=b", "/f=b"));
  EXPECT_THAT(list_outcomes([&](FileTree& tree, Random& random) {
                replace_file(tree, random);
                sync_root(tree);
              }),
              UnorderedElementsAre("/f=b"));
}

TEST(SimulatedFileSystem, SecondSyncDoesNotRepairAFailedOne) {
  EXPECT_THAT(list_outcomes([](FileTree& tree, Random& random) {
                SimulatedFile& file = write_sectors(tree, "/f", 'a', 1);
                file.fail_sync(random);
                file.sync_data();
                sync_root(tree);
                EXPECT_EQ(file.get_contents().front(), 'a');
              }),
              UnorderedElementsAre("/f=a", "/f=0"));
}

}  // namespace
}  // namespace tideline::storage_sim
