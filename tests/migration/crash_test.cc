// Interrupts the migration of each released format at every file operation, on a simulated disk.
#include <thread>

#include "migration/released_node.h"
#include "storage/migration/legacy/envelope.h"
#include "storage_sim/system/isolated_run.h"
#include "storage_sim/system/simulated_disk.h"

namespace tideline::storage_sim {
namespace {

enum class Fault : uint8_t { kPowerLoss, kKill, kError };

// The simulated disk reports a full volume at random, for which a migration is refused.
class SpaciousFileSystem final : public FileSystem {
 public:
  uint64_t get_available_bytes(const Path& /*path*/) override { return uint64_t{1} << 40; }
};

class SimulatedMigration {
 public:
  // `needed_files` are those of `files` that the earlier release would not remove.
  SimulatedMigration(RunContext& context, const StorageConfig& config, const FileContents& files,
                     const FileContents& needed_files)
      : context_(context), config_(config), needed_files_(needed_files), disk_(context, "node", kPageBytes) {
    config_.file_system = &file_system_;
    FileTree& tree = disk_.get_tree();
    for (const auto& [file_path, content] : files) {
      Path path = "/";
      for (const Path& name : file_path.relative_path()) {
        path /= name;
        if (tree.create_inode(path, /*is_directory=*/path != file_path) == 0)
          tree.sync_directory(*tree.find_inode(path.parent_path()));
      }
      tree.find_inode(path)->file.write_bytes(content, 0, /*is_direct=*/false);
      tree.find_inode(path)->file.sync_data();
    }
  }

  // Injects `fault` after `skip_count` operations of one kind. Returns false if the migration has fewer.
  bool interrupt_migration(Fault fault, DiskOperation operation, int skip_count) {
    SimulatedProcess& process = processes_.emplace_back(SimulatedProcess{&disk_});
    SimulatedDisk::Trigger trigger{operation, skip_count, [&] { context_.scheduler.kill_process(process); }};
    if (fault == Fault::kError) trigger.crash_process = nullptr;
    disk_.set_trigger(trigger);
    bool is_complete = false;
    std::thread([&] {
      ThreadScheduler::enter_process(process);
      const absl::Status status = migrate_data_directory(config_);
      context_.require_condition(status.ok() || disk_.get_error_count() > 0, "{}", status.ToString());
      is_complete = status.ok();
    }).detach();
    context_.scheduler.sleep_for(std::chrono::minutes(1));
    disk_.set_trigger(std::nullopt);
    disk_.close_all_files();
    if (fault == Fault::kPowerLoss) disk_.get_tree().lose_power(context_.random, context_.coverage);
    run_process([this] { check_earlier_release(); });
    return !is_complete;
  }

  // Returns the node record and describe_replicas.
  std::vector<std::string> start_and_describe() {
    std::vector<std::string> lines;
    run_process([&] {
      const absl::Status status = migrate_data_directory(config_);
      context_.require_condition(status.ok(), "{}", status.ToString());
      const auto storage = NodeStorage::open_storage(config_);
      context_.require_condition(storage.ok(), "{}", storage.status().ToString());
      lines = describe_replicas((*storage)->take_replicas(0));
      lines.push_back((*storage)->get_recovered_record().value_or(""));
    });
    return lines;
  }

 private:
  void run_process(const std::function<void()>& body) {
    SimulatedProcess& process = processes_.emplace_back(SimulatedProcess{&disk_});
    std::thread([&] {
      ThreadScheduler::enter_process(process);
      body();
    }).join();
  }

  // The earlier release must refuse the directory, or find all of its files unchanged.
  void check_earlier_release() {
    const auto identity = legacy::read_envelope(file_system_, config_.location.directory / "identity");
    if (identity && identity->version > legacy::kNewestVersion) return;
    for (const auto& [path, content] : needed_files_) {
      const std::shared_ptr<Inode> inode = disk_.get_tree().find_inode(path);
      context_.require_condition(inode && inode->file.get_contents() == content,
                                 "{} has changed before the identity", path.string());
    }
  }

  RunContext& context_;
  StorageConfig config_;
  const FileContents& needed_files_;
  SimulatedDisk disk_;
  SpaciousFileSystem file_system_;
  std::list<SimulatedProcess> processes_;
};

// Calls `interrupt` with the skip counts 0, 1, 2 and so on, each in a new copy of the directory, until it
// returns false. The next start must find the same data as after an uninterrupted migration.
void check_every_operation(
    uint32_t format_version,
    const std::function<bool(SimulatedMigration&, Random&, int skip_count)>& interrupt) {
  ReleasedNode node(format_version);
  const FileContents files = read_files(node.get_directory());
  const uint64_t available_bytes = node.file_system.available_bytes.exchange(0);
  ASSERT_EQ(node.try_start().code(), absl::StatusCode::kResourceExhausted);
  const FileContents needed_files = read_files(node.get_directory());
  node.file_system.available_bytes = available_bytes;
  std::vector<std::string> expected = node.start_and_describe();
  expected.push_back(node.storage->get_recovered_record().value_or(""));
  node.close();
  for (int skip_count = 0;; ++skip_count) {
    const RunResult result = run_in_child_process(skip_count + 1, false, [&](RunContext& context) {
      SimulatedMigration migration(context, node.config, files, needed_files);
      context.coverage.crashes_in_recovery = interrupt(migration, context.random, skip_count);
      const std::vector<std::string> actual = migration.start_and_describe();
      context.require_condition(actual == expected, "found {}, expected {}", fmt::join(actual, "; "),
                                fmt::join(expected, "; "));
    });
    ASSERT_EQ(result.failure, "") << "after " << skip_count << " operations";
    if (result.coverage.crashes_in_recovery > 0) continue;
    EXPECT_GT(skip_count, 0);
    return ::testing::Test::RecordProperty("operation_count", skip_count);
  }
}

class MigrationCrashTest : public ::testing::TestWithParam<std::tuple<uint32_t, DiskOperation>> {
 protected:
  const uint32_t format_version_ = std::get<0>(GetParam());
  const DiskOperation operation_ = std::get<1>(GetParam());
};

TEST_P(MigrationCrashTest, SurvivesAPowerLoss) {
  check_every_operation(format_version_,
                        [&](SimulatedMigration& migration, Random& /*random*/, int skip_count) {
                          return migration.interrupt_migration(Fault::kPowerLoss, operation_, skip_count);
                        });
}

// The second process sees changes that are not durable. It must not rely on them before it has synced them,
// so the power fails at one of its first changes.
TEST_P(MigrationCrashTest, SurvivesAKillOrAnErrorAndThenAPowerLoss) {
  check_every_operation(format_version_, [&](SimulatedMigration& migration, Random& random, int skip_count) {
    const Fault fault = random.draw_element({Fault::kKill, Fault::kError});
    const bool is_interrupted = migration.interrupt_migration(fault, operation_, skip_count);
    migration.interrupt_migration(Fault::kPowerLoss, DiskOperation::kSyncDirectory,
                                  static_cast<int>(random.draw_index(30)));
    return is_interrupted;
  });
}

// A crash at a read leaves the same files as one at the next change. A failed read must not count as damage.
TEST(MigrationReadErrorTest, TheNextStartFindsAllData) {
  constexpr int kReadsPerRun = 11;
  for (const uint32_t version : kReleasedVersions) {
    check_every_operation(version, [](SimulatedMigration& migration, Random& /*random*/, int skip_count) {
      return migration.interrupt_migration(Fault::kError, DiskOperation::kRead, skip_count * kReadsPerRun);
    });
  }
}

std::string make_test_name(const ::testing::TestParamInfo<MigrationCrashTest::ParamType>& info) {
  constexpr std::array kNames = {"Read",     "Create",        "Write",  "Truncate",
                                 "SyncFile", "SyncDirectory", "Rename", "Remove"};
  const auto [version, operation] = info.param;
  return fmt::format("Version{}At{}", version, kNames.at(static_cast<size_t>(operation)));
}

using enum DiskOperation;

INSTANTIATE_TEST_SUITE_P(Releases, MigrationCrashTest,
                         ::testing::Combine(::testing::ValuesIn(kReleasedVersions),
                                            ::testing::Values(kCreate, kWrite, kTruncate, kSyncFile,
                                                              kSyncDirectory, kRename, kRemove)),
                         make_test_name);

}  // namespace
}  // namespace tideline::storage_sim
