#include "storage/log/catch_up_files.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "storage/io/checksum.h"
#include "storage/io/direct_reader.h"
#include "storage/io/storage_error.h"

namespace tideline {
namespace {

constexpr std::string_view kExtension = ".epochs";

}  // namespace

CatchUpFiles::CatchUpFiles(FileSystem& file_system, Path directory, const FileOwner& owner,
                           uint64_t file_bytes)
    : file_system_(file_system),
      directory_(std::move(directory)),
      directory_incarnation_(owner.identity.incarnation),
      file_bytes_(file_bytes) {
  for (const Path name : list_directory(directory_)) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(name.stem().string(), '-');
    uint32_t shard = 0;
    EpochIndex first_index = 0;
    if (name.extension() != kExtension || !absl::SimpleAtoi(parts.first, &shard) ||
        !absl::SimpleAtoi(parts.second, &first_index) || directory_ / name != get_path(shard, first_index))
      continue;
    const uint64_t byte_count = get_file_size(directory_ / name);
    files_[shard][first_index] = {byte_count, 0, {first_index, 0}};
    total_bytes_ += byte_count;
  }
}

void CatchUpFiles::remove_all_files(const Path& directory) {
  for (const Path name : list_directory(directory)) {
    if (name.extension() == kExtension) remove_path(directory / name);
  }
}

Path CatchUpFiles::get_path(ShardId shard, EpochIndex first_index) const {
  return directory_ / fmt::format("{}-{:012}{}", shard, first_index, kExtension);
}

// The frames of a misnamed file, or of another data directory's, are invalid.
uint64_t CatchUpFiles::compute_salt(ShardId shard, EpochIndex first_index) const {
  return directory_incarnation_ ^ (uint64_t{shard} << 48) ^ first_index;
}

void CatchUpFiles::append_records(ShardId shard, EpochIndex first_index, EpochIndex last_index,
                                  std::string_view records) {
  AlignedBuffer buffer;
  std::ranges::copy(records, buffer.reserve_bytes(get_frame_size(records.size())) + sizeof(FrameHeader));
  const std::lock_guard lock(mutex_);
  FileMap& files = files_[shard];
  // A crash may have come between the copying of a segment and its removal.
  for (; !files.empty() && files.rbegin()->first >= first_index; files.erase(std::prev(files.end()))) {
    remove_path(get_path(shard, files.rbegin()->first));
    total_bytes_ -= files.rbegin()->second.byte_count;
  }
  if (files.empty() || files.rbegin()->second.next_index != first_index ||
      files.rbegin()->second.byte_count >= file_bytes_) {
    files[first_index].read_position = {first_index, 0};
  }
  auto& [file_index, file] = *files.rbegin();
  const std::string_view frame =
      seal_frame(buffer.get_data(), {0, static_cast<uint32_t>(records.size()),
                                     compute_salt(shard, file_index), file.byte_count, last_index});
  File(file_system_, get_path(shard, file_index), O_WRONLY | O_CREAT | O_DIRECT)
      .write_bytes(frame, file.byte_count);
  file.byte_count += frame.size();
  file.next_index = last_index + 1;
  total_bytes_ += frame.size();
}

std::vector<Epoch> CatchUpFiles::read_epochs(ShardId shard, EpochIndex first_index, size_t max_bytes) {
  const std::lock_guard lock(mutex_);
  const auto files = files_.find(shard);
  if (files == files_.end() || files->second.begin()->first > first_index) return {};
  std::vector<Epoch> epochs;
  try {
    read_file(shard, *std::prev(files->second.upper_bound(first_index)), first_index, max_bytes, epochs);
  } catch (const StorageError& error) {
    spdlog::warn("cannot read epoch {} of shard {} for another copy: {}", first_index + epochs.size(), shard,
                 error.what());
  }
  return epochs;
}

void CatchUpFiles::read_file(ShardId shard, FileMap::value_type& file, EpochIndex first_index,
                             size_t max_bytes, std::vector<Epoch>& epochs) {
  const Path path = get_path(shard, file.first);
  const uint64_t file_bytes = file.second.byte_count;
  DirectReader reader(file_system_, path, 0);
  FramePosition position = file.second.read_position;
  if (position.first_index > first_index) position = {file.first, 0};
  size_t total_bytes = 0;
  while (position.offset < file_bytes) {
    const FrameHeader header = read_frame_header(reader, position.offset);
    if (header.sequence >= first_index) {
      const Frame frame =
          read_frame(reader, path, position.offset, file_bytes, compute_salt(shard, file.first));
      file.second.read_position = position;
      for (Decoder decoder(frame.body); !decoder.is_empty();) {
        const size_t remaining_bytes = decoder.get_remainder().size();
        LogRecord record;
        if (!decoder.read(record)) throw_corruption(path, "invalid record in {}");
        if (record.index != first_index + epochs.size()) continue;
        total_bytes += remaining_bytes - decoder.get_remainder().size();
        if (!epochs.empty() && total_bytes > max_bytes) return;
        epochs.push_back(record.copy_epoch());
      }
      if (epochs.empty()) return;
    }
    position = {header.sequence + 1, position.offset + get_frame_size(header.body_size)};
  }
}

bool CatchUpFiles::remove_files_before(ShardId shard, EpochIndex index) {
  for (bool has_removed_file = false;; has_removed_file = true) {
    std::unique_lock lock(mutex_);
    const auto entry = files_.find(shard);
    if (entry == files_.end()) return has_removed_file;
    FileMap& files = entry->second;
    if (index < (files.size() > 1 ? std::next(files.begin())->first : UINT64_MAX)) return has_removed_file;
    const Path path = get_path(shard, files.begin()->first);
    total_bytes_ -= files.begin()->second.byte_count;
    files.erase(files.begin());
    if (files.empty()) files_.erase(entry);
    lock.unlock();
    remove_file_gradually(path);
  }
}

std::map<ShardId, CatchUpFiles::Extent> CatchUpFiles::list_extents() const {
  const std::lock_guard lock(mutex_);
  std::map<ShardId, Extent> extents;
  for (const auto& [shard, files] : files_) {
    Extent& extent = extents[shard] = {files.begin()->first, 0};
    for (const auto& [first_index, file] : files) extent.byte_count += file.byte_count;
  }
  return extents;
}

}  // namespace tideline
