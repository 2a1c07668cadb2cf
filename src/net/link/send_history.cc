#include "net/link/send_history.h"

#include <algorithm>

namespace tideline::net {

const SentDatagram* SendHistory::find_datagram(uint64_t number) const {
  return number >= first_number_ && number < get_next_number() ? &datagrams_[number - first_number_]
                                                               : nullptr;
}

size_t SendHistory::apply_report(const Report& report, Duration reorder_time, LossHandler handle_loss) {
  const SentDatagram* highest = find_datagram(report.highest_number);
  if (highest == nullptr) return 0;
  const Time loss_time = highest->send_time - reorder_time;

  // The datagrams from this index on have been compared with the report.
  uint64_t end_index = report.highest_number - first_number_ + 1;
  size_t largest_size = 0;
  for (const ReceivedRange& range : report.ranges) {
    end_index -= std::min(range.gap, end_index);
    for (uint64_t count = std::min(range.length, end_index); count > 0; --count) {
      SentDatagram& datagram = datagrams_[--end_index];
      datagram.chunks.clear();
      largest_size = std::max(largest_size, datagram.size);
    }
  }

  for (; first_number_ <= report.highest_number; ++first_number_, datagrams_.pop_front()) {
    const SentDatagram& datagram = datagrams_.front();
    if (!datagram.chunks.empty() && datagram.send_time >= loss_time) break;
    for (const SentChunk& chunk : datagram.chunks) handle_loss(chunk);
  }
  return largest_size;
}

Time SendHistory::get_oldest_chunk_time() const {
  for (size_t index = 0; index < datagrams_.size(); ++index) {
    if (!datagrams_[index].chunks.empty()) return datagrams_[index].send_time;
  }
  return Time::max();
}

void SendHistory::forget_datagrams() {
  first_number_ = get_next_number();
  datagrams_ = {};
}

}  // namespace tideline::net
