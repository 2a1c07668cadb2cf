// The state of one request, from its submission to its final result.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "client/clock.h"
#include "tideline/options.h"
#include "tideline/transaction.h"
#include "tideline/v1/tideline.pb.h"

namespace tideline::client {

enum class RequestKind : uint8_t {
  kTransaction,
  // Submission::request_id is the id that is looked up.
  kLookUp,
  // A read of an interactive transaction, which ends with its first answer, provisional or final.
  kProvisionalRead,
  // A transaction that commits without a send if it has no operations.
  kInteractiveCommit,
};

struct Submission {
  RequestKind kind = RequestKind::kTransaction;
  std::string_view request_id;
  Clock::time_point deadline;
  bool allow_resend = true;
  // The minimum time before the first send.
  Clock::duration delay{};
};

// Objects are reused, so that a request allocates nothing. See RequestPool.
struct Request {
  static constexpr int kNoEndpoint = -1;

  // The low half is the object's index in the pool. The high half changes whenever a send or the request
  // ends, so late answers and obsolete queue entries match no request.
  uint64_t tag = 0;
  // The endpoint of the send that awaits its final answer.
  int endpoint_index = kNoEndpoint;
  RequestKind kind = RequestKind::kTransaction;
  bool allow_resend = true;
  // No other client can send this request id.
  bool is_sole_sender = false;
  // The provisional answer that has been reported and not withdrawn.
  std::optional<Outcome> provisional_outcome;
  AbortReason abort_reason = AbortReason::kNone;
  RequestCounts counts;
  std::string request_id;
  Callbacks callbacks;
  Transaction transaction;
  uint64_t age = 0;
  Clock::time_point deadline;
  Clock::duration delay{};
  Clock::time_point first_send_time;

  void assign_submission(const Transaction& new_transaction, const Submission& submission,
                         Callbacks&& new_callbacks);
  uint32_t get_index() const { return static_cast<uint32_t>(tag); }
  void advance_tag() { tag += uint64_t{1} << 32; }
  size_t get_size() const { return transaction.get_encoded_operations().size(); }
  // Returns why the request cannot be sent without breaking the stream, or an empty string.
  std::string find_size_error() const;
  // Returns the outcome to report if the request ends without a settling answer.
  Outcome get_unsettled_outcome() const;

  // Appends the next send to an ExecuteBatch.
  void append_send(std::string& batch) const;
  // These overwrite every field of `result`.
  void fill_result(Result& result, Outcome outcome, std::string_view message) const;
  // `answer` is COMMITTED or REJECTED.
  void fill_result(Result& result, const v1::Answer& answer) const;
};

}  // namespace tideline::client
