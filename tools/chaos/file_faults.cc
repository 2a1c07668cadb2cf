#include "chaos/file_faults.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <vector>

#include "config/files.h"
#include "storage/log/log_format.h"

namespace tideline::chaos {
namespace {

namespace fs = std::filesystem;

// Returns the intact frames at the start of `segment`.
std::vector<FrameHeader> list_frames(std::string_view segment) {
  std::vector<FrameHeader> frames;
  std::optional<uint64_t> salt;
  size_t offset = 0;
  while (const std::optional<Frame> frame = parse_frame(segment, offset, salt)) {
    salt = frame->header.salt;
    offset += get_frame_size(frame->header.body_size);
    frames.push_back(frame->header);
  }
  return frames;
}

// Returns the relative paths in `directory` by their kind, which is a name without its digits, or an
// extension. So the many tables are drawn no more often than the one log directory.
std::map<std::string, std::vector<fs::path>> group_entries(const fs::path& directory) {
  std::map<std::string, std::vector<fs::path>> groups;
  for (auto entry = fs::recursive_directory_iterator(directory); entry != end(entry); ++entry) {
    const fs::path& path = entry->path();
    if (path.filename() == "incoming") {
      entry.disable_recursion_pending();
    } else if (entry->is_directory() || entry->file_size() > 0) {
      std::string kind = path.has_extension() ? path.extension() : path.filename();
      std::erase_if(kind, [](char character) { return character >= '0' && character <= '9'; });
      groups[kind].push_back(path.lexically_relative(directory));
    }
  }
  for (auto& [kind, paths] : groups) std::ranges::sort(paths);
  return groups;
}

}  // namespace

std::string damage_log_end(const fs::path& data_directory, Random& random) {
  const fs::path log_directory = data_directory / "data" / "log";
  const std::vector<uint64_t> numbers = list_segments(log_directory);
  const fs::path path = get_segment_path(log_directory, numbers.back());
  const std::string segment = read_file(path);
  const std::vector<FrameHeader> frames = list_frames(segment);
  const size_t distance = random.draw_index(random.draw_element<size_t>({1, 3, 100}));
  const FrameHeader& frame = frames.at(frames.size() - 1 - std::min(distance, frames.size() - 1));
  const size_t offset = frame.offset + random.draw_index(sizeof(FrameHeader) + frame.body_size);
  const int choice = random.draw_integer(0, 4);
  if (choice == 0 && numbers.size() > 1) {
    fs::remove(path);
    return fmt::format("deleted {}", path.filename().string());
  }
  FileSystem file_system;
  File file(file_system, path, O_WRONLY);
  if (choice <= 2) {
    file.truncate_to(choice == 1 ? frame.offset : offset);
  } else {
    file.write_bytes(std::string(1, static_cast<char>(segment[offset] ^ 1)), offset);
  }
  return fmt::format("{} {}, {} frames before the last", choice <= 2 ? "truncated" : "flipped a bit of",
                     path.filename().string(), distance);
}

std::string replace_random_entry(const fs::path& data_directory, const fs::path& source_directory,
                                 Random& random) {
  const auto groups = group_entries(source_directory);
  const auto& [kind, paths] =
      *std::next(groups.begin(), static_cast<ptrdiff_t>(random.draw_index(groups.size())));
  const fs::path& source = random.draw_element(paths);
  // The names of tables and segments differ between directories, and a node ignores most unknown ones.
  const std::vector<fs::path> own_paths = group_entries(data_directory)[kind];
  const size_t own_index = random.draw_index(std::max<size_t>(own_paths.size(), 1));
  const bool keeps_name = fs::exists(data_directory / source) || own_paths.empty();
  const fs::path destination = keeps_name ? source : own_paths[own_index];
  fs::remove_all(data_directory / destination);
  fs::create_directories((data_directory / destination).parent_path());
  fs::copy(source_directory / source, data_directory / destination, fs::copy_options::recursive);
  return fmt::format("replaced {} with {}", destination.string(), (source_directory / source).string());
}

}  // namespace tideline::chaos
