// Carries frames between nodes, over one UDP socket for each node. See docs/internals/network.md.
//
// The frames of one lane arrive in order, at most once and intact. A frame is lost only if its lane's queue
// is full, if either node restarts or its certificate expires, or if the peer has acknowledged nothing for
// `peer_timeout`.
#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/cluster_version.h"
#include "base/shared_packet.h"
#include "base/time.h"
#include "model/ids.h"
#include "net/tls_files.h"
#include "ports/network.h"

namespace tideline {

struct TransportNode {
  // With TLS, the node's certificate must have this name.
  std::string name;
  // HOST:PORT that other nodes send to: the node's listen address, or its proxy address in the emulator.
  std::string address;
  // The transport sends it nothing, and refuses its handshakes.
  bool is_removed = false;
};

// The transport's thread counts as busy while its events are less than this far apart.
constexpr Duration kTransportBatchPeriod{500};

struct TransportOptions {
  NodeId node = 0;
  // Every node of the cluster, this one included, indexed by NodeId.
  std::vector<TransportNode> nodes;
  // HOST:PORT of this node's UDP socket.
  std::string listen_address;
  // A peer with another cluster_id or topology_fingerprint is refused.
  std::string cluster_id;
  uint64_t topology_fingerprint = 0;
  std::optional<TlsFiles> tls;
  // Allows a listen_address other than loopback without TLS.
  bool insecure = false;
  // A peer whose versions are not compatible with these is refused.
  ClusterVersions versions;
  // The largest UDP payload that this node sends. A path gets 1200 bytes while it drops this size.
  size_t max_datagram_bytes = 1372;
  // A frame is dropped if its lane already holds this many unacknowledged bytes for the receiver.
  size_t max_queued_bytes = size_t{256} << 20;
  Duration peer_timeout = std::chrono::seconds(3);
  // Sends parity on links that lose datagrams. Without it, each loss stalls a lane for a round trip.
  bool use_error_correction = true;
  // Runs like a FrameHandler, for each datagram of a session that is authentic and new.
  std::function<void(NodeId sender)> on_datagram = [](NodeId /*sender*/) {};
  // Runs like a FrameHandler when a session follows an earlier one, whose frames may have been lost.
  std::function<void(NodeId peer)> on_new_session = [](NodeId /*peer*/) {};
  // Returns when the transport's thread next reads its socket and sends, while it is busy.
  std::function<Time(Time now)> get_next_poll_time = [](Time now) { return now + kTransportBatchPeriod; };
};

// The receiver gets the concatenation of `header` and the body. Either may be empty.
struct OutgoingFrame {
  NodeId receiver = 0;
  Lane lane = Lane::kControl;
  std::string header;
  std::string body;
  // Replaces `body` unless it is null. It is released when the frame is acknowledged or dropped.
  std::shared_ptr<const SharedPacket> shared_body;

  // The body is their concatenation. Only a SharedPacket with a payload has more than the last one.
  std::array<std::string_view, 3> get_body_parts() const {
    return shared_body != nullptr ? shared_body->get_parts()
                                  : std::array<std::string_view, 3>{{{}, {}, body}};
  }
  size_t get_size() const {
    return header.size() + (shared_body != nullptr ? shared_body->get_size() : body.size());
  }
};

struct IncomingFrame {
  NodeId sender = 0;
  Lane lane = Lane::kControl;
  std::string bytes;
};

// Counters start at zero when the transport is created.
struct PeerStatistics {
  // The peer has completed a handshake and has acknowledged a datagram within peer_timeout, and no lane has
  // retransmitted the same bytes for that long.
  bool is_connected = false;
  // Datagram bytes, with headers, parity and retransmissions.
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  uint64_t sent_datagrams = 0;
  uint64_t sent_frames = 0;
  uint64_t received_frames = 0;
  // Frames that were discarded without an acknowledgement.
  uint64_t dropped_frames = 0;
  // Handshakes after the first, and recoveries from a peer_timeout.
  uint64_t reconnections = 0;
  uint64_t refused_handshakes = 0;
  // Batches of datagrams for the peer that the kernel refused.
  uint64_t send_errors = 0;
  uint64_t retransmitted_bytes = 0;
  uint64_t parity_bytes = 0;
  // Lost datagrams from the peer that were reconstructed from parity.
  uint64_t recovered_datagrams = 0;
  uint64_t queued_bytes = 0;
  Duration round_trip{0};
  // Congestion control's limit, in bytes per second.
  double send_rate_limit = 0;
  // The current limit of a datagram's size, or 0 before the first session.
  size_t datagram_bytes = 0;
  // The newest version that both ends of the last session support, or 0 before the first session.
  ClusterVersion negotiated_version = 0;
  // Why this node refused a handshake in the peer's name, if it did in the last few seconds.
  std::string refusal_cause;
};

// All methods are thread-safe, and wake_thread and get_statistics may be called
// from the callbacks. The destructor stops the transport's thread, so neither function of create_transport is
// called after it returns.
class Transport {
 public:
  // Runs on the transport's thread or in poll_socket, and must not block. It may move from the frames.
  using FrameHandler = std::function<void(std::vector<IncomingFrame>& frames)>;

  // Runs before the transport sends, on its thread or in flush_frames, but never together with another call
  // of either function. It must not block. It puts frames for other nodes into the empty `frames`, and
  // returns the time of its next call, unless wake_thread is called first.
  using FrameSource = std::function<Time(std::vector<OutgoingFrame>& frames)>;

  // Binds the socket and starts the thread. Both functions may be called before this returns.
  static absl::StatusOr<std::unique_ptr<Transport>> create_transport(TransportOptions options,
                                                                     FrameHandler handle_frames,
                                                                     FrameSource collect_frames);
  virtual ~Transport() = default;

  // Causes a call of the FrameSource. It makes a system call only if the thread is idle.
  virtual void wake_thread() = 0;
  // If the busy thread is sleeping until its next poll, calls the FrameSource and sends the frames on the
  // calling thread. It never waits for the transport's thread, and does not replace wake_thread.
  virtual void flush_frames() = 0;
  // Under the same condition, reads the socket and calls the FrameHandler on the calling thread. While
  // calls of this and of flush_frames alternate, the transport's thread sleeps until the last
  // `suspension_end`, and wake_thread has no effect.
  virtual void poll_socket(Time suspension_end) = 0;
  // Ends that sleep. It makes a system call only after a poll_socket.
  virtual void resume_polling() = 0;
  // Replaces TransportOptions::nodes, of which `nodes` keeps all ids and names, and the active version. Later
  // frames may be for the new nodes. It resolves their host names, so the callbacks must not call it.
  virtual void update_cluster(std::vector<TransportNode> nodes, ClusterVersion active_version) = 0;
  // Uses `files` for all further handshakes, and ends the sessions of the peers that they do not accept. If
  // they are unusable, nothing changes.
  virtual absl::Status reload_certificates(const TlsFiles& files) = 0;
  // Indexed by NodeId.
  virtual std::vector<PeerStatistics> get_statistics() const = 0;
};

}  // namespace tideline
