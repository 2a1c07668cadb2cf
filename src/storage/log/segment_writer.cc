#include "storage/log/segment_writer.h"

#include <fcntl.h>

#include <algorithm>

#include "base/check.h"
#include "storage/io/checksum.h"
#include "storage/io/storage_error.h"

namespace tideline {
namespace {

// A larger buffer is released after its frame.
constexpr size_t kMaxRetainedBufferBytes = size_t{2} << 20;
// Reading from the disk for every frame would double the time of a sync.
constexpr std::chrono::milliseconds kFrameCheckInterval(200);
constexpr std::string_view kUnpublishedName = "next";

}  // namespace

void SegmentWriter::remove_unpublished_files(const Path& directory) {
  remove_path(get_spare_path(directory));
  remove_path(directory / kUnpublishedName);
}

uint64_t SegmentWriter::start_segment(SegmentHeader header, LogSequence sequence, bool reuses_spare_file) {
  header.owner = owner_.identity;
  header.start_id = owner_.start_id;
  path_ = directory_ / kUnpublishedName;
  number_ = header.number;
  salt_ = generate_unique_id();
  end_offset_ = 0;
  if (reuses_spare_file && path_exists(get_spare_path(directory_)))
    rename_path(get_spare_path(directory_), path_);
  // Overwriting the file would destroy a copy that was made with hard links.
  if (has_other_links(path_)) remove_path(path_);
  file_ = std::make_unique<File>(file_system_, path_, O_RDWR | O_CREAT | O_DIRECT);
  write_frame(encode(header), sequence);
  return end_offset_;
}

void SegmentWriter::publish_segment() {
  const Path temporary_path = std::exchange(path_, get_segment_path(directory_, number_));
  rename_durably(file_system_, temporary_path, path_);
  // Errors then name the final path.
  file_ = std::make_unique<File>(file_system_, path_, O_RDWR | O_DIRECT);
}

uint64_t SegmentWriter::get_file_bytes() const {
  const std::optional<PathStatus> status = get_path_status(path_);
  if (!status) throw_removal(path_);
  return status->size;
}

void SegmentWriter::check_size() const {
  if (const uint64_t file_bytes = get_file_bytes(); file_bytes < end_offset_)
    throw_corruption(path_, "{} was truncated from {} to {} bytes", end_offset_, file_bytes);
}

void SegmentWriter::check_earlier_frames() {
  const std::chrono::steady_clock::time_point now = std::chrono::steady_clock::now();
  if (end_offset_ == 0 || now < next_check_time_) return;
  next_check_time_ = now + kFrameCheckInterval;
  for (const uint64_t offset : {uint64_t{0}, last_frame_offset_}) {
    FrameHeader header;
    file_->read_into(check_buffer_.reserve_bytes(kPageBytes), kPageBytes, offset)
        .copy(reinterpret_cast<char*>(&header), sizeof(header));
    if (header.salt != salt_ || header.offset != offset)
      throw_corruption(path_, "the frame at offset {1} of {0} was overwritten", offset);
  }
}

char* SegmentWriter::reserve_body(size_t body_size) {
  TIDELINE_CHECK(end_offset_ + get_frame_size(body_size) <= INT32_MAX);
  body_size_ = body_size;
  return buffer_.reserve_bytes(get_frame_size(body_size)) + sizeof(FrameHeader);
}

void SegmentWriter::release_large_buffer() {
  if (buffer_.get_capacity() > kMaxRetainedBufferBytes) buffer_ = {};
}

Frame SegmentWriter::write_frame(LogSequence sequence) {
  const FrameHeader header{0, static_cast<uint32_t>(body_size_), salt_, end_offset_, sequence};
  const std::string_view bytes = seal_frame(buffer_.get_data(), header);
  // The write would extend a truncated file again.
  check_size();
  file_->write_bytes(bytes, end_offset_);
  file_->sync_data();
  // The sync of an unlinked file succeeds, but no restart would find the frame.
  file_->check_path();
  check_earlier_frames();
  last_frame_offset_ = end_offset_;
  end_offset_ += bytes.size();
  return {header, bytes.substr(sizeof(header), body_size_)};
}

Frame SegmentWriter::write_frame(std::string_view body, LogSequence sequence) {
  std::copy(body.begin(), body.end(), reserve_body(body.size()));
  return write_frame(sequence);
}

}  // namespace tideline
