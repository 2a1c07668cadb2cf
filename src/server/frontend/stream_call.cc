#include "server/frontend/stream_call.h"

#include <deque>

#include "rpc/field_encoder.h"
#include "server/frontend/deferred_reads.h"
#include "server/frontend/request_message.h"

namespace tideline {
namespace {

// Bounds the time that one stream takes from the others in an iteration.
constexpr size_t kMaxDispatchCount = 1024;
// An AnswerBatch exceeds this only if it has a single answer, so that most fit gRPC's default receive limit.
constexpr size_t kMaxAnswerBatchBytes = size_t{1000} << 10;
// Until a stream has seen results, it expects large ones.
constexpr size_t kInitialResultBytes = size_t{256} << 10;
// A search for stalled reads visits each of their groups.
constexpr Duration kStallCheckInterval = std::chrono::milliseconds(20);

// A queue of serialized AnswerBatch messages, which grow by one answer at a time.
class AnswerBuffer {
 public:
  void append_answer(const AnswerEncoder& answer) {
    if (open_message_.get_size() > 0 && open_message_.get_size() + answer.get_size() > kMaxAnswerBatchBytes) {
      full_message_bytes_ += open_message_.get_size();
      full_messages_.push_back(open_message_.take_message());
    }
    answer.write_message(
        rpc::append_field(open_message_, v1::AnswerBatch::kAnswersFieldNumber, answer.get_size()));
  }

  grpc::ByteBuffer pop_message() {
    if (full_messages_.empty()) return open_message_.take_message();
    grpc::ByteBuffer message = full_messages_.front();
    full_messages_.pop_front();
    full_message_bytes_ -= message.Length();
    return message;
  }

  size_t get_byte_count() const { return full_message_bytes_ + open_message_.get_size(); }

 private:
  std::deque<grpc::ByteBuffer> full_messages_;
  size_t full_message_bytes_ = 0;
  rpc::MessageBuffer open_message_;
};

class StreamCall final : public Call, private AnswerSink {
 public:
  explicit StreamCall(CallEnvironment& environment)
      : Call(environment),
        stream_(&context_),
        window_(environment.limits.stream_in_flight, kInitialResultBytes) {
    request_close_event();
    environment.services.api.RequestExecuteStream(&context_, &stream_, &environment.queue, &environment.queue,
                                                  begin_operation(CallEvent::kAccepted));
  }

 private:
  enum class State : uint8_t {
    kAccepting,
    kOpen,
    // It reads no more batches. It finishes with `final_status_` once every answer is written.
    kClosing,
    // It has finished, or the client is gone. Answers are discarded.
    kClosed,
  };

  void handle_event(CallEvent event, bool is_ok) override {
    if (event == CallEvent::kAccepted && is_ok) open_stream();
    if (event == CallEvent::kRead) receive_batch(is_ok);
    if (event == CallEvent::kWritten) writing_bytes_ = 0;
    if ((event == CallEvent::kWritten && !is_ok) || (event == CallEvent::kClosed && is_cancelled()))
      abandon_stream();
    // Reading at once lets a client with small batches deliver many of them in one iteration.
    consume_input();
  }

  void start_operations() override {
    if (state_ == State::kOpen && environment_.runtime.get_state() != NodeState::kServing) {
      begin_closing(check_serving(environment_.runtime));
    }
    if (environment_.now >= next_stall_check_) {
      next_stall_check_ = environment_.now + kStallCheckInterval;
      pacer_.mark_stalled_groups(environment_.timeout_time);
    }
    consume_input();
    if (writing_bytes_ == 0 && answers_.get_byte_count() > 0) {
      const grpc::ByteBuffer message = answers_.pop_message();
      writing_bytes_ = message.Length();
      stream_.Write(message, begin_operation(CallEvent::kWritten));
    }
    const bool is_idle = transactions_.empty() && deferred_reads_.is_empty() && pending_send_count_ == 0 &&
                         writing_bytes_ == 0;
    if (state_ == State::kClosing && is_idle) {
      state_ = State::kClosed;
      stream_.Finish(final_status_, begin_operation(CallEvent::kFinished));
    }
    update_buffered_bytes();
  }

  void open_stream() {
    accept_stream_calls(environment_);
    if (is_abandoned()) return;
    state_ = State::kOpen;
    grpc::Status status = check_transaction_access();
    if (status.ok()) status = register_stream();
    if (!status.ok()) return begin_closing(status);
    // Tells the client that the node has accepted the stream.
    writing_bytes_ = 1;
    stream_.SendInitialMetadata(begin_operation(CallEvent::kWritten));
  }

  void abandon_stream() {
    state_ = State::kClosed;
    answers_ = {};
    deferred_reads_ = {};
    release_batch();
    if (pending_send_count_ > 0) environment_.dispatcher.on_sink_abandoned();
  }

  void begin_closing(grpc::Status status) {
    state_ = State::kClosing;
    final_status_ = std::move(status);
  }

  // A denial would tell the client that the stream has executed nothing.
  void close_if_access_ended() {
    if (state_ != State::kOpen && transactions_.empty() && deferred_reads_.is_empty()) return;
    if (const grpc::Status& status = refresh_access(); !status.ok() && state_ == State::kOpen)
      begin_closing({grpc::StatusCode::UNAVAILABLE, status.error_message()});
  }

  void receive_batch(bool is_ok) {
    is_reading_ = false;
    close_if_access_ended();
    if (state_ != State::kOpen) return;
    if (!is_ok) return begin_closing(grpc::Status::OK);
    batch_.take_buffer(read_buffer_);
    if (const absl::Status status = split_batch(batch_.get_view(), transactions_); !status.ok()) {
      release_batch();
      begin_closing(make_grpc_status(status));
    }
  }

  void release_batch() {
    transactions_.clear();
    next_transaction_ = 0;
    batch_.release_memory();
  }

  bool can_start_sends() const {
    return !window_.is_at_limit() && !exceeds_buffer_share() &&
           get_unsent_bytes() < environment_.limits.stream_pause_bytes;
  }
  bool can_defer_reads() const {
    return !deferred_reads_.is_full(environment_.limits.stream_pause_bytes) &&
           environment_.dispatcher.has_buffers_for_deferred_reads();
  }
  // The next transaction may be a read of any group.
  bool should_pause() const { return !can_start_sends() || (pacer_.is_pacing() && !can_defer_reads()); }

  void dispatch_transaction(std::string_view bytes) {
    ++pending_send_count_;
    add_reference();
    environment_.dispatcher.dispatch_transaction(bytes, *this, environment_.now);
  }

  // Returns false if it has stopped early.
  bool dispatch_deferred_reads() {
    if (!can_start_sends()) return true;
    const auto take_read = [this](ReadGroupId id, std::string_view bytes) {
      if (!can_start_sends() || pacer_.decide_read(id) == ReadPacer::Decision::kDefer) return false;
      dispatch_transaction(bytes);
      return true;
    };
    return deferred_reads_.take_reads(kMaxDispatchCount, take_read) < kMaxDispatchCount;
  }

  // Dispatches transactions of the current batch, and reads the next batch when none is left.
  void consume_input() {
    close_if_access_ended();
    if (!dispatch_deferred_reads()) schedule_flush();
    const size_t last_transaction = next_transaction_ + kMaxDispatchCount;
    for (; next_transaction_ < transactions_.size(); ++next_transaction_) {
      if (next_transaction_ == last_transaction) return schedule_flush();
      // A node that is short of buffers cannot hold the batch, and refuses what exceeds the window.
      if (should_pause() && !environment_.dispatcher.is_short_of_buffers()) return;
      dispatch_transaction(transactions_[next_transaction_]);
    }
    release_batch();
    if (state_ != State::kOpen || is_reading_ || should_pause()) return;
    if (environment_.defers_reads) return schedule_flush();
    is_reading_ = true;
    stream_.Read(&read_buffer_, begin_operation(CallEvent::kRead));
  }

  void update_buffered_bytes() {
    set_buffered_bytes(get_unsent_bytes() + batch_.get_view().size() + deferred_reads_.get_byte_count());
  }

  ClientId get_client_id() const override { return client_id_; }
  ClientName get_client_name() const override { return describe_client(); }
  absl::Status authorize_transaction(const Transaction& transaction) override {
    return check_permissions(transaction);
  }
  void refresh_authorization() override { refresh_access(); }
  bool may_see_stored_results(std::string_view results) const override { return may_read_results(results); }
  bool is_abandoned() const override { return state_ == State::kClosed; }
  SendWindow& get_window() override { return window_; }
  ReadPacer* get_read_pacer() override { return &pacer_; }
  bool defer_read(ReadGroupId id, std::string_view bytes) override {
    if (!can_defer_reads()) return false;
    deferred_reads_.add_read(id, bytes);
    --pending_send_count_;
    remove_reference();
    return true;
  }
  bool accepts_provisional_answers() const override { return true; }
  size_t get_unsent_bytes() const override { return answers_.get_byte_count() + writing_bytes_; }
  bool exceeds_buffer_share() const override {
    return environment_.dispatcher.is_short_of_buffers() &&
           get_unsent_bytes() * environment_.services.monitor->get_connections().stream_count >
               environment_.limits.node_buffer_bytes;
  }

  void write_answer(const AnswerEncoder& answer) override {
    if (answer.is_final()) {
      --pending_send_count_;
      remove_reference();
    }
    if (state_ != State::kClosed) answers_.append_answer(answer);
    update_buffered_bytes();
    schedule_flush();
  }

  grpc::ServerAsyncReaderWriter<grpc::ByteBuffer, grpc::ByteBuffer> stream_;
  const ClientId client_id_ = environment_.dispatcher.allocate_client_id();
  State state_ = State::kAccepting;
  grpc::Status final_status_;

  bool is_reading_ = false;
  grpc::ByteBuffer read_buffer_;
  RequestMessage batch_;
  // They point into batch_.
  std::vector<std::string_view> transactions_;
  size_t next_transaction_ = 0;
  SendWindow window_;
  ReadPacer pacer_{window_};
  DeferredReads deferred_reads_;
  Time next_stall_check_;
  size_t pending_send_count_ = 0;

  AnswerBuffer answers_;
  // The size of the write in progress, or 0.
  size_t writing_bytes_ = 0;
};

}  // namespace

void accept_stream_calls(CallEnvironment& environment) {
  environment.add_call(std::make_unique<StreamCall>(environment));
}

}  // namespace tideline
