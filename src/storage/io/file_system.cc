#include "storage/io/file_system.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <system_error>
#include <thread>

#include "base/check.h"
#include "storage/io/storage_error.h"

namespace tideline {
namespace {

void check_error(const std::error_code& error, std::string_view operation, const Path& path) {
  if (!error) return;
  throw StorageError(absl::StatusCode::kUnavailable,
                     fmt::format("cannot {} {}: {}", operation, path.string(), error.message()));
}

// Returns the `result` of a system call, or throws its errno.
template <typename Result>
Result check_result(Result result, std::string_view operation, const Path& path) {
  if (result < 0) check_error({errno, std::generic_category()}, operation, path);
  return result;
}

// Like check_result, for a call on a file with the open(2) `flags`.
template <typename Result>
Result check_file_result(Result result, std::string_view operation, const Path& path, int flags) {
  if (result < 0 && errno == EINVAL && (flags & O_DIRECT) != 0) {
    // Buffered writes are no alternative: on larger blocks, a torn write would damage synced log frames.
    throw StorageError(
        absl::StatusCode::kFailedPrecondition,
        fmt::format("cannot {} {}: the data directory needs a file system that supports O_DIRECT, "
                    "on a disk whose logical block size is at most {} bytes",
                    operation, path.string(), kPageBytes));
  }
  return check_result(result, operation, path);
}

FileId get_file_id(const struct statx& status) {
  return {makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino};
}

}  // namespace

ssize_t FileSystem::write_bytes(const Path& /*path*/, int descriptor, std::string_view bytes,
                                uint64_t offset) {
  return TEMP_FAILURE_RETRY(pwrite(descriptor, bytes.data(), bytes.size(), static_cast<off_t>(offset)));
}

int FileSystem::sync_file(const Path& /*path*/, int descriptor, bool is_directory) {
  // Only fsync is documented to make the entries of a directory durable.
  return is_directory ? fsync(descriptor) : fdatasync(descriptor);
}

bool FileSystem::link_file(const Path& source, const Path& destination) {
  return link(source.c_str(), destination.c_str()) == 0;
}

uint64_t FileSystem::get_available_bytes(const Path& path) {
  struct statvfs status {};
  check_result(statvfs(path.c_str(), &status), "stat the file system of", path);
  return uint64_t{status.f_bavail} * status.f_frsize;
}

bool FileSystem::is_mount_point(const Path& path) {
  if (!path_exists(path)) return false;
  struct statx status {};
  check_result(statx(AT_FDCWD, path.c_str(), 0, STATX_TYPE, &status), "stat", path);
  return (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

char* AlignedBuffer::reserve_bytes(size_t size) {
  if (size > capacity_ || !memory_) {
    capacity_ = round_up_to_page(std::max({size, kPageBytes, capacity_ + capacity_ / 2}));
    size_t memory_bytes = capacity_ + kPageBytes;
    memory_.reset();
    memory_ = std::make_unique_for_overwrite<char[]>(memory_bytes);  // NOLINT(modernize-avoid-c-arrays)
    void* start = memory_.get();
    data_ = static_cast<char*>(std::align(kPageBytes, capacity_, start, memory_bytes));
  }
  return data_;
}

File::File(FileSystem& file_system, Path path, int flags)
    : file_system_(file_system),
      path_(std::move(path)),
      descriptor_(
          check_file_result(open(path_.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR), "open", path_, flags)),
      flags_(flags) {}

File::~File() { close(descriptor_); }

uint64_t File::get_size() const {
  struct stat status {};
  check_result(fstat(descriptor_, &status), "stat", path_);
  return status.st_size;
}

std::string_view File::read_into(char* buffer, size_t size, uint64_t offset) const {
  // A regular file returns a short count only at its end, or at the kernel's limit of about 2 GiB.
  constexpr size_t kMaxReadBytes = size_t{1} << 30;
  size_t total_size = 0;
  while (total_size < size) {
    const size_t requested_size = std::min(size - total_size, kMaxReadBytes);
    const auto position = static_cast<off_t>(offset + total_size);
    const size_t read_size = check_file_result(
        TEMP_FAILURE_RETRY(pread(descriptor_, buffer + total_size, requested_size, position)), "read", path_,
        flags_);
    total_size += read_size;
    if (read_size < requested_size) break;
  }
  return {buffer, total_size};
}

std::string File::read_string(size_t size, uint64_t offset) const {
  std::string bytes(size, '\0');
  bytes.resize(read_into(bytes.data(), size, offset).size());
  return bytes;
}

void File::write_bytes(std::string_view bytes, uint64_t offset) {
  while (!bytes.empty()) {
    const size_t size = check_file_result(file_system_.write_bytes(path_, descriptor_, bytes, offset),
                                          "write", path_, flags_);
    bytes.remove_prefix(size);
    offset += size;
  }
}

void File::truncate_to(uint64_t size) {
  check_result(ftruncate(descriptor_, static_cast<off_t>(size)), "truncate", path_);
}

void File::sync_data() {
  check_result(file_system_.sync_file(path_, descriptor_, (flags_ & O_DIRECTORY) != 0), "sync", path_);
}

void File::write_back(uint64_t offset, size_t size) {
  check_result(sync_file_range(descriptor_, 0, static_cast<off_t>(offset + size),
                               SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE),
               "write", path_);
}

void File::advise_access(int advice, uint64_t offset, size_t size) const {
  posix_fadvise(descriptor_, static_cast<off_t>(offset), static_cast<off_t>(size), advice);
}

void File::check_path() {
  if (!id_) {
    struct statx status {};
    check_result(statx(descriptor_, "", AT_EMPTY_PATH, STATX_INO, &status), "stat", path_);
    id_ = get_file_id(status);
  }
  const std::optional<PathStatus> status = get_path_status(path_);
  if (!status || status->id != id_) throw_removal(path_);
}

bool File::try_lock() {
  const int result = flock(descriptor_, LOCK_EX | LOCK_NB);
  if (result < 0 && errno == EWOULDBLOCK) return false;
  check_result(result, "lock", path_);
  return true;
}

bool path_exists(const Path& path) {
  std::error_code error;
  const bool result = std::filesystem::exists(path, error);
  check_error(error, "stat", path);
  return result;
}

std::optional<PathStatus> get_path_status(const Path& path) {
  struct statx status {};
  const int result = statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_NLINK | STATX_SIZE, &status);
  if (result < 0 && errno == ENOENT) return std::nullopt;
  check_result(result, "stat", path);
  return PathStatus{get_file_id(status), status.stx_nlink, status.stx_size};
}

bool has_other_links(const Path& path) { return get_path_status(path).value_or(PathStatus{}).link_count > 1; }

int64_t get_modification_time(const Path& path) {
  struct statx status {};
  check_result(statx(AT_FDCWD, path.c_str(), 0, STATX_MTIME, &status), "stat", path);
  return status.stx_mtime.tv_sec * std::nano::den + status.stx_mtime.tv_nsec;
}

void throw_removal(const Path& path) {
  throw StorageError(absl::StatusCode::kUnavailable,
                     fmt::format("{} was removed or replaced while the node was running", path.string()));
}

void check_path_exists(const Path& path) {
  if (!path_exists(path)) throw_removal(path);
}

uint64_t get_file_size(const Path& path) {
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(path, error);
  check_error(error, "stat", path);
  return size;
}

std::vector<std::string> list_directory(const Path& directory) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error); !error && entry != end(entry);
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  check_error(error, "list", directory);
  std::sort(names.begin(), names.end());
  return names;
}

void sync_directory(FileSystem& file_system, const Path& directory) {
  File(file_system, directory, O_RDONLY | O_DIRECTORY).sync_data();
}

void create_unsynced_directory(const Path& directory) {
  std::error_code error;
  std::filesystem::create_directory(directory, error);
  check_error(error, "create", directory);
}

void create_directory(FileSystem& file_system, const Path& directory) {
  const Path parent = std::filesystem::absolute(directory).parent_path();
  if (!path_exists(parent)) create_directory(file_system, parent);
  create_unsynced_directory(directory);
  sync_directory(file_system, parent);
}

void sync_ancestors(FileSystem& file_system, const Path& path) {
  for (Path ancestor = std::filesystem::absolute(path); ancestor.has_relative_path();) {
    ancestor = ancestor.parent_path();
    if (access(ancestor.c_str(), R_OK | W_OK) == 0) sync_directory(file_system, ancestor);
  }
}

void rename_path(const Path& source, const Path& destination) {
  check_result(rename(source.c_str(), destination.c_str()), "rename", source);
}

void rename_durably(FileSystem& file_system, const Path& source, const Path& destination) {
  rename_path(source, destination);
  sync_directory(file_system, destination.parent_path());
}

void remove_path(const Path& path) {
  std::error_code error;
  std::filesystem::remove_all(path, error);
  check_error(error, "remove", path);
}

void remove_file_gradually(const Path& path) {
  constexpr uint64_t kStepBytes = uint64_t{2} << 20;
  if (has_other_links(path)) return remove_path(path);
  // After an error, remove_path does the rest, or reports it.
  std::error_code error;
  for (uint64_t size = std::filesystem::file_size(path, error); !error && size > kStepBytes;) {
    const auto start_time = std::chrono::steady_clock::now();
    size -= kStepBytes;
    std::filesystem::resize_file(path, size, error);
    std::this_thread::sleep_for(2 * (std::chrono::steady_clock::now() - start_time));
  }
  remove_path(path);
}

}  // namespace tideline
