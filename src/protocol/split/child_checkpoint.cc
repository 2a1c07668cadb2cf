#include "protocol/split/child_checkpoint.h"

#include "protocol/replication/applier.h"

namespace tideline {

Checkpoint make_child_checkpoint(const LogState& parent) {
  const SplitRecord& split = *parent.get_ownership().find_pending_split();
  const std::string log_state(parent.make_child_state().encode_state());
  const TermHistory terms{{{kChildStart.term, kChildStart.index}}, {split.term_id}, split.membership};
  return {kChildStart.index, encode(CheckpointMetadata{.terms = terms, .log_state = log_state})};
}

}  // namespace tideline
