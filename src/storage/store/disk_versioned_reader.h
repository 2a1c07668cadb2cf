// The VersionedReader of a DiskShardStore. It retains no versions yet, so every clock is too old.
#pragma once

#include <algorithm>
#include <iterator>

#include "ports/versioned_reader.h"

namespace tideline {

class DiskVersionedReader final : public VersionedReader {
 public:
  void set_checkpoint_clock(uint64_t /*clock*/) override {}
  uint64_t get_oldest_clock() const override { return kNoReadableClock; }
  std::optional<Value> read_cached(const RowKey& /*key*/, uint64_t /*clock*/) override {
    return std::nullopt;
  }
  void start_read(ReadId id, const RowKey& /*key*/, uint64_t /*clock*/) override { refuse_read(id); }
  void start_scan(ReadId id, const ScanRequest& /*request*/, uint64_t /*clock*/) override { refuse_read(id); }
  bool create_pin(PinId /*id*/, uint64_t /*min_clock*/) override { return false; }
  bool seal_pin(PinId /*id*/, uint64_t /*clock*/) override { return false; }
  void release_pin(PinId /*id*/) override {}
  void start_page(ReadId id, PinId /*pin*/, const PageRequest& /*request*/) override { refuse_read(id); }
  void cancel_read(ReadId id) override {
    std::erase_if(results_, [id](const VersionedResult& result) { return result.id == id; });
  }
  void poll_results(std::vector<VersionedResult>& results) override {
    std::ranges::move(results_, std::back_inserter(results));
    results_.clear();
  }

 private:
  void refuse_read(ReadId id) { results_.push_back({.id = id, .is_too_old = true}); }

  std::vector<VersionedResult> results_;
};

}  // namespace tideline
