#include "client/stream.h"

#include <openssl/crypto.h>

#include <filesystem>
#include <stdexcept>

#include "client/tls_credentials.h"
#include "rpc/api_version.h"
#include "rpc/channel_target.h"
#include "rpc/message_buffer.h"

namespace tideline::client {
namespace {

// gRPC's threads can still be opening a TLS connection when main returns. OpenSSL's exit handler would free
// the locks that they use, and the program would end with SIGSEGV. Only the first initialization decides on
// that handler, so this one precedes the program's static initializers, which may create a client.
[[gnu::constructor(101)]] void disable_openssl_cleanup() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, /*settings=*/nullptr);
}

}  // namespace

std::shared_ptr<grpc::Channel> open_channel(const NodeAddress& address, ChannelSettings& settings,
                                            std::shared_ptr<ChannelSocket> socket) {
  grpc::ChannelArguments arguments = settings.arguments;
  add_socket_options(arguments, std::move(socket));
  // Without TLS, too, this sets the authority of the calls.
  const std::string& name =
      settings.tls && !settings.tls->server_name.empty() ? settings.tls->server_name : address.authority;
  if (!name.empty()) arguments.SetSslTargetNameOverride(name);
  const auto credentials =
      settings.tls ? reload_tls_credentials(*settings.tls, settings.credentials) : settings.credentials;
  return grpc::CreateCustomChannel(make_channel_target(address.target), credentials, arguments);
}

ChannelSettings make_channel_settings(const std::optional<TlsOptions>& tls, int max_response_bytes) {
  ChannelSettings settings{grpc::InsecureChannelCredentials()};
  settings.arguments.SetMaxReceiveMessageSize(max_response_bytes);
  // Each stream connects anew, without the reconnection backoff of an earlier one.
  settings.arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  // Only the dispatcher resends, so that its count of sends is exact.
  settings.arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  settings.arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  // The keepalive timeout also sets TCP_USER_TIMEOUT, which ends a write to a node that has stopped reading.
  settings.arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, 600'000);
  settings.arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, 10'000);
  if (!tls) return settings;
  settings.credentials = load_tls_credentials(*tls);
  TlsOptions& options = settings.tls.emplace(*tls);
  for (std::string* path : {&options.ca_file, &options.certificate_file, &options.key_file}) {
    if (!path->empty()) *path = std::filesystem::absolute(*path);
  }
  return settings;
}

Stream::Stream(const NodeAddress& address, ChannelSettings& settings, NodeDirectory& directory,
               grpc::CompletionQueue& queue, int endpoint_index, Listener& listener)
    : endpoint_index_(endpoint_index),
      listener_(&listener),
      directory_(directory),
      queue_(queue),
      stub_(open_channel(address, settings, socket_)) {
  call_ = stub_.PrepareCall(&context_, "/tideline.v1.Tideline/ExecuteStream", &queue);
  call_->StartCall(begin_operation(start_completion_));
}

void Stream::handle_event(void* tag, bool is_ok) {
  const auto& completion = *static_cast<Completion*>(tag);
  --completion.stream->pending_operation_count_;
  (completion.stream->*completion.handler)(is_ok);
}

void Stream::write_batch(const grpc::ByteBuffer& batch) {
  is_writing_ = true;
  call_->Write(batch, begin_operation(write_completion_));
}

void Stream::cancel_call() {
  listener_ = nullptr;
  is_open_ = false;
  context_.TryCancel();
  if (description_context_) description_context_->TryCancel();
  if (is_writing_) socket_->shut_down();
}

void* Stream::begin_operation(Completion& completion) {
  ++pending_operation_count_;
  return &completion;
}

void Stream::handle_start(bool is_ok) {
  // Describe starts after the stream has its connection. So it uses another only if the stream has ended.
  if (is_ok && listener_ != nullptr) request_description();
  read_or_finish(is_ok);
}

void Stream::request_description() {
  if (description_context_) return;
  const grpc::Slice empty_request;
  description_call_ =
      stub_.PrepareUnaryCall(&description_context_.emplace(), "/tideline.v1.Tideline/Describe",
                             grpc::ByteBuffer(&empty_request, 1), &queue_);
  description_call_->StartCall();
  description_call_->Finish(&description_buffer_, &description_status_,
                            begin_operation(description_completion_));
}

void Stream::handle_description(bool /*is_ok*/) {
  // The call's memory belongs to its context.
  description_call_.reset();
  description_context_.reset();
  if (listener_ == nullptr || is_finishing_) return;
  const grpc::Status status = check_description();
  // A later description only updates hints, so its failure does not end the stream.
  if (std::exchange(is_described_, true)) return;
  is_open_ = status.ok();
  if (!is_open_) listener_->handle_stream_end(endpoint_index_, status);
}

grpc::Status Stream::check_description() {
  if (!description_status_.ok()) return description_status_;
  v1::ClusterDescription description;
  const grpc::Slice message = rpc::take_slice(description_buffer_);
  if (!description.ParseFromArray(message.begin(), static_cast<int>(message.size())) ||
      description.cluster_id().empty()) {
    return {grpc::INTERNAL, "the node sent a malformed ClusterDescription"};
  }
  has_current_api_ = description.api_version() >= kApiVersion;
  return directory_.accept_description(description);
}

void Stream::handle_read(bool is_ok) {
  if (is_ok && listener_ != nullptr) {
    const grpc::Slice message = rpc::take_slice(read_buffer_);
    if (answers_.parse_batch(rpc::view_slice(message))) {
      listener_->handle_answers(endpoint_index_, answers_);
    } else {
      listener_->handle_stream_end(endpoint_index_,
                                   {grpc::INTERNAL, "the node sent a malformed AnswerBatch"});
    }
  }
  read_or_finish(is_ok);
}

void Stream::handle_write(bool is_ok) {
  is_writing_ = false;
  // The pending read fails too, and fetches the status.
  if (!is_ok) is_open_ = false;
}

void Stream::handle_finish(bool /*is_ok*/) {
  if (listener_ != nullptr) listener_->handle_stream_end(endpoint_index_, status_);
}

void Stream::read_or_finish(bool is_ok) {
  if (is_ok) {
    call_->Read(&read_buffer_, begin_operation(read_completion_));
    return;
  }
  is_open_ = false;
  is_finishing_ = true;
  call_->Finish(&status_, begin_operation(finish_completion_));
}

}  // namespace tideline::client
