#include "cluster/file_corruption.h"

#include <algorithm>
#include <random>
#include <vector>

#include "base/file_descriptor.h"
#include "config/files.h"

namespace tideline {
namespace {

namespace fs = std::filesystem;

constexpr size_t kCorruptedByteCount = 16;

// Returns the non-empty files of `directory` in a fixed order, without discarded stores.
std::vector<fs::path> list_data_files(const fs::path& directory) {
  std::vector<fs::path> files;
  for (auto entry = fs::recursive_directory_iterator(directory); entry != end(entry); ++entry) {
    if (entry->path().filename() == "damaged") entry.disable_recursion_pending();
    if (entry->is_regular_file() && entry->file_size() > 0) files.push_back(entry->path());
  }
  std::ranges::sort(files);
  return files;
}

// Preallocated files end in zeros, whose corruption would test nothing.
void invert_written_bytes(const fs::path& file, std::mt19937_64& random) {
  std::string contents = read_file(file);
  const size_t last_written = contents.find_last_not_of('\0');
  const size_t offset = last_written == std::string::npos ? 0 : random() % (last_written + 1);
  std::string bytes = contents.substr(offset, kCorruptedByteCount);
  for (char& byte : bytes) byte = static_cast<char>(~byte);
  const FileDescriptor descriptor(file, O_WRONLY);
  if (pwrite(descriptor.get_descriptor(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) < 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + file.string());
  }
}

}  // namespace

fs::path corrupt_random_file(const fs::path& data_directory, uint64_t seed) {
  const std::vector<fs::path> files = list_data_files(data_directory);
  if (files.empty()) throw std::runtime_error(data_directory.string() + " has no data file");
  std::mt19937_64 random(seed);
  const fs::path& file = files[random() % files.size()];
  invert_written_bytes(file, random);
  return file;
}

}  // namespace tideline
