// The state of one request, from its submission to its final result.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "client/answer_batch.h"
#include "client/clock.h"
#include "rpc/message_buffer.h"
#include "tideline/options.h"
#include "tideline/transaction.h"

namespace tideline::client {

constexpr const char* kIdConflictMessage = "the request id is stored with different operations";

enum class RequestKind : uint8_t {
  kTransaction,
  // Submission::request_id is the id that is looked up.
  kLookUp,
  // A read of an interactive transaction, which ends with its first answer, provisional or final.
  kProvisionalRead,
  // A transaction that commits without a send if it has no operations.
  kInteractiveCommit,
  // A read of a pinned snapshot, which is not resent once that has expired.
  kPinnedRead,
  // Such a read without a page. It passes the client's backlog, which may outlast the pin's lease.
  kPinRenewal,
};

struct Submission {
  RequestKind kind = RequestKind::kTransaction;
  std::string_view request_id;
  Clock::time_point deadline;
  bool allow_resend = true;
  // Those of RequestOptions.
  std::string_view id_partition;
  IdScope id_scope = IdScope::kGlobal;
  // v1::Transaction::request_time.
  uint64_t request_time = 0;
  // v1::Transaction::discard_rejection.
  bool discards_rejection = false;
  // v1::Transaction::reject_reason and failed_operation.
  RejectReason reject_reason = RejectReason::kNone;
  uint32_t failed_operation = 0;
  // v1::Transaction::age of the first send, and v1::Transaction::intends_to_write.
  uint64_t age = 0;
  bool intends_to_write = false;
  // The minimum time before the first send.
  Clock::duration delay{};
  // The fields of v1::ReadOptions. `page_query` is serialized. A strict request has `token` in
  // v1::Transaction::tokens.
  v1::ReadOptions::Mode read_mode = v1::ReadOptions::STRICT;
  uint32_t max_staleness_ms = 0;
  std::string_view token;
  std::string_view page_query;

  bool has_read_options() const { return read_mode != v1::ReadOptions::STRICT || max_staleness_ms != 0; }
};

// Objects are reused, and a typical request allocates nothing. An answer touches only the first
// kAnsweredBytes, which end with the request id and its partition.
class alignas(64) Request {
 public:
  static constexpr int kNoEndpoint = -1;
  static constexpr size_t kAnsweredBytes = 256;

  // The low half is the object's index in the pool. The high half changes whenever a send or the request
  // ends, so late answers and obsolete queue entries match no request.
  uint64_t tag = 0;
  // The endpoint of the send that awaits its final answer.
  int endpoint_index = kNoEndpoint;
  RequestKind kind = RequestKind::kTransaction;
  bool has_writes = false;
  bool is_snapshot_read = false;
  bool allow_resend = true;
  // No other client can send this request id.
  bool is_sole_sender = false;
  // The provisional answer that has been reported and not withdrawn.
  std::optional<Outcome> provisional_outcome;
  AbortReason abort_reason = AbortReason::kNone;
  Cause cause = Cause::kNone;
  uint32_t retry_after_ms = 0;
  RequestCounts counts;
  // The submission named an id_partition.
  bool has_id_partition = false;
  IdScope id_scope = IdScope::kGlobal;
  bool discards_rejection = false;
  bool intends_to_write = false;
  // The result of EndpointSet::record_send_start for the current send.
  bool is_long_transfer = false;
  // It was refused, and waits for its resend.
  bool is_paced = false;
  uint64_t age = 0;
  Clock::time_point deadline;
  // Until the first send, the earliest time for it.
  Clock::time_point first_send_time;
  // That of the current send.
  Clock::time_point send_time;
  Callbacks callbacks;

  void assign_submission(const Transaction& transaction, const Submission& submission,
                         Callbacks&& new_callbacks);
  void release_memory() { heap_bytes_.reset(); }
  uint32_t get_index() const { return static_cast<uint32_t>(tag); }
  void advance_tag() { tag += uint64_t{1} << 32; }
  // True if all its sends were aborted, or it has none.
  bool has_no_effect() const { return counts.abort_count == counts.send_count; }
  // The size of the encoded operations and options.
  size_t get_size() const { return operations_size_; }
  // The encoded operations and options.
  std::string_view get_operations() const {
    return {get_bytes() + get_operations_offset(), operations_size_};
  }
  // Whether the next send, or its answer, may occupy a slow link for longer than the failover timeout.
  bool may_take_long() const;
  bool exceeds_size_limit() const;
  // Returns why the request cannot be sent without breaking the stream. It must exceed a size limit.
  std::string describe_size_error() const;
  // Returns the outcome to report if the request ends without a settling answer.
  Outcome get_unsettled_outcome() const;

  // Appends the next send to an ExecuteBatch. Only if the node `has_current_api` does it have a resend
  // timeout, the id's scope and, for a write, `session_token`.
  void append_send(rpc::MessageBuffer& batch, bool has_current_api, std::string_view session_token,
                   Clock::time_point now) const;
  // These overwrite every field of `result`.
  void fill_result(Result& result, Outcome outcome, std::string_view message) const;
  // `answer` is COMMITTED, REJECTED or SNAPSHOT.
  void fill_result(Result& result, const AnswerBatch& batch, const AnswerView& answer) const;
  // Returns the result in the stored_answer of an ID_CONFLICT, or null if it has none.
  std::shared_ptr<const Result> decode_stored_result(const AnswerView& conflict) const;

 private:
  // The request id, the submission's id_partition, and then the encoded operations and options.
  const char* get_bytes() const {
    return heap_bytes_ ? rpc::view_slice(*heap_bytes_).data() : inline_bytes_.data();
  }
  size_t get_operations_offset() const {
    return request_id_size_ + (has_id_partition ? id_partition_size_ : 0);
  }
  uint32_t get_resend_timeout_ms(Clock::time_point now) const;
  void copy_request_state(Result& result) const;

  size_t request_id_size_ = 0;
  size_t operations_size_ = 0;
  uint32_t id_partition_offset_ = 0;
  uint32_t id_partition_size_ = 0;
  // gRPC shares it during a write. The pointer keeps the object small.
  std::unique_ptr<grpc::Slice> heap_bytes_;
  std::array<char, 256> inline_bytes_;
};

}  // namespace tideline::client
