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

void RetainedCommits::retain_commit(RecordId id, const CommitRecord& record) {
  auto commit = std::make_unique<Commit>(*this);
  commit->id = id;
  commit->record = record;
  commit->results = record.verdict.results;
  commit->record.verdict.results = commit->results;
  await_acknowledgements(*commit);
  if (is_planted(PlantedBug::forget_commit_early)) context_.tracker.watch_dependencies(*commit);
  commits_.insert_object(std::move(commit));
}

void RetainedCommits::await_acknowledgements(Commit& commit) {
  commit.dependencies.clear();
  commit.unacknowledged = commit.record.participants;
  schedule_resend(commit);
}

void RetainedCommits::schedule_resend(Commit& commit) {
  commit.result_charge =
      admission_.charge_write_results(commit.unacknowledged.front(), commit.results.size());
  commit.resend_deadline = context_.get_resend_deadline(commit.unacknowledged.front());
  commit.ListHook<Commit>::unlink();
  unacknowledged_.push_back(commit);
}

void RetainedCommits::handle_acknowledgement(const Acknowledgement& acknowledgement) {
  Commit* found_commit = commits_.find_object(acknowledgement.attempt);
  if (found_commit == nullptr) return;
  Commit& commit = *found_commit;
  prefetch_object(&commit);
  auto* participant =
      std::find(commit.unacknowledged.begin(), commit.unacknowledged.end(), acknowledgement.position.shard);
  if (participant == commit.unacknowledged.end()) return;
  commit.unacknowledged.erase(participant);
  commit.dependencies.add_position(acknowledgement.position);
  if (!commit.unacknowledged.empty()) return;
  commit.ListHook<Commit>::unlink();
  context_.tracker.watch_dependencies(commit);
}

void RetainedCommits::settle_commit(Commit& commit, Durability durability) {
  if (durability == Durability::kLost) {
    await_acknowledgements(commit);
    return;
  }
  builder_.append_record(CloseRecord{commit.id});
  commits_.erase_object(commit);
}

bool RetainedCommits::resend_decision(const AttemptId& attempt, ShardId participant) {
  const Commit* commit = commits_.find_object(attempt);
  if (commit == nullptr) return false;
  const CommitRecord& record = commit->record;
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
        resend_decision(commit.record.attempt, participant);
    }
    schedule_resend(commit);
  }
}

}  // namespace tideline
