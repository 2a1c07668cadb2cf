#include "protocol/session/peer_sessions.h"

#include <algorithm>
#include <array>
#include <random>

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

class Sessions final : public PeerSessions {
 public:
  Sessions(const SessionConfig& config, NodeRecord record, SessionHost& host, Time now)
      : topology_(*config.topology),
        node_(config.node),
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
    synced_sequence_ = std::max(synced_sequence_, synced_sequence);
    return encode(FrameKind::kData, get_sender(),
                  DataHeader{record_.witnessed[receiver].identity.nonce, lane,
                             ++peers_[receiver].sent_counts[static_cast<size_t>(lane)]});
  }

  std::string_view receive_frame(NodeId sender, std::string_view frame, Time now) override {
    Decoder decoder(frame);
    FrameKind kind{};
    FrameSender frame_sender;
    if (sender >= peers_.size() || sender == node_ || !decoder.read(kind, frame_sender)) return {};
    const bool is_current = witness_frame(sender, frame_sender);
    save_record_if_due(now);
    if (Hello hello; kind == FrameKind::kHello && decoder.read_all(hello)) {
      const HelloReply reply{frame_sender.identity,     hello.sent_at,
                             record_.witnessed[sender], saved_record_.witnessed[sender].progress.start_count,
                             host_.get_wall_clock(),    round_trips_ms_};
      host_.send_frame(sender, encode(FrameKind::kHelloReply, get_sender(), reply));
    } else if (HelloReply reply; kind == FrameKind::kHelloReply && decoder.read_all(reply)) {
      handle_reply(sender, frame_sender, reply, now);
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
    if (phase_ == Phase::kRunning) publish_links(now);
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
      if (peers_[node].has_answered) is_covered[topology_.nodes[node].site] = true;
    }
    std::vector<SiteId> sites;
    for (size_t site = 0; site < is_covered.size(); ++site) {
      if (!is_covered[site]) sites.push_back(static_cast<SiteId>(site));
    }
    return sites;
  }

 private:
  // A start compares the disk with the witnesses' records, saves its count, and then waits for the witnesses
  // to save that count too. From then on, every earlier state of the disk is recognized as stale.
  enum class Phase : uint8_t { kComparing, kSavingStart, kAnnouncing, kRunning };
  struct Peer {
    std::array<uint64_t, kLaneCount> sent_counts{};
    std::array<uint64_t, kLaneCount> received_counts{};
    // It has answered as a witness in the current phase.
    bool has_answered = false;
    // This process has seen it verified, so the record of it is current even if the disk is stale.
    bool was_seen_verified = false;
    Time last_reply = Time::min();
    Duration round_trip{0};
    // As in its last HelloReply.
    std::vector<uint32_t> round_trips_ms;
  };

  FrameSender get_sender() const {
    return {identity_, phase_ >= Phase::kAnnouncing, phase_ == Phase::kRunning, synced_sequence_};
  }

  // Records what a frame shows about its sender. Returns false if a later start of the sender is registered.
  bool witness_frame(NodeId node, const FrameSender& sender) {
    WitnessRecord& record = record_.witnessed[node];
    if (sender.identity.start_count > record.identity.start_count) {
      if (sender.identity.nonce != record.identity.nonce) peers_[node].received_counts = {};
      record.identity = sender.identity;
      is_record_changed_ = true;
    }
    if (sender.identity != record.identity) return false;
    const DiskProgress progress{sender.identity.start_count, sender.synced_sequence};
    if (sender.is_verified && (progress > record.progress || !record.is_complete)) {
      if (progress.start_count > record.progress.start_count) next_save_ = Time::min();
      record.progress = std::max(record.progress, progress);
      record.is_complete = true;
      is_record_changed_ = true;
    }
    peers_[node].was_seen_verified |= sender.is_verified;
    return true;
  }

  bool accept_data(NodeId sender, const DataHeader& header) {
    uint64_t& received_count = peers_[sender].received_counts[static_cast<size_t>(header.lane)];
    if (header.receiver_nonce != identity_.nonce || header.sequence <= received_count) return false;
    received_count = header.sequence;
    return phase_ == Phase::kRunning;
  }

  void handle_reply(NodeId node, const FrameSender& sender, const HelloReply& reply, Time now) {
    if (reply.requester != identity_) return;
    if (reply.record.identity != identity_) {
      take_higher_start_count(reply.record, now);
      return;
    }
    Peer& peer = peers_[node];
    const auto sent_at = Time(Duration(reply.sent_at));
    if (sent_at < created_at_ || sent_at > now) return;
    clock_guard_.add_sample(node, reply.wall_clock, sent_at, now);
    peer.round_trip =
        peer.round_trip == Duration(0) ? now - sent_at : (peer.round_trip + (now - sent_at)) / 2;
    if (sender.is_running) {
      const bool was_connected = is_connected(peer, now);
      peer.last_reply = now;
      peer.round_trips_ms = reply.round_trips_ms;
      if (phase_ == Phase::kRunning && !was_connected) publish_links(now);
    }
    if (phase_ == Phase::kComparing) {
      is_disk_stale_ |= reply.record.progress > disk_progress_ && !is_planted(PlantedBug::ignore_stale_disk);
      peer.has_answered = reply.record.is_complete || is_disk_empty_;
    } else if (phase_ == Phase::kAnnouncing) {
      peer.has_answered |= reply.saved_start_count == identity_.start_count;
    }
    advance_phase(now);
  }

  // A witness has registered another start with the same or a higher count.
  void take_higher_start_count(const WitnessRecord& witness_record, Time now) {
    const uint64_t start_count = std::max(witness_record.identity.start_count, identity_.start_count) + 1;
    if (phase_ == Phase::kComparing) {
      identity_.start_count = start_count;
      forget_answers();
      send_hellos(now);
    } else if (record_.start_count == identity_.start_count &&
               witness_record.progress.start_count <= identity_.start_count) {
      // The other start never ran. If it did, it has replaced this process, which stays fenced.
      save_start_count(start_count, now);
    }
  }

  void forget_answers() {
    for (Peer& peer : peers_) peer.has_answered = false;
  }

  bool has_enough_answers(Time now) const {
    const auto answer_count = static_cast<size_t>(
        std::count_if(peers_.begin(), peers_.end(), [](const Peer& peer) { return peer.has_answered; }));
    const size_t tolerated_count = topology_.sites.size() > kReplicaCount ? 1 : 0;
    return answer_count + 1 == peers_.size() ||
           (now >= created_at_ + kWitnessTimeout && get_missing_witness_sites().size() <= tolerated_count);
  }

  void advance_phase(Time now) {
    if ((phase_ != Phase::kComparing && phase_ != Phase::kAnnouncing) || !has_enough_answers(now)) return;
    if (phase_ == Phase::kAnnouncing) {
      phase_ = Phase::kRunning;
      host_.start_workers({identity_.start_count, record_.recovery_start});
      publish_links(now);
      send_hellos(now);
      return;
    }
    if (is_disk_empty_ || is_disk_stale_) {
      record_.recovery_start = identity_.start_count;
      for (size_t node = 0; node < peers_.size(); ++node) {
        record_.witnessed[node].is_complete = peers_[node].was_seen_verified;
      }
    }
    phase_ = Phase::kSavingStart;
    forget_answers();
    save_start_count(identity_.start_count, now);
  }

  void save_start_count(uint64_t start_count, Time now) {
    record_.start_count = start_count;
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
    const std::string frame = encode(FrameKind::kHello, get_sender(), Hello{now.time_since_epoch().count()});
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
  const std::vector<SiteId> waived_sites_;
  SessionHost& host_;

  Phase phase_ = Phase::kComparing;
  NodeRecord record_;
  const bool is_disk_empty_;
  const DiskProgress disk_progress_;
  bool is_disk_stale_ = false;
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
  record.witnessed.assign(topology.nodes.size(), {.is_complete = true});
  return encode(record);
}

absl::StatusOr<std::unique_ptr<PeerSessions>> PeerSessions::create_sessions(const SessionConfig& config,
                                                                            SessionHost& host, Time now) {
  const size_t node_count = config.topology->nodes.size();
  NodeRecord record;
  if (!config.record.has_value()) {
    record.recovery_start = 1;
    record.witnessed.resize(node_count);
  } else if (!decode(*config.record, record) || record.format_version != kNodeRecordVersion) {
    return absl::DataLossError("the node record is malformed or has an unknown format version");
  } else if (record.witnessed.size() != node_count) {
    return absl::FailedPreconditionError("the node record is from a cluster with " +
                                         std::to_string(record.witnessed.size()) + " nodes, not " +
                                         std::to_string(node_count));
  }
  return std::make_unique<Sessions>(config, std::move(record), host, now);
}

}  // namespace tideline
