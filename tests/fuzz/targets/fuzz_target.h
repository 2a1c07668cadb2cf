// A fuzz target passes arbitrary bytes to one parser and to the code that uses its result. It fails by
// crashing, by a sanitizer report or by a failed TIDELINE_CHECK.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace tideline::fuzz {

using Corpus = std::vector<std::string>;

struct FuzzTarget {
  const char* name;
  // Returns true if the parser accepted `input`.
  bool (*run_input)(std::string_view input);
  // Returns inputs that the production code wrote.
  Corpus (*make_corpus)();
};

extern const FuzzTarget kWorkerPacketTarget;
extern const FuzzTarget kSessionFrameTarget;
extern const FuzzTarget kNodeRecordTarget;
extern const FuzzTarget kTransactionTarget;
extern const FuzzTarget kApiRequestTarget;
extern const FuzzTarget kReplicaDiskTarget;
extern const FuzzTarget kEpochRecordsTarget;
extern const FuzzTarget kEpochPayloadsTarget;
extern const FuzzTarget kLogSegmentTarget;
extern const FuzzTarget kTableFileTarget;
extern const FuzzTarget kLegacyTableTarget;
extern const FuzzTarget kLegacyManifestTarget;
extern const FuzzTarget kLegacySegmentTarget;
extern const FuzzTarget kLegacyEpochsTarget;
extern const FuzzTarget kHandshakeDatagramTarget;
extern const FuzzTarget kSessionDatagramTarget;

inline std::vector<FuzzTarget> list_fuzz_targets() {
  return {kWorkerPacketTarget,  kSessionFrameTarget, kNodeRecordTarget,        kTransactionTarget,
          kApiRequestTarget,    kReplicaDiskTarget,  kEpochRecordsTarget,      kEpochPayloadsTarget,
          kLogSegmentTarget,    kTableFileTarget,    kLegacyTableTarget,       kLegacyManifestTarget,
          kLegacySegmentTarget, kLegacyEpochsTarget, kHandshakeDatagramTarget, kSessionDatagramTarget};
}

}  // namespace tideline::fuzz
