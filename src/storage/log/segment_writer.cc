#include "storage/log/segment_writer.h"

#include <fcntl.h>

#include <algorithm>

#include "base/check.h"
#include "storage/io/checksum.h"

namespace tideline {
namespace {

// A larger buffer is released after its frame.
constexpr size_t kMaxRetainedBufferBytes = size_t{16} << 20;

}  // namespace

uint64_t SegmentWriter::start_segment(const SegmentHeader& header, LogSequence sequence) {
  number_ = header.number;
  salt_ = generate_unique_id();
  end_offset_ = 0;
  if (path_exists(get_spare_path(directory_))) rename_path(get_spare_path(directory_), directory_ / "next");
  // Overwriting the file would destroy a copy that was made with hard links.
  if (has_other_links(directory_ / "next")) remove_path(directory_ / "next");
  file_ = std::make_unique<File>(file_system_, directory_ / "next", O_WRONLY | O_CREAT | O_DIRECT);
  write_frame(encode(header), sequence);
  return end_offset_;
}

void SegmentWriter::publish_segment() {
  const Path path = get_segment_path(directory_, number_);
  rename_durably(file_system_, directory_ / "next", path);
  // Errors then name the final path.
  file_ = std::make_unique<File>(file_system_, path, O_WRONLY | O_DIRECT);
}

char* SegmentWriter::reserve_body(size_t body_size) {
  TIDELINE_CHECK(end_offset_ + get_frame_size(body_size) <= INT32_MAX);
  if (buffer_.get_capacity() > kMaxRetainedBufferBytes) buffer_ = {};
  body_size_ = body_size;
  return buffer_.reserve_bytes(get_frame_size(body_size)) + sizeof(FrameHeader);
}

Frame SegmentWriter::write_frame(LogSequence sequence) {
  const FrameHeader header{0, static_cast<uint32_t>(body_size_), salt_, end_offset_, sequence};
  const std::string_view bytes = seal_frame(buffer_.get_data(), header);
  file_->write_bytes(bytes, end_offset_);
  file_->sync_data();
  // The sync of an unlinked file succeeds, but no restart would find the frame.
  file_->check_path();
  end_offset_ += bytes.size();
  return {header, bytes.substr(sizeof(header), body_size_)};
}

Frame SegmentWriter::write_frame(std::string_view body, LogSequence sequence) {
  std::copy(body.begin(), body.end(), reserve_body(body.size()));
  return write_frame(sequence);
}

}  // namespace tideline
