// The interface between one replica and the store of its confirmed rows.
#pragma once

#include <absl/strings/cord.h>

#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "model/horizons.h"
#include "model/ids.h"
#include "model/partition_set.h"
#include "model/value.h"
#include "ports/encoded_rows.h"
#include "ports/row_access.h"
#include "ports/versioned_reader.h"

namespace tideline {

// The state of the replica at one epoch index, apart from its rows.
struct Checkpoint {
  // 0 if the store has no checkpoint.
  EpochIndex index = 0;
  // Opaque to the store.
  std::string metadata;
  // Continues `metadata` in the argument of start_checkpoint, with bytes that the store need not copy. In a
  // Checkpoint that the store returns, `metadata` is complete.
  absl::Cord metadata_suffix;
};

struct ReadCompleted {
  ReadId id = 0;
  // start_read: an encoded Value. start_scan: concatenated encoded Entries, in scan order.
  std::string bytes;
};
// The answer to serve_snapshot_request.
struct SnapshotChunkRead {
  NodeId follower = 0;
  std::string chunk;
};
// A chunk was stored or ignored, and get_snapshot_request names the next one.
struct SnapshotChunkStored {
  // The snapshot does not fit on the disk, so the chunk was dropped.
  bool lacks_space = false;
};
// The snapshot has atomically and durably replaced the rows and the checkpoint.
struct SnapshotInstalled {
  Checkpoint checkpoint;
};
struct DigestComputed {
  EpochIndex index = 0;
  uint64_t digest = 0;
};
using StoreEvent =
    std::variant<ReadCompleted, SnapshotChunkRead, SnapshotChunkStored, SnapshotInstalled, DigestComputed>;

// One worker thread calls these methods, and none blocks. The implementation wakes the worker when it has an
// event. After a crash, the store holds exactly the rows that were written before its last complete
// checkpoint. If a disk operation fails, the node stops.
class ShardStore {
 public:
  virtual ~ShardStore() = default;

  // Only a serving store (the leader's) gets the five calls below.
  virtual void set_serving(bool is_serving) = 0;
  // A hint that `key` is about to be read.
  virtual void prefetch_row(const RowKey& key) = 0;
  // Returns the value if memory suffices to know it. Its bytes are valid until the next call.
  virtual std::optional<Value> read_cached(const RowKey& key) = 0;
  // The result of a read or a scan reflects every earlier write, and may reflect later ones.
  virtual void start_read(ReadId id, const RowKey& key) = 0;
  virtual void start_scan(ReadId id, const ScanRequest& request) = 0;
  // Drops a read or a scan, and stops it soon if it is running. No later poll_events returns its event. Does
  // nothing if the event has been returned.
  virtual void cancel_read(ReadId id) = 0;

  // True if the store has any row of RowKind::kShadowRequest, which only migrated data can have.
  virtual bool has_shadow_rows() const { return false; }
  // Reads the rows as of a clock, whether or not the store is serving.
  virtual VersionedReader& get_versioned_reader() = 0;

  // Replaces a row without reading it. An absent value deletes it. For a delta, `value` is the row's previous
  // integer, or 0 if it was absent, plus the amount. Only deltas may follow a higher clock of their row, and
  // only that of another delta.
  virtual void write_row(const RowKey& key, const Value& value, const RowVersion& version = {}) = 0;
  // Like write_row for each of the contiguous BufferedRows `rows`, whose keys all belong to `tree`.
  virtual void write_encoded_rows(Tree tree, std::string_view rows) {
    decode_buffered_rows(tree, rows, [this](const auto&... row) { write_row(row...); });
  }
  // Reports the horizons of the epochs so far, which become part of the next checkpoint. The versioned reader
  // and digests omit exactly the data that has expired. The other reads may return it or not.
  virtual void set_horizons(const Horizons& /*horizons*/) {}
  // Returns the last Horizons::purge that is complete: no file of the node has the data that it covers.
  virtual PurgeScope get_purged_scope() const { return {}; }
  // Gives up the rows of all other partitions, from the next checkpoint on. `partitions` is a part of the
  // earlier set, or equal to it. Digests omit those rows. Versioned reads below `clock`, which exceeds the
  // clock of each of their writes, return them or are too old. The other reads may return them or not.
  virtual void set_owned_partitions(const PartitionSet& /*partitions*/, uint64_t /*clock*/) {}
  // True if the node has no store of `child` with a checkpoint, and no fork_store of this store is running.
  virtual bool needs_fork(ShardId /*child*/) const { return false; }
  // Starts to create a replica of `child` that has `checkpoint`, and the rows of `partitions` and the
  // horizons of this store's last started checkpoint. It replaces an empty replica, and keeps any other. It
  // may fail silently, as when this replica is deleted, and needs_fork is then true again.
  virtual void fork_store(ShardId /*child*/, const Checkpoint& /*checkpoint*/,
                          const PartitionSet& /*partitions*/) {}
  // While true, the replica applies no more epochs, and a leader refuses new transactions.
  virtual bool is_backlogged() const = 0;
  // True if the store needs a checkpoint, to free memory, to truncate the log or to serve a snapshot.
  virtual bool is_checkpoint_due() const = 0;
  // Starts to persist all earlier writes and `checkpoint` atomically. Its index may equal the last one.
  virtual void start_checkpoint(Checkpoint checkpoint) = 0;
  // Starts to compute a digest of all rows written so far. Stores with equal rows have equal digests.
  // Until it completes, it holds the memory of the rows that were written after the last start_checkpoint.
  virtual void start_digest(EpochIndex index) = 0;

  // A follower pulls a snapshot with requests and chunks that are opaque to the protocol, and that may be
  // lost, repeated, or answered by another leader. A transfer resumes from what the follower has stored.
  // The follower neither writes nor checkpoints from store_snapshot_chunk until its event.
  virtual std::string get_snapshot_request() = 0;
  // Serves a checkpoint whose index is at least `min_index`, which this replica has applied.
  virtual void serve_snapshot_request(NodeId follower, EpochIndex min_index, std::string_view request) = 0;
  // Ignores a chunk of a snapshot whose index is less than `min_index`. Produces exactly one event.
  virtual void store_snapshot_chunk(EpochIndex min_index, std::string_view chunk) = 0;
  // Frees the space of a snapshot that has not been received completely, if there is one.
  virtual void discard_partial_snapshot() = 0;

  // Appends the pending events to `events`. The worker calls it once per iteration, after its reads, so
  // an implementation can pass them to other threads as one batch.
  virtual void poll_events(std::vector<StoreEvent>& events) = 0;
};

}  // namespace tideline
