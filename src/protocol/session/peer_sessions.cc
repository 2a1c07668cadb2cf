#include "protocol/session/peer_sessions.h"

#include <algorithm>
#include <array>
#include <random>
#include <set>

#include "protocol/planted_bug.h"
#include "protocol/session/frames.h"
#include "protocol/session/node_record.h"

namespace tideline {
namespace {

using std::chrono::milliseconds;

constexpr Duration kHelloInterval = milliseconds(100);
// A link is disconnected after this long without a HelloReply.
constexpr Duration kLinkTimeout = milliseconds(700);
// A starting node waits this long for every witness before it settles for a quorum.
constexpr Duration kWitnessTimeout = milliseconds(1000);
constexpr Duration kSaveInterval = milliseconds(1000);

// True if the log ends before the point at which the last start found it.
bool has_shorter_log(const StartHistory& history, LogSequence sequence) {
  return history.starts.size() > 1 && sequence < history.starts.rbegin()[1].end_sequence;
}

class Sessions final : public PeerSessions {
 public:
  Sessions(const SessionConfig& config, NodeRecord record, SessionHost& host, Time now)
      : topology_(*config.topology),
        node_(config.node),
        continuity_id_(config.continuity_id),
        is_log_rolled_back_(config.is_log_rolled_back),
        waived_sites_(config.waived_sites),
        host_(host),
        record_(std::move(record)),
        is_disk_empty_(record_.start_count < record_.recovery_start),
        disk_progress_{record_.start_count, config.log_sequence},
        identity_{record_.start_count + 1, std::mt19937_64(config.random_seed)() | 1},
        synced_sequence_(config.log_sequence),
        created_at_(now),
        next_hello_(now),
        peers_(topology_.nodes.size()),
        clock_guard_(topology_, node_),
        saved_record_(record_) {}

  std::string make_frame_header(NodeId receiver, Lane lane, LogSequence synced_sequence) override {
    // No process has the nonce 0, so the receiver drops such a frame.
    if (has_conflict_) return encode(FrameKind::kData, FrameSender(), DataHeader());
    synced_sequence_ = std::max(synced_sequence_, synced_sequence);
    return encode(FrameKind::kData, get_sender(),
                  DataHeader{record_.witnessed[receiver].identity.nonce, lane,
                             ++peers_[receiver].sent_counts[static_cast<size_t>(lane)]});
  }

  std::string_view receive_frame(NodeId sender, std::string_view frame, Time now) override {
    Decoder decoder(frame);
    FrameKind kind{};
    FrameSender frame_sender;
    Hello hello;
    if (has_conflict_ || sender >= peers_.size() || sender == node_ || !decoder.read(kind, frame_sender) ||
        (kind == FrameKind::kHello && !decoder.read_all(hello))) {
      return {};
    }
    const bool is_current =
        witness_frame(sender, frame_sender, kind == FrameKind::kHello ? &hello.history : nullptr);
    if (has_conflict_) return {};
    save_record_if_due(now);
    if (kind == FrameKind::kHello) {
      const HelloReply reply{frame_sender.identity,
                             hello.sent_at,
                             record_.witnessed[sender],
                             saved_record_.witnessed[sender].progress.start_count,
                             host_.get_wall_clock(),
                             round_trips_ms_,
                             clock_guard_.estimate_highest_clock(now)};
      host_.send_frame(sender, encode(FrameKind::kHelloReply, get_sender(), reply));
    } else if (HelloReply reply; kind == FrameKind::kHelloReply && decoder.read_all(reply)) {
      // This node may have to stay out because of the sender's history, so it does not start before it has
      // that.
      handle_reply(sender, frame_sender, reply, /*counts_as_answer=*/is_current || !frame_sender.is_verified,
                   now);
    } else if (DataHeader header; kind == FrameKind::kData && is_current && decoder.read(header)) {
      if (accept_data(sender, header)) return decoder.get_remainder();
    }
    return {};
  }

  void on_record_saved(Time now) override {
    saved_record_ = std::move(saving_record_);
    is_saving_ = false;
    if (phase_ != Phase::kComparing && saved_record_.start_count >= identity_.start_count) {
      identity_.start_count = saved_record_.start_count;
      if (phase_ == Phase::kSavingStart) {
        phase_ = Phase::kAnnouncing;
        send_hellos(now);
      }
    }
    save_record_if_due(now);
  }

  Time run_timers(Time now) override {
    advance_phase(now);
    if (now < next_hello_) return next_hello_;
    send_hellos(now);
    if (phase_ == Phase::kRunning) {
      publish_links(now);
      clear_settled_marks(now);
    }
    save_record_if_due(now);
    // Ticks at multiples of the interval coincide with the workers' heartbeats, which saves wakeups.
    next_hello_ = now + kHelloInterval - now.time_since_epoch() % kHelloInterval;
    return next_hello_;
  }

  std::vector<SiteId> get_missing_witness_sites() const override {
    std::vector<bool> is_covered(topology_.sites.size());
    is_covered[topology_.nodes[node_].site] = true;
    for (const SiteId site : waived_sites_) is_covered[site] = true;
    for (size_t node = 0; node < peers_.size(); ++node) {
      const SiteId site = get_site(node);
      const bool is_ignored = phase_ == Phase::kComparing && objecting_sites_.contains(site) &&
                              !is_local_witness_refuted() && !is_disk_stale();
      if (peers_[node].has_answered && !is_ignored) is_covered[site] = true;
    }
    std::vector<SiteId> sites;
    for (size_t site = 0; site < is_covered.size(); ++site) {
      if (!is_covered[site]) sites.push_back(static_cast<SiteId>(site));
    }
    return sites;
  }

 private:
  // A start compares the disk with the witnesses' records, saves its count, and then waits for the witnesses
  // to save that count too. From then on, those witnesses recognize every earlier state of the disk as stale.
  enum class Phase : uint8_t { kComparing, kSavingStart, kAnnouncing, kRunning };
  struct Peer {
    std::array<uint64_t, kLaneCount> sent_counts{};
    std::array<uint64_t, kLaneCount> received_counts{};
    // It has answered as a witness in the current phase.
    bool has_answered = false;
    // It has registered this process, and has compared its history with its own record.
    bool has_accepted_start = false;
    bool has_accepted_history = false;
    Time last_reply = Time::min();
    Duration round_trip{0};
    // As in its last HelloReply.
    std::vector<uint32_t> round_trips_ms;
  };

  FrameSender get_sender() const {
    return {identity_, phase_ >= Phase::kAnnouncing, phase_ == Phase::kRunning, synced_sequence_};
  }

  // Records what a frame shows about its sender. Returns false if a later start of the sender is registered,
  // or if its history has yet to arrive. `history` is null unless the frame is a Hello.
  bool witness_frame(NodeId node, const FrameSender& sender, const StartHistory* history) {
    WitnessRecord& record = record_.witnessed[node];
    if (sender.identity.start_count > record.identity.start_count) {
      if (sender.identity.nonce != record.identity.nonce) peers_[node].received_counts = {};
      record.identity = sender.identity;
      is_record_changed_ = true;
    }
    if (sender.identity != record.identity || !sender.is_verified) return false;
    if (record.progress_nonce != sender.identity.nonce) {
      if (history == nullptr || !accept_history(node, *history)) return false;
      record.progress_nonce = sender.identity.nonce;
      record.progress = {};
    }
    const DiskProgress progress{sender.identity.start_count, sender.synced_sequence};
    if (progress > record.progress) {
      if (progress.start_count > record.progress.start_count) next_save_ = Time::min();
      record.progress = progress;
      is_record_changed_ = true;
    }
    return true;
  }

  // One site may lose what it has written, because its replicas then ask both of their peers. If two sites
  // have, or one has and did not wait for this one, the cluster may have continued without data that is on
  // this disk.
  bool accept_history(NodeId node, const StartHistory& history) {
    if (!history.lacks_progress(record_.witnessed[node])) return true;
    std::set<SiteId> sites = {get_site(node)};
    for (size_t other = 0; other < peers_.size(); ++other) {
      if (record_.witnessed[other].is_rolled_back) sites.insert(get_site(other));
    }
    has_conflict_ = sites.size() > 1 || std::ranges::count(history.waived_sites, get_site(node_)) > 0;
    if (has_conflict_) {
      host_.report_history_conflict({sites.begin(), sites.end()});
    } else {
      record_.witnessed[node].is_rolled_back = true;
    }
    return !has_conflict_;
  }

  // Clears the marks that served the comparison of histories, once it is complete.
  void clear_settled_marks(Time now) {
    bool has_compared_all = true;
    std::set<SiteId> pending_sites;
    for (size_t node = 0; node < peers_.size(); ++node) {
      if (node == node_) continue;
      const WitnessRecord& record = record_.witnessed[node];
      has_compared_all &= is_connected(peers_[node], now) && record.progress_nonce == record.identity.nonce;
      if (!peers_[node].has_accepted_history) pending_sites.insert(get_site(node));
    }
    is_record_changed_ |= std::erase_if(record_.history.waived_sites,
                                        [&](SiteId site) { return !pending_sites.contains(site); }) > 0;
    if (!has_compared_all) return;
    for (WitnessRecord& record : record_.witnessed) {
      if (!std::exchange(record.is_rolled_back, false)) continue;
      // A mark that a crash brings back would make a later loss at another site look like a conflict.
      is_record_changed_ = true;
      next_save_ = Time::min();
    }
  }

  SiteId get_site(size_t node) const { return topology_.nodes[node].site; }

  bool has_witnessed_site(SiteId site) const {
    for (size_t node = 0; node < peers_.size(); ++node) {
      if (get_site(node) == site && record_.witnessed[node].progress != DiskProgress()) return true;
    }
    return false;
  }

  bool accept_data(NodeId sender, const DataHeader& header) {
    uint64_t& received_count = peers_[sender].received_counts[static_cast<size_t>(header.lane)];
    if (header.receiver_nonce != identity_.nonce || header.sequence <= received_count) return false;
    received_count = header.sequence;
    return phase_ == Phase::kRunning;
  }

  void handle_reply(NodeId node, const FrameSender& sender, const HelloReply& reply, bool counts_as_answer,
                    Time now) {
    if (reply.requester != identity_) return;
    if (phase_ == Phase::kComparing && precedes_first_start(reply.record)) {
      has_conflict_ = true;
      host_.refuse_start(node);
      return;
    }
    Peer& peer = peers_[node];
    if (reply.record.identity != identity_) {
      // A later start has run, so it has replaced this process. The witness may have missed this start.
      is_replaced_ |= (peer.has_accepted_start || phase_ == Phase::kRunning) &&
                      reply.record.progress.start_count > identity_.start_count;
      take_higher_start_count(reply.record, now);
      return;
    }
    peer.has_accepted_start = true;
    peer.has_accepted_history |=
        reply.saved_start_count == identity_.start_count && reply.record.progress_nonce == identity_.nonce;
    const auto sent_at = Time(Duration(reply.sent_at));
    if (sent_at < created_at_ || sent_at > now) return;
    clock_guard_.add_sample(node, reply.wall_clock, sent_at, now, reply.highest_clock);
    peer.round_trip =
        peer.round_trip == Duration(0) ? now - sent_at : (peer.round_trip + (now - sent_at)) / 2;
    if (sender.is_running) {
      const bool was_connected = is_connected(peer, now);
      peer.last_reply = now;
      peer.round_trips_ms = reply.round_trips_ms;
      if (phase_ == Phase::kRunning && !was_connected) publish_links(now);
    }
    if (phase_ == Phase::kComparing) {
      if (reply.record.progress > disk_progress_) objecting_sites_.insert(get_site(node));
      // The waiver was on the disk before a later start, so it does not vouch for this one.
      if (reply.record.progress.start_count > disk_progress_.start_count) waived_sites_.clear();
      if (reply.record.progress == DiskProgress()) uninformed_sites_.insert(get_site(node));
      peer.has_answered |= counts_as_answer;
    } else if (phase_ == Phase::kAnnouncing) {
      peer.has_answered |= counts_as_answer && peer.has_accepted_history;
    }
    advance_phase(now);
  }

  // True if the disk is as `init` or an earlier release has left it, although the node has run since. It may
  // lie under a mount point, whose volume a start would make stale. And its terms have no ids, so nothing
  // would show that it is from another cluster.
  bool precedes_first_start(const WitnessRecord& witness_record) const {
    if (is_disk_empty_) return false;
    if (record_.start_count == 0) return witness_record.progress != DiskProgress();
    return witness_record.progress_nonce != 0 &&
           std::ranges::all_of(record_.history.starts,
                               [](const PastStart& start) { return start.identity.nonce == 0; });
  }

  // A witness has registered another start with the same or a higher count.
  void take_higher_start_count(const WitnessRecord& witness_record, Time now) {
    const uint64_t start_count = std::max(witness_record.identity.start_count, identity_.start_count) + 1;
    if (phase_ == Phase::kComparing) {
      identity_.start_count = start_count;
      forget_answers();
      send_hellos(now);
    } else if (record_.start_count == identity_.start_count && !is_replaced_) {
      // The other start never ran, or a restore has removed it from the disk. A replaced process stays
      // fenced.
      save_start_count(start_count, now);
    }
  }

  // One site's objection is not enough, because that site may have the faulty disk, and would make all others
  // recover for ever. Unverified replicas are safe against one faulty site, but not beside a second, empty
  // one.
  bool is_disk_stale() const {
    if (is_planted(PlantedBug::ignore_stale_disk)) return false;
    std::set<SiteId> sites = objecting_sites_;
    if (!sites.empty()) sites.insert(uninformed_sites_.begin(), uninformed_sites_.end());
    return sites.size() > 1 || has_shorter_log(record_.history, disk_progress_.synced_sequence);
  }

  bool is_waived_by_disk(SiteId site) const {
    return std::ranges::count(record_.history.waived_sites, site) > 0;
  }

  // The local witness misses the starts on another machine, so one objection outweighs it. A waived site may
  // have another history, so its objection only makes the start wait for the other sites.
  bool is_local_witness_refuted() const {
    return !std::ranges::all_of(objecting_sites_, [&](SiteId site) { return is_waived_by_disk(site); });
  }

  void forget_answers() {
    for (Peer& peer : peers_) peer.has_answered = false;
  }

  bool has_enough_answers(Time now) const {
    const auto answer_count = static_cast<size_t>(
        std::count_if(peers_.begin(), peers_.end(), [](const Peer& peer) { return peer.has_answered; }));
    return answer_count + 1 == peers_.size() ||
           (now >= created_at_ + kWitnessTimeout && get_missing_witness_sites().size() <= 1);
  }

  void advance_phase(Time now) {
    if (has_conflict_ || (phase_ != Phase::kComparing && phase_ != Phase::kAnnouncing) ||
        !has_enough_answers(now))
      return;
    if (phase_ == Phase::kAnnouncing) {
      phase_ = Phase::kRunning;
      const uint64_t continuity_id = continuity_id_ ^ record_.witnessed[node_].identity.nonce;
      host_.start_workers(
          {identity_.start_count, record_.recovery_start, continuity_id, waived_sites_, is_log_rolled_back_});
      publish_links(now);
      send_hellos(now);
      return;
    }
    if (is_local_witness_refuted()) {
      record_.witnessed[node_].identity = identity_;
      // The waivers of a backup say nothing about the sites that the cluster has continued with since.
      record_.history.waived_sites.clear();
    }
    if (is_disk_empty_ || is_disk_stale()) {
      record_.recovery_start = identity_.start_count;
      // Its replicas recover from both of their peers, so no witness needs to compare what preceded that.
      record_.history.starts.clear();
    }
    record_.history.add_start(identity_, disk_progress_.synced_sequence);
    for (const SiteId site : waived_sites_) {
      // A rebuilt node continues no shard of a site that it has yet to meet. That site may remember a start
      // of the former disk with a count that the new one has used again.
      if (has_witnessed_site(site) && !is_waived_by_disk(site)) record_.history.waived_sites.push_back(site);
    }
    phase_ = Phase::kSavingStart;
    forget_answers();
    save_start_count(identity_.start_count, now);
  }

  void save_start_count(uint64_t start_count, Time now) {
    record_.start_count = start_count;
    record_.history.starts.back().identity.start_count = start_count;
    is_record_changed_ = true;
    next_save_ = Time::min();
    save_record_if_due(now);
  }

  void save_record_if_due(Time now) {
    if (!is_record_changed_ || is_saving_ || now < next_save_) return;
    is_saving_ = true;
    is_record_changed_ = false;
    next_save_ = now + kSaveInterval;
    saving_record_ = record_;
    host_.save_record(encode(record_));
  }

  void send_hellos(Time now) {
    if (has_conflict_) return;
    const std::string frame =
        encode(FrameKind::kHello, get_sender(), Hello{now.time_since_epoch().count(), record_.history});
    for (size_t node = 0; node < peers_.size(); ++node) {
      if (node != node_) host_.send_frame(static_cast<NodeId>(node), frame);
    }
  }

  static bool is_connected(const Peer& peer, Time now) { return peer.last_reply > now - kLinkTimeout; }

  void publish_links(Time now) {
    std::vector<LinkState> links;
    links.reserve(peers_.size());
    round_trips_ms_.clear();
    for (size_t node = 0; node < peers_.size(); ++node) {
      const Peer& peer = peers_[node];
      const bool is_linked = node == node_ || is_connected(peer, now);
      links.push_back({is_linked, peer.round_trip, is_linked ? kNoNode : find_relay(node, now)});
      round_trips_ms_.push_back(is_linked ? static_cast<uint32_t>(peer.round_trip / milliseconds(1) + 1) : 0);
    }
    host_.update_links(links, clock_guard_.update_estimate(now, host_.get_wall_clock()));
  }

  // Returns the node on the shortest path of two links to `destination`, or kNoNode.
  NodeId find_relay(size_t destination, Time now) const {
    std::pair<Duration, NodeId> shortest(Duration::max(), kNoNode);
    for (size_t node = 0; node < peers_.size(); ++node) {
      const Peer& peer = peers_[node];
      if (!is_connected(peer, now) || destination >= peer.round_trips_ms.size() ||
          peer.round_trips_ms[destination] == 0)
        continue;
      shortest = std::min(shortest, {peer.round_trip + milliseconds(peer.round_trips_ms[destination]),
                                     static_cast<NodeId>(node)});
    }
    return shortest.second;
  }

  const Topology& topology_;
  const NodeId node_;
  const uint64_t continuity_id_;
  const bool is_log_rolled_back_;
  std::vector<SiteId> waived_sites_;
  SessionHost& host_;

  Phase phase_ = Phase::kComparing;
  NodeRecord record_;
  const bool is_disk_empty_;
  const DiskProgress disk_progress_;
  // The sites whose witnesses have seen more than the disk holds, or nothing at all of this node.
  std::set<SiteId> objecting_sites_;
  std::set<SiteId> uninformed_sites_;
  bool is_replaced_ = false;
  bool has_conflict_ = false;
  StartIdentity identity_;
  LogSequence synced_sequence_;

  bool is_saving_ = false;
  bool is_record_changed_ = false;
  const Time created_at_;
  Time next_hello_;
  Time next_save_ = Time::min();
  std::vector<Peer> peers_;
  ClockGuard clock_guard_;
  std::vector<uint32_t> round_trips_ms_;
  NodeRecord saved_record_;
  NodeRecord saving_record_;
};

}  // namespace

std::string PeerSessions::create_record(const Topology& topology) {
  NodeRecord record;
  record.witnessed.resize(topology.nodes.size());
  record.history.starts = {{}};
  return encode(record);
}

absl::StatusOr<std::unique_ptr<PeerSessions>> PeerSessions::create_sessions(const SessionConfig& config,
                                                                            SessionHost& host, Time now) {
  const size_t node_count = config.topology->nodes.size();
  NodeRecord record;
  if (!config.record.has_value()) {
    record.recovery_start = 1;
    record.witnessed.resize(node_count);
  } else if (std::optional<NodeRecord> stored = decode_node_record(*config.record)) {
    record = *std::move(stored);
  } else {
    return absl::DataLossError("the node record is malformed or has an unknown format version");
  }
  if (record.witnessed.size() != node_count) {
    return absl::FailedPreconditionError("the node record is from a cluster with " +
                                         std::to_string(record.witnessed.size()) + " nodes, not " +
                                         std::to_string(node_count));
  }
  return std::make_unique<Sessions>(config, std::move(record), host, now);
}

}  // namespace tideline
