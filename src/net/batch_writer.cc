#include "net/batch_writer.h"

namespace tideline::net {
namespace {

// Small enough to stay in the processor's cache.
constexpr size_t kBufferBytes = 256 << 10;

}  // namespace

BatchWriter::BatchWriter(UdpSocket& socket, ErrorHandler handle_error)
    : socket_(socket), handle_error_(std::move(handle_error)), buffer_(kBufferBytes) {}

void BatchWriter::set_destination(const SocketAddress& address) {
  destination_ = address;
  is_batch_open_ = false;
}

char* BatchWriter::reserve_datagram(size_t max_size) {
  if (used_size_ + max_size > buffer_.size()) flush_batches();
  if (max_size > buffer_.size()) buffer_.resize(max_size);
  return &buffer_[used_size_];
}

bool BatchWriter::can_extend_batch(size_t size) const {
  if (!is_batch_open_) return false;
  const DatagramBatch& batch = batches_.back();
  return size <= batch.datagram_size && batch.bytes.size() + size <= kMaxBatchBytes &&
         batch.bytes.size() < batch.datagram_size * kMaxBatchDatagrams;
}

void BatchWriter::commit_datagram(size_t size) {
  if (destination_.get_family() == AF_UNSPEC) return;
  if (can_extend_batch(size)) {
    std::string_view& bytes = batches_.back().bytes;
    bytes = {bytes.data(), bytes.size() + size};
  } else {
    batches_.push_back({destination_, {&buffer_[used_size_], size}, size});
  }
  is_batch_open_ = size == batches_.back().datagram_size;
  used_size_ += size;
}

void BatchWriter::commit_unfragmented_datagram(size_t size) {
  const std::string_view datagram{&buffer_[used_size_], size};
  flush_batches();
  if (destination_.get_family() != AF_UNSPEC) socket_.send_unfragmented(destination_, datagram);
}

void BatchWriter::flush_batches() {
  socket_.send_batches(batches_, handle_error_);
  batches_.clear();
  used_size_ = 0;
  is_batch_open_ = false;
}

}  // namespace tideline::net
