#include "controller/simulated_updates.h"

#include "model/residency.h"

namespace tideline::sim {

void SimulatedUpdates::start_update(Request request) {
  TopologyUpdate update("cluster", cluster_.get_spec().get_first_topology(), request.change, ++update_count_);
  const Time deadline = cluster_.get_environment().get_time() + request.timeout;
  updates_.push_back({std::move(request), std::move(update), deadline});
}

void SimulatedUpdates::advance_updates() {
  updates_.remove_if([this](PendingUpdate& pending) { return advance_update(pending); });
}

bool SimulatedUpdates::has_pending_write() const {
  return std::ranges::any_of(updates_, [](const PendingUpdate& pending) {
    return pending.send != nullptr && !pending.send->request_id.empty();
  });
}

bool SimulatedUpdates::advance_update(PendingUpdate& pending) {
  if (pending.send != nullptr && pending.send->is_finished()) {
    const SendHandle send = std::exchange(pending.send, nullptr);
    const std::optional<absl::Status> result =
        pending.update.handle_answer(send->final ? send->final->answer : make_unknown_answer(Cause::kNone));
    stored_version_ = std::max(stored_version_, pending.update.get_topology().version);
    if (pending.is_abandoned) return true;
    adopt_topology(pending.request.gateway, pending.update.get_topology());
    if (result) {
      pending.request.on_result(*result);
      return true;
    }
  }
  if (pending.is_abandoned) return false;
  if (pending.send == nullptr)
    pending.send = cluster_.submit_transaction(pending.request.gateway, pending.update.make_transaction());
  pending.is_abandoned = cluster_.get_environment().get_time() >= pending.deadline ||
                         (pending.request.abandons_write && !pending.send->request_id.empty());
  if (pending.is_abandoned)
    pending.request.on_result(absl::UnavailableError("the caller has stopped waiting"));
  return false;
}

void SimulatedUpdates::adopt_topology(NodeId node, const Topology& topology) {
  if (topology.version > cluster_.get_confirmed_topology().version) {
    const absl::Status residency = check_permitted_sites(topology);
    require_condition(residency.ok(), "topology version {}: {}", topology.version, residency.ToString());
    cluster_.publish_topology(topology);
    require_condition(topology == cluster_.get_confirmed_topology(), "topology version {} follows a gap",
                      topology.version);
  }
  if (SimulatedProcess* process = cluster_.get_node(node).get_process()) process->adopt_topology(topology);
}

}  // namespace tideline::sim
