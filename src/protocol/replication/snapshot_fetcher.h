// Pulls a snapshot from one other copy, the *source*, with a window of requests that fills a long link.
//
// Each copy has its own files, so a transfer keeps its source, whichever replica leads. Different shards
// choose different sources, so a node that rebuilds many loads both other copies.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "protocol/messages/replication.h"
#include "protocol/replication/replica_state.h"

namespace tideline {

class SnapshotFetcher {
 public:
  explicit SnapshotFetcher(ReplicaState& replica)
      : replica_(replica), context_(replica.context), charge_(context_.memory.bulk_packets, context_.node) {}

  // Starts, continues or resumes the transfer. The leader repeats its offer with every heartbeat.
  void handle_offer(const SnapshotOffer& offer);
  void handle_chunk(NodeId sender, const SnapshotChunk& chunk);
  void on_chunk_stored();
  void on_snapshot_installed();
  // Ends the transfer, and frees the disk space of any partial snapshot.
  void discard_snapshot();
  // Frees the window while no leader offers a snapshot.
  void on_heartbeat();

  // While true, the store must not be written.
  bool is_storing_chunk() const { return is_storing_chunk_; }
  bool is_active() const { return is_storing_chunk_ || context_.clock.now < offer_expiry_; }
  SnapshotProgress get_progress() const { return transfer_ ? transfer_->progress : SnapshotProgress(); }

 private:
  struct Transfer {
    // As in the first offer. All copies keep the log that follows it.
    EpochIdentity min_epoch;
    NodeId source = kNoNode;
    // The arrivals of the first and the last chunk from `source`.
    std::optional<Time> first_chunk_time;
    Time last_chunk_time;
    SnapshotProgress progress;
  };

  void choose_source(Transfer& transfer, const SnapshotOffer& offer);
  bool must_change_source(const Transfer& transfer, const SnapshotOffer& offer) const;
  // Forgets the chunks that are requested or queued.
  void reset_window();
  // Must not be called while a chunk is being stored, because that changes the store's request.
  void request_chunks(const Transfer& transfer);
  void store_chunk(std::string_view chunk);
  void extend_deadline(const Transfer& transfer);
  void end_transfer();

  ReplicaState& replica_;
  const ReplicationContext& context_;
  std::optional<Transfer> transfer_;
  Time offer_expiry_ = Time::min();
  // One may be left from before the node's start.
  bool may_have_partial_snapshot_ = true;

  // The sequence of the next chunk to arrive, and the times of the requests from that one on.
  uint64_t next_sequence_ = context_.start.process >> 1;
  std::deque<Time> request_times_;
  std::deque<std::string> queued_chunks_;
  bool is_storing_chunk_ = false;
  size_t window_chunk_count_ = 1;
  // The last chunk has waited long for the link or the source.
  bool is_link_full_ = false;
  // For the window beyond its first chunk.
  MemoryCharge charge_;
  Time deadline_ = Time::min();
  int timeout_count_ = 0;
};

}  // namespace tideline
