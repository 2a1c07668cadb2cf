// The protocol state of a node as a whole, between the network and the workers. It exchanges hellos with all
// other nodes, and passes what they show to its PeerChannels, its LinkMonitor, its FailureDetector and its
// ClockGuard. It also fetches the topology from a node that has a later one.
//
// The hello to a connected peer that shares no shard with this node waits for the workers' next frame, and so
// does the reply to that peer's hello. An idle node thus sends it one datagram per heartbeat.
//
// It does no I/O and reads no clock. One thread at a time may call it.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/session/clock_guard.h"
#include "protocol/session/failure_detector.h"
#include "protocol/session/link_monitor.h"
#include "protocol/session/peer_channel.h"
#include "protocol/timeouts.h"

namespace tideline {

// These methods must not call back into PeerSessions.
class SessionHost {
 public:
  virtual ~SessionHost() = default;

  // Sends `frame` in Lane::kControl.
  virtual void send_frame(NodeId receiver, std::string frame) = 0;
  // Called once, when all other nodes that run have answered or after SessionConfig::max_start_delay. So the
  // workers usually begin with the links and the cluster time.
  virtual void start_workers() = 0;
  // Passes both arguments to Worker::set_links of every worker. It first follows start_workers at once.
  virtual void update_links(std::span<const LinkState> links, const ClusterClock& clock) = 0;
  // `bytes` is a peer's encoded Topology. If it is a successor of this node's, the host saves it, and then
  // passes it to the workers and to set_topology.
  virtual void receive_topology(std::string_view bytes) = 0;
  // `bytes` is the argument of the peer's send_load_report.
  virtual void receive_load_report(std::string_view /*bytes*/) {}
  // Returns the machine's uncorrected wall clock, in microseconds since the Unix epoch.
  virtual uint64_t get_wall_clock() const = 0;
};

struct SessionConfig {
  const Topology* topology = nullptr;
  NodeId node = 0;
  ProcessId process = 0;
  Duration max_start_delay = std::chrono::seconds(1);
  Duration failure_timeout = Timeouts({}).node_failure;
  // As in ClockGuard.
  OffsetInterval saved_clock_offset;
};

class PeerSessions {
 public:
  // `host` must outlive the sessions.
  PeerSessions(const SessionConfig& config, SessionHost& host, Time now);

  // `topology` is a successor of the present one. Unless it came from a peer, it is sent to all peers.
  void set_topology(const Topology& topology);
  // Returns the bytes that precede a packet in a frame. Frames must be sent in the order of these calls.
  std::string make_frame_header(NodeId receiver, Lane lane);
  // Returns the part of `frame` that is a packet for the workers, or an empty view.
  std::string_view receive_frame(NodeId sender, std::string_view frame, Time now);
  // It may be lost.
  void send_load_report(NodeId receiver, std::string_view bytes);
  // A datagram of `sender` has arrived, which need not complete a frame.
  void record_arrival(NodeId sender, Time now);
  // Call it before a data frame for `peer`, which then shares a datagram with any due hello.
  void send_due_hello(NodeId peer, Time now);
  // Returns the time of the next call.
  Time run_timers(Time now);
  // True once a peer has replied whose topology has the version 0.
  bool has_peer_with_derived_topology() const { return has_peer_with_derived_topology_; }

 private:
  struct ReceivedHello {
    ProcessId process = 0;
    Hello hello;
    Time arrival_time;
  };
  struct HelloState {
    bool is_due = false;
    std::optional<ReceivedHello> unanswered;
  };

  bool can_defer_hellos(NodeId peer, Time now) const;
  void answer_hello(NodeId sender, Time now);
  void handle_reply(NodeId sender, ProcessId process, const HelloReply& reply, Time now);
  void start_workers_if_due(Time now);
  void send_hellos(Time now);
  void publish_links(Time now);
  void send_topology(NodeId receiver);

  const SessionConfig config_;
  Topology topology_;
  SessionHost& host_;
  const Time created_at_;
  Time next_hello_;
  Time next_topology_request_;
  // Of the last encoded topology from a peer.
  uint64_t received_topology_hash_ = 0;
  bool has_peer_with_derived_topology_ = false;
  bool is_running_ = false;
  // Indexed by NodeId.
  std::vector<PeerChannel> channels_;
  std::vector<HelloState> hellos_;
  // When the due hellos are sent without a data frame.
  Time hello_deadline_ = Time::max();
  bool needs_round_trips_ = true;
  LinkMonitor link_monitor_;
  FailureDetector failure_detector_;
  ClockGuard clock_guard_;
};

}  // namespace tideline
