// A file in a node's data directory, which records that the node requires grants. It stands in for
// Topology::requires_grants until shard 0 has stored that, which needs kVersion6. Earlier releases ignore it.
#pragma once

#include <absl/status/status.h>

#include <filesystem>

namespace tideline {

bool has_grant_marker(const std::filesystem::path& data_directory);
// Durably creates it. The caller has created or opened the directory.
absl::Status write_grant_marker(const std::filesystem::path& data_directory);

}  // namespace tideline
