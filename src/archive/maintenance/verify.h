// Checks an archive without restoring it.
#pragma once

#include "archive/format/catalog.h"

namespace tideline::archive {

struct VerifyResult {
  size_t object_count = 0;
  // The pairs of consecutive bases that a replay has compared.
  size_t compared_base_count = 0;
  // Sorted. Empty if the archive is intact.
  std::vector<std::string> problems;
};

// Reads every object that a restore can need, decodes all epochs, and checks that none is missing. With a
// `scratch_directory`, it also replays each base to the next one there, and compares their rows.
VerifyResult verify_archive(const Archive& archive, const Catalog& catalog,
                            const std::optional<std::filesystem::path>& scratch_directory);

}  // namespace tideline::archive
