// The files of one node that have been damaged, and so the losses that its storage may report.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <string>
#include <vector>

#include "model/ids.h"

namespace tideline::storage_sim {

class DamageList {
 public:
  void add_path(std::string path) { paths_.push_back(std::move(path)); }
  size_t get_total_count() const { return paths_.size(); }
  // The first `count` damages have been repaired or found harmless, so they excuse nothing from now on.
  void mark_checked(size_t count) { checked_count_ = count; }

  size_t get_unchecked_count() const { return paths_.size() - checked_count_; }
  bool has_damage() const { return get_unchecked_count() > 0; }
  bool has_damage_outside_stores() const { return count_paths("/shard-") < get_unchecked_count(); }
  // Damage in one store must cost no other.
  bool may_affect_shard(ShardId shard) const {
    return has_damage_outside_stores() || count_paths(fmt::format("/shard-{}/", shard)) > 0;
  }
  size_t count_paths(std::string_view substring) const {
    return std::ranges::count_if(std::span(paths_).subspan(checked_count_),
                                 [&](const std::string& path) { return path.find(substring) != path.npos; });
  }

 private:
  std::vector<std::string> paths_;
  size_t checked_count_ = 0;
};

}  // namespace tideline::storage_sim
