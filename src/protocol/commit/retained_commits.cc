#include "protocol/commit/retained_commits.h"

namespace tideline {

Decision make_decision(const CommitRecord& record, const EpochBuilder& decider, ShardId participant,
                       Decision::Kind kind) {
  Decision decision{record.attempt,      decider.get_shard(), kind,
                    decider.get_clock(), record.verdict,      record.dependencies};
  if (participant != record.attempt.origin && std::ranges::count(record.id_holders, participant) == 0)
    decision.verdict.results = {};
  return decision;
}

void RetainedCommits::open_commit(const CommitRecord& record) {
  const size_t offset = builder_.get_size();
  const RecordId id = builder_.open_record(record);
  if (is_planted(PlantedBug::forget_commit_early)) return builder_.append_record(CloseRecord{id});
  retain_commit(id, record, builder_.get_record_fields(offset));
}

void RetainedCommits::retain_commit(RecordId id, const CommitRecord& record, std::string_view fields) {
  auto commit = std::make_unique<Commit>();
  commit->attempt = record.attempt;
  commit->id = id;
  for (const ShardId participant : record.participants) commit->unacknowledged.push_back(participant);
  commit->unsettled_count = static_cast<uint32_t>(record.participants.size());
  commit->result_bytes = static_cast<uint32_t>(record.verdict.results.size());
  commit->fields = ArenaBytes<RetainedCommits>(fields);
  schedule_resend(*commit);
  commits_.insert_object(std::move(commit));
}

void RetainedCommits::schedule_resend(Commit& commit) {
  commit.result_charge = admission_.charge_write_results(commit.unacknowledged.front(), commit.result_bytes);
  commit.resend_deadline = context_.get_resend_deadline(commit.unacknowledged.front());
  commit.unlink();
  unacknowledged_.push_back(commit);
}

RetainedCommits::CommitVector RetainedCommits::record_acknowledgement(
    const Acknowledgement& acknowledgement) {
  for (const AttemptId& attempt : acknowledgement.attempts) commits_.prefetch_entry(attempt);
  for (const AttemptId& attempt : acknowledgement.attempts) prefetch_object(commits_.find_candidate(attempt));
  CommitVector commits;
  for (const AttemptId& attempt : acknowledgement.attempts) {
    Commit* commit = commits_.find_object(attempt);
    if (commit == nullptr) continue;
    ShardList& shards = commit->unacknowledged;
    ShardId* participant = std::ranges::find(shards, acknowledgement.position.shard);
    if (participant == shards.end()) continue;
    *participant = shards.back();
    shards.pop_back();
    if (shards.empty()) commit->unlink();
    commits.push_back(commit);
  }
  return commits;
}

void RetainedCommits::handle_acknowledgement(const Acknowledgement& acknowledgement) {
  const Position& position = acknowledgement.position;
  CommitVector commits = record_acknowledgement(acknowledgement);
  const Durability durability = context_.tracker.classify_position(position);
  if (durability != Durability::kPending || commits.empty())
    return settle_acknowledgement(position.shard, commits, durability);
  auto pending = std::make_unique<PendingAcknowledgement>(*this, position.shard, std::move(commits));
  pending->dependencies.add_position(position);
  context_.tracker.watch_dependencies(*pending);
  pending_acknowledgements_.push_back(*pending.release());
}

void RetainedCommits::PendingAcknowledgement::on_settled(Durability durability) {
  const std::unique_ptr<PendingAcknowledgement> owned_object(this);
  for (const Commit* commit : commits) prefetch_object(commit);
  owner.settle_acknowledgement(participant, commits, durability);
}

void RetainedCommits::settle_acknowledgement(ShardId participant, const CommitVector& commits,
                                             Durability durability) {
  for (Commit* commit : commits) {
    if (durability == Durability::kLost) {
      commit->unacknowledged.push_back(participant);
      schedule_resend(*commit);
    } else if (--commit->unsettled_count == 0) {
      builder_.append_record(CloseRecord{commit->id});
      commits_.erase_object(*commit);
    }
  }
}

bool RetainedCommits::resend_decision(const AttemptId& attempt, ShardId participant) {
  const Commit* commit = commits_.find_object(attempt);
  if (commit == nullptr) return false;
  CommitRecord record;
  TIDELINE_CHECK(decode(commit->fields.get_view(), record));
  if (std::count(record.participants.begin(), record.participants.end(), participant) == 0) return false;
  context_.router.send_to_leader(participant,
                                 make_decision(record, builder_, participant, Decision::Kind::kCommit));
  return true;
}

void RetainedCommits::run_timers() {
  while (!unacknowledged_.empty() && unacknowledged_.front().resend_deadline <= context_.clock.now) {
    Commit& commit = unacknowledged_.front();
    for (const ShardId participant : commit.unacknowledged) {
      if (context_.cluster_view.is_available(participant, context_.clock.now))
        resend_decision(commit.attempt, participant);
    }
    schedule_resend(commit);
  }
}

}  // namespace tideline
