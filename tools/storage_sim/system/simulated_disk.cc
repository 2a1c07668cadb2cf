#include "storage_sim/system/simulated_disk.h"

#include <fcntl.h>

#include <array>
#include <utility>

namespace tideline::storage_sim {
namespace {

constexpr std::array kOperationNames = {"read", "create",         "write",  "truncate",
                                        "sync", "sync directory", "rename", "remove"};
constexpr Duration kMaxLatency{80};

}  // namespace

SimulatedDisk::SimulatedDisk(RunContext& context, std::string name, size_t block_bytes)
    : context_(context),
      name_(std::move(name)),
      block_bytes_(block_bytes),
      max_sync_latency_(context.random.draw_element({100, 1000, 5000})) {}

int SimulatedDisk::open_file(const Path& path, int flags) {
  context_.scheduler.preempt_randomly();
  if ((flags & O_CREAT) != 0) {
    if (!begin_operation(DiskOperation::kCreate, path)) return -EIO;
    if (!tree_.find_inode(path) && is_out_of_space()) return -ENOSPC;
    const int error = tree_.create_inode(path, /*is_directory=*/false);
    if (error != 0 && (error != EEXIST || (flags & O_EXCL) != 0)) return -error;
  }
  const std::shared_ptr<Inode> inode = tree_.find_inode(path);
  if (!inode) return -ENOENT;
  if ((flags & O_DIRECTORY) != 0 && !inode->is_directory) return -ENOTDIR;
  if ((flags & O_TRUNC) != 0) inode->file.set_size(0);
  open_files_[next_descriptor_] = {path, inode, flags};
  return next_descriptor_++;
}

ssize_t SimulatedDisk::read_file(int descriptor, char* buffer, size_t size, size_t offset) {
  const OpenFile& file = get_open_file(descriptor);
  if (is_misaligned(file, buffer, size, offset)) return -EINVAL;
  if (!begin_operation(DiskOperation::kRead, file.path)) return -EIO;
  return static_cast<ssize_t>(
      file.inode->file.read_bytes(buffer, size, offset, (file.flags & O_DIRECT) != 0));
}

ssize_t SimulatedDisk::write_file(int descriptor, std::string_view bytes, size_t offset) {
  const OpenFile& file = get_open_file(descriptor);
  if (is_misaligned(file, bytes.data(), bytes.size(), offset)) return -EINVAL;
  if (!begin_operation(DiskOperation::kWrite, file.path)) return -EIO;
  // A short count lets a fault fall between two parts of one write.
  if (bytes.size() > block_bytes_ && context_.random.draw_chance(3)) {
    bytes = bytes.substr(0, (1 + context_.random.draw_index(bytes.size() / block_bytes_)) * block_bytes_);
  }
  SimulatedFile& data = file.inode->file;
  if (offset + bytes.size() > data.get_contents().size() && is_out_of_space()) return -ENOSPC;
  context_.coverage.recycled_files += offset == 0 && data.get_contents().size() > bytes.size();
  data.write_bytes(bytes, offset, (file.flags & O_DIRECT) != 0);
  return static_cast<ssize_t>(bytes.size());
}

int SimulatedDisk::truncate_file(const OpenFile& file, size_t size) {
  if (!file.inode) return -ENOENT;
  if (!begin_operation(DiskOperation::kTruncate, file.path)) return -EIO;
  file.inode->file.set_size(size);
  return 0;
}

int SimulatedDisk::sync_file(int descriptor) {
  const OpenFile& file = get_open_file(descriptor);
  Inode& inode = *file.inode;
  if (!begin_operation(inode.is_directory ? DiskOperation::kSyncDirectory : DiskOperation::kSyncFile,
                       file.path)) {
    inode.file.fail_sync(context_.random);
    return -EIO;
  }
  if (context_.planted_bug != PlantedBug::kNone && context_.random.draw_chance(5)) {
    if (context_.planted_bug == PlantedBug::kHideSyncError) inode.file.fail_sync(context_.random);
    if (context_.planted_bug ==
        (inode.is_directory ? PlantedBug::kSkipDirectorySync : PlantedBug::kSkipFileSync))
      return 0;
  }
  inode.is_directory ? tree_.sync_directory(inode) : inode.file.sync_data();
  return 0;
}

int SimulatedDisk::create_directory(const Path& path) {
  if (!begin_operation(DiskOperation::kCreate, path)) return -EIO;
  if (!tree_.find_inode(path) && is_out_of_space()) return -ENOSPC;
  return -tree_.create_inode(path, /*is_directory=*/true);
}

int SimulatedDisk::rename_path(const Path& source, const Path& destination) {
  return begin_operation(DiskOperation::kRename, destination) ? -tree_.rename_entry(source, destination)
                                                              : -EIO;
}

int SimulatedDisk::link_path(const Path& source, const Path& destination) {
  return begin_operation(DiskOperation::kCreate, destination) ? -tree_.link_entry(source, destination) : -EIO;
}

int SimulatedDisk::remove_path(const Path& path) {
  return begin_operation(DiskOperation::kRemove, path) ? -tree_.remove_entry(path) : -EIO;
}

void SimulatedDisk::stall_until(DiskOperation operation, Time end_time) {
  stall_end_times_[operation] = end_time;
}

std::optional<SimulatedDisk::Path> SimulatedDisk::damage_random_file() {
  Random& random = context_.random;
  // Each extension is equally likely, so that the few small files are chosen as often as tables and segments.
  std::map<Path, FileTree::FileList> files_by_extension;
  for (const auto& file : tree_.list_files()) files_by_extension[file.first.extension()].push_back(file);
  if (files_by_extension.empty()) return std::nullopt;
  const auto& [path, inode] = random.draw_element(
      std::next(files_by_extension.begin(), random.draw_index(files_by_extension.size()))->second);
  const size_t size = inode->file.get_contents().size();
  if (size == 0 || random.draw_chance(25)) {
    context_.record_event("{}: damage removes {}", name_, path.native());
    tree_.remove_entry(path);
    tree_.sync_directory(*tree_.find_inode(path.parent_path()));
  } else if (random.draw_chance(25)) {
    inode->file.truncate_durably(random.draw_index(size));
    context_.record_event("{}: damage truncates {} from {} to {} bytes", name_, path.native(), size,
                          inode->file.get_contents().size());
  } else {
    // Headers and footers are a small part of a file.
    const size_t distance = random.draw_index(8 * std::min<size_t>(size, random.draw_chance(70) ? size : 64));
    const size_t bit_index = random.draw_chance(50) ? distance : 8 * size - 1 - distance;
    inode->file.flip_bit(bit_index);
    context_.record_event("{}: damage flips a bit at offset {} of {}", name_, bit_index / 8, path.native());
  }
  ++context_.coverage.damaged_files;
  return path;
}

bool SimulatedDisk::begin_operation(DiskOperation operation, const Path& path) {
  const bool is_sync = operation == DiskOperation::kSyncFile || operation == DiskOperation::kSyncDirectory;
  const Time start_time = std::max(context_.get_time(), stall_end_times_[operation]);
  // Switching threads at every read would take most of a run's time.
  if (operation != DiskOperation::kRead || start_time > context_.get_time() ||
      context_.random.draw_chance(20)) {
    context_.scheduler.wait_for_wake(
        nullptr, start_time + context_.random.draw_duration(is_sync ? max_sync_latency_ : kMaxLatency));
  }
  const char* operation_name = kOperationNames[static_cast<size_t>(operation)];
  context_.record_event("{}: {} {}", name_, operation_name, path.native());
  if (!trigger_ || trigger_->operation != operation || trigger_->skip_count-- > 0) return true;
  const std::function<void()> crash_process = std::exchange(trigger_, std::nullopt)->crash_process;
  if (crash_process) crash_process();
  context_.record_event("{}: that {} fails with EIO", name_, operation_name);
  ++(is_sync ? context_.coverage.failed_syncs : context_.coverage.failed_operations);
  ++error_count_;
  return false;
}

bool SimulatedDisk::is_out_of_space() {
  if (context_.get_time() >= full_end_time_) return false;
  ++context_.coverage.full_disk_errors;
  ++error_count_;
  return true;
}

bool SimulatedDisk::is_misaligned(const OpenFile& file, const char* buffer, size_t size,
                                  size_t offset) const {
  return (file.flags & O_DIRECT) != 0 &&
         ((size | offset) % block_bytes_ != 0 ||
          reinterpret_cast<uintptr_t>(buffer) % SimulatedFile::kSectorBytes != 0);
}

}  // namespace tideline::storage_sim
