// What the client library reports about a request, over all of its sends.
#pragma once

#include <chrono>
#include <cstdint>
#include <exception>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "tideline/value.h"

namespace tideline::client {

enum class Outcome : uint8_t {
  // The transaction took effect exactly once.
  kCommitted,
  // A check or a bound failed, and nothing was written. A resend of the request id is rejected again.
  kRejected,
  // The transaction had no effect and never will. Never reported for a request id that the caller chose,
  // because another send of that id may have committed.
  kAborted,
  // The transaction may have taken effect, or may still do so. Resend it with the same request id.
  kUnknown,
  // The request is malformed, exceeds a limit or is not authorized. It wrote nothing, but an interactive
  // transaction may have stored a rejection under its request id. A call with the caller's request id that is
  // not authorized is kUnknown instead.
  kInvalid,
  // The request id is stored with different operations. This request had no effect, but the one that owns the
  // id may have committed: see Result::stored_result.
  kIdConflict,
  // A snapshot read has its results, which may lack recent commits.
  kSnapshot,
  // The request is older than the cluster's retention of request ids, or has no request time. The last send
  // had
  // no effect, but an earlier one may have committed.
  kExpired,
};

enum class RejectReason : uint8_t {
  kNone,
  kCheckFailed,
  kBelowMin,
  kAboveMax,
  kOverflow,
  // An add with must_exist or an expression found no value.
  kMissingKey,
  // An add or an expression found bytes, or an append found an integer.
  kWrongType,
  kValueTooLarge,
  kResultTooLarge,
  kDivisionByZero,
  // A put, an append or an add names an item that ends like a stamp, under a prefix whose history expires.
  kReservedItem,
};

enum class AbortReason : uint8_t { kNone, kRolledBack, kConflict, kOverloaded, kUnavailable };

// What exactly ended a send as aborted or unknown. docs/reference/causes.md explains each. A later release of
// the server may send other values.
enum class Cause : uint8_t {
  kNone,
  kDependencyLost,
  kLockConflict,
  kLockTimeout,
  kDependencyTimeout,
  kReadTimeout,
  kWorkerQueue,
  kShardBacklog,
  kStoreBacklog,
  kLogSyncDelay,
  kDiskFull,
  kRequestMemory,
  kWriteMemory,
  kResultMemory,
  kNoLeader,
  kLeaderChanged,
  kVoteTimeout,
  kSendTimeout,
  kNodeStopping,
  kCancelled,
  kTooStale,
  kTokenTimeout,
  kNoReplica,
  kSnapshotExpired,
  kSnapshotMemory,
  kTimeUnknown,
};

// The data that one get or scan returned.
struct ReadResult {
  uint32_t operation_index = 0;
  bool is_scan = false;
  // Set by a get.
  Value value;
  // Set by a scan.
  std::vector<Row> rows;

  bool operator==(const ReadResult&) const = default;
};

struct RequestCounts {
  // How often the request was written to a connection, or resent by its node.
  uint32_t send_count = 0;
  // Sends that certainly had no effect. If it equals send_count, no send of this call had any.
  uint32_t abort_count = 0;
  // Aborted sends that an overloaded node or shard refused.
  uint32_t refusal_count = 0;
  // Provisional answers that were withdrawn.
  uint32_t rollback_count = 0;
  // How often the body of an interactive transaction ran. The other counts then cover its commit requests.
  uint32_t attempt_count = 1;
};

struct [[nodiscard]] Result {
  Outcome outcome = Outcome::kUnknown;
  // The caller's id or the generated one. It is empty for a read-only transaction.
  std::string request_id;
  // A partition that stores `request_id`, for Client::look_up. It is empty if `request_id` is. After an id
  // conflict, it is where stored_result was found, or empty if a look-up would not find it there.
  std::string id_partition;

  // kCommitted and kSnapshot: one element for each get and scan, sorted by operation index.
  std::vector<ReadResult> reads;
  // kCommitted, final answers of writing transactions: the 14 bytes that put_stamped appended to its prefix,
  // before the operation index (2 bytes, big-endian).
  std::string stamp;
  // The outcome was stored by an earlier send of the request id.
  bool is_duplicate = false;
  // A stored commit has no `reads`, because their retention has ended.
  bool has_expired_results = false;
  // Client::transact with a request id: the outcome was stored by a run of the body that read or wrote
  // something else. What this call's body computed is void, and `failed_operation` is 0.
  bool is_from_other_run = false;

  // kRejected: the index of the operation that failed, and why.
  uint32_t failed_operation = 0;
  RejectReason reject_reason = RejectReason::kNone;
  // kAborted and kUnknown: why the last aborted send was aborted.
  AbortReason abort_reason = AbortReason::kNone;
  // kAborted and kUnknown: the last cause that a node named.
  Cause cause = Cause::kNone;
  // kAborted, kUnknown, kInvalid, kIdConflict and kExpired: the cause, in English.
  std::string message;

  RequestCounts counts;
  // After an aborted send: the minimum delay that the node asked for before another send.
  std::chrono::milliseconds retry_after{0};
  // kIdConflict: the result (kCommitted or kRejected) of the request that owns the id.
  std::shared_ptr<const Result> stored_result;
  // Final results that are kCommitted, kRejected, kIdConflict or kSnapshot: a value for
  // RequestOptions::token. The greater of two tokens covers the other.
  std::string token;
  // Only class Snapshot requests this: the serialized tideline.v1.Page.
  std::string encoded_page;
  // kUnknown, from Client::transact with a request id: the exception other than Decline that the body threw,
  // or null.
  std::exception_ptr exception;

  // Both are false for kUnknown, kIdConflict, kSnapshot and kExpired, so neither is the negation of the
  // other.
  bool is_committed() const { return outcome == Outcome::kCommitted; }
  bool is_failed() const {
    return outcome == Outcome::kRejected || outcome == Outcome::kAborted || outcome == Outcome::kInvalid;
  }
  bool is_snapshot() const { return outcome == Outcome::kSnapshot; }
  // Return the data of the get, or of the scan, at `operation_index`. They throw std::out_of_range if the
  // operation is of another kind or the outcome is neither kCommitted nor kSnapshot.
  const Value& get_value(size_t operation_index) const;
  const std::vector<Row>& get_rows(size_t operation_index) const;
  // Returns one line such as "rejected: operation 0: result below min".
  std::string to_string() const;
};

std::string_view to_string(Outcome outcome);
std::string_view to_string(RejectReason reason);
std::string_view to_string(AbortReason reason);
// Returns the label that the metrics use, such as "disk_full".
std::string to_string(Cause cause);

}  // namespace tideline::client
