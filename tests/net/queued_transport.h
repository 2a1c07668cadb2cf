// A Transport to which any thread can pass frames.
#pragma once

#include <algorithm>
#include <iterator>
#include <mutex>

#include "net/transport.h"

namespace tideline::net {

class QueuedTransport {
 public:
  QueuedTransport(TransportOptions options, Transport::FrameHandler handle_frames)
      : transport_(Transport::create_transport(std::move(options), std::move(handle_frames),
                                               [this](std::vector<OutgoingFrame>& frames) {
                                                 const std::lock_guard lock(mutex_);
                                                 frames.swap(frames_);
                                                 return Time::max();
                                               })
                       .value()) {}

  // Clears `frames`.
  void send_frames(std::vector<OutgoingFrame>& frames) {
    const std::lock_guard lock(mutex_);
    std::ranges::move(frames, std::back_inserter(frames_));
    frames.clear();
    transport_->wake_thread();
  }
  void flush_frames() { transport_->flush_frames(); }
  void poll_socket(Time suspension_end) { transport_->poll_socket(suspension_end); }
  void resume_polling() { transport_->resume_polling(); }
  std::vector<PeerStatistics> get_statistics() const { return transport_->get_statistics(); }

 private:
  std::mutex mutex_;
  std::vector<OutgoingFrame> frames_;
  std::unique_ptr<Transport> transport_;
};

}  // namespace tideline::net
