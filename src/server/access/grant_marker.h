// Remembers that a node has enforced grants, so that a cluster file without any does not allow every
// certificate again, neither at a reload nor at a restart.
#pragma once

#include <filesystem>
#include <string_view>

namespace tideline {

class GrantMarker {
 public:
  // An empty file in the node's data directory.
  static constexpr std::string_view kFileName = "grants_required";
  // An archiver only reads its node's directory.
  enum class Mode { kReadOnly, kReadWrite };

  GrantMarker() = default;
  GrantMarker(std::filesystem::path data_directory, Mode mode)
      : data_directory_(std::move(data_directory)), mode_(mode) {}

  bool is_set() const { return is_set_ || has_file(); }
  // If it cannot create the file, it logs the cause: a full disk must not prevent a revocation.
  void set_marker();

 private:
  bool has_file() const;

  // Empty if the cluster file does not list the node.
  std::filesystem::path data_directory_;
  Mode mode_ = Mode::kReadOnly;
  bool is_set_ = false;
};

}  // namespace tideline
