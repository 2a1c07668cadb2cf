#include "protocol/replication/snapshot_fetcher.h"

#include <algorithm>

#include "base/check.h"
#include "ports/chunk_demand.h"

namespace tideline {
namespace {

constexpr Duration kOfferLifetime = std::chrono::seconds(2);
constexpr Duration kChunkTimeout = std::chrono::seconds(1);
constexpr int kMaxBackoffExponent = 4;
// The window grows while a chunk takes at most this much longer than a round trip.
constexpr Duration kTargetQueueDelay = std::chrono::milliseconds(150);
// A transfer waits for a silent source as long as it has received from it, up to this long.
constexpr Duration kMaxSourceWait = std::chrono::minutes(5);

// Returns the memory for the windows of all transfers to a node. The rest of the pool is for what it sends.
size_t get_window_bytes(const NodeMemory& memory) {
  const bool is_pool_shared = &memory.bulk_packets == &memory.epoch_packets;
  return memory.bulk_packets.get_limit_bytes() / 4 * (is_pool_shared ? 2 : 3);
}

ChunkDemand decode_demand(std::string_view request) {
  ChunkDemand demand;
  TIDELINE_CHECK(decode(request, demand));
  return demand;
}

}  // namespace

void SnapshotFetcher::handle_offer(const SnapshotOffer& offer) {
  if (!is_active()) replica_.report_event("started to receive a snapshot");
  offer_expiry_ = context_.clock.now + kOfferLifetime;
  if (!transfer_) transfer_ = Transfer{};
  Transfer& transfer = *transfer_;
  // The store ignores a snapshot that it has passed.
  if (transfer.min_epoch.index <= replica_.applier.get_applied_index()) transfer.min_epoch = offer.min_epoch;
  if (is_storing_chunk_ || context_.clock.now < deadline_) return;
  if (must_change_source(transfer, offer)) choose_source(transfer, offer);
  if (transfer.source == kNoNode) return;
  // A late chunk still counts, since the repeated request has its sequence.
  request_times_.clear();
  window_chunk_count_ = 1;
  request_chunks(transfer);
  ++timeout_count_;
}

bool SnapshotFetcher::must_change_source(const Transfer& transfer, const SnapshotOffer& offer) const {
  if (!context_.topology.has_node(transfer.source)) return true;
  if (transfer.first_chunk_time &&
      context_.clock.now <
          transfer.last_chunk_time +
              std::min(transfer.last_chunk_time - *transfer.first_chunk_time, kMaxSourceWait))
    return false;
  return timeout_count_ >= 2 || !context_.cluster_view.is_connected(transfer.source) ||
         std::ranges::count(offer.sources, transfer.source) == 0;
}

void SnapshotFetcher::choose_source(Transfer& transfer, const SnapshotOffer& offer) {
  const Topology& topology = context_.topology;
  std::vector<NodeId> sources = offer.sources;
  std::erase_if(sources, [&](NodeId node) {
    return node == context_.node || !topology.has_node(node) || !context_.cluster_view.is_connected(node);
  });
  if (sources.size() > 1) std::erase(sources, transfer.source);
  if (sources.empty() || sources.front() == transfer.source) return;
  const auto get_round_trip = [&](NodeId node) { return context_.cluster_view.get_normal_round_trip(node); };
  std::ranges::sort(sources, {}, get_round_trip);
  sources.resize(std::min<size_t>(sources.size(), 2));
  // If memory limits the windows, a second source adds no throughput, and a farther one lowers it.
  if (get_window_bytes(context_.memory) < SnapshotRequest::kMaxPendingCount * SnapshotChunk::kChargedBytes &&
      get_round_trip(sources.back()) > get_round_trip(sources.front()) * 5 / 4)
    sources.pop_back();
  // The choice is the same after a restart and for a second snapshot, which both reuse files.
  std::ranges::sort(sources);
  const auto local_source = std::ranges::find(sources, topology.nodes[context_.node].site,
                                              [&](NodeId node) { return topology.nodes[node].site; });
  const size_t index = hash_bytes(encode(replica_.shard)) % sources.size();
  transfer = {.min_epoch = offer.min_epoch,
              .source = local_source != sources.end() ? *local_source : sources[index],
              .progress = {.min_index = offer.min_epoch.index}};
  reset_window();
}

void SnapshotFetcher::reset_window() {
  next_sequence_ += SnapshotRequest::kMaxPendingCount;
  request_times_.clear();
  queued_chunks_.clear();
  window_chunk_count_ = 1;
  charge_.set_bytes(0);
}

void SnapshotFetcher::extend_deadline(const Transfer& transfer) {
  deadline_ =
      context_.clock.now + (kChunkTimeout + 2 * context_.cluster_view.get_round_trip(transfer.source)) *
                               (1 << std::min(timeout_count_, kMaxBackoffExponent));
}

void SnapshotFetcher::request_chunks(const Transfer& transfer) {
  extend_deadline(transfer);
  const std::string next_request = replica_.store.get_snapshot_request();
  ChunkDemand demand = decode_demand(next_request);
  for (size_t count = queued_chunks_.size() + request_times_.size(); count < window_chunk_count_; ++count) {
    demand.skipped_chunk_count = static_cast<uint32_t>(count);
    const std::string request = encode(demand);
    context_.outbox.send_message(transfer.source, replica_.shard,
                                 SnapshotRequest{.sequence = next_sequence_ + request_times_.size(),
                                                 .is_first = request_times_.empty(),
                                                 .min_epoch = transfer.min_epoch,
                                                 .request = request});
    request_times_.push_back(context_.clock.now);
  }
  const size_t pending_count = queued_chunks_.size() + request_times_.size();
  charge_.set_bytes((pending_count - 1) * SnapshotChunk::kChargedBytes);
}

void SnapshotFetcher::handle_chunk(NodeId sender, const SnapshotChunk& chunk) {
  if (!transfer_ || sender != transfer_->source || !is_active() || request_times_.empty() ||
      chunk.sequence != next_sequence_)
    return;
  const Time now = context_.clock.now;
  is_link_full_ =
      now > request_times_.front() + context_.cluster_view.get_round_trip(sender) + kTargetQueueDelay;
  request_times_.pop_front();
  ++next_sequence_;
  timeout_count_ = std::max(timeout_count_ - 1, 0);
  transfer_->first_chunk_time = transfer_->first_chunk_time.value_or(now);
  transfer_->last_chunk_time = now;
  if (is_storing_chunk_) {
    queued_chunks_.emplace_back(chunk.chunk);
  } else {
    store_chunk(chunk.chunk);
  }
}

void SnapshotFetcher::store_chunk(std::string_view chunk) {
  is_storing_chunk_ = true;
  may_have_partial_snapshot_ = true;
  replica_.store.store_snapshot_chunk(replica_.applier.get_applied_index() + 1, chunk);
}

void SnapshotFetcher::on_chunk_stored() {
  is_storing_chunk_ = false;
  if (!transfer_) return;
  Transfer& transfer = *transfer_;
  const std::string next_request = replica_.store.get_snapshot_request();
  const ChunkDemand demand = decode_demand(next_request);
  // Otherwise the chunks that are under way may not be those that the store needs next.
  const bool is_in_sequence = demand.total_bytes == transfer.progress.total_bytes && demand.chunk_bytes > 0 &&
                              demand.received_bytes == transfer.progress.received_bytes + demand.chunk_bytes;
  transfer.progress.received_bytes = demand.received_bytes;
  transfer.progress.total_bytes = demand.total_bytes;
  const bool has_spare_memory =
      context_.memory.bulk_packets.get_total_bytes() + SnapshotChunk::kChargedBytes <
      get_window_bytes(context_.memory);
  // With many chunks queued, the disk is the limit.
  const bool may_grow =
      has_spare_memory && !is_link_full_ && queued_chunks_.size() <= request_times_.size() + 2;
  if (!is_in_sequence || !is_active()) {
    reset_window();
  } else if (may_grow) {
    window_chunk_count_ = std::min(window_chunk_count_ + 1, SnapshotRequest::kMaxPendingCount);
  } else if (window_chunk_count_ > 1 && next_sequence_ % 2 == 0) {
    --window_chunk_count_;
  }
  if (!is_active()) return;
  request_chunks(transfer);
  if (queued_chunks_.empty()) return;
  store_chunk(queued_chunks_.front());
  queued_chunks_.pop_front();
}

void SnapshotFetcher::on_heartbeat() {
  if (is_active() || !transfer_) return;
  reset_window();
  deadline_ = Time::min();
  timeout_count_ = 0;
}

void SnapshotFetcher::on_snapshot_installed() {
  is_storing_chunk_ = false;
  end_transfer();
}

void SnapshotFetcher::discard_snapshot() {
  if (transfer_) end_transfer();
  if (std::exchange(may_have_partial_snapshot_, false)) replica_.store.discard_partial_snapshot();
}

void SnapshotFetcher::end_transfer() {
  transfer_.reset();
  reset_window();
  offer_expiry_ = Time::min();
  deadline_ = Time::min();
  timeout_count_ = 0;
}

}  // namespace tideline
