#include "storage/log/log_format.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <cstring>

#include "storage/io/checksum.h"
#include "storage/io/direct_reader.h"
#include "storage/io/storage_error.h"

namespace tideline {
namespace {

uint32_t compute_frame_checksum(const char* frame, size_t body_size) {
  return compute_crc32c({frame + sizeof(uint32_t), sizeof(FrameHeader) - sizeof(uint32_t) + body_size});
}

// `bytes` starts at `offset` of a segment.
std::optional<Frame> parse_frame_bytes(std::string_view bytes, size_t offset, std::optional<uint64_t> salt) {
  FrameHeader header;
  if (bytes.size() < sizeof(header)) return std::nullopt;
  std::memcpy(&header, bytes.data(), sizeof(header));
  const std::string_view body = bytes.substr(sizeof(header), header.body_size);
  if (header.offset != offset || header.salt != salt.value_or(header.salt) ||
      body.size() != header.body_size ||
      header.checksum != compute_frame_checksum(bytes.data(), body.size())) {
    return std::nullopt;
  }
  return Frame{header, body};
}

}  // namespace

std::string_view seal_frame(char* frame, FrameHeader header) {
  const size_t unpadded_size = sizeof(header) + header.body_size;
  const size_t frame_size = get_frame_size(header.body_size);
  std::memset(frame + unpadded_size, 0, frame_size - unpadded_size);
  std::memcpy(frame, &header, sizeof(header));
  header.checksum = compute_frame_checksum(frame, header.body_size);
  std::memcpy(frame, &header, sizeof(header));
  return {frame, frame_size};
}

std::optional<Frame> parse_frame(std::string_view segment, size_t offset, std::optional<uint64_t> salt) {
  return parse_frame_bytes(segment.substr(std::min(offset, segment.size())), offset, salt);
}

FrameHeader read_frame_header(DirectReader& reader, uint64_t offset) {
  FrameHeader header;
  reader.read_bytes(offset, sizeof(header)).copy(reinterpret_cast<char*>(&header), sizeof(header));
  return header;
}

Frame read_frame(DirectReader& reader, const Path& path, uint64_t offset, uint64_t end_offset,
                 std::optional<uint64_t> salt) {
  const size_t size =
      std::min(get_frame_size(read_frame_header(reader, offset).body_size), end_offset - offset);
  const std::optional<Frame> frame = parse_frame_bytes(reader.read_bytes(offset, size), offset, salt);
  if (!frame) throw_corruption(path, "invalid frame at offset {1} of {0}", offset);
  return *frame;
}

void verify_segment(FileSystem& file_system, const Path& path, uint64_t end_offset,
                    absl::FunctionRef<void(size_t)> on_read) {
  constexpr size_t kWindowBytes = size_t{256} << 10;
  if (!path_exists(path)) throw_corruption(path, "{} is missing");
  DirectReader reader(file_system, path, kWindowBytes);
  std::optional<uint64_t> salt;
  for (uint64_t offset = 0; offset < end_offset;) {
    const FrameHeader header = read_frame(reader, path, offset, end_offset, salt).header;
    const size_t size = get_frame_size(header.body_size);
    salt = header.salt;
    offset += size;
    on_read(size);
  }
}

Path get_segment_path(const Path& directory, uint64_t number) {
  return directory / fmt::format("{:012}.log", number);
}

std::vector<uint64_t> list_segments(const Path& directory) {
  std::vector<uint64_t> numbers;
  for (const std::string& file_name : list_directory(directory)) {
    const Path name = file_name;
    uint64_t number = 0;
    if (name.extension() == ".log" && absl::SimpleAtoi(name.stem().string(), &number)) {
      numbers.push_back(number);
    }
  }
  return numbers;
}

}  // namespace tideline
