#include "net/udp_socket.h"

#include <netinet/udp.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>

namespace tideline::net {
namespace {

constexpr size_t kSendBatchSize = 32;
constexpr size_t kReceiveBatchSize = 8;
constexpr size_t kMaxReceiveCalls = 64;
constexpr size_t kMaxReceivedBytes = size_t{2} << 20;
constexpr size_t kReceiveSlotBytes = 65536;
constexpr int kSocketBufferBytes = 32 << 20;

struct MessageStorage {
  iovec buffer;
  SocketAddress address;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timeval))> control;

  msghdr make_header(size_t control_size) {
    return {.msg_name = address.get_data(),
            .msg_namelen = SocketAddress::kSize,
            .msg_iov = &buffer,
            .msg_iovlen = 1,
            .msg_control = control.data(),
            .msg_controllen = control_size};
  }
};

bool set_option(int descriptor, int level, int name, int value) {
  return setsockopt(descriptor, level, name, &value, sizeof value) == 0;
}

void allow_fragmentation(int descriptor, bool is_allowed) {
  set_option(descriptor, IPPROTO_IP, IP_MTU_DISCOVER, is_allowed ? IP_PMTUDISC_DONT : IP_PMTUDISC_DO);
  set_option(descriptor, IPPROTO_IPV6, IPV6_DONTFRAG, !is_allowed);
}

template <typename T>
T read_control_value(const cmsghdr* control) {
  T value;
  std::memcpy(&value, CMSG_DATA(control), sizeof value);
  return value;
}

Duration get_time_since(const timeval& timestamp) {
  const auto now = std::chrono::duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch());
  return now - std::chrono::seconds(timestamp.tv_sec) - Duration(timestamp.tv_usec);
}

}  // namespace

absl::StatusOr<UdpSocket> UdpSocket::bind_address(const SocketAddress& address) {
  FileDescriptor socket(::socket(address.get_family(), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int descriptor = socket.get_descriptor();
  if (!socket.is_open() || bind(descriptor, address.get_data(), SocketAddress::kSize) != 0) {
    const int error = errno;
    return absl::ErrnoToStatus(error, "cannot bind UDP address " + address.format_text());
  }
  // The first option of each pair is capped by a sysctl, and the second needs CAP_NET_ADMIN.
  for (const int name : {SO_RCVBUF, SO_RCVBUFFORCE, SO_SNDBUF, SO_SNDBUFFORCE}) {
    set_option(descriptor, SOL_SOCKET, name, kSocketBufferBytes);
  }
  set_option(descriptor, SOL_UDP, UDP_GRO, 1);
  set_option(descriptor, SOL_SOCKET, SO_TIMESTAMP, 1);
  // A long TLS flight, or a path whose MTU shrinks, needs fragmentation.
  allow_fragmentation(descriptor, true);
  return UdpSocket(std::move(socket));
}

UdpSocket::UdpSocket(FileDescriptor socket)
    : socket_(std::move(socket)),
      receive_buffer_(std::make_unique_for_overwrite<char[]>(kReceiveBatchSize * kReceiveSlotBytes)) {}

SocketAddress UdpSocket::get_local_address() const {
  SocketAddress address;
  socklen_t size = SocketAddress::kSize;
  getsockname(get_descriptor(), address.get_data(), &size);
  return address;
}

size_t UdpSocket::get_receive_buffer_bytes() const {
  int byte_count = 0;
  socklen_t size = sizeof byte_count;
  getsockopt(get_descriptor(), SOL_SOCKET, SO_RCVBUF, &byte_count, &size);
  return byte_count;
}

void UdpSocket::send_batches(std::span<const DatagramBatch> batches, ErrorHandler handle_error) {
  while (!batches.empty()) {
    const size_t sent_count = send_batch(batches.first(std::min(batches.size(), kSendBatchSize)));
    const SocketAddress& address = batches[0].address;
    int error = sent_count == 0 ? errno : 0;
    // The kernel does not segment for a device without checksum offload, or above the MTU of the route.
    if (error == EIO || error == EINVAL || error == EMSGSIZE) {
      error = 0;
      batches[0].visit_datagrams([&](std::string_view datagram) {
        if (sendto(get_descriptor(), datagram.data(), datagram.size(), 0, address.get_data(),
                   SocketAddress::kSize) < 0)
          error = errno;
      });
    }
    if (error != 0) handle_error(address, error);
    batches = batches.subspan(std::max<size_t>(sent_count, 1));
  }
}

void UdpSocket::send_unfragmented(const SocketAddress& address, std::string_view datagram) {
  allow_fragmentation(get_descriptor(), false);
  send_batches(std::array{DatagramBatch{address, datagram, datagram.size()}});
  allow_fragmentation(get_descriptor(), true);
}

size_t UdpSocket::send_batch(std::span<const DatagramBatch> batches) {
  std::array<MessageStorage, kSendBatchSize> storage;
  std::array<mmsghdr, kSendBatchSize> messages;
  for (size_t index = 0; index < batches.size(); ++index) {
    const DatagramBatch& batch = batches[index];
    const bool is_segmented = batch.bytes.size() > batch.datagram_size;
    storage[index] = {{const_cast<char*>(batch.bytes.data()), batch.bytes.size()}, batch.address};
    messages[index] = {storage[index].make_header(is_segmented ? CMSG_SPACE(sizeof(uint16_t)) : 0)};
    if (!is_segmented) continue;
    cmsghdr* control = CMSG_FIRSTHDR(&messages[index].msg_hdr);
    *control = {.cmsg_len = CMSG_LEN(sizeof(uint16_t)), .cmsg_level = SOL_UDP, .cmsg_type = UDP_SEGMENT};
    const auto segment_size = static_cast<uint16_t>(batch.datagram_size);
    std::memcpy(CMSG_DATA(control), &segment_size, sizeof segment_size);
  }
  return std::max(0, sendmmsg(get_descriptor(), messages.data(), batches.size(), 0));
}

size_t UdpSocket::receive_batches(BatchHandler handle_batch) {
  size_t byte_count = 0;
  const auto count_and_handle = [&](const DatagramBatch& batch, Duration queue_time) {
    byte_count += batch.bytes.size();
    handle_batch(batch, queue_time);
  };
  for (size_t call_count = 0; call_count < kMaxReceiveCalls && byte_count < kMaxReceivedBytes; ++call_count) {
    if (receive_batch(count_and_handle) < kReceiveBatchSize) break;
  }
  return byte_count;
}

size_t UdpSocket::receive_batch(BatchHandler handle_batch) {
  std::array<MessageStorage, kReceiveBatchSize> storage;
  std::array<mmsghdr, kReceiveBatchSize> messages;
  for (size_t index = 0; index < kReceiveBatchSize; ++index) {
    storage[index].buffer = {&receive_buffer_[index * kReceiveSlotBytes], kReceiveSlotBytes};
    messages[index] = {storage[index].make_header(storage[index].control.size())};
  }
  const size_t count = std::max(0, recvmmsg(get_descriptor(), messages.data(), messages.size(), 0, nullptr));
  for (size_t index = 0; index < count; ++index) {
    msghdr& header = messages[index].msg_hdr;
    const size_t size = messages[index].msg_len;
    DatagramBatch batch{storage[index].address, {&receive_buffer_[index * kReceiveSlotBytes], size}, size};
    Duration queue_time{0};
    for (cmsghdr* control = CMSG_FIRSTHDR(&header); control; control = CMSG_NXTHDR(&header, control)) {
      if (control->cmsg_level == SOL_UDP) batch.datagram_size = read_control_value<int>(control);
      if (control->cmsg_level == SOL_SOCKET)
        queue_time = get_time_since(read_control_value<timeval>(control));
    }
    if (size > 0) handle_batch(batch, queue_time);
  }
  return count;
}

}  // namespace tideline::net
