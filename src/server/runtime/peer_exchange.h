// Connects a node's workers to its peers. It hosts PeerSessions on top of the transport, whose thread
// collects the packets of all workers in the frames of a FrameScheduler.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/status/status.h>

#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "net/transport.h"
#include "protocol/session/peer_sessions.h"
#include "server/runtime/feed_clock.h"
#include "server/runtime/frame_scheduler.h"
#include "server/runtime/packet_batch.h"
#include "server/server_limits.h"

namespace tideline {

// Called one at a time, from the transport's callbacks. The methods must not call back into it.
class PeerListener {
 public:
  virtual ~PeerListener() = default;

  virtual void start_workers() = 0;
  virtual void receive_topology(std::string_view bytes) = 0;
  virtual void update_links(std::span<const LinkState> links, const ClusterClock& clock) = 0;
  virtual void record_new_session(NodeId peer) = 0;
  virtual void deliver_packets(const std::shared_ptr<PacketBatch>& batch) = 0;
};

// Between `start_exchange` and `stop_exchange`, all methods are thread-safe.
class PeerExchange final : private SessionHost {
 public:
  // The local witness `witness_name` keeps the estimate of the cluster time for the node's next process.
  PeerExchange(PeerListener& listener, const ServerLimits& limits, std::string witness_name);
  ~PeerExchange() override { stop_exchange(); }

  OffsetInterval read_saved_clock_offset() const;
  absl::Status start_exchange(const SessionConfig& session_config, TransportOptions transport_options);
  // Drops all later frames from peers. The listener is not called after it returns.
  void stop_receiving();
  // Sends the queued packets, waits briefly for their acknowledgement, and joins the thread.
  void stop_exchange();

  // `topology` is a successor of the last one. The other arguments are those of Transport::update_cluster.
  void set_topology(std::shared_ptr<const Topology> topology, std::vector<TransportNode> nodes,
                    ClusterVersion active_version);
  // Takes the bodies of `packets`, and clears the vector. `state` may have no receivers. Both wait for
  // flush_packets.
  void send_packets(std::vector<OutgoingFrame>& packets, StatePacket state);
  // See PeerSessions::send_load_report.
  void send_load_report(NodeId receiver, std::string_view bytes);
  // Returns the reports that have arrived since the last call.
  std::vector<std::string> take_load_reports();
  // Has the waiting packets sent: at once if `may_send`, and otherwise with the transport's next frames.
  void flush_packets(bool may_send);
  // See Transport. Both may be called from the listener's start_workers on.
  void poll_socket(Time suspension_end) { get_transport().poll_socket(suspension_end); }
  void resume_polling() { get_transport().resume_polling(); }
  // Returns how far the wall clock was ahead of the cluster time at the last comparison, or behind it if
  // negative.
  Duration get_clock_error() const;
  // True if the estimate of the cluster time had no bound at the last comparison.
  bool is_time_unknown() const;
  // See FeedClock for both.
  FeedClockReading read_feed_clock();
  void set_applied_clock(uint64_t applied_clock);
  // See PeerSessions.
  bool has_peer_with_derived_topology() const;
  // Both are indexed by NodeId.
  std::vector<LinkState> get_links() const;
  absl::Status reload_certificates(const TlsFiles& files) { return transport_->reload_certificates(files); }
  std::vector<PeerStatistics> get_statistics() const { return transport_->get_statistics(); }

 private:
  // Waits for start_exchange to return.
  Transport& get_transport();
  Time collect_frames(std::vector<OutgoingFrame>& frames);
  Time run_sessions(std::vector<OutgoingFrame>& frames);
  void receive_frames(std::vector<IncomingFrame>& frames);
  void wait_for_acknowledgements() const;
  void record_clock(const ClusterClock& clock);

  void send_frame(NodeId receiver, std::string frame) override;
  void start_workers() override { listener_.start_workers(); }
  void update_links(std::span<const LinkState> links, const ClusterClock& clock) override;
  void receive_topology(std::string_view bytes) override { listener_.receive_topology(bytes); }
  void receive_load_report(std::string_view bytes) override;
  uint64_t get_wall_clock() const override { return read_wall_clock().count(); }

  PeerListener& listener_;
  const ServerLimits limits_;
  const std::string witness_name_;

  // Used only by the transport's callbacks, which run one at a time.
  std::optional<FrameScheduler> scheduler_;
  std::vector<OutgoingFrame> packets_;
  std::vector<StatePacket> states_;
  // The senders of the datagrams since the last run_sessions.
  absl::flat_hash_set<NodeId> heard_peers_;

  // Guards the next three members, and changes of transport_.
  std::mutex inputs_mutex_;
  std::vector<OutgoingFrame> pending_packets_;
  std::vector<StatePacket> pending_states_;
  std::shared_ptr<const Topology> pending_topology_;

  // Guards the members up to the next blank line.
  mutable std::mutex sessions_mutex_;
  std::unique_ptr<PeerSessions> sessions_;
  // Frames with headers, in the order in which they must be sent.
  std::vector<OutgoingFrame> ready_frames_;
  std::vector<LinkState> links_;
  std::vector<std::string> load_reports_;
  ClusterClock cluster_clock_;
  FeedClock feed_clock_;
  Duration clock_error_{0};
  bool is_time_unknown_ = false;
  OffsetInterval saved_clock_offset_;
  bool is_receiving_ = true;

  std::unique_ptr<Transport> transport_;
};

}  // namespace tideline
