// A store that executes one transaction at a time on the serial model, optionally with a defect.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "base/random.h"
#include "checker/serial_model.h"

namespace tideline::checker {

enum class Defect : uint8_t {
  kNone,
  kIgnoreRequestId,
  kAbortAfterCommit,
  kLoseCommit,
  kPartialCommit,
  kStaleRead,
  kIgnoreBounds,
  kSpuriousRejection,
  kLoseDelete,
  kOldStamp,
};

class ModelStore {
 public:
  ModelStore(uint64_t seed, Defect defect) : random_(seed), defect_(defect) {}

  // Returns the final answer. Its bytes, and those of `transaction`, must live as long as this store.
  Answer execute_transaction(const Transaction& transaction);

 private:
  using States = std::map<std::string_view, PartitionState>;
  struct StoredRequest {
    std::string payload;
    Verdict verdict;
    IdScope scope = IdScope::kGlobal;
  };

  bool is_triggered(Defect defect) { return defect == defect_ && random_.draw_chance(5); }
  Verdict execute_operations(const std::vector<Operation>& operations, States& states);
  void commit_states(const std::vector<Operation>& operations, States& states, Verdict& verdict);

  Random random_;
  Defect defect_;
  States states_;
  States previous_states_;
  std::map<std::pair<std::string_view, std::string_view>, StoredRequest> requests_;
  std::deque<std::string> bytes_;
  uint64_t clock_ = 1'000'000;
};

}  // namespace tideline::checker
