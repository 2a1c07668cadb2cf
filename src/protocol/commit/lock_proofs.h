// The evidence that a cross-shard read had all its locks when its decider executed it.
//
// A participant may release the locks of a read without a decision, so a vote does not prove that. A
// LockProof does, once its position is durable: its leader had the locks after the decider had finished with
// the attempt, and no other leader had taken over. journal/bugs/157-read-locks-of-failed-decider.md has the
// alternatives.
#pragma once

#include "protocol/messages/commit.h"

namespace tideline {

// A proof and the verdict take different paths, so they arrive in either order.
class LockProofs {
 public:
  void add_proof(const LockProof& proof) {
    const auto is_same = [&](const LockProof& other) {
      return other.attempt == proof.attempt && other.position.shard == proof.position.shard;
    };
    if (std::ranges::none_of(proofs_, is_same)) proofs_.push_back(proof);
  }
  void set_requirement(const ProofRequirement& requirement) { requirement_ = requirement; }

  bool is_complete() const {
    return std::ranges::count(proofs_, requirement_.attempt, &LockProof::attempt) >= requirement_.proof_count;
  }
  // Adds the positions of the required proofs that have arrived.
  void add_positions(DependencyVector& dependencies) const {
    for (const LockProof& proof : proofs_) {
      if (proof.attempt == requirement_.attempt) dependencies.add_position(proof.position);
    }
  }

 private:
  ProofRequirement requirement_;
  absl::InlinedVector<LockProof, 2> proofs_;
};

}  // namespace tideline
