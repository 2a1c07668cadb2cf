#include "protocol/snapshot/staleness_prober.h"

#include "protocol/planted_bug.h"

namespace tideline {

void StalenessProber::send_probes() {
  const Election& election = replica_.election;
  const AgeProbe probe{.nonce = nonce_,
                       .elapsed_time_us = static_cast<uint64_t>(context_.clock.elapsed_time.count()),
                       .term = election.get_term(),
                       .is_from_leader = is_leader(),
                       .last_index = replica_.log.get_last_index(),
                       .clock = context_.get_cluster_clock(),
                       .follower_incarnation = replica_.incarnation.get_voter().incarnation};
  for (const NodeId peer : replica_.list_peers()) {
    if (is_leader() || peer == election.get_leader())
      context_.outbox.send_message(peer, replica_.shard, probe);
  }
  if (is_planted(PlantedBug::age_without_round_trip))
    tracker_.add_proof(context_.clock.elapsed_time, probe.last_index, 0);
}

bool StalenessProber::leads_quorum(NodeId follower, const AgeProbe& probe) const {
  return is_leader() && probe.term == replica_.log.get_last_term() &&
         probe.term == replica_.election.get_term() &&
         replica_.log.get_memberships().get_latest().find_publishing_slot(
             {follower, probe.follower_incarnation});
}

void StalenessProber::handle_probe(NodeId sender, AgeProbe probe) {
  const Election& election = replica_.election;
  if (probe.term != election.get_term() || probe.is_from_leader == is_leader()) return;
  if (is_leader()) {
    if (!leads_quorum(sender, probe)) return;
    probe.last_index = replica_.log.get_last_index();
    probe.clock = std::min(probe.clock, context_.get_cluster_clock());
  } else {
    probe.follower_incarnation = replica_.incarnation.get_voter().incarnation;
  }
  context_.outbox.send_message(sender, replica_.shard, AgeReply{probe});
}

void StalenessProber::handle_reply(NodeId sender, const AgeReply& reply) {
  const AgeProbe& probe = reply.probe;
  const Duration time(probe.elapsed_time_us);
  if (probe.nonce != nonce_ || time < Duration(0) || time > context_.clock.elapsed_time) return;
  if (probe.is_from_leader && !leads_quorum(sender, probe)) return;
  tracker_.add_proof(time, probe.last_index, probe.clock);
}

void StalenessProber::advance_bounds() {
  Applier& applier = replica_.applier;
  tracker_.advance_bounds(applier.get_applied_index(), applier.get_state(),
                          applier.take_lowest_committed_prepare());
}

}  // namespace tideline
