#include "storage/log/log_format.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <cstring>

#include "storage/io/checksum.h"

namespace tideline {
namespace {

uint32_t compute_frame_checksum(const char* frame, size_t body_size) {
  return compute_crc32c({frame + sizeof(uint32_t), sizeof(FrameHeader) - sizeof(uint32_t) + body_size});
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
  FrameHeader header;
  if (offset + sizeof(header) > segment.size()) return std::nullopt;
  std::memcpy(&header, segment.data() + offset, sizeof(header));
  const std::string_view body = segment.substr(offset + sizeof(header), header.body_size);
  if (header.offset != offset || header.salt != salt.value_or(header.salt) ||
      body.size() != header.body_size ||
      header.checksum != compute_frame_checksum(segment.data() + offset, body.size())) {
    return std::nullopt;
  }
  return Frame{header, body};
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
