// The state of an import. It fixes the batches and their request ids before the first write, so a resumed
// import applies no batch twice, and overwrites no later write.
#pragma once

#include <map>
#include <set>

#include "import/input_file.h"
#include "model/topology.h"

namespace tideline {

// The rows whose key has another value than the file's.
struct Conflicts {
  uint64_t row_count = 0;
  // Those of them that the import may have written before the other value.
  uint64_t uncertain_row_count = 0;
  // The line numbers and keys of the first rows.
  std::multimap<uint64_t, std::string> first_keys;

  void add_conflicts(const Conflicts& other);
};

// The first batches of an import, all confirmed. A resumed import may skip them.
struct ConfirmedPrefix {
  uint32_t batch_count = 0;
  // The partition that stores the request id of the last of them.
  std::string id_partition;
  // Their highest token.
  std::string token;
  Conflicts conflicts;
  // A later run has started again from the first batch, perhaps in another cluster. The request id of the
  // last batch then proves nothing about the others.
  bool is_resent = false;
};

// The state when the import last replaced its request ids, because the cluster had forgotten them.
struct IdRenewal {
  // These batches must never be sent again, because they have no id that the cluster knows.
  uint32_t confirmed_batch_count = 0;
  // The others below this count may have been applied, so they must overwrite nothing.
  uint32_t sent_batch_count = 0;
  // ImportProgress::later_confirmed_batches at that time. They must never be sent again either.
  std::set<uint32_t> later_confirmed_batches;

  bool has_confirmed_batches() const { return confirmed_batch_count > 0 || !later_confirmed_batches.empty(); }
};

struct ImportProgress {
  // A UUIDv7, from which the request ids derive.
  std::string import_id;
  InputSummary input;
  bool overwrites = false;
  // Groups the rows into batches. It has only routes, splits and a shard count, which may be outdated.
  Topology routing;
  ConfirmedPrefix confirmed;
  // No batch with this or a higher index can have been applied.
  uint32_t sent_batch_count = 0;
  std::optional<IdRenewal> renewal;
  // The batches after `confirmed` that any run has confirmed, as while one shard has no leader.
  std::set<uint32_t> later_confirmed_batches;
};

// Both throw std::runtime_error with the path and the cause.
ImportProgress read_progress_file(const std::filesystem::path& path);
void write_progress_file(const std::filesystem::path& path, const ImportProgress& progress);

}  // namespace tideline
