#include "net/link/send_stream.h"

#include <algorithm>
#include <utility>

#include "net/link/wire.h"

namespace tideline::net {
namespace {

constexpr uint64_t kMinOutageBytes = 512 << 10;

StreamRange take_prefix(StreamRange& range, uint64_t max_size) {
  const StreamRange prefix{range.offset, std::min(range.size, max_size)};
  range = {range.offset + prefix.size, range.size - prefix.size};
  return prefix;
}

}  // namespace

void SendStream::append_frame(OutgoingFrame frame) {
  const auto length = static_cast<uint32_t>(frame.get_size());
  end_offset_ += sizeof length + length;
  frames_.push_back({end_offset_, length, std::move(frame)});
}

uint64_t SendStream::get_new_byte_count() const {
  return std::min(end_offset_, released_offset_ + kStreamWindowBytes) - sent_offset_;
}

bool SendStream::has_sendable_bytes() const {
  return is_repeating() || has_lost_bytes() || get_new_byte_count() > 0;
}

StreamRange SendStream::take_chunk(char* output, size_t max_size) {
  StreamRange range;
  if (is_repeating()) {
    range = take_prefix(repeated_range_, max_size);
  } else if (has_lost_bytes()) {
    range = take_prefix(lost_ranges_.front(), max_size);
    if (lost_ranges_.front().size == 0) lost_ranges_.pop_front();
  } else {
    range = {sent_offset_, std::min<uint64_t>(get_new_byte_count(), max_size)};
    sent_offset_ += range.size;
  }
  if (!has_sendable_bytes() || !is_recovering()) recovery_limit_bytes_ = 0;
  copy_range(range, output);
  return range;
}

void SendStream::copy_range(StreamRange range, char* output) const {
  // New bytes are usually in the last frame, and a search would read frames that have left the cache.
  auto frame = range.offset >= frames_.back().get_offset()
                   ? frames_.end() - 1
                   : std::ranges::upper_bound(frames_, range.offset, {}, &Frame::end_offset);
  uint64_t skipped_size = range.offset - frame->get_offset();
  for (uint64_t remaining_size = range.size; remaining_size > 0; ++frame) {
    const std::string_view prefix(reinterpret_cast<const char*>(&frame->length), sizeof frame->length);
    const auto body = frame->contents.get_body_parts();
    for (const std::string_view part :
         {prefix, std::string_view(frame->contents.header), body[0], body[1], body[2]}) {
      const size_t start = std::min<uint64_t>(skipped_size, part.size());
      const size_t size = part.copy(output, remaining_size, start);
      skipped_size -= start;
      remaining_size -= size;
      output += size;
    }
  }
}

void SendStream::repeat_bytes(uint64_t max_size) {
  const bool starts_again =
      sent_offset_ - released_offset_ <= max_size || repeated_range_.offset >= repetition_end_offset_;
  if (starts_again) repetition_end_offset_ = sent_offset_;
  const uint64_t offset =
      starts_again ? released_offset_ : std::max(repeated_range_.offset, released_offset_);
  repeated_range_ = {offset, std::min(sent_offset_ - offset, max_size)};
}

void SendStream::mark_lost(StreamRange range, Time now) {
  if (range.offset <= released_offset_ && released_offset_ < range.offset + range.size) {
    stall_start_ = std::min(stall_start_, now);
    stall_duration_ = now - stall_start_;
  }
  add_lost_range(range);
  if (recovery_limit_bytes_ == 0 && has_lost_bytes() && lost_ranges_.back().size >= kMinOutageBytes)
    recovery_limit_bytes_ = 2 * get_queued_bytes();
}

void SendStream::add_lost_range(StreamRange range) {
  const uint64_t end = range.offset + range.size;
  const uint64_t offset = std::max(range.offset, released_offset_);
  if (offset >= end) return;
  if (has_lost_bytes() && lost_ranges_.back().offset + lost_ranges_.back().size == offset) {
    lost_ranges_.back().size += end - offset;
  } else {
    lost_ranges_.push_back({offset, end - offset});
  }
}

void SendStream::release_bytes(uint64_t offset) {
  if (offset <= released_offset_ || offset > sent_offset_) return;
  released_offset_ = offset;
  take_prefix(repeated_range_, offset - std::min(offset, repeated_range_.offset));
  stall_start_ = Time::max();
  stall_duration_ = Duration(0);
  while (!frames_.empty() && frames_.front().end_offset <= offset) frames_.pop_front();
  if (!has_lost_bytes()) return;
  for (const StreamRange& range : std::exchange(lost_ranges_, {})) add_lost_range(range);
}

size_t SendStream::discard_sent_frames() {
  const size_t count =
      std::ranges::upper_bound(frames_, sent_offset_, {}, &Frame::end_offset) - frames_.begin();
  if (count > 0) {
    discarded_offset_ = frames_[count - 1].end_offset;
    release_bytes(discarded_offset_);
  }
  return count;
}

size_t SendStream::discard_started_frames() {
  const auto frame = std::ranges::lower_bound(frames_, sent_offset_, {}, &Frame::end_offset);
  if (frame != frames_.end() && frame->get_offset() < sent_offset_) sent_offset_ = frame->end_offset;
  return discard_sent_frames();
}

}  // namespace tideline::net
