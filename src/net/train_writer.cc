#include "net/train_writer.h"

namespace tideline::net {
namespace {

// Small enough to stay in the processor's cache.
constexpr size_t kBufferBytes = 256 << 10;

}  // namespace

TrainWriter::TrainWriter(UdpSocket& socket, ErrorHandler handle_error)
    : socket_(socket), handle_error_(std::move(handle_error)), buffer_(kBufferBytes) {}

void TrainWriter::set_destination(const SocketAddress& address) {
  destination_ = address;
  is_train_open_ = false;
}

char* TrainWriter::reserve_datagram(size_t max_size) {
  if (used_size_ + max_size > buffer_.size()) flush_trains();
  if (max_size > buffer_.size()) buffer_.resize(max_size);
  return &buffer_[used_size_];
}

bool TrainWriter::can_extend_train(size_t size) const {
  if (!is_train_open_) return false;
  const DatagramTrain& train = trains_.back();
  return size <= train.datagram_size && train.bytes.size() + size <= kMaxTrainBytes &&
         train.bytes.size() < train.datagram_size * kMaxTrainDatagrams;
}

void TrainWriter::commit_datagram(size_t size) {
  if (destination_.get_family() == AF_UNSPEC) return;
  if (can_extend_train(size)) {
    std::string_view& bytes = trains_.back().bytes;
    bytes = {bytes.data(), bytes.size() + size};
  } else {
    trains_.push_back({destination_, {&buffer_[used_size_], size}, size});
  }
  is_train_open_ = size == trains_.back().datagram_size;
  used_size_ += size;
}

void TrainWriter::commit_unfragmented_datagram(size_t size) {
  const std::string_view datagram{&buffer_[used_size_], size};
  flush_trains();
  if (destination_.get_family() != AF_UNSPEC) socket_.send_unfragmented(destination_, datagram);
}

void TrainWriter::flush_trains() {
  socket_.send_trains(trains_, handle_error_);
  trains_.clear();
  used_size_ = 0;
  is_train_open_ = false;
}

}  // namespace tideline::net
