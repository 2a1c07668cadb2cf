// The streams of ClientOptions::connections_per_node, which act as one Stream. The end of any is reported as
// the end of the group. Not thread-safe.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "client/stream.h"

namespace tideline::client {

class StreamGroup {
 public:
  using StreamFactory = std::function<std::unique_ptr<Stream>()>;

  StreamGroup(size_t max_stream_count, StreamFactory create_stream);

  // These have the contracts of Stream's methods.
  bool is_open() const { return streams_[0]->is_open(); }
  bool has_current_api() const { return streams_[0]->has_current_api(); }
  void request_description() { streams_[0]->request_description(); }
  bool is_writable() const;
  // Gives each transaction a stream of its own while enough are writable. Each call also opens one more
  // stream, so a group that only gets probes stays small.
  void write_batch(grpc::ByteBuffer batch);
  void cancel_call();
  bool is_destructible() const;

 private:
  // Returns the next writable stream in rotation, or null if there is none except `excluded_stream`.
  Stream* choose_stream(const Stream* excluded_stream);
  void distribute_transactions(const grpc::Slice& batch);

  const size_t max_stream_count_;
  const StreamFactory create_stream_;
  std::vector<std::unique_ptr<Stream>> streams_;
  size_t rotation_index_ = 0;
};

}  // namespace tideline::client
