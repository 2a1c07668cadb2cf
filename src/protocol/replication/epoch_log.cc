#include "protocol/replication/epoch_log.h"

#include <algorithm>

#include "base/check.h"
#include "protocol/records/records.h"

namespace tideline {

EpochLog::EpochLog(ShardId shard, Log& log, TermHistory checkpoint_terms, RecoveredLog recovered)
    : shard_(shard),
      log_(log),
      cuts_(std::move(checkpoint_terms.cuts)),
      term_ids_(std::move(checkpoint_terms.term_ids)),
      memberships_(std::move(checkpoint_terms.membership)),
      common_end_(checkpoint_terms.common_end),
      vote_state_(recovered.vote_state) {
  const LogEnd stored_end = recovered.epochs.empty()
                                ? LogEnd()
                                : LogEnd{recovered.epochs.back().term, recovered.epochs.back().index};
  for (Epoch& epoch : recovered.epochs) {
    EpochHeader header;
    TIDELINE_CHECK(epoch.index == get_last_index() + 1 && Decoder(*epoch.payload).read(header));
    // Epochs from before a snapshot may remain on disk without continuing it.
    if (header.previous_term != get_last_term()) break;
    push_epoch(std::move(epoch));
  }
  synced_index_ = get_last_index();
  // If the store has lost that snapshot, the dropped epochs are the ones that the replica has acknowledged.
  if (stored_end > get_end()) raise_bound(stored_end);
  // A snapshot can reach the disk before the term of the leader that sent it.
  if (vote_state_.term < get_last_term()) set_term(get_last_term());
}

Term EpochLog::get_term(EpochIndex index) const {
  const auto cut = std::partition_point(cuts_.begin(), cuts_.end(),
                                        [&](const Cut& entry) { return entry.last_index < index; });
  return index == 0 || cut == cuts_.end() ? 0 : cut->term;
}

EpochIndex EpochLog::find_last_index(Term term) const {
  const auto later =
      std::partition_point(cuts_.begin(), cuts_.end(), [&](const Cut& entry) { return entry.term <= term; });
  return later == cuts_.begin() ? 0 : std::prev(later)->last_index;
}

std::vector<Cut> EpochLog::get_cuts(EpochIndex last_index) const {
  std::vector<Cut> cuts;
  for (const Cut& cut : cuts_) {
    if ((cuts.empty() ? 0 : cuts.back().last_index) == last_index) break;
    cuts.push_back({cut.term, std::min(cut.last_index, last_index)});
  }
  return cuts;
}

TermHistory EpochLog::get_term_history(EpochIndex last_index) const {
  TermHistory terms{get_cuts(last_index), term_ids_, memberships_.get_membership(last_index), common_end_};
  terms.term_ids.resize(terms.cuts.size());
  return terms;
}

std::optional<TermId> EpochLog::find_term_id(Term term) const {
  const auto cut = std::ranges::lower_bound(cuts_, term, {}, &Cut::term);
  if (cut == cuts_.end() || cut->term != term) return std::nullopt;
  return term_ids_[cut - cuts_.begin()];
}

EpochIdentity EpochLog::get_epoch_identity(EpochIndex index) const {
  const Term term = get_term(index);
  return {term, find_term_id(term).value_or(0), index};
}

bool EpochLog::contains_epoch(const EpochIdentity& epoch) const {
  return epoch.index == 0 ||
         (get_term(epoch.index) == epoch.term && find_term_id(epoch.term) == epoch.term_id);
}

HistorySummary EpochLog::summarize_history(EpochIndex durable_index) const {
  HistorySummary summary{.durable_epoch = get_epoch_identity(durable_index)};
  // Log matching compares only the numbers of terms, so each term that it could accept needs its id compared.
  for (auto cut = std::ranges::upper_bound(cuts_, durable_index, {}, &Cut::last_index); cut != cuts_.end();
       ++cut)
    summary.later_epochs.push_back(get_epoch_identity(cut->last_index));
  return summary;
}

// In one history, a term has one leader, and an index has one durable epoch.
bool EpochLog::conflicts_with(const HistorySummary& other, EpochIndex durable_index) const {
  const auto has_other_leader = [this](const EpochIdentity& epoch) {
    return find_term_id(epoch.term).value_or(epoch.term_id) != epoch.term_id;
  };
  return has_other_leader(other.durable_epoch) || std::ranges::any_of(other.later_epochs, has_other_leader) ||
         (other.durable_epoch.index <= durable_index && !contains_epoch(other.durable_epoch));
}

const Epoch* EpochLog::find_epoch(EpochIndex index) const {
  const EpochIndex offset = index - get_first_cached_index();
  return offset < epochs_.size() ? &epochs_[offset].epoch : nullptr;
}

size_t EpochLog::get_bytes_after(EpochIndex index) const {
  const EpochIndex first_index = get_first_cached_index();
  const EpochIndex offset = index < first_index ? 0 : index + 1 - first_index;
  return offset < epochs_.size() ? end_byte_offset_ - epochs_[offset].byte_offset : 0;
}

void EpochLog::append_epoch(Epoch epoch) {
  // Epochs leave memory only once they are applied, and an applied epoch is never replaced.
  TIDELINE_CHECK(epoch.index >= get_first_cached_index());
  if (epoch.index <= get_last_index()) truncate_log(epoch.index - 1);
  TIDELINE_CHECK(epoch.index == get_last_index() + 1 && epoch.term >= get_last_term());
  log_.append_epoch(shard_, epoch);
  has_unsubmitted_writes_ = true;
  push_epoch(std::move(epoch));
}

void EpochLog::push_epoch(Epoch epoch) {
  EpochHeader header;
  TIDELINE_CHECK(Decoder(*epoch.payload).read(header));
  if (header.has_common_end()) common_end_ = header.common_end;
  if (!header.membership.is_absent())
    memberships_.append_membership(epoch.index, std::move(header.membership));
  if (epoch.term != get_last_term()) {
    cuts_.push_back({epoch.term});
    term_ids_.push_back(header.term_id);
  }
  cuts_.back().last_index = epoch.index;
  const size_t byte_offset = end_byte_offset_;
  end_byte_offset_ += epoch.payload->size();
  epochs_.push_back({std::move(epoch), byte_offset});
}

void EpochLog::truncate_log(EpochIndex last_index) {
  for (; !epochs_.empty() && epochs_.back().epoch.index > last_index; epochs_.pop_back()) {
    end_byte_offset_ = epochs_.back().byte_offset;
  }
  cuts_ = get_cuts(last_index);
  term_ids_.resize(cuts_.size());
  memberships_.truncate_after(last_index);
  synced_index_ = std::min(synced_index_, last_index);
  for (size_t index = 0; index < batches_.size(); ++index)
    batches_[index].last_index = std::min(batches_[index].last_index, last_index);
}

void EpochLog::evict_epochs(EpochIndex index) {
  while (!epochs_.empty() && epochs_.front().epoch.index <= index) epochs_.pop_front();
  memberships_.forget_before(get_first_cached_index() - 1);
}

void EpochLog::restart_from_snapshot(TermHistory terms) {
  TIDELINE_CHECK(!terms.cuts.empty());
  const Cut last = terms.cuts.back();
  if (get_term(last.last_index) != last.term) {
    // A snapshot from before the first logged membership has none, and then this log has the initial one.
    if (terms.membership.is_absent())
      terms.membership = memberships_.get_membership(get_first_cached_index() - 1);
    memberships_ = MembershipLog(std::move(terms.membership));
    common_end_ = terms.common_end;
    truncate_log(0);
    cuts_ = std::move(terms.cuts);
    term_ids_ = std::move(terms.term_ids);
  }
  evict_epochs(last.last_index);
  synced_index_ = std::max(synced_index_, last.last_index);
}

void EpochLog::set_vote_state(const VoteState& vote_state) {
  // A term never decreases, and has at most one vote. A bound never decreases.
  const bool keeps_vote = vote_state_.can_vote_for(vote_state.voted_for, vote_state.voted_incarnation);
  TIDELINE_CHECK(vote_state.term > vote_state_.term || (vote_state.term == vote_state_.term && keeps_vote));
  TIDELINE_CHECK(vote_state.min_log_end >= vote_state_.min_log_end);
  vote_state_ = vote_state;
  ++vote_version_;
  log_.append_vote_state(shard_, vote_state);
  has_unsubmitted_writes_ = true;
}

void EpochLog::set_vote(Term term, const Voter& candidate) {
  VoteState vote_state = vote_state_;
  vote_state.set_vote(term, candidate.node, candidate.incarnation);
  set_vote_state(vote_state);
}

void EpochLog::raise_bound(const LogEnd& bound) {
  if (bound <= vote_state_.min_log_end) return;
  VoteState vote_state = vote_state_;
  vote_state.min_log_end = bound;
  set_vote_state(vote_state);
}

void EpochLog::promise_bound(const LogEnd& bound) {
  VoteState vote_state = vote_state_;
  vote_state.promise_bound(bound);
  if (vote_state != vote_state_) set_vote_state(vote_state);
}

void EpochLog::on_batch_submitted(LogSequence sequence, Time now) {
  if (has_unsubmitted_writes_) batches_.push_back({sequence, get_last_index(), vote_version_, now});
  has_unsubmitted_writes_ = false;
}

void EpochLog::on_log_synced(LogSequence sequence) {
  for (; !batches_.empty() && batches_.front().sequence <= sequence; batches_.pop_front()) {
    synced_index_ = std::max(synced_index_, batches_.front().last_index);
    synced_vote_version_ = batches_.front().vote_version;
  }
}

}  // namespace tideline
