// An incarnation is a series of processes of one node, each of which has found the log exactly as the
// previous one left it. So an incarnation never forgets a vote or an epoch, and votes belong to incarnations.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/codec.h"
#include "model/ids.h"

namespace tideline {

// Random.
using Incarnation = uint64_t;
// No process has it. The first membership of a shard names it, and so does the log of a new or upgraded node.
constexpr Incarnation kInitialIncarnation = 0;

// A hash of /etc/machine-id.
using MachineId = uint64_t;
// Matches no machine.
constexpr MachineId kUnknownMachine = 0;

// What a disk is known to have lost. A restore across a reboot leaves no evidence, and is kNone.
enum class DataLoss : uint8_t {
  kNone,
  // The local witness has seen syncs that the log lacks.
  kRolledBack,
  // The log was rebuilt empty, or its end is damaged.
  kLogLost,
  kLast = kLogLost,
};

// An operator's statement, for one start, that the node's disk has all that its earlier incarnations wrote.
struct SiteWaiver {
  // The statement applies to the shards that cannot reach their voter at one of these sites.
  std::vector<SiteId> sites;
  // The other machines that have used the disk have been rebooted or destroyed.
  bool are_other_machines_retired = false;

  TIDELINE_FIELDS(sites, are_other_machines_retired)
};

// What a starting process has found on its machine and its disk.
struct StartEvidence {
  struct Witness {
    Incarnation incarnation = kInitialIncarnation;
    // The LogSequence of its last sync, and whether the log has the segment of that sync.
    uint64_t log_sequence = 0;
    bool is_segment_in_log = false;
    // Its process still exists, and uses another copy of the data directory.
    bool is_locked = false;
  };

  std::optional<Witness> witness;
  uint64_t log_sequence = 0;
  // The log may lack votes or epochs, and does not show which.
  bool is_log_damaged = false;
  MachineId machine_id = kUnknownMachine;

  DataLoss get_data_loss() const {
    if (is_log_damaged) return DataLoss::kLogLost;
    // A log without any batch may be that of a new cluster, beside the witness of an earlier one.
    const bool is_rolled_back = witness && log_sequence > 0 && witness->log_sequence > log_sequence;
    return is_rolled_back ? DataLoss::kRolledBack : DataLoss::kNone;
  }
};

// The incarnations whose writes a log has, oldest first.
struct IncarnationList {
  struct Entry {
    Incarnation incarnation = kInitialIncarnation;
    MachineId machine_id = kUnknownMachine;

    TIDELINE_FIELDS(incarnation, machine_id)
  };

  // Every segment header has the list.
  static constexpr size_t kMaxEntryCount = 1024;

  // Returns the list of a log that `init` or an upgrade writes. That of a rebuilt log is empty.
  static IncarnationList make_initial_list() { return {{Entry()}}; }

  // Continues the last incarnation if `evidence` proves that it has forgotten nothing, and otherwise appends
  // `new_incarnation`.
  void record_start(const StartEvidence& evidence, Incarnation new_incarnation) {
    if (evidence.is_log_damaged) entries.clear();
    if (can_continue(evidence)) return;
    for (Entry& entry : entries) {
      // That process may resume, like one on another machine.
      if (evidence.witness && evidence.witness->is_locked &&
          evidence.witness->incarnation == entry.incarnation)
        entry.machine_id = kUnknownMachine;
    }
    if (entries.size() >= kMaxEntryCount) entries.erase(entries.begin());
    entries.push_back({new_incarnation, evidence.machine_id});
  }

  // Requires a call of record_start.
  Incarnation get_current() const { return entries.back().incarnation; }

  bool contains_incarnation(Incarnation incarnation) const {
    return std::ranges::count(entries, incarnation, &Entry::incarnation) > 0;
  }

  // Returns the earlier incarnations that a waiver lets the current one vote for. One of another machine may
  // run again, so it is included only if `are_other_machines_retired`.
  std::vector<Incarnation> list_waivable(bool are_other_machines_retired) const {
    const MachineId machine_id = entries.back().machine_id;
    std::vector<Incarnation> incarnations;
    for (const Entry& entry : std::span(entries).first(entries.size() - 1)) {
      const bool is_same_machine = machine_id != kUnknownMachine && entry.machine_id == machine_id;
      if (is_same_machine || are_other_machines_retired || entry.incarnation == kInitialIncarnation)
        incarnations.push_back(entry.incarnation);
    }
    return incarnations;
  }

  std::vector<Entry> entries;

  TIDELINE_FIELDS(entries)

 private:
  bool can_continue(const StartEvidence& evidence) const {
    const std::optional<StartEvidence::Witness>& witness = evidence.witness;
    return witness && !witness->is_locked && !entries.empty() && witness->incarnation == get_current() &&
           witness->is_segment_in_log && witness->log_sequence <= evidence.log_sequence;
  }
};

}  // namespace tideline
