#include "client/stream_group.h"

#include <algorithm>

#include "rpc/field_reader.h"
#include "rpc/message_buffer.h"

namespace tideline::client {

StreamGroup::StreamGroup(size_t max_stream_count, StreamFactory create_stream)
    : max_stream_count_(max_stream_count), create_stream_(std::move(create_stream)) {
  streams_.push_back(create_stream_());
}

bool StreamGroup::is_writable() const {
  return is_open() && std::ranges::any_of(streams_, &Stream::is_writable);
}

void StreamGroup::write_batch(grpc::ByteBuffer batch) {
  if (streams_.size() == 1) {
    streams_[0]->write_batch(batch);
  } else {
    distribute_transactions(rpc::take_slice(batch));
  }
  if (streams_.size() < max_stream_count_) streams_.push_back(create_stream_());
}

// Each field of an ExecuteBatch is a transaction, so any run of its fields is an ExecuteBatch too.
void StreamGroup::distribute_transactions(const grpc::Slice& batch) {
  const std::string_view bytes = rpc::view_slice(batch);
  rpc::FieldReader reader(bytes);
  size_t start = 0;
  for (Stream* stream = choose_stream(nullptr); stream != nullptr && reader.read_field();) {
    const size_t end = reader.get_bytes().data() + reader.get_bytes().size() - bytes.data();
    Stream* next_stream = end < bytes.size() ? choose_stream(stream) : nullptr;
    const grpc::Slice part = batch.sub(start, next_stream != nullptr ? end : bytes.size());
    stream->write_batch(grpc::ByteBuffer(&part, 1));
    stream = next_stream;
    start = end;
  }
}

Stream* StreamGroup::choose_stream(const Stream* excluded_stream) {
  for (size_t count = 0; count < streams_.size(); ++count) {
    Stream* stream = streams_[++rotation_index_ % streams_.size()].get();
    if (stream != excluded_stream && stream->is_writable()) return stream;
  }
  return nullptr;
}

void StreamGroup::cancel_call() { std::ranges::for_each(streams_, &Stream::cancel_call); }

bool StreamGroup::is_destructible() const { return std::ranges::all_of(streams_, &Stream::is_destructible); }

}  // namespace tideline::client
