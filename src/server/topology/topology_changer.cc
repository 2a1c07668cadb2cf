#include "server/topology/topology_changer.h"

#include <fmt/core.h>

#include "base/check.h"
#include "model/topology_change.h"
#include "storage/io/checksum.h"

namespace tideline {
namespace {

constexpr Duration kAnswerPollInterval = std::chrono::milliseconds(2);
constexpr Duration kRetryDelay = std::chrono::milliseconds(50);
// Also bounds how long the destructor waits.
constexpr Duration kActivationTimeout = std::chrono::seconds(5);

bool has_intact_replica(NodeRuntime& runtime) {
  const auto workers = runtime.collect_worker_statuses();
  return workers.ok() && std::ranges::any_of(*workers, [](const WorkerStatus& worker) {
           return !std::ranges::all_of(worker.replicas, &ReplicaStatus::is_recovering);
         });
}

}  // namespace

TopologyChanger::TopologyChanger(NodeRuntime& runtime) : runtime_(runtime) {
  activation_thread_ = std::jthread([this](const std::stop_token& stop_token) {
    learn_incarnation(stop_token);
    if (runtime_.get_topology().nodes[runtime_.get_options().node].membership == NodeMembership::kJoining)
      activate_node(stop_token);
  });
}

absl::Status TopologyChanger::change_topology(const TopologyUpdate::Change& change, Time deadline) {
  // ThreadSanitizer does not know the call behind std::timed_mutex, so this polls.
  std::unique_lock lock(mutex_, std::defer_lock);
  while (!lock.try_lock()) {
    if (!can_continue(deadline))
      return absl::UnavailableError(
          "shard 0, which stores the topology, has not confirmed the change (it is busy with another)");
    std::this_thread::sleep_for(kAnswerPollInterval);
  }
  TopologyCache& cache = runtime_.get_topology_cache();
  TopologyUpdate update(runtime_.get_config().cluster_id, *cache.get_topology(), change,
                        generate_unique_id());
  Cause cause = Cause::kNone;
  while (can_continue(deadline)) {
    const std::optional<std::string> bytes = execute_transaction(update.make_transaction(), deadline);
    Answer answer;
    if (!bytes || !decode(*bytes, answer)) break;
    if (const std::optional<absl::Status> result = update.handle_answer(answer)) {
      const absl::Status adoption = cache.adopt_topology(update.get_topology());
      return result->ok() ? adoption : *result;
    }
    if (answer.verdict.outcome == Outcome::kCommitted) continue;
    cause = answer.verdict.cause;
    std::this_thread::sleep_for(kRetryDelay);
  }
  return absl::UnavailableError(
      fmt::format("shard 0, which stores the topology, has not confirmed the change{}",
                  cause == Cause::kNone ? "" : fmt::format(" ({})", get_name(cause))));
}

absl::Status TopologyChanger::read_stored_topology(Time deadline) {
  return change_topology([](Topology& /*topology*/) { return absl::OkStatus(); }, deadline);
}

bool TopologyChanger::can_continue(Time deadline) const {
  return runtime_.is_running() && read_monotonic_clock() < deadline;
}

std::optional<std::string> TopologyChanger::execute_transaction(const Transaction& transaction,
                                                                Time deadline) {
  const uint16_t queue_index = runtime_.get_system_queue_index();
  SendBatch batch{.frontend_index = queue_index, .is_internal = true};
  append_encoded(batch.sends, SendHeader{.slot = ++last_slot_, .origin = 0}, encode(transaction));
  runtime_.get_worker(runtime_.get_worker_index(0)).post_sends(std::move(batch));
  std::optional<std::string> final_answer;
  while (!final_answer && can_continue(deadline)) {
    std::this_thread::sleep_for(kAnswerPollInterval);
    std::vector<AnswerBatch> batches;
    runtime_.get_answer_queue(queue_index).pop_all(batches);
    for (const AnswerBatch& batch : batches) {
      Decoder decoder(batch.answers.get_view());
      for (const uint32_t slot : batch.slots) {
        Answer answer;
        TIDELINE_CHECK(decoder.read(answer));
        runtime_.get_queued_result_limit().release_results(answer);
        if (slot == last_slot_ && answer.is_final) final_answer = encode(answer);
      }
    }
  }
  return final_answer;
}

void TopologyChanger::learn_incarnation(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested() && runtime_.get_incarnation() == kUnknownIncarnation) {
    if (runtime_.get_current_topology()->incarnation == kUnknownIncarnation) {
      // Any update stores an incarnation if shard 0 has none.
      read_stored_topology(read_monotonic_clock() + kActivationTimeout).IgnoreError();
    } else if (runtime_.get_peer_exchange().has_peer_with_derived_topology() &&
               (has_intact_replica(runtime_) ||
                read_stored_topology(read_monotonic_clock() + kActivationTimeout).ok())) {
      // Any other peer sends its topology. Two nodes have derived theirs after a migration, or because both
      // were rebuilt without peers, which leaves no intact replica.
      runtime_.accept_incarnation();
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

void TopologyChanger::activate_node(const std::stop_token& stop_token) {
  const auto activate = [this](Topology& topology) {
    return advance_membership(topology, runtime_.get_node_config().name, NodeMembership::kActive);
  };
  while (!stop_token.stop_requested() &&
         !change_topology(activate, read_monotonic_clock() + kActivationTimeout).ok())
    std::this_thread::sleep_for(kRetryDelay);
}

}  // namespace tideline
