// The rare events that a range of seeds must reach. A simulation that stops reaching one has stopped testing
// it.
#pragma once

#include <cstdint>

// clang-format off
#define TIDELINE_STORAGE_PROBES(X)                                                                 \
  X(process_kills, "Processes killed with the page cache intact")                                  \
  X(power_losses, "Power losses")                                                                  \
  X(clean_stops, "Storages closed in order")                                                       \
  X(crashes_in_recovery, "Crashes inside open_storage")                                            \
  X(torn_files, "Files that kept only some of their unsynced sectors")                             \
  X(dropped_directory_changes, "Unsynced creations, renames and removals that were lost")          \
  X(failed_syncs, "Syncs that failed")                                                             \
  X(failed_operations, "Other file operations that failed with EIO")                               \
  X(full_disk_errors, "Operations that failed with ENOSPC")                                        \
  X(damaged_files, "Files with a flipped bit, truncated or removed")                               \
  X(corruption_reports, "Running nodes that reported corruption")                                  \
  X(damaged_replicas, "Replicas that reported a loss at their start")                              \
  X(declared_losses, "Refused directories that declare_loss accepted")                             \
  X(lost_batches, "Recoveries that dropped a submitted batch")                                     \
  X(kept_unsynced_batches, "Recoveries that kept a batch that was not reported as synced")         \
  X(replaced_epochs, "Appends that replaced epochs")                                               \
  X(recycled_files, "Files that were overwritten from their start")                                \
  X(relocations, "Unapplied epochs that outlived the log segment that they were written to")       \
  X(log_reads, "Log reads that returned epochs")                                                   \
  X(truncated_log_reads, "Log reads of epochs that the log no longer had")                         \
  X(checkpoints, "Completed checkpoints")                                                          \
  X(compactions, "Completed compactions")                                                          \
  X(purged_tables, "Tables that purges rewrote or removed") \
  X(expiries, "Applied horizons under which some data had expired")                                \
  X(expired_tables, "Tables that were removed unread, because all their rows had expired")         \
  X(concurrent_merges, "Merges that started while their family had a larger one")                  \
  X(backlogs, "Iterations in which a backlogged store delayed an epoch")                           \
  X(snapshots, "Installed snapshots")                                                              \
  X(identical_tables, "Tables equal to another of their store when a snapshot was installed")      \
  X(cached_reads, "Reads answered from memory")                                                    \
  X(background_reads, "Reads answered by another thread")                                          \
  X(cancelled_reads, "Pending reads and scans that were cancelled")                                \
  X(scans, "Scans")                                                                                \
  X(limited_scans, "Scans that stopped at max_entries or max_bytes")                               \
  X(cached_clock_reads, "Reads at a clock answered from memory")                                   \
  X(background_clock_reads, "Reads at a clock answered by another thread")                         \
  X(unlogged_values, "Reads of a total of deltas that the log does not have")                      \
  X(clock_scans, "Scans at a clock")                                                               \
  X(too_old_reads, "Reads and scans at a clock that was no longer retained")                       \
  X(continued_pages, "Pages with entries that started at a cursor")                                \
  X(pages_after_snapshot, "Pages of a pin that preceded an installed snapshot")                    \
  X(equal_digests, "Digests compared with another of the same rows")                               \
  X(largest_values, "Values of kMaxValueBytes that were read back")                                \
  X(largest_keys, "Rows with kMaxPartitionBytes and kMaxItemBytes that were read back")
// clang-format on

namespace tideline::storage_sim {

struct Coverage {
#define TIDELINE_DECLARE_PROBE(name, description) uint64_t name = 0;
  TIDELINE_STORAGE_PROBES(TIDELINE_DECLARE_PROBE)
#undef TIDELINE_DECLARE_PROBE
};

}  // namespace tideline::storage_sim
