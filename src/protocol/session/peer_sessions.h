// The protocol state of a node as a whole, between the network and the workers. It registers the node's start
// with witnesses to detect a stale disk or two histories of the cluster, delivers each frame at most once,
// and measures round trips and the cluster time.
//
// It does no I/O and reads no clock. One thread at a time may call it.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "model/topology.h"
#include "ports/log.h"
#include "ports/network.h"
#include "protocol/session/clock_guard.h"
#include "protocol/session/node_start.h"

namespace tideline {

// These methods must not call back into PeerSessions.
class SessionHost {
 public:
  virtual ~SessionHost() = default;

  // Sends `frame` in Lane::kControl.
  virtual void send_frame(NodeId receiver, std::string frame) = 0;
  // Starts to replace the node record on disk, atomically and durably, and then calls on_record_saved.
  // At most one save is in progress.
  virtual void save_record(std::string record) = 0;
  // Called once. Nothing may be appended to the log before it.
  virtual void start_workers(const NodeStart& start) = 0;
  // Passes both arguments to Worker::set_links of every worker. It first follows start_workers at once.
  virtual void update_links(std::span<const LinkState> links, const ClusterClock& clock) = 0;
  // Returns the machine's uncorrected wall clock, in microseconds since the Unix epoch.
  virtual uint64_t get_wall_clock() const = 0;
  // Called at most once. The disks at `sites` were restored, and the cluster has continued from them without
  // what this node has seen. From then on, the node exchanges no frames, so that both histories are kept.
  virtual void report_history_conflict(const std::vector<SiteId>& sites) = 0;
  // `witness` has seen this node run, but the disk is from before its first start with this node record
  // version.
  virtual void refuse_start(NodeId witness) = 0;
};

struct SessionConfig {
  const Topology* topology = nullptr;
  NodeId node = 0;
  // The last saved node record. None if the disk is empty or any of its data was discarded as corrupt; then
  // the stored record must be deleted, durably, before that data is.
  std::optional<std::string> record;
  // The sequence of the last batch that the log recovered.
  LogSequence log_sequence = 0;
  // These three are as in NodeStart.
  uint64_t continuity_id = 0;
  bool is_log_rolled_back = false;
  std::vector<SiteId> waived_sites;
  // Must differ between starts.
  uint64_t random_seed = 0;
};

class PeerSessions {
 public:
  // Returns the record of a node of a newly created cluster.
  static std::string create_record(const Topology& topology);
  // Fails if config.record is malformed. The topology and `host` must outlive the result.
  static absl::StatusOr<std::unique_ptr<PeerSessions>> create_sessions(const SessionConfig& config,
                                                                       SessionHost& host, Time now);
  virtual ~PeerSessions() = default;

  // Returns the bytes that precede a packet in a frame. Frames must be sent in the order of these calls.
  // `synced_sequence` is Log::get_synced_sequence, read after the packet was created.
  virtual std::string make_frame_header(NodeId receiver, Lane lane, LogSequence synced_sequence) = 0;
  // Returns the part of `frame` that is a packet for the workers, or an empty view.
  virtual std::string_view receive_frame(NodeId sender, std::string_view frame, Time now) = 0;
  virtual void on_record_saved(Time now) = 0;
  // Runs timers, and returns the time of the next call.
  virtual Time run_timers(Time now) = 0;
  // Before start_workers: the other sites that have not answered as witnesses.
  virtual std::vector<SiteId> get_missing_witness_sites() const = 0;
};

}  // namespace tideline
