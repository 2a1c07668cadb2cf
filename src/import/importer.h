// Loads a file into a running cluster, in transactions of one shard each. See journal/decisions/import.md.
#pragma once

#include <functional>

#include "import/row_batch_writer.h"

namespace tideline {

struct ImportOptions {
  InputFile input;
  std::filesystem::path progress_file;
  bool overwrites = false;
  // If the cluster has forgotten the request ids, continue with new ones. See IdRenewal.
  bool renews_expired_ids = false;
  client::ClientOptions client;
  // Without it, a transaction may span shards.
  std::optional<Topology> topology;
  // Gets a line of text about once a second.
  std::function<void(const std::string&)> report_progress;
};

// Validates the whole input, and then writes it, or resumes the import of `progress_file`. Throws
// std::runtime_error if the input or the progress file is invalid, or as ClusterCheck does.
ImportStatus run_import(const ImportOptions& options);

}  // namespace tideline
