// Deliberate bugs, which prove that the simulator's checks can fail. They exist only in the library
// tideline_protocol_with_bugs, which the server does not link.
#pragma once

#include <cstdint>

namespace tideline {

// clang-format off
#define TIDELINE_PLANTED_BUGS(X)                                                                             \
  X(confirm_on_one_copy)        /* One publication makes a position durable. */                              \
  X(publish_before_sync)        /* A replica publishes epochs that are not synced. */                        \
  X(drop_dependency)            /* A read does not merge the vectors of the writes it observed. */           \
  X(merge_across_terms)         /* Vector entries of one shard merge by maximum across terms. */             \
  X(count_any_incarnation)      /* A reply counts for whichever incarnation of its node is listed. */        \
  X(forget_lost_epochs)         /* A replica that has discarded epochs votes by those that remain. */        \
  X(read_without_epoch)         /* A read takes no position of the open epoch. */                            \
  X(ignore_request_id)          /* A resend executes again. */                                               \
  X(skip_fence)                 /* A decider answers "no commit" and still executes the attempt. */          \
  X(forget_commit_early)        /* A decider forgets a commit before its acknowledgements. */                \
  X(skip_read_locks)            /* A participant takes no read or range locks. */                            \
  X(ignore_undecided_deltas)    /* An add is tested without the undecided deltas. */                         \
  X(escrow_without_dependency)  /* An add relies on unconfirmed deltas without depending on them. */         \
  X(scan_ignores_deletes)       /* A scan does not observe the unconfirmed deletes that it covers. */        \
  X(resolve_out_of_order)       /* A write reaches the store before earlier writes of its key. */            \
  X(drop_deferred_keys)         /* A transaction does not see the sole user of its partition. */             \
  X(ignore_unindexed_requests)  /* A resend does not see the unapplied id row of a busy partition. */        \
  X(ignore_deferred_peers)      /* An add without keys is tested without the deltas of its peers. */         \
  X(resolve_without_peers)      /* A deferred add resolves from the value that it first saw. */              \
  X(resolve_foreign_writes)     /* Writes that depend on another shard are resolved at once. */              \
  X(trust_wall_clock)           /* A node does not compare its wall clock with the cluster time. */          \
  X(ignore_id_partition)        /* A request id is neither checked nor stored in id_partition. */            \
  X(skip_id_partition_fill)     /* A send that finds its id elsewhere leaves its id_partition empty. */      \
  X(infer_id_scope)             /* Each id with an id_partition counts as unique only within it. */          \
  X(ignore_written_partitions)  /* Only the first partition and id_partition store a request id. */          \
  X(ignore_read_partitions)     /* A request id is not checked in partitions that are only read. */          \
  X(ignore_request_time) /* A send executes although its request id may have expired. */ \
  X(forget_future_time) /* A row expires by its stamp although its request time is later. */ \
  X(erasure_follows_policy)     /* A longer retention of results postpones a pending erasure. */             \
  X(reject_before_id_check)     /* An origin rejects without asking other shards for the request id. */      \
  X(retry_with_other_results)   /* An origin's retry commits with other than its provisional results. */     \
  X(abort_on_lost_vote)         /* A gateway aborts a send for a dependency that its retry does not have. */ \
  X(ignore_guard)               /* An operation runs although its guard is 0. */                             \
  X(export_without_locks)       /* An origin exports results, and then decides with others. */               \
  X(resolve_from_heartbeat)     /* The resolved clock follows the leader's clock, not the durable one. */    \
  X(prepare_clock_after_epoch)  /* A prepare holds back the clock that its own epoch logged. */              \
  X(resolve_open_stamp)             /* The resolved clock includes the stamp of unresolved writes. */        \
  X(skip_idle_epochs)               /* An idle leader does not log its clock. */                             \
  X(ignore_heard_clock)             /* A leader does not advance to the clocks of other leaders. */          \
  X(read_below_checkpoint)          /* A store reads at a clock below that of its checkpoint. */             \
  X(version_delta_by_result)        /* A snapshot takes the result of a delta instead of its amount. */      \
  X(ignore_token)                   /* A local read does not wait for its token. */                          \
  X(age_without_round_trip)         /* A replica takes its own log for the newest. */                        \
  X(fresh_from_one_shard)           /* A fresh snapshot has the clock of only one leader. */                 \
  X(fresh_without_epoch)            /* A fresh snapshot takes the clock of a leader that may be deposed. */  \
  X(serve_after_split)              /* A parent executes pieces on the partitions of its child. */           \
  X(split_with_open_prepare)        /* A split does not wait for the prepares of its partitions. */          \
  X(split_with_open_writes)         /* A split does not wait for the unconfirmed writes of its partitions. */\
  X(page_without_children)          /* The pages of a bucket end with those of its first shard. */           \
  X(vote_for_stale_log)             /* A replica votes for a candidate whose log is behind its own. */

// Only rare schedules reveal these bugs, so scripted tests must find them.
#define TIDELINE_SCRIPTED_BUGS(Y)                                                                         \
  Y(count_unheard_process)      /* A process counts for an election or epoch from before it was heard. */ \
  Y(vote_for_node)              /* A vote is repeated for another incarnation of the candidate's node. */ \
  Y(take_vote_of_other_process) /* A candidate counts a vote that another process requested. */           \
  Y(publish_from_new_list)      /* A voter publishes although only the new list has it. */                \
  Y(publish_under_any_leader)   /* A voter publishes although its leader has no slot. */                  \
  Y(acknowledge_without_bound)  /* A voter answers a BoundRequest without raising its bound. */           \
  Y(bound_replaces_copy)        /* An epoch that one site stores gets bounds, and becomes durable. */     \
  Y(ignore_common_end)          /* Unanimity holds although two logs end before the common end. */        \
  Y(ignore_data_loss)           /* Unanimity holds although two sites know that they have lost data. */   \
  Y(skip_joint_membership)      /* A leader replaces voters in one step. */                                  \
  Y(overlap_membership_changes) /* A change does not wait until the previous one is durable. */              \
  Y(campaign_below_bound)       /* A replica campaigns although its log ends before its bound. */            \
  Y(checkpoint_drops_prepare_clock) /* A restored prepare holds back the checkpoint's clock. */              \
  Y(ignore_voter_log)           /* A successor counts a vote although it lacks the voter's epochs. */     \
  Y(reuse_successor_vote)       /* A successor counts a vote of a term in which it voted for another. */  \
  Y(count_own_stall)            /* A node counts the time in which it did not run as silence. */          \
  Y(vote_after_own_outage)      /* A follower counts time in which it heard neither peer as silence. */   \
  Y(arbiter_ignores_bound)      /* An arbiter votes for a log that ends before its bound. */              \
  Y(arbiter_replies_before_sync) /* An arbiter reports a vote or a bound that is not synced. */           \
  Y(keep_common_end)            /* The common end stays when another node becomes a voter. */             \
  Y(decision_without_clock)         /* Only a commit advances a participant's clock. */                      \
  Y(release_before_durable)     /* A leader releases a copy as soon as it has logged its removal. */      \
  Y(release_without_bound)      /* A released copy deletes its data, and keeps its vote state. */         \
  Y(release_later_log)          /* A copy obeys a release although its log ends after it. */              \
  Y(release_only_copies)        /* A node without a copy ignores releases. */                             \
  Y(ignore_promised_bound)      /* A copy without its epochs ignores a bound that a leader has set. */    \
  Y(forget_split_as_new_leader) /* A new leader takes the partitions of its shard from its topology. */   \
  Y(finish_split_at_once)       /* A parent drops the child's rows before the child has a durable epoch. */ \
  Y(child_without_clock)        /* The clock of a child starts at 0. */                                   \
  Y(child_without_retention)    /* A child starts without the horizons of its parent. */                  \
  Y(read_parent_after_split)    /* A parent serves snapshot reads of the partitions of its child. */      \
  Y(fresh_without_children)     /* A fresh snapshot awaits only the leaders in the gateway's topology. */ \
  Y(elect_empty_child)          /* A replica of a child campaigns without the inherited rows. */          \
  Y(ignore_veto)                /* A candidate does not ask for the watermarks of other nodes. */

// clang-format on

enum class PlantedBug : uint8_t {
  kNone,
#define TIDELINE_DECLARE_BUG(name) name,
  TIDELINE_PLANTED_BUGS(TIDELINE_DECLARE_BUG) TIDELINE_SCRIPTED_BUGS(TIDELINE_DECLARE_BUG)
#undef TIDELINE_DECLARE_BUG
};

#ifdef TIDELINE_WITH_PLANTED_BUGS
inline thread_local PlantedBug planted_bug = PlantedBug::kNone;
inline bool is_planted(PlantedBug bug) { return bug == planted_bug; }
#else
constexpr bool is_planted(PlantedBug /*bug*/) { return false; }
#endif

}  // namespace tideline
