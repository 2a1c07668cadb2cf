#include "checker/workload.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <algorithm>

#include "base/check.h"
#include "checker/describe.h"
#include "checker/generator.h"
#include "checker/id_partitions.h"
#include "checker/snapshot_generator.h"

namespace tideline::checker {
namespace {

using std::chrono::milliseconds;

// The number of deferred requests and final reads that are pending at one time.
constexpr size_t kFinalPhaseWindow = 256;

enum class Purpose : uint8_t {
  // A generated transaction. It may be abandoned once it certainly has no effect.
  kOriginal,
  // Another payload under the id of a request with an unknown outcome. Either it takes the id, so that the
  // request can never execute, or its conflict proves that the request has executed.
  kFence,
  // A resend, a look-up, a reused id or a final read. It is sent until it gets a definite answer.
  kVerification,
  // It is sent once.
  kSnapshotRead,
};

struct PendingRequest {
  Purpose purpose = Purpose::kOriginal;
  // kFence.
  RequestIndex fenced_request = 0;
  Time due_time;
  std::optional<SendIndex> awaited_send;
  SiteId site = 0;
  uint64_t age = 0;
  int send_count = 0;
  int aborted_count = 0;

  bool may_have_executed() const { return send_count > aborted_count; }
};

Transaction make_fence(const Transaction& original) {
  return {.request_id = original.request_id,
          .operations = {{OperationKind::kDelete, original.operations.front().partition, "unused"}},
          .id_partition = list_storing_partitions(original).back()};
}

// Shares only `partition` with `original`, as the retry of a payment from another account does.
Transaction make_overlapping_payload(const Transaction& original, std::string_view partition) {
  return {.request_id = original.request_id, .operations = {{OperationKind::kDelete, partition, "unused"}}};
}

// The same, but it starts in an id_partition that nothing else uses, as a retry for another order does.
Transaction make_payload_with_id_partition(const Transaction& original, std::string_view partition) {
  return {.request_id = original.request_id,
          .operations = {{OperationKind::kDelete, original.request_id, "unused"},
                         {OperationKind::kDelete, partition, "unused"}},
          .id_partition = original.request_id};
}

// Only reads `partition`, and writes a partition that nothing else uses.
Transaction make_reading_payload(const Transaction& original, std::string_view partition) {
  return {.request_id = original.request_id,
          .operations = {{OperationKind::kDelete, original.request_id, "unused"},
                         {OperationKind::kCheckAbsent, partition, "unused"}}};
}

// Shares only the id_partition with `retry`, so it executes unless `retry` has left the id there.
Transaction make_payload_in_id_partition(const Transaction& retry) {
  return {.request_id = retry.request_id,
          .operations = {{OperationKind::kDelete, retry.id_partition, "filled"}},
          .id_partition = retry.id_partition,
          .id_scope = retry.id_scope};
}

// Prepends a check, as a new release of a caller might. It moves the first operation to another partition if
// the transaction has several, so that only the written partitions can recognize the request id.
Transaction make_reordered_payload(Transaction transaction, OperationKind check,
                                   std::string_view absent_item) {
  // An expression refers to earlier operations by index, so those must not move.
  const bool has_expressions = !transaction.operations.back().expressions.empty();
  transaction.operations.insert(
      has_expressions ? transaction.operations.end() - 1 : transaction.operations.begin(),
      {check, transaction.operations.back().partition, absent_item});
  return transaction;
}

// Changes one field of the last operation, which the payload digest must notice.
Transaction make_changed_payload(Transaction transaction) {
  Operation& operation = transaction.operations.back();
  if (!operation.expressions.empty()) {
    operation.item = "changed";
  } else if (operation.kind == OperationKind::kAdd) {
    operation.amount ^= 1;
  } else if (operation.has_value()) {
    operation.value = Value::make_bytes("changed");
  } else if (operation.is_range()) {
    operation.is_reverse = !operation.is_reverse;
  } else {
    operation.item = "changed";
  }
  return transaction;
}

}  // namespace

class Workload::Implementation {
 public:
  Implementation(const Topology& topology, const WorkloadOptions& options)
      : topology_(topology),
        send_timeout_(options.send_timeout),
        random_(~options.seed),
        generator_(topology, options),
        snapshot_generator_(topology_, options),
        history_(topology) {}

  OutgoingSend start_request(Time now) {
    TIDELINE_CHECK(!is_final_phase_);
    Transaction transaction = generator_.generate_transaction();
    if (!transaction.request_id.empty() && random_.draw_chance(20)) draw_id_scope(transaction);
    const RequestIndex request = history_.add_request(transaction);
    OutgoingSend send = send_request(request, now);
    add_snapshot_reads(snapshot_generator_.observe_request(send.transaction), now);
    // A second send through another site races with the first.
    if (!send.transaction.request_id.empty() && random_.draw_chance(4)) {
      pending_[request].awaited_send.reset();
      schedule_send(request, now + random_.draw_duration({}, milliseconds(40)));
    } else if (!send.transaction.request_id.empty() && random_.draw_chance(4)) {
      // Another payload under the same id races with the first. Either may take the id.
      const RequestIndex rival = history_.add_request(
          random_.draw_chance(50)
              ? make_reordered_payload(send.transaction, OperationKind::kCheckAbsent, "rival")
              : make_overlapping_payload(send.transaction, draw_storing_partition(send.transaction)));
      conflicting_request_ids_.insert(send.transaction.request_id);
      schedule_send(rival, now + random_.draw_duration({}, milliseconds(200)));
    }
    return send;
  }

  std::optional<OutgoingSend> take_due_send(Time now) {
    if (is_final_phase_) start_final_requests(now);
    while (!timers_.empty() && timers_.begin()->first <= now) {
      const RequestIndex request = timers_.begin()->second;
      if (!pending_[request].awaited_send) return send_request(request, now);
      handle_unknown_outcome(request, now);
    }
    return std::nullopt;
  }

  void record_answer(SendIndex send, const Answer& answer, Time now) {
    const bool is_extra = history_.get_sends().at(send).response != kNoEvent;
    history_.record_answer(send, answer, now);
    const RequestIndex request = history_.get_sends()[send].request;
    const Outcome outcome = answer.verdict.outcome;
    const auto pending = pending_.find(request);
    if (is_extra || pending == pending_.end()) return;
    if (outcome == Outcome::kCommitted && pending->second.purpose == Purpose::kOriginal) {
      const Transaction transaction = history_.get_transaction(request);
      generator_.observe_commit(transaction, answer.verdict);
      if (!answer.is_final) generator_.observe_provisional_commit(transaction);
    }
    if (!answer.is_final) return;
    if (outcome == Outcome::kUnknown) return record_lost_send(send, now);
    if (outcome == Outcome::kAborted) return handle_abort(request, send, answer, now);

    const PendingRequest finished = remove_request(request);
    if (finished.purpose == Purpose::kOriginal || finished.purpose == Purpose::kSnapshotRead) {
      const Answer stored_answer = decode_answer(history_.get_sends()[send].final_answer);
      add_snapshot_reads(snapshot_generator_.observe_answer(history_.get_transaction(request), stored_answer),
                         now);
    }
    if (outcome == Outcome::kIdConflict) verify_id_partition(request, now);
    if (finished.purpose == Purpose::kFence && outcome == Outcome::kIdConflict) {
      add_verification(finished.fenced_request, now);
    } else if (finished.purpose == Purpose::kOriginal) {
      verify_outcome_later(request, now);
    }
  }

  void record_lost_send(SendIndex send, Time now) {
    const RequestIndex request = history_.get_sends().at(send).request;
    const auto pending = pending_.find(request);
    if (pending != pending_.end() && pending->second.awaited_send == send)
      handle_unknown_outcome(request, now);
  }

  void begin_final_phase(Time now) {
    is_final_phase_ = true;
    for (const auto& [request, pending] : pending_) {
      if (!pending.awaited_send) schedule_send(request, std::min(now, pending.due_time));
    }
  }

  bool is_finished() const { return are_final_reads_generated_ && pending_.empty(); }
  size_t get_pending_count() const { return pending_.size() - snapshot_read_count_; }
  const History& get_history() const { return history_; }

  std::string describe_pending_requests() const {
    constexpr size_t kMaxRequestCount = 5;
    constexpr ptrdiff_t kMaxSendCount = 4;
    std::vector<SendIndex> sends;
    size_t request_count = 0;
    for (const auto& [request, pending] : pending_) {
      if (request_count++ == kMaxRequestCount) break;
      const auto first = std::ssize(sends);
      for (auto send = static_cast<SendIndex>(history_.get_sends().size());
           send-- > 0 && std::ssize(sends) - first < kMaxSendCount;) {
        if (history_.get_sends()[send].request == request) sends.insert(sends.begin() + first, send);
      }
    }
    return describe_sends(history_, sends);
  }

 private:
  OutgoingSend send_request(RequestIndex request, Time now) {
    PendingRequest& pending = pending_[request];
    Transaction transaction = history_.get_transaction(request);
    transaction.age = pending.age;
    const size_t site_count = topology_.sites.size();
    if (pending.send_count++ > 0) {
      pending.site =
          static_cast<SiteId>((pending.site + 1 + random_.draw_index(site_count - 1)) % site_count);
    } else if (random_.draw_chance(50)) {
      const ShardId origin = find_first_shard(topology_, transaction);
      pending.site = topology_.nodes[topology_.shards[origin].replicas.front()].site;
    } else {
      pending.site = static_cast<SiteId>(random_.draw_index(site_count));
    }
    pending.awaited_send = history_.record_send(request, now);
    schedule_send(request, now + send_timeout_);
    return {*pending.awaited_send, pending.site, std::move(transaction)};
  }

  void handle_abort(RequestIndex request, SendIndex send, const Answer& answer, Time now) {
    PendingRequest& pending = pending_[request];
    if (pending.purpose == Purpose::kSnapshotRead) {
      remove_request(request);
      return;
    }
    ++pending.aborted_count;
    if (answer.age != 0) pending.age = answer.age;
    if (pending.awaited_send != send) return;
    pending.awaited_send.reset();
    if (pending.purpose == Purpose::kOriginal && !pending.may_have_executed() && random_.draw_chance(35)) {
      // Nothing of an abandoned request may ever appear, not even its id.
      remove_request(request);
      const Transaction transaction = history_.get_transaction(request);
      if (!transaction.request_id.empty() && random_.draw_chance(10)) {
        deferred_requests_.push_back(add_look_up(request));
      }
      return;
    }
    schedule_send(request, now + milliseconds(answer.retry_after_ms) + draw_backoff(pending));
  }

  void handle_unknown_outcome(RequestIndex request, Time now) {
    PendingRequest& pending = pending_[request];
    pending.awaited_send.reset();
    schedule_send(request, now + draw_backoff(pending));
    if (pending.purpose == Purpose::kSnapshotRead) {
      remove_request(request);
      return;
    }
    if (pending.purpose != Purpose::kOriginal) return;
    const Transaction transaction = history_.get_transaction(request);
    const int choice = random_.draw_integer(0, 99);
    if (transaction.request_id.empty()) {
      if (choice < 50) remove_request(request);
    } else if (choice < 10 && !conflicting_request_ids_.contains(transaction.request_id)) {
      remove_request(request);
      const auto make_payload = choice < 5 ? make_overlapping_payload : make_payload_with_id_partition;
      const RequestIndex fence = history_.add_request(
          random_.draw_chance(50) ? make_fence(transaction)
                                  : make_payload(transaction, draw_storing_partition(transaction)));
      pending_[fence] = {.purpose = Purpose::kFence, .fenced_request = request};
      schedule_send(fence, now + random_.draw_duration({}, milliseconds(1000)));
    } else if (choice < 15) {
      add_verification(add_look_up(request), now);
    }
  }

  // Repeats some confirmed writes: as a resend, a look-up or another payload, soon or after all faults.
  void verify_outcome_later(RequestIndex request, Time now) {
    if (!random_.draw_chance(10)) return;
    const Transaction transaction = history_.get_transaction(request);
    if (transaction.request_id.empty()) return;
    const int choice =
        random_.draw_integer(0, conflicting_request_ids_.contains(transaction.request_id) ? 9 : 15);
    if (choice < 3) request = add_look_up(request);
    if (choice == 6 || choice == 7) {
      const OperationKind check = choice == 6 ? OperationKind::kCheckExists : OperationKind::kCheckAbsent;
      request = history_.add_request(make_reordered_payload(transaction, check, "unused"));
    }
    if (choice == 8 || choice == 9) request = history_.add_request(make_changed_payload(transaction));
    // If a rival has taken the id, it may be stored in other partitions than these payloads use.
    if (choice > 9) {
      const auto make_payload = choice < 12 ? make_overlapping_payload : make_reading_payload;
      Transaction payload = make_payload(transaction, draw_storing_partition(transaction));
      if (choice >= 13) payload.id_partition = payload.operations.front().partition;
      // This is another request if the original has the same scope and another id_partition.
      if (choice >= 14) payload.id_scope = IdScope::kPartition;
      request = history_.add_request(payload);
    }
    if (random_.draw_chance(25)) return deferred_requests_.push_back(request);
    add_verification(request,
                     now + random_.draw_duration({}, milliseconds(random_.draw_chance(50) ? 0 : 1000)));
  }

  // `request` has found its id, so its id_partition must have a row.
  void verify_id_partition(RequestIndex request, Time now) {
    const Transaction retry = history_.get_transaction(request);
    if (retry.id_partition.empty() || retry.operations.size() == 1) return;
    add_verification(history_.add_request(make_payload_in_id_partition(retry)), now);
  }

  // The final reads start once no write can execute any more, so that they must show all committed data.
  void start_final_requests(Time now) {
    for (; !deferred_requests_.empty() && pending_.size() < kFinalPhaseWindow;
         deferred_requests_.pop_back()) {
      add_verification(deferred_requests_.back(), now);
    }
    are_outcomes_known_ |= pending_.empty();
    while (are_outcomes_known_ && !are_final_reads_generated_ && pending_.size() < kFinalPhaseWindow) {
      const std::optional<Transaction> read = generator_.generate_final_read();
      are_final_reads_generated_ = !read;
      for (const Transaction& transaction :
           read ? std::vector{*read} : snapshot_generator_.generate_final_reads())
        add_verification(history_.add_request(transaction), now);
    }
  }

  void add_snapshot_reads(const std::vector<Transaction>& reads, Time now) {
    for (const Transaction& read : reads) {
      const RequestIndex request = history_.add_request(read);
      pending_[request].purpose = Purpose::kSnapshotRead;
      ++snapshot_read_count_;
      const bool is_delayed = random_.draw_chance(30);
      schedule_send(request, now + random_.draw_duration({}, milliseconds(is_delayed ? 500 : 0)));
    }
  }

  // Names the partition of an operation, or one that nothing else uses.
  void draw_id_scope(Transaction& transaction) {
    const std::vector<Operation>& operations = transaction.operations;
    transaction.id_partition = random_.draw_chance(25)
                                   ? transaction.request_id
                                   : operations[random_.draw_index(operations.size())].partition;
    if (random_.draw_chance(50)) transaction.id_scope = IdScope::kPartition;
  }

  std::string_view draw_storing_partition(const Transaction& transaction) {
    const std::vector<std::string_view> partitions = list_storing_partitions(transaction);
    return partitions[random_.draw_index(partitions.size())];
  }

  RequestIndex add_look_up(RequestIndex request) {
    const Transaction original = history_.get_transaction(request);
    const std::string_view partition = draw_storing_partition(original);
    return history_.add_request({.operations = {{OperationKind::kLookUp, partition, original.request_id}}});
  }

  Duration draw_backoff(const PendingRequest& pending) {
    return random_.draw_duration(milliseconds(1), milliseconds(10) * (1 << std::min(pending.send_count, 5)));
  }

  void add_verification(RequestIndex request, Time due_time) {
    pending_[request].purpose = Purpose::kVerification;
    schedule_send(request, due_time);
  }

  void schedule_send(RequestIndex request, Time due_time) {
    timers_.erase({std::exchange(pending_[request].due_time, due_time), request});
    timers_.emplace(due_time, request);
  }

  PendingRequest remove_request(RequestIndex request) {
    const PendingRequest pending = pending_.extract(request).mapped();
    timers_.erase({pending.due_time, request});
    if (pending.purpose == Purpose::kSnapshotRead) --snapshot_read_count_;
    return pending;
  }

  Topology topology_;
  Duration send_timeout_;
  Random random_;
  Generator generator_;
  SnapshotGenerator snapshot_generator_;
  History history_;

  absl::btree_map<RequestIndex, PendingRequest> pending_;
  // The entries of pending_ with Purpose::kSnapshotRead.
  size_t snapshot_read_count_ = 0;
  // One entry for each pending request: its next send, or the timeout of its awaited send.
  absl::btree_set<std::pair<Time, RequestIndex>> timers_;
  // Verifications that wait for the final phase.
  std::vector<RequestIndex> deferred_requests_;
  // The request ids that two payloads compete for.
  absl::btree_set<std::string_view> conflicting_request_ids_;
  bool is_final_phase_ = false;
  bool are_outcomes_known_ = false;
  bool are_final_reads_generated_ = false;
};

Workload::Workload(const Topology& topology, const WorkloadOptions& options)
    : implementation_(std::make_unique<Implementation>(topology, options)) {}
Workload::~Workload() = default;

OutgoingSend Workload::start_request(Time now) { return implementation_->start_request(now); }
std::optional<OutgoingSend> Workload::take_due_send(Time now) { return implementation_->take_due_send(now); }
void Workload::record_answer(SendIndex send, const Answer& answer, Time now) {
  implementation_->record_answer(send, answer, now);
}
void Workload::record_lost_send(SendIndex send, Time now) { implementation_->record_lost_send(send, now); }
void Workload::begin_final_phase(Time now) { implementation_->begin_final_phase(now); }
bool Workload::is_finished() const { return implementation_->is_finished(); }
size_t Workload::get_pending_count() const { return implementation_->get_pending_count(); }
std::string Workload::describe_pending_requests() const {
  return implementation_->describe_pending_requests();
}
const History& Workload::get_history() const { return implementation_->get_history(); }

}  // namespace tideline::checker
