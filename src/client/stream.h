// One ExecuteStream call on a connection of its own, driven by a completion queue. It opens only after a
// Describe call on that connection has returned the expected cluster id. Not thread-safe.
#pragma once

#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/grpcpp.h>

#include <memory>
#include <optional>
#include <string>

#include "client/answer_batch.h"
#include "client/node_directory.h"
#include "client/socket_options.h"
#include "tideline/options.h"

namespace tideline::client {

struct ChannelSettings {
  std::shared_ptr<grpc::ChannelCredentials> credentials;
  grpc::ChannelArguments arguments;
  // It has absolute paths.
  std::optional<TlsOptions> tls;
};

// Throws std::invalid_argument if a TLS file is unusable.
ChannelSettings make_channel_settings(const std::optional<TlsOptions>& tls,
                                      int max_response_bytes = 32 << 20);
// Updates settings.credentials from the TLS files.
std::shared_ptr<grpc::Channel> open_channel(const NodeAddress& address, ChannelSettings& settings,
                                            std::shared_ptr<ChannelSocket> socket = nullptr);

class Stream {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void handle_answers(int endpoint_index, const AnswerBatch& batch) = 0;
    virtual void handle_stream_end(int endpoint_index, const grpc::Status& status) = 0;
  };

  // `directory` gets the node's description, and must outlive the stream.
  Stream(const NodeAddress& address, ChannelSettings& settings, NodeDirectory& directory,
         grpc::CompletionQueue& queue, int endpoint_index, Listener& listener);

  // Handles an event of the completion queue whose tag a Stream made.
  static void handle_event(void* tag, bool is_ok);

  bool is_open() const { return is_open_; }
  // Whether the node accepts all fields of kApiVersion. The stream must be open.
  bool has_current_api() const { return has_current_api_; }
  bool is_writable() const { return is_open_ && !is_writing_; }
  // Sends an encoded ExecuteBatch. The stream must be writable.
  void write_batch(const grpc::ByteBuffer& batch);
  // Passes a new description to the directory, unless one is already requested.
  void request_description();
  // Ends the call. The listener is not called again.
  void cancel_call();
  // A stream may be destroyed only when gRPC has completed all its operations.
  bool is_destructible() const { return pending_operation_count_ == 0; }

 private:
  struct Completion {
    Stream* stream;
    void (Stream::*handler)(bool is_ok);
  };

  void* begin_operation(Completion& completion);
  void handle_start(bool is_ok);
  void handle_description(bool is_ok);
  grpc::Status check_description();
  void handle_read(bool is_ok);
  void handle_write(bool is_ok);
  void handle_finish(bool is_ok);
  void read_or_finish(bool is_ok);

  const int endpoint_index_;
  Listener* listener_;
  NodeDirectory& directory_;
  grpc::CompletionQueue& queue_;
  const std::shared_ptr<ChannelSocket> socket_ = std::make_shared<ChannelSocket>();
  grpc::GenericStub stub_;
  // Set while a Describe call is in progress.
  std::optional<grpc::ClientContext> description_context_;
  std::unique_ptr<grpc::GenericClientAsyncResponseReader> description_call_;
  grpc::ByteBuffer description_buffer_;
  grpc::Status description_status_;
  grpc::ClientContext context_;
  std::unique_ptr<grpc::GenericClientAsyncReaderWriter> call_;
  grpc::ByteBuffer read_buffer_;
  AnswerBatch answers_;
  grpc::Status status_;
  Completion start_completion_{this, &Stream::handle_start};
  Completion description_completion_{this, &Stream::handle_description};
  Completion read_completion_{this, &Stream::handle_read};
  Completion write_completion_{this, &Stream::handle_write};
  Completion finish_completion_{this, &Stream::handle_finish};
  int pending_operation_count_ = 0;
  bool is_open_ = false;
  bool is_described_ = false;
  bool has_current_api_ = false;
  bool is_finishing_ = false;
  bool is_writing_ = false;
};

}  // namespace tideline::client
