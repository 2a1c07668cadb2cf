// Chooses the copies of a shard that one read asks: the nearest first, and the next one when it refuses, is
// unreachable or is late. The earlier ones may still answer.
#pragma once

#include <algorithm>
#include <array>

#include "model/topology.h"
#include "protocol/messaging/cluster_view.h"

namespace tideline {

class CopySelector {
 public:
  CopySelector(const ReplicaNodes& copies, const ClusterView& cluster_view, NodeId own_node) {
    for (size_t index = 0; index < copies_.size(); ++index) copies_[index].node = copies[index];
    std::ranges::sort(copies_, {}, [&](const Copy& copy) {
      return std::tuple(copy.node != own_node, !cluster_view.is_connected(copy.node),
                        cluster_view.get_round_trip(copy.node), copy.node);
    });
  }

  // Returns the next copy to ask, or kNoNode if all have been asked.
  NodeId take_next_copy() { return asked_count_ < copies_.size() ? copies_[asked_count_++].node : kNoNode; }
  NodeId get_last_copy() const { return asked_count_ == 0 ? kNoNode : copies_[asked_count_ - 1].node; }
  // `node` will send no further reply.
  void record_refusal(NodeId node) {
    for (Copy& copy : copies_) copy.has_refused |= copy.node == node;
  }
  // Returns the number of copies that were asked and may still answer.
  size_t count_pending_copies() const {
    return std::count_if(copies_.begin(), copies_.begin() + asked_count_,
                         [](const Copy& copy) { return !copy.has_refused; });
  }
  // Starts over, with `node` first.
  void restart_selection(NodeId node) {
    if (auto* first = std::ranges::find(copies_, node, &Copy::node); first != copies_.end())
      std::rotate(copies_.begin(), first, first + 1);
    for (Copy& copy : copies_) copy.has_refused = false;
    asked_count_ = 0;
  }

 private:
  struct Copy {
    NodeId node = 0;
    bool has_refused = false;
  };

  std::array<Copy, kReplicaCount> copies_;
  uint8_t asked_count_ = 0;
};

}  // namespace tideline
