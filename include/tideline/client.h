// The Tideline client. docs/applications/cpp-and-python.md has examples.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "tideline/feed.h"
#include "tideline/interactive.h"
#include "tideline/options.h"
#include "tideline/result.h"
#include "tideline/snapshot.h"
#include "tideline/transaction.h"

namespace tideline::client {

// Returns a new UUIDv7 as 16 bytes.
std::string generate_request_id();
// Returns the usual 36-character form of a 16-byte UUID.
std::string format_uuid(std::string_view uuid);

class Dispatcher;

// A client batches requests on one stream, resends them with the same request id until their timeout, and
// moves between endpoints when one fails. It owns one thread, and all methods are thread-safe. The blocking
// methods throw std::logic_error if they are called from a callback.
class Client {
 public:
  // Connects in the background. Throws std::invalid_argument if `options` is invalid.
  explicit Client(ClientOptions options);
  // Ends unfinished requests as if they had timed out, and runs their callbacks. What those submit ends in
  // the same way, up to one request for each unfinished one and 1,000 more. Further submissions are discarded
  // without a callback, so that a callback that always resubmits cannot keep the destructor from returning.
  ~Client();
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;

  // Executes `transaction` and blocks until its outcome is confirmed or its timeout has passed.
  Result execute(const Transaction& transaction, const RequestOptions& options = {});

  // Starts a copy of `transaction`. While ClientOptions::max_pending_requests or max_pending_bytes is
  // reached, it first blocks, unless it is called from a callback.
  void submit(const Transaction& transaction, Callbacks callbacks, const RequestOptions& options = {});
  // Like submit, but returns false and calls no callback where submit would block.
  [[nodiscard]] bool try_submit(const Transaction& transaction, Callbacks callbacks,
                                const RequestOptions& options = {});

  // Returns the stored result of `request_id` (kCommitted or kRejected), or kUnknown if there is none yet.
  // `partition` is one that stores the id, such as Result::id_partition. RequestOptions::request_id and
  // id_partition are ignored.
  Result look_up(std::string_view partition, std::string_view request_id, const RequestOptions& options = {});
  void submit_look_up(std::string_view partition, std::string_view request_id, Callbacks callbacks,
                      const RequestOptions& options = {});

  // Runs `body` on this thread, then commits its writes if all that it read is unchanged, and otherwise runs
  // it again. What the body computed is valid only if the result is kCommitted and not is_from_other_run. If
  // the body throws, nothing is written, and the exception propagates once the reads are confirmed.
  //
  // All calls with one RequestOptions::request_id and id_partition have one outcome, whatever their bodies
  // do, so at most one commits. If another run has committed, `body` runs once more on what that run read,
  // and the result is kIdConflict unless it then writes the same. A Decline rejects the id for good before it
  // propagates. Any other exception stores nothing and does not propagate: the result is kUnknown, with
  // Result::exception. Throws std::invalid_argument if `options` has a request_id but no id_partition.
  Result transact(const TransactionBody& body, const RequestOptions& options = {});
  // A coroutine would never start. Use transact_async.
  template <typename Body>
  requires std::same_as<std::invoke_result_t<Body&, InteractiveTransaction&>, BodyTask> Result
  transact(Body&& body, const RequestOptions& options = {})
  = delete;
  // Like transact, for a coroutine, which runs on the client's thread after its first read. The callbacks
  // describe the commit. Where transact would throw, `on_exception` is called instead of on_final; if
  // `on_exception` is empty, the final result has the exception's message, and is kAborted, or kRejected with
  // a request id.
  void transact_async(AsyncTransactionBody body, Callbacks callbacks, const RequestOptions& options = {},
                      std::function<void(std::exception_ptr)> on_exception = {});

  // Pins a snapshot of all shards that has everything confirmed before the call. `timeout` applies to this
  // call and to each page that the snapshot reads. Throws SnapshotError. The snapshot must not outlive the
  // client.
  Snapshot pin_snapshot(std::optional<std::chrono::milliseconds> timeout = {});

  // Calls `consume` on this thread with each batch of the change feed, at least once a second, until it
  // returns false or the feed reaches the end that `options` sets. The batch is valid only during the call.
  // After a failure, the feed continues at the last cursor. Throws FeedError if the cluster refuses the
  // request, or no archiver has served it for ClientOptions::timeout.
  void read_feed(const FeedOptions& options, const std::function<bool(const FeedBatch&)>& consume) const;

  // Runs `task` on the client's thread at `time`, or under load up to one interval later: see
  // ClientOptions::batch_interval. The rules of callbacks apply to it. What it submits is sent at once,
  // without a switch of threads. A task that has not started when the client is destroyed never runs.
  void schedule_task(std::chrono::steady_clock::time_point time, std::function<void()> task);

 private:
  const ClientOptions options_;
  std::unique_ptr<Dispatcher> dispatcher_;
};

}  // namespace tideline::client
