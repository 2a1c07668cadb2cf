#include "protocol/execution/version_chain.h"

#include "base/check.h"

namespace tideline {
namespace {

// With fewer deltas, merging their dependencies on every read costs less than caching the result.
constexpr uint32_t kMinSummarizedDeltaCount = 8;

}  // namespace

const KeyVersion* VersionChain::get_first_trailing_delta() const {
  if (delta_count_ == 0) return nullptr;
  return last_exact_write_ == nullptr ? &writes_.front()
                                      : &*std::next(writes_.iterator_to(*last_exact_write_));
}

void VersionChain::merge_trailing_dependencies(const DurabilityTracker& tracker,
                                               DependencyVector& dependencies) {
  if (delta_count_ == 0) return;
  if (delta_count_ >= kMinSummarizedDeltaCount && delta_summary_ == nullptr)
    delta_summary_ = std::make_unique<DeltaSummary>();
  DeltaSummary* summary = delta_summary_.get();
  const RecordId last_record = summary != nullptr ? summary->last_record : 0;
  for (auto write = writes_.rbegin(); write != writes_.rend(); ++write) {
    if (!write->is_delta || write->source->record <= last_record) break;
    (summary != nullptr ? summary->dependencies : dependencies).merge_vector(write->source->dependencies);
  }
  if (summary == nullptr) return;
  summary->last_record = writes_.back().source->record;
  tracker.prune_vector(summary->dependencies);
  dependencies.merge_vector(summary->dependencies);
}

void VersionChain::set_base(const Value& value) {
  base_ = value;
  base_write_ = nullptr;
  has_base_ = true;
  is_base_loaded_ = false;
  if (value.bytes.empty()) {
    base_.bytes = {};
    return;
  }
  base_bytes_ = std::make_unique<std::string>(value.bytes);
  base_.bytes = *base_bytes_;
}

bool VersionChain::unload_base() {
  if (!is_base_loaded_) return false;
  base_ = {};
  base_bytes_.reset();
  has_base_ = is_base_loaded_ = false;
  return true;
}

void VersionChain::append_write(KeyVersion& write) {
  TIDELINE_CHECK(writes_.empty() || writes_.back().source->record <= write.source->record);
  writes_.push_back(write);
  count_write(write);
}

void VersionChain::count_write(const KeyVersion& write) {
  if (write.is_delta) {
    ++delta_count_;
    deltas_.add_amount(write.value.integer);
    return;
  }
  last_exact_write_ = &write;
  delta_count_ = 0;
  deltas_ = {};
  delta_summary_.reset();
}

void VersionChain::recount_writes() {
  last_exact_write_ = nullptr;
  delta_count_ = 0;
  deltas_ = {};
  for (const KeyVersion& write : writes_) count_write(write);
}

bool VersionChain::can_resolve(const KeyVersion& write) const {
  if (!write.is_delta && is_planted(PlantedBug::resolve_out_of_order)) return true;
  if (!write.is_delta) return &writes_.front() == &write;
  if (last_exact_write_ == nullptr) return true;
  if (is_trailing(write)) return false;
  return std::all_of(writes_.begin(), writes_.iterator_to(write),
                     [](const KeyVersion& earlier) { return earlier.is_delta; });
}

const Value& VersionChain::resolve_write(KeyVersion& write) {
  write.unlink();
  if (write.is_delta) {
    TIDELINE_CHECK(has_base_);
    set_base(Value::make_integer(static_cast<int64_t>(Int128{base_.integer} + write.value.integer)));
    if (last_exact_write_ == nullptr) {
      --delta_count_;
      deltas_.remove_amount(write.value.integer);
    }
    return base_;
  }
  base_ = write.value;
  base_write_ = &write;
  has_base_ = true;
  is_base_loaded_ = false;
  if (last_exact_write_ == &write) last_exact_write_ = nullptr;
  if (is_planted(PlantedBug::resolve_out_of_order)) recount_writes();
  return base_;
}

void VersionChain::roll_back_write(KeyVersion& write) {
  write.unlink();
  delta_summary_.reset();
  if (write.is_delta && is_trailing(write)) {
    --delta_count_;
    deltas_.remove_amount(write.value.integer);
  } else if (last_exact_write_ == &write) {
    recount_writes();
  }
}

}  // namespace tideline
