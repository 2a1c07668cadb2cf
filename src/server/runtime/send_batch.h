// The client sends that a front-end thread hands to one worker.
#pragma once

#include <string>
#include <vector>

#include "admission/fair_queue.h"
#include "base/codec.h"
#include "model/ids.h"

namespace tideline {

// Precedes each length-prefixed Transaction in a SendBatch.
struct SendHeader {
  // Identifies the send to its front-end thread.
  uint32_t slot = 0;
  ShardId origin = 0;
  ClientId client = 0;
  bool needs_provisional = false;
  bool is_provisional_declined = false;

  TIDELINE_FIELDS(slot, origin, client, needs_provisional, is_provisional_declined)
};

struct SendBatch {
  uint16_t frontend_index = 0;
  ByteBuffer sends;
  // The slots of read-only sends that nobody waits for. The worker cancels them after it has taken `sends`,
  // and before a later batch can reuse a slot.
  std::vector<uint32_t> cancelled_slots;
  // See ClientTag::is_internal.
  bool is_internal = false;
};

}  // namespace tideline
