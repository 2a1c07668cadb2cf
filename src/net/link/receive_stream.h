// The receiving side of one lane: puts chunks in order and splits the stream into frames.
#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <string_view>
#include <vector>

#include "net/transport.h"

namespace tideline::net {

// Holds one partial frame and at most twice kStreamWindowBytes of early chunks, whatever the input is.
class ReceiveStream {
 public:
  ReceiveStream(NodeId sender, Lane lane) : sender_(sender), lane_(lane) {}

  // Appends the frames that become complete to `frames`. Returns false if the chunk could not be stored.
  [[nodiscard]] bool add_chunk(uint64_t offset, std::string_view bytes, std::vector<IncomingFrame>& frames);
  // Abandons the frames below `offset`, which is a frame boundary.
  void skip_to_offset(uint64_t offset, std::vector<IncomingFrame>& frames);

  uint64_t get_received_offset() const { return received_offset_; }
  // The stream had a frame length above kMaxFrameBytes, and yields no more frames.
  bool is_malformed() const { return is_malformed_; }

 private:
  bool store_early_chunk(uint64_t offset, std::string_view bytes);
  void consume_early_chunks(std::vector<IncomingFrame>& frames);
  void consume_chunk(uint64_t offset, std::string_view bytes, std::vector<IncomingFrame>& frames);

  NodeId sender_;
  Lane lane_;
  uint64_t received_offset_ = 0;
  absl::btree_map<uint64_t, std::string> early_chunks_;
  uint64_t early_bytes_ = 0;
  // The parts of the current frame that have arrived.
  std::string length_prefix_;
  std::string frame_;
  bool is_malformed_ = false;
};

}  // namespace tideline::net
