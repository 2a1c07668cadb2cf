// Settings of a client and of one request, and the callbacks of an asynchronous request.
#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tideline/result.h"

namespace tideline::client {

// Paths of PEM files, which are read again for each connection. The certificate and the key authenticate the
// client.
struct TlsOptions {
  // A line revoked_serial=HEX in it refuses the server with that certificate.
  std::string ca_file;
  std::string certificate_file;
  std::string key_file;
  // The name that server certificates must have. Empty means the host of each endpoint.
  std::string server_name;
  // Further refused servers, as in a cluster file, in upper case and without colons or leading zeros.
  std::vector<std::string> revoked_serials;
};

struct ClientOptions {
  // "host:port" of nodes, nearest first. Requests go to the first one that works.
  std::vector<std::string> endpoints;
  std::optional<TlsOptions> tls;
  // The default for RequestOptions::timeout.
  std::chrono::milliseconds timeout{10'000};
  // Requests move to another endpoint if the current one confirms nothing, or is far slower than another, for
  // this long. A node that does not respond at all gets half of it.
  std::chrono::milliseconds failover_timeout{1'000};
  // While requests arrive faster than this, they are sent in batches, at this interval or down to half of it.
  // If the node is busy or the client waits for a core, the interval grows up to four times, but not
  // beyond 1.6 ms. A request that finds the client idle is sent at once.
  std::chrono::microseconds batch_interval{400};
  // Bounds on unfinished requests. See Client::submit.
  size_t max_pending_requests = 250'000;
  size_t max_pending_bytes = size_t{256} << 20;
  // How many requests that an overloaded cluster refused may wait for spare capacity. Beyond this budget a
  // refused request ends at once, with Result::retry_after set, unless the client has at most 256 unfinished
  // requests. Once a backlog has grown 3 to 12 s, the budget is 0 until the refusals stop. A bulk loader,
  // which always prefers to wait, sets 1,000,000 or more, such as SIZE_MAX.
  size_t resend_budget = 150'000;
  // Called for each aborted send, also if a resend then commits. The rules of Callbacks apply.
  std::function<void(AbortReason)> on_abort;
  // Likewise for each send that a node answered as aborted or unknown.
  std::function<void(Cause)> on_failed_send;
  // The cluster_id of the cluster file. Nothing is sent to a node with another one. Empty means that of the
  // first node that answers.
  std::string cluster_id;
  // If no endpoint accepts a connection, requests go to other nodes that the cluster has named, at any site.
  bool discover_nodes = true;
  // Above 1, requests rotate unbatched over this many connections, which open gradually. That loads a node
  // like a fleet of small clients, as a load test needs. One connection costs the least CPU time.
  size_t connections_per_node = 1;
};

// A snapshot read sees the confirmed transactions up to one point of the serial order. It may have only gets,
// scans and checks without expressions, takes no locks, and succeeds as Outcome::kSnapshot.
enum class ReadMode : uint8_t {
  // Strictly serializable. It is not a snapshot read.
  kStrict,
  // A snapshot of the nearest copies, which may lack recent commits.
  kLocal,
  // A snapshot with everything that was confirmed before the request.
  kFresh,
};

// The requests among which a request id is unique.
enum class IdScope : uint8_t {
  // All requests of the cluster.
  kGlobal,
  // Those with the same RequestOptions::id_partition, which must be set.
  kPartition,
};

struct RequestOptions {
  // At most 255 bytes, copied by the call. Empty means that the library generates one. Choose an id that
  // survives a crash of the application if the application repeats the request after a crash.
  std::string_view request_id;
  // The time for all sends together.
  std::optional<std::chrono::milliseconds> timeout;
  // If false, the request is sent at most once, and ends with that send.
  bool allow_resend = true;
  // A partition that stores the id, copied by the call. Set it with IdScope::kPartition, or if a retry may
  // share no written partition with the first send.
  std::string_view id_partition;
  // This and max_staleness apply only to Client::execute, submit and try_submit.
  ReadMode read_mode = ReadMode::kStrict;
  // A Result::token, copied by the call. A snapshot then has all that the token's request wrote or saw, and a
  // write is stamped above that. A write needs it only for the result of another Client.
  std::string_view token;
  // ReadMode::kLocal: the snapshot has every write to its partitions that was confirmed more than this long
  // before the request. The default is 2 s.
  std::optional<std::chrono::milliseconds> max_staleness;
  IdScope id_scope = IdScope::kGlobal;
  // When the application created the request, such as the time of its order. Keep it the same in all calls. A
  // cluster with a retention of request ids needs it unless the id is a UUIDv7, as generated ones are.
  std::optional<std::chrono::system_clock::time_point> request_time;
};

// Callbacks run on the client's thread, one at a time. They may submit requests, but must not block, throw
// or destroy the client. Any may be empty. A Result reference is valid only during the call.
//
// The sequence is (on_provisional on_rollback)* [on_provisional] on_final. If a provisional answer is not
// withdrawn by on_rollback, the final result is the same answer, confirmed.
struct Callbacks {
  // The transaction executed (kCommitted or kRejected), but may still be rolled back.
  std::function<void(const Result&)> on_provisional;
  // The last provisional answer no longer holds: its send was aborted, its outcome is unknown, or the final
  // result differs.
  std::function<void()> on_rollback;
  // Called exactly once, except as Client::~Client describes.
  std::function<void(const Result&)> on_final;
};

}  // namespace tideline::client
