// Files and directories. Every failure throws a StorageError that names the operation, the path and the
// cause.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace tideline {

using Path = std::filesystem::path;

// The alignment of offsets, sizes and addresses for O_DIRECT.
constexpr size_t kPageBytes = 4096;

constexpr size_t round_up_to_page(size_t size) { return (size + kPageBytes - 1) / kPageBytes * kPageBytes; }

// The system calls that make data durable or measure the disk. Tests override them to inject faults.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  // These follow pwrite and fdatasync: a failure returns -1 and sets errno.
  virtual ssize_t write_bytes(const Path& path, int descriptor, std::string_view bytes, uint64_t offset);
  virtual int sync_file(const Path& path, int descriptor, bool is_directory);
  // Adds the hard link `destination`. Returns false if that fails, as it does between two volumes.
  virtual bool link_file(const Path& source, const Path& destination);
  // The free space of the volume of `path`. Throws StorageError.
  virtual uint64_t get_available_bytes(const Path& path);
  // False also if `path` does not exist.
  virtual bool is_mount_point(const Path& path);
};

// Page-aligned memory for O_DIRECT.
class AlignedBuffer {
 public:
  // Returns at least `size` bytes. A larger size than before discards the contents.
  char* reserve_bytes(size_t size);
  char* get_data() const { return data_; }
  size_t get_capacity() const { return capacity_; }

 private:
  // From the plain operator new, because an aligned allocation would bypass the heap of large blocks.
  std::unique_ptr<char[]> memory_;  // NOLINT(modernize-avoid-c-arrays)
  char* data_ = nullptr;
  size_t capacity_ = 0;
};

// Identifies a file or a directory, whatever its name.
struct FileId {
  uint64_t device = 0;
  uint64_t inode = 0;

  bool operator==(const FileId&) const = default;
};

struct PathStatus {
  FileId id;
  uint32_t link_count = 0;
  uint64_t size = 0;
};

class File {
 public:
  // `flags` are those of open(2).
  File(FileSystem& file_system, Path path, int flags);
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File();

  uint64_t get_size() const;
  // Returns the bytes read into `buffer`, which are fewer than `size` only at the end of the file.
  std::string_view read_into(char* buffer, size_t size, uint64_t offset) const;
  std::string read_string(size_t size, uint64_t offset) const;
  void write_bytes(std::string_view bytes, uint64_t offset);
  void truncate_to(uint64_t size);
  void sync_data();
  // Starts to write the range's dirty pages and waits for those before it. It makes nothing durable.
  void write_back(uint64_t offset, size_t size);
  // `advice` is that of posix_fadvise. A size of 0 extends to the end of the file.
  void advise_access(int advice, uint64_t offset = 0, size_t size = 0) const;
  // Throws unless the path that opened the file still leads to it.
  void check_path();
  // Takes an exclusive lock until the file is closed. Returns false if another open file holds it.
  bool try_lock();

 private:
  FileSystem& file_system_;
  Path path_;
  int descriptor_;
  // They also tell whether it is a directory. After an fstat, Linux 6.13 gives the next write a new
  // timestamp, and the sync an inode write.
  int flags_;
  // Set by the first check_path.
  std::optional<FileId> id_;
};

bool path_exists(const Path& path);
// Returns none if `path` does not exist. It reads no timestamp, so it does not slow down the next sync.
std::optional<PathStatus> get_path_status(const Path& path);
// True if `path` is a file that has other hard links, such as those of a backup.
bool has_other_links(const Path& path);
// In nanoseconds. For a directory, it changes when an entry is added or removed.
int64_t get_modification_time(const Path& path);
// Reports that a file or a directory in use is gone. That is not corruption, since it may return intact.
[[noreturn]] void throw_removal(const Path& path);
void check_path_exists(const Path& path);
uint64_t get_file_size(const Path& path);
// Returns the sorted names in `directory`.
std::vector<std::string> list_directory(const Path& directory);
void sync_directory(FileSystem& file_system, const Path& directory);
// Does nothing if `directory` exists.
void create_unsynced_directory(const Path& directory);
// Creates `directory` and its missing ancestors, durably.
void create_directory(FileSystem& file_system, const Path& directory);
// Makes the name of `path` durable, also if another process of this user has created it or an ancestor. Skips
// the ancestors that this user cannot read and write.
void sync_ancestors(FileSystem& file_system, const Path& path);
void rename_path(const Path& source, const Path& destination);
// Renames `source` and syncs the directory of `destination`.
void rename_durably(FileSystem& file_system, const Path& source, const Path& destination);
// Removes a file or a directory tree, if it exists.
void remove_path(const Path& path);
// Truncates a file in steps, and removes it, if it exists. A disk that discards a large extent at once delays
// all other writes meanwhile. A file with other hard links keeps its content.
void remove_file_gradually(const Path& path);

}  // namespace tideline
