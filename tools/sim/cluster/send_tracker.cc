#include "sim/cluster/send_tracker.h"

#include <algorithm>

#include "sim/cluster/formatting.h"

namespace tideline::sim {

SendHandle SendTracker::start_send(NodeId gateway, const Transaction& transaction,
                                   std::function<void(const Send&)> on_update) {
  const auto& operations = transaction.operations;
  const bool is_write = std::any_of(operations.begin(), operations.end(), std::mem_fn(&Operation::is_write));
  const auto find_id_partition = [&](bool is_global) -> std::string {
    if (!is_write) return {};
    return std::string(is_global || transaction.id_partition.empty() ? operations.front().partition
                                                                     : transaction.id_partition);
  };
  auto send = std::make_shared<Send>(
      Send{.id = next_id_++,
           .gateway = gateway,
           .origin = find_first_shard(monitor_.get_topology(), transaction),
           .id_partition = find_id_partition(transaction.id_scope == IdScope::kGlobal),
           .other_scope_partition = find_id_partition(transaction.id_scope != IdScope::kGlobal),
           .request_id = std::string(is_write ? transaction.request_id : ""),
           .discards_rejection = transaction.discards_rejection,
           .submission_time = environment_.get_time(),
           .on_update = std::move(on_update)});
  if (is_write) send->id_shard = monitor_.find_serving_shard(send->id_partition);
  if (transaction.read_options.mode == ReadMode::kFresh) {
    const std::vector<size_t> counts = monitor_.count_durable_epochs();
    for (ShardId shard = 0; shard < counts.size(); ++shard) {
      if (monitor_.is_created(shard)) send->durable_epoch_counts[shard] = counts[shard];
    }
  }
  staleness_monitor_.start_send(send->id, transaction, environment_.get_time());
  if (environment_.is_tracing) {
    environment_.print_trace("node {} send {}: {}", gateway, send->id,
                             format_transaction(transaction, monitor_.get_topology()));
  }
  return pending_sends_[send->id] = send;
}

void SendTracker::record_answer(NodeId gateway, ClientTag tag, const Answer& answer) {
  if (environment_.is_tracing)
    environment_.print_trace("node {} answer {}: {}", gateway, tag.request, format_answer(answer));
  environment_.add_to_fingerprint(encode(tag.request, answer));
  if (abandoned_ids_.contains(tag.request)) return;
  const auto entry = pending_sends_.find(tag.request);
  require_condition(entry != pending_sends_.end() && entry->second->gateway == gateway,
                    "node {} answered send {}, which is not pending there", gateway, tag.request);
  const std::shared_ptr<Send> send = entry->second;
  const bool is_decided =
      answer.verdict.outcome == Outcome::kCommitted || answer.verdict.outcome == Outcome::kRejected;
  require_condition(answer.is_final || (is_decided && !send->provisional),
                    "send {} got a second provisional answer, or one that is neither committed nor rejected",
                    send->id);

  const Outcome outcome = answer.verdict.outcome;
  const bool needs_token = answer.is_final && outcome != Outcome::kAborted && outcome != Outcome::kUnknown;
  require_condition((answer.clock != 0) == needs_token, "send {} has the token {}", send->id, answer.clock);
  if (needs_token && !send->durable_epoch_counts.empty()) {
    const std::vector<size_t> counts = monitor_.count_durable_epochs();
    for (const auto& [shard, earlier_count] : send->durable_epoch_counts) {
      require_condition(earlier_count < counts[shard],
                        "fresh send {} was answered before the leader of shard {} had proved its leadership",
                        send->id, shard);
    }
  }

  ReceivedAnswer received{answer, environment_.get_time() - send->submission_time,
                          std::make_shared<std::string>(answer.verdict.results)};
  received.answer.verdict.results = *received.results;
  (answer.is_final ? send->final : send->provisional) = std::move(received);
  if (answer.is_final) {
    pending_sends_.erase(entry);
    staleness_monitor_.finish_send(send->id, answer, environment_.get_time());
    const bool is_discarded = send->discards_rejection && answer.verdict.outcome == Outcome::kRejected;
    if (is_decided && !is_discarded && !send->request_id.empty() &&
        !(answer.is_duplicate && monitor_.is_request_durable(send->other_scope_partition, send->request_id)))
      monitor_.check_confirmed_request(send->id_partition, send->request_id,
                                       answer.is_duplicate ? ShardId(0) : send->id_shard);
  }
  if (send->on_update) send->on_update(*send);
}

void SendTracker::disconnect_send(uint64_t id) {
  const std::shared_ptr<Send> send = pending_sends_.extract(id).mapped();
  environment_.print_trace("node {} answer {}: disconnected", send->gateway, id);
  send->is_disconnected = true;
  if (send->on_update) send->on_update(*send);
}

void SendTracker::abandon_sends(NodeId gateway) {
  for (const auto& [id, send] : pending_sends_) {
    if (send->gateway == gateway) abandoned_ids_.insert(id);
  }
  disconnect_sends(gateway);
}

void SendTracker::disconnect_sends(NodeId gateway) {
  std::vector<uint64_t> ids;
  for (const auto& [id, send] : pending_sends_) {
    if (send->gateway == gateway) ids.push_back(id);
  }
  for (const uint64_t id : ids) disconnect_send(id);
}

}  // namespace tideline::sim
