#include "protocol/replication/quorum.h"

#include <algorithm>

#include "protocol/planted_bug.h"

namespace tideline {
namespace {

bool has_lost_data(const QuorumReply& reply) {
  return (reply.identity.data_loss != DataLoss::kNone && !is_planted(PlantedBug::ignore_data_loss)) ||
         (reply.is_before_common_end && !is_planted(PlantedBug::ignore_common_end)) || reply.ignores_bound;
}

Quorum find_list_quorum(const VoterList& voters, std::span<const QuorumReply> replies) {
  size_t reply_count = 0;
  size_t listed_count = 0;
  size_t waived_count = 0;
  size_t waived_loss_count = 0;
  size_t loss_count = 0;
  size_t restored_count = 0;
  for (const Voter& voter : voters) {
    const auto reply = std::ranges::find(replies, voter.node, &QuorumReply::node);
    if (reply == replies.end()) continue;
    const ReplicaIdentity& identity = reply->identity;
    ++reply_count;
    if (has_lost_data(*reply)) ++loss_count;
    if (reply->ignores_bound) continue;
    if (identity.data_loss == DataLoss::kRolledBack && !reply->is_before_common_end) ++restored_count;
    if (identity.incarnation == voter.incarnation || is_planted(PlantedBug::count_any_incarnation)) {
      ++listed_count;
    } else if (std::ranges::count(identity.waived_incarnations, voter.incarnation) > 0) {
      ++waived_count;
      if (has_lost_data(*reply)) ++waived_loss_count;
    }
  }
  if (listed_count >= 2) return Quorum::kListed;
  // An operator has set the whole cluster back to one backup, and may have replaced one of its disks.
  const bool is_cluster_restored = loss_count == kVoterCount && restored_count >= 2;
  const bool is_unanimous = reply_count == kVoterCount && (loss_count < 2 || is_cluster_restored);
  // Beside a listed voter, a known loss is not that of a restored cluster, and the absent voter may have the
  // only copy of a commit.
  const bool is_waiver_refuted = listed_count > 0 && waived_loss_count > 0 && reply_count < kVoterCount;
  const bool has_waived_majority = listed_count + waived_count >= 2 && !is_waiver_refuted;
  return is_unanimous || has_waived_majority ? Quorum::kUnlisted : Quorum::kNone;
}

bool is_stored_at_two_sites(std::span<const VoterProgress> progress, EpochIndex index) {
  std::optional<SiteId> first_site;
  for (const VoterProgress& voter : progress) {
    if (index < voter.first_index || index > voter.stored_index) continue;
    if (first_site.value_or(voter.site) != voter.site || is_planted(PlantedBug::bound_replaces_copy))
      return true;
    first_site = voter.site;
  }
  return false;
}

bool is_durable(const Membership& membership, std::span<const VoterProgress> progress, EpochIndex index) {
  if (!is_stored_at_two_sites(progress, index)) return false;
  std::vector<QuorumReply> replies;
  for (const VoterProgress& voter : progress) {
    if (index >= voter.first_index && index <= voter.get_acknowledged_index()) replies.push_back(voter.reply);
  }
  return find_quorum(membership, replies) != Quorum::kNone;
}

}  // namespace

Quorum find_quorum(const Membership& membership, std::span<const QuorumReply> replies) {
  return std::min(find_list_quorum(membership.voters, replies),
                  find_list_quorum(membership.old_voters, replies));
}

EpochIndex find_replicated_index(std::span<const VoterProgress> progress) {
  EpochIndex replicated_index = 0;
  for (const VoterProgress& voter : progress) {
    if (voter.stored_index > replicated_index && is_stored_at_two_sites(progress, voter.stored_index))
      replicated_index = voter.stored_index;
  }
  return replicated_index;
}

EpochIndex find_durable_index(const Membership& membership, std::span<const VoterProgress> progress) {
  EpochIndex durable_index = 0;
  for (const VoterProgress& voter : progress) {
    for (const EpochIndex index : {voter.stored_index, voter.bound_index}) {
      if (index > durable_index && is_durable(membership, progress, index)) durable_index = index;
    }
  }
  return durable_index;
}

EpochIndex find_common_index(const Membership& membership, std::span<const VoterProgress> progress) {
  EpochIndex common_index = UINT64_MAX;
  for (const VoterList* voters : {&membership.voters, &membership.old_voters}) {
    for (const Voter& voter : *voters) {
      const auto entry = std::ranges::find(progress, voter.node,
                                           [](const VoterProgress& other) { return other.reply.node; });
      common_index = std::min(common_index, entry == progress.end() ? 0 : entry->get_acknowledged_index());
    }
  }
  return common_index;
}

}  // namespace tideline
