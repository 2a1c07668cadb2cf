// The input of the targets that read a log segment.
#pragma once

#include <algorithm>

#include "storage/log/log_format.h"

namespace tideline::fuzz {

constexpr size_t kMaxFrameCount = 16;

// The frame bodies get valid checksums, and then `patch` overwrites the file at `patch_offset`.
struct SegmentInput {
  std::vector<std::string> frame_bodies;
  uint16_t patch_offset = 0;
  std::string patch;

  TIDELINE_FIELDS(frame_bodies, patch_offset, patch)
};

inline std::string build_segment(const SegmentInput& input) {
  std::string segment;
  LogSequence sequence = 0;
  for (const std::string& body : input.frame_bodies) {
    std::string frame(get_frame_size(body.size()), '\0');
    std::copy(body.begin(), body.end(), frame.begin() + sizeof(FrameHeader));
    segment +=
        seal_frame(frame.data(), {0, static_cast<uint32_t>(body.size()), 1, segment.size(), sequence++});
  }
  return segment.replace(std::min<size_t>(input.patch_offset, segment.size()), input.patch.size(),
                         input.patch);
}

}  // namespace tideline::fuzz
