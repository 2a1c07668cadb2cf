// Replaces the file functions of the C library that src/storage and std::filesystem use, for the threads of
// simulated processes. A function that is missing here reaches the real kernel, which knows neither the path
// nor the descriptor, so the run fails.
#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <cstdarg>
#include <cstdio>

#include "storage_sim/system/libc_function.h"
#include "storage_sim/system/simulated_disk.h"

using tideline::storage_sim::Inode;
using tideline::storage_sim::SimulatedDisk;
using tideline::storage_sim::SimulatedProcess;
using tideline::storage_sim::ThreadScheduler;

// Defines `disk`, or returns the result of the original function.
#define TIDELINE_FORWARD_UNLESS_SIMULATED(descriptor, ...) \
  SimulatedDisk* const disk = find_disk(descriptor);       \
  if (disk == nullptr) return TIDELINE_CALL_LIBC(__VA_ARGS__)

namespace {

// Stands behind a DIR pointer.
struct DirectoryStream {
  int descriptor = 0;
  std::vector<dirent> entries;
  size_t next_index = 0;
};

// `descriptor` is AT_FDCWD for a call that has none.
SimulatedDisk* find_disk(int descriptor) {
  const SimulatedProcess* process = ThreadScheduler::find_current_process();
  const bool is_simulated = descriptor == AT_FDCWD || descriptor >= SimulatedDisk::kFirstDescriptor;
  return process != nullptr && is_simulated ? process->disk : nullptr;
}

SimulatedDisk::Path resolve_path(const SimulatedDisk& disk, int directory, const char* path) {
  return directory == AT_FDCWD ? path : disk.get_open_file(directory).path / path;
}

// Moves a negated errno value to errno.
template <typename Result>
Result convert_result(Result result) {
  if (result >= 0) return result;
  errno = static_cast<int>(-result);
  return -1;
}

int describe_inode(SimulatedDisk& disk, const std::shared_ptr<Inode>& inode, struct stat* status) {
  if (!inode) return convert_result(-ENOENT);
  *status = {};
  status->st_ino = inode->number;
  status->st_nlink = disk.get_tree().count_links(*inode);
  status->st_mtime = inode->change_count;
  status->st_mode = (inode->is_directory ? S_IFDIR : S_IFREG) | S_IRWXU;
  status->st_size = static_cast<off_t>(inode->file.get_contents().size());
  return 0;
}

// Another thread can change a path between two calls that name it.
int describe_path(SimulatedDisk& disk, const char* path, struct stat* status) {
  ThreadScheduler::find_current()->preempt_randomly();
  return describe_inode(disk, disk.get_tree().find_inode(path), status);
}

mode_t read_mode(int flags, va_list arguments) {
  return (flags & O_CREAT) != 0 ? va_arg(arguments, mode_t) : 0;
}

}  // namespace

extern "C" {

int openat(int directory, const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = read_mode(flags, arguments);
  va_end(arguments);
  TIDELINE_FORWARD_UNLESS_SIMULATED(directory, openat, directory, path, flags, mode);
  return convert_result(disk->open_file(resolve_path(*disk, directory, path), flags));
}

int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = read_mode(flags, arguments);
  va_end(arguments);
  return openat(AT_FDCWD, path, flags, mode);
}

int close(int descriptor) {
  TIDELINE_FORWARD_UNLESS_SIMULATED(descriptor, close, descriptor);
  disk->close_file(descriptor);
  return 0;
}

ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  TIDELINE_FORWARD_UNLESS_SIMULATED(descriptor, pread, descriptor, buffer, size, offset);
  return convert_result(disk->read_file(descriptor, static_cast<char*>(buffer), size, offset));
}

ssize_t pwrite(int descriptor, const void* buffer, size_t size, off_t offset) {
  TIDELINE_FORWARD_UNLESS_SIMULATED(descriptor, pwrite, descriptor, buffer, size, offset);
  return convert_result(disk->write_file(descriptor, {static_cast<const char*>(buffer), size}, offset));
}

int fsync(int descriptor) {
  TIDELINE_FORWARD_UNLESS_SIMULATED(descriptor, fsync, descriptor);
  return convert_result(disk->sync_file(descriptor));
}

int fdatasync(int descriptor) {
  TIDELINE_FORWARD_UNLESS_SIMULATED(descriptor, fdatasync, descriptor);
  return convert_result(disk->sync_file(descriptor));
}

// It makes nothing durable.
int sync_file_range(int descriptor, off64_t offset, off64_t size, unsigned flags) {
  TIDELINE_FORWARD_UNLESS_SIMULATED(descriptor, sync_file_range, descriptor, offset, size, flags);
  return 0;
}

// One process at a time uses a disk.
int flock(int descriptor, int operation) noexcept {
  TIDELINE_FORWARD_UNLESS_SIMULATED(descriptor, flock, descriptor, operation);
  return 0;
}

int ftruncate(int descriptor, off_t size) noexcept {
  TIDELINE_FORWARD_UNLESS_SIMULATED(descriptor, ftruncate, descriptor, size);
  return convert_result(disk->truncate_file(disk->get_open_file(descriptor), size));
}

int truncate(const char* path, off_t size) noexcept {
  TIDELINE_FORWARD_UNLESS_SIMULATED(AT_FDCWD, truncate, path, size);
  return convert_result(disk->truncate_file({path, disk->get_tree().find_inode(path)}, size));
}

int fstat(int descriptor, struct stat* status) noexcept {
  TIDELINE_FORWARD_UNLESS_SIMULATED(descriptor, fstat, descriptor, status);
  return describe_inode(*disk, disk->get_open_file(descriptor).inode, status);
}

int stat(const char* path, struct stat* status) noexcept {
  TIDELINE_FORWARD_UNLESS_SIMULATED(AT_FDCWD, stat, path, status);
  return describe_path(*disk, path, status);
}

int lstat(const char* path, struct stat* status) noexcept {
  TIDELINE_FORWARD_UNLESS_SIMULATED(AT_FDCWD, lstat, path, status);
  return describe_path(*disk, path, status);
}

int statx(int directory, const char* path, int flags, unsigned mask, struct statx* status) noexcept {
  TIDELINE_FORWARD_UNLESS_SIMULATED(directory, statx, directory, path, flags, mask, status);
  struct stat basic {};
  if ((*path == '\0' ? fstat(directory, &basic)
                     : stat(resolve_path(*disk, directory, path).c_str(), &basic)) < 0)
    return -1;
  *status = {.stx_mask = STATX_BASIC_STATS,
             .stx_nlink = static_cast<uint32_t>(basic.st_nlink),
             .stx_mode = static_cast<uint16_t>(basic.st_mode),
             .stx_ino = basic.st_ino,
             .stx_size = static_cast<uint64_t>(basic.st_size),
             .stx_mtime = {basic.st_mtime}};
  return 0;
}

int statvfs(const char* path, struct statvfs* status) noexcept {
  TIDELINE_FORWARD_UNLESS_SIMULATED(AT_FDCWD, statvfs, path, status);
  *status = {.f_frsize = 1, .f_bavail = disk->get_available_bytes()};
  return 0;
}

int access(const char* path, int mode) noexcept {
  TIDELINE_FORWARD_UNLESS_SIMULATED(AT_FDCWD, access, path, mode);
  return disk->get_tree().find_inode(path) ? 0 : convert_result(-ENOENT);
}

int mkdir(const char* path, mode_t mode) noexcept {
  TIDELINE_FORWARD_UNLESS_SIMULATED(AT_FDCWD, mkdir, path, mode);
  return convert_result(disk->create_directory(path));
}

int rename(const char* source, const char* destination) noexcept {
  TIDELINE_FORWARD_UNLESS_SIMULATED(AT_FDCWD, rename, source, destination);
  return convert_result(disk->rename_path(source, destination));
}

int link(const char* source, const char* destination) noexcept {
  TIDELINE_FORWARD_UNLESS_SIMULATED(AT_FDCWD, link, source, destination);
  return convert_result(disk->link_path(source, destination));
}

int unlinkat(int directory, const char* path, int flags) noexcept {
  TIDELINE_FORWARD_UNLESS_SIMULATED(directory, unlinkat, directory, path, flags);
  return convert_result(disk->remove_path(resolve_path(*disk, directory, path)));
}

int remove(const char* path) noexcept {
  TIDELINE_FORWARD_UNLESS_SIMULATED(AT_FDCWD, remove, path);
  return convert_result(disk->remove_path(path));
}

DIR* fdopendir(int descriptor) {
  TIDELINE_FORWARD_UNLESS_SIMULATED(descriptor, fdopendir, descriptor);
  auto* stream = new DirectoryStream{descriptor};
  for (const auto& [name, inode] : disk->get_open_file(descriptor).inode->entries) {
    dirent& entry = stream->entries.emplace_back();
    entry.d_type = inode->is_directory ? DT_DIR : DT_REG;
    name.copy(entry.d_name, sizeof(entry.d_name) - 1);
  }
  return reinterpret_cast<DIR*>(stream);
}

dirent* readdir(DIR* directory) {
  TIDELINE_FORWARD_UNLESS_SIMULATED(AT_FDCWD, readdir, directory);
  auto& stream = *reinterpret_cast<DirectoryStream*>(directory);
  return stream.next_index < stream.entries.size() ? &stream.entries[stream.next_index++] : nullptr;
}

int dirfd(DIR* directory) noexcept {
  TIDELINE_FORWARD_UNLESS_SIMULATED(AT_FDCWD, dirfd, directory);
  return reinterpret_cast<DirectoryStream*>(directory)->descriptor;
}

int closedir(DIR* directory) {
  TIDELINE_FORWARD_UNLESS_SIMULATED(AT_FDCWD, closedir, directory);
  const std::unique_ptr<DirectoryStream> stream(reinterpret_cast<DirectoryStream*>(directory));
  return close(stream->descriptor);
}

}  // extern "C"
