#include "checker/observations.h"

#include <algorithm>

#include "base/check.h"
#include "checker/serial_model.h"

namespace tideline::checker {
namespace {

bool is_overwrite(const Operation& operation) {
  return operation.is_write() && operation.kind != OperationKind::kAdd &&
         operation.kind != OperationKind::kAppend;
}

void record_write(const Operation& write, int step, KeyHistory& key) {
  const StepSet writer = make_step_set(step);
  key.writers |= writer;
  if (is_overwrite(write)) key.overwriters |= writer;
  key.deleters &= ~writer;
  if (write.kind == OperationKind::kDelete) {
    key.deleters |= writer;
    return;
  }
  const TagSet tag = get_written_tags(write);
  TIDELINE_CHECK(std::has_single_bit(tag) && (tag & kAllTags & ~key.committed_tags) != 0);
  key.committed_tags |= tag;
  key.writer_by_tag[std::countr_zero(tag)] = static_cast<uint8_t>(step);
}

// Records the observations of one access.
class AccessObserver {
 public:
  AccessObserver(const Step& step, int step_index, size_t access_index, KeyHistories& keys)
      : step_(step), step_index_(step_index), access_index_(access_index), keys_(keys) {}

  void observe_success() {
    const Step::Access& access = step_.accesses[access_index_];
    const Operation& operation = access.operation;
    switch (operation.kind) {
      case OperationKind::kGet:
        return observe_key(operation.item, decode_rows(access.entries).front().value);
      case OperationKind::kScan:
        return observe_range(operation, decode_rows(access.entries));
      case OperationKind::kCheckRange:
        return observe_range(operation, decode_rows(operation.expected_entries));
      case OperationKind::kCheckEquals:
        return observe_key(operation.item, operation.value);
      case OperationKind::kCheckAbsent:
        return observe_key(operation.item, Value{});
      default:
        if (operation.kind == OperationKind::kCheckExists || operation.must_exist)
          observe_key(operation.item, std::nullopt);
    }
  }

  void observe_failure() {
    const Operation& operation = step_.accesses[access_index_].operation;
    const RejectReason reason = step_.verdict.reject_reason;
    if (operation.kind == OperationKind::kCheckExists || reason == RejectReason::kMissingKey) {
      observe_key(operation.item, Value{});
    } else if (operation.kind == OperationKind::kCheckAbsent || reason == RejectReason::kWrongType) {
      observe_key(operation.item, std::nullopt);
    }
  }

 private:
  static std::vector<Entry> decode_rows(std::string_view encoded_entries) {
    std::vector<Entry> entries;
    TIDELINE_CHECK(decode_entries(encoded_entries, entries));
    return entries;
  }

  void observe_range(const Operation& operation, const std::vector<Entry>& entries) {
    for (const Entry& entry : entries) observe_key(entry.item, entry.value);
    for (const auto& [item, key] : keys_) {
      if (is_covered(operation, entries, item) && std::ranges::count(entries, item, &Entry::item) == 0) {
        observe_key(item, Value{});
      }
    }
  }

  void observe_key(std::string_view item, const std::optional<Value>& value) {
    TagSet own_tags = 0;
    for (size_t index = 0; index < access_index_; ++index) {
      const Operation& earlier = step_.accesses[index].operation;
      if (!earlier.is_write() || earlier.kind == OperationKind::kStampedPut || earlier.item != item) continue;
      // The step's own write determines what it saw, so it learned nothing about other steps.
      if (is_overwrite(earlier) || !value || !step_.is_committed()) return;
      own_tags |= get_written_tags(earlier);
    }
    keys_[item].observations.push_back({step_index_, value, own_tags});
  }

  const Step& step_;
  int step_index_;
  size_t access_index_;
  KeyHistories& keys_;
};

}  // namespace

KeyHistories collect_observations(const PartitionHistory& partition) {
  KeyHistories keys;
  for (int index = 0; index < partition.get_step_count(); ++index) {
    if (!partition.steps[index].is_mutation) continue;
    for (const Step::Access& access : partition.steps[index].accesses) {
      if (access.operation.is_write()) record_write(access.operation, index, keys[access.get_item()]);
    }
  }
  for (int index = 0; index < partition.get_step_count(); ++index) {
    const Step& step = partition.steps[index];
    if (!step.is_committed()) {
      AccessObserver(step, index, step.accesses.size() - 1, keys).observe_failure();
      continue;
    }
    for (size_t access = 0; access < step.accesses.size(); ++access) {
      AccessObserver(step, index, access, keys).observe_success();
    }
  }
  return keys;
}

bool is_covered(const Operation& operation, const std::vector<Entry>& entries, std::string_view item) {
  if (!is_in_range(operation, item)) return false;
  if (operation.limit == 0 || entries.size() < operation.limit) return true;
  return operation.is_reverse ? item >= entries.back().item : item <= entries.back().item;
}

}  // namespace tideline::checker
