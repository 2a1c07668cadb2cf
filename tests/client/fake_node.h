// A gRPC server on a free loopback port that answers sends as a script says.
#pragma once

#include <absl/cleanup/cleanup.h>
#include <grpcpp/grpcpp.h>

#include <atomic>
#include <functional>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "tideline/v1/tideline.grpc.pb.h"

namespace tideline::client {

// The answers to one send. The node sets their tag.
using Answers = std::vector<v1::Answer>;

inline v1::Answer make_answer(v1::Outcome outcome, bool is_provisional = false) {
  v1::Answer answer;
  answer.set_outcome(outcome);
  answer.set_provisional(is_provisional);
  return answer;
}

inline v1::Answer make_abort(v1::AbortReason reason, uint64_t age = 0, uint32_t retry_after_ms = 0) {
  v1::Answer answer = make_answer(v1::ABORTED);
  answer.set_abort_reason(reason);
  answer.set_age(age);
  answer.set_retry_after_ms(retry_after_ms);
  return answer;
}

inline v1::Answer make_rejection(uint32_t failed_operation, v1::RejectReason reason = v1::CHECK_FAILED) {
  v1::Answer answer = make_answer(v1::REJECTED);
  answer.set_failed_operation(failed_operation);
  answer.set_reject_reason(reason);
  return answer;
}

inline bool is_probe(const v1::Transaction& send) {
  return send.operations_size() == 1 && send.operations(0).item() == "probe";
}

class FakeNode final : public v1::Tideline::Service {
 public:
  // Takes a send and the number of earlier ones. The client's probes do not reach it.
  using Script = std::function<Answers(const v1::Transaction& send, size_t send_index)>;
  enum class Mode : uint8_t { kServing, kSilent, kCutOff, kDenying, kBreakingStreams, kDroppingAfterSend };

  explicit FakeNode(Script script, bool records_sends = true)
      : script_(std::move(script)), records_sends_(records_sends) {
    start_server();
  }
  // Gives the answers in order, and repeats the last.
  explicit FakeNode(std::vector<Answers> sequence = {{make_answer(v1::COMMITTED)}})
      : FakeNode([sequence = std::move(sequence)](const v1::Transaction&, size_t index) {
          return sequence[std::min(index, sequence.size() - 1)];
        }) {}
  ~FakeNode() override { stop_server(); }

  // A restart uses the same port.
  void start_server() {
    grpc::ServerBuilder builder;
    builder.AddListeningPort(get_address(), grpc::InsecureServerCredentials(), &port_);
    server_ = builder.RegisterService(this).SetMaxReceiveMessageSize(16 << 20).BuildAndStart();
  }
  void stop_server() {
    if (server_) server_->Shutdown(std::chrono::system_clock::now());
    server_.reset();
  }

  std::string get_address() const { return "127.0.0.1:" + std::to_string(port_); }
  Mode get_mode() const { return mode_; }
  void set_mode(Mode mode) { mode_ = mode; }
  // As on a slow link, each batch with a send then blocks its stream for `delay`.
  void set_transfer_delay(std::chrono::milliseconds delay) { transfer_delay_ = delay; }
  // As for a distant client, each connection then takes `delay` to open.
  void set_setup_delay(std::chrono::milliseconds delay) { setup_delay_ = delay; }
  void set_api_version(uint32_t version) { api_version_ = version; }
  int get_stream_count() const { return stream_count_; }
  void set_cluster_id(std::string cluster_id) {
    const std::lock_guard lock(mutex_);
    cluster_id_ = std::move(cluster_id);
  }
  void set_description(const v1::ClusterDescription& description) {
    const std::lock_guard lock(mutex_);
    description_ = description;
  }
  size_t get_batch_count() const { return batch_count_; }
  std::vector<v1::Transaction> get_sends() const {
    const std::lock_guard lock(mutex_);
    return sends_;
  }

 private:
  grpc::Status Execute(grpc::ServerContext* /*context*/, const v1::Transaction* send,
                       v1::Answer* answer) override {
    *answer = script_(*send, 0).back();
    return grpc::Status::OK;
  }

  grpc::Status Describe(grpc::ServerContext* /*context*/, const v1::DescribeRequest* /*request*/,
                        v1::ClusterDescription* description) override {
    std::this_thread::sleep_for(setup_delay_.load());
    if (mode_ == Mode::kDenying) return make_denial();
    const std::lock_guard lock(mutex_);
    *description = description_;
    description->set_cluster_id(cluster_id_);
    description->set_api_version(api_version_);
    return grpc::Status::OK;
  }

  static grpc::Status make_denial() {
    return {grpc::PERMISSION_DENIED, "the certificate lacks the role client"};
  }

  grpc::Status ExecuteStream(grpc::ServerContext* /*context*/,
                             grpc::ServerReaderWriter<v1::AnswerBatch, v1::ExecuteBatch>* stream) override {
    ++stream_count_;
    const absl::Cleanup count_stream_end = [this] { --stream_count_; };
    bool is_dropping = false;
    for (v1::ExecuteBatch batch; stream->Read(&batch); ++batch_count_) {
      // As on a dead connection, the first stream with a send gives no further answer. Other streams work.
      Mode expected_mode = Mode::kDroppingAfterSend;
      if (!is_probe(batch.transactions(0)))
        is_dropping |= mode_.compare_exchange_strong(expected_mode, Mode::kServing);
      if (is_dropping) continue;
      if (mode_ == Mode::kDenying) return make_denial();
      if (!is_probe(batch.transactions(0))) std::this_thread::sleep_for(transfer_delay_.load());
      v1::AnswerBatch answers;
      for (const v1::Transaction& send : batch.transactions()) {
        for (v1::Answer& answer : answer_send(send)) {
          answer.set_tag(send.tag());
          if (!answer.provisional() || !send.final_only()) *answers.add_answers() = std::move(answer);
        }
      }
      if (mode_ == Mode::kBreakingStreams) return {grpc::UNAVAILABLE, "the node is stopping"};
      if (!answers.answers().empty()) stream->Write(answers);
    }
    return grpc::Status::OK;
  }

  Answers answer_send(const v1::Transaction& send) {
    const std::lock_guard lock(mutex_);
    const size_t send_index = sends_.size();
    if (!is_probe(send) && records_sends_) sends_.push_back(send);
    if (mode_ == Mode::kSilent) return {};
    if (mode_ == Mode::kCutOff && send.read_options().mode() != v1::ReadOptions::LOCAL)
      return {make_answer(v1::COMMITTED, true), make_abort(v1::UNAVAILABLE)};
    return is_probe(send) ? Answers{make_answer(v1::NOT_FOUND)} : script_(send, send_index);
  }

  const Script script_;
  const bool records_sends_;
  int port_ = 0;
  std::unique_ptr<grpc::Server> server_;
  std::atomic<Mode> mode_ = Mode::kServing;
  std::atomic<std::chrono::milliseconds> transfer_delay_{};
  std::atomic<std::chrono::milliseconds> setup_delay_{};
  std::atomic<uint32_t> api_version_ = 1;
  std::atomic<int> stream_count_ = 0;
  std::atomic<size_t> batch_count_ = 0;
  mutable std::mutex mutex_;
  v1::ClusterDescription description_;
  std::string cluster_id_ = "payments";
  std::vector<v1::Transaction> sends_;
};

}  // namespace tideline::client
