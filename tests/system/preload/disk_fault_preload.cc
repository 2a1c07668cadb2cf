#include <dlfcn.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <string>

#include "system/disk_fault.h"

namespace tideline {
namespace {

template <typename Function>
Function* find_original(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

DiskFault read_process_fault() {
  const char* directory = std::getenv(kDiskFaultDirectoryVariable);
  char fault = 0;
  if (directory != nullptr)
    std::ifstream(std::filesystem::path(directory) / std::to_string(getpid())).get(fault);
  return static_cast<DiskFault>(fault);
}

// Returns the fault for a write to `descriptor`.
DiskFault read_fault(int descriptor) {
  struct stat status {};
  if (descriptor <= STDERR_FILENO || fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode))
    return DiskFault::kNone;
  const DiskFault fault = read_process_fault();
  return fault == DiskFault::kLowSpace ? DiskFault::kNone : fault;
}

std::filesystem::path get_path(int descriptor) {
  return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
}

bool is_log_segment(int descriptor) {
  const std::filesystem::path path = get_path(descriptor);
  return path.parent_path().filename() == "log" && path.filename() != "next";
}

// Returns a copy of `bytes`, aligned for O_DIRECT, in which the part that does not reach the disk is zero.
void* make_torn_copy(const void* bytes, size_t size, DiskFault fault) {
  constexpr size_t kPageBytes = 4096;
  // Within the body of even a small frame.
  const size_t split = size > kPageBytes ? kPageBytes : 40;
  auto* copy = static_cast<char*>(std::memcpy(std::aligned_alloc(kPageBytes, size), bytes, size));
  if (fault != DiskFault::kTruncatedWrite) std::memset(copy, 0, split);
  if (fault != DiskFault::kMissingStart) std::memset(copy + split, 0, size - split);
  return copy;
}

ssize_t fail_with_full_disk() {
  errno = ENOSPC;
  return -1;
}

}  // namespace

extern "C" int statvfs(const char* path, struct statvfs* status) noexcept {
  static const auto original = find_original<int(const char*, struct statvfs*)>("statvfs");
  const int result = original(path, status);
  if (result == 0 && read_process_fault() == DiskFault::kLowSpace) {
    status->f_blocks = (uint64_t{100} << 30) / status->f_frsize;
    status->f_bfree = status->f_bavail = (uint64_t{256} << 20) / status->f_frsize;
  }
  return result;
}

extern "C" ssize_t write(int descriptor, const void* bytes, size_t size) {
  static const auto original = find_original<ssize_t(int, const void*, size_t)>("write");
  return read_fault(descriptor) == DiskFault::kFull ? fail_with_full_disk()
                                                    : original(descriptor, bytes, size);
}

extern "C" ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  static const auto original = find_original<ssize_t(int, const void*, size_t, off_t)>("pwrite");
  const DiskFault fault = read_fault(descriptor);
  if (fault == DiskFault::kFull) return fail_with_full_disk();
  if (fault != DiskFault::kNone && fault != DiskFault::kBlockedTableReads && is_log_segment(descriptor)) {
    original(descriptor, make_torn_copy(bytes, size, fault), size, offset);
    kill(getpid(), SIGKILL);
  }
  return original(descriptor, bytes, size, offset);
}

extern "C" ssize_t pread(int descriptor, void* bytes, size_t size, off_t offset) {
  static const auto original = find_original<ssize_t(int, void*, size_t, off_t)>("pread");
  while (read_fault(descriptor) == DiskFault::kBlockedTableReads &&
         get_path(descriptor).extension() == ".sst")
    usleep(10'000);
  return original(descriptor, bytes, size, offset);
}

}  // namespace tideline
