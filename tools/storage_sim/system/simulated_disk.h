// The system calls of one node on its FileTree, with their latencies and faults. file_calls.cc directs the C
// library here.
#pragma once

#include <sys/stat.h>

#include <optional>

#include "storage_sim/system/file_tree.h"
#include "storage_sim/system/run_context.h"

namespace tideline::storage_sim {

enum class DiskOperation : uint8_t {
  kRead,
  kCreate,
  kWrite,
  kTruncate,
  kSyncFile,
  kSyncDirectory,
  kRename,
  kRemove,
  kLast = kRemove,
};

// The methods that stand for system calls return a negated errno value on failure.
class SimulatedDisk {
 public:
  using Path = FileTree::Path;
  struct OpenFile {
    Path path;
    std::shared_ptr<Inode> inode;
    int flags = 0;
  };
  // A fault at the start of an operation. Counting each kind separately reaches the rare kinds as often as
  // the frequent ones.
  struct Trigger {
    DiskOperation operation = DiskOperation::kWrite;
    int skip_count = 0;
    // Does not return. If it is empty, the operation fails with EIO.
    std::function<void()> crash_process;
  };

  // Real descriptors are less than this.
  static constexpr int kFirstDescriptor = 1 << 24;

  // O_DIRECT needs multiples of `block_bytes`.
  SimulatedDisk(RunContext& context, std::string name, size_t block_bytes);

  int open_file(const Path& path, int flags);
  void close_file(int descriptor) { open_files_.erase(descriptor); }
  const OpenFile& get_open_file(int descriptor) const { return open_files_.at(descriptor); }
  ssize_t read_file(int descriptor, char* buffer, size_t size, size_t offset);
  ssize_t write_file(int descriptor, std::string_view bytes, size_t offset);
  int truncate_file(const OpenFile& file, size_t size);
  int sync_file(int descriptor);
  int create_directory(const Path& path);
  int rename_path(const Path& source, const Path& destination);
  int link_path(const Path& source, const Path& destination);
  int remove_path(const Path& path);
  // Other programs use the volume too, so it may be almost full at any time.
  uint64_t get_available_bytes() const { return context_.random.draw_chance(30) ? 0 : uint64_t{1} << 40; }
  FileTree& get_tree() { return tree_; }

  void set_trigger(std::optional<Trigger> trigger) { trigger_ = std::move(trigger); }
  // Until `end_time`, nothing can be created or extended.
  void fill_until(Time end_time) { full_end_time_ = end_time; }
  // Until `end_time`, the operations of one kind block.
  void stall_until(DiskOperation operation, Time end_time);
  // Flips a bit of a random file, truncates it or removes it. Returns its path, if there is a file.
  std::optional<Path> damage_random_file();
  void close_all_files() { open_files_.clear(); }
  // The number of operations that injected faults have failed.
  uint64_t get_error_count() const { return error_count_; }

 private:
  // Waits for the operation's latency. Returns false if it must fail with EIO.
  bool begin_operation(DiskOperation operation, const Path& path);
  bool is_out_of_space();
  bool is_misaligned(const OpenFile& file, const char* buffer, size_t size, size_t offset) const;

  RunContext& context_;
  const std::string name_;
  const size_t block_bytes_;
  const Duration max_sync_latency_;
  FileTree tree_;
  std::map<int, OpenFile> open_files_;
  int next_descriptor_ = kFirstDescriptor;
  std::optional<Trigger> trigger_;
  Time full_end_time_;
  std::map<DiskOperation, Time> stall_end_times_;
  uint64_t error_count_ = 0;
};

}  // namespace tideline::storage_sim
