#include "checker/outcomes.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <optional>

#include "checker/id_partitions.h"

namespace tideline::checker {
namespace {

enum class RequestKind : uint8_t { kRead, kWrite, kLookUp, kSnapshotRead };

// One send, with its final answer decoded.
struct SendView {
  SendIndex index = 0;
  RequestKind kind = RequestKind::kRead;
  const History::Send* send = nullptr;
  Answer answer;

  Outcome get_outcome() const { return answer.verdict.outcome; }
  bool is_confirmed() const {
    return get_outcome() == Outcome::kCommitted || get_outcome() == Outcome::kRejected;
  }
};

bool have_equal_results(const Verdict& left, const Verdict& right) {
  if (left.results == right.results) return true;
  std::vector<OperationResult> left_results;
  std::vector<OperationResult> right_results;
  return decode_results(left.results, left_results) && decode_results(right.results, right_results) &&
         encode(left_results) == encode(right_results);
}

bool are_equal(const Verdict& left, const Verdict& right) {
  return left.outcome == right.outcome && left.reject_reason == right.reject_reason &&
         left.failed_operation == right.failed_operation && left.stamp == right.stamp &&
         have_equal_results(left, right);
}

// A commit has one result for each get and scan, and a rejection names one of the operations.
bool is_well_formed(const Verdict& verdict, const std::vector<Operation>& operations) {
  if (verdict.outcome == Outcome::kRejected) return verdict.failed_operation < operations.size();
  std::vector<OperationResult> results;
  if (!decode_results(verdict.results, results)) return false;
  auto result = results.begin();
  std::vector<Entry> entries;
  for (size_t index = 0; index < operations.size(); ++index) {
    const OperationKind kind = operations[index].kind;
    if (kind != OperationKind::kGet && kind != OperationKind::kScan) continue;
    if (result == results.end() || result->operation_index != index) return false;
    if (result->is_scan != (kind == OperationKind::kScan)) return false;
    if (!decode_entries(result->entries, entries)) return false;
    if (kind == OperationKind::kGet && entries.size() != 1) return false;
    ++result;
  }
  return result == results.end();
}

// Checks all sends of one request id, or of one read-only request.
class SendGroup {
 public:
  SendGroup(const History& history, std::span<const SendView> sends, Report& report)
      : history_(history), sends_(sends), report_(report) {}

  std::optional<Execution> resolve_outcome() {
    const SendView* first = nullptr;
    for (const SendView& view : sends_) {
      check_answers_of_send(view);
      if (view.is_confirmed() && (first == nullptr || view.send->response < first->send->response))
        first = &view;
    }
    if (first == nullptr) {
      check_unconfirmed_id();
      return std::nullopt;
    }
    const std::optional<Execution> execution =
        first->kind == RequestKind::kRead
            ? Execution{first->send->request, first->index, first->send->invocation, first->send->response}
            : resolve_write(*first);
    if (execution &&
        !is_well_formed(first->answer.verdict, history_.get_transaction(execution->request).operations)) {
      add_violation(Anomaly::kMalformedAnswer, "The verdict does not fit the operations of the request.");
    }
    return execution;
  }

 private:
  void check_answers_of_send(const SendView& view) {
    const Outcome outcome = view.get_outcome();
    if (view.send->has_extra_answer || (outcome == Outcome::kNotFound && view.kind != RequestKind::kLookUp) ||
        (outcome == Outcome::kIdConflict && view.kind != RequestKind::kWrite)) {
      add_violation(Anomaly::kMalformedAnswer,
                    "A send has an extra answer, or an outcome that it cannot have.");
    }
    if (outcome != Outcome::kCommitted || view.send->provisional_answer.empty()) return;
    const Verdict provisional = decode_answer(view.send->provisional_answer).verdict;
    if (provisional.outcome != Outcome::kCommitted || !have_equal_results(provisional, view.answer.verdict)) {
      add_violation(Anomaly::kProvisionalMismatch,
                    "A send committed with other results than its provisional ones.");
    }
  }

  void check_unconfirmed_id() {
    if (find_write([](const SendView& view) { return view.get_outcome() == Outcome::kUnknown; })) {
      add_violation(Anomaly::kUnresolvedRequest, "No answer gives the outcome of the request id.");
    } else if (find_write([](const SendView& view) { return view.get_outcome() == Outcome::kIdConflict; })) {
      add_violation(Anomaly::kAbortedButExecuted,
                    "The request id is stored, but no send may have stored it.");
    }
  }

  std::optional<Execution> resolve_write(const SendView& first) {
    const SendView* confirmed = find_write(&SendView::is_confirmed);
    const SendView* executed =
        find_write([](const SendView& view) { return view.is_confirmed() && !view.answer.is_duplicate; });
    // If no answer is the original one, the earliest send with an unknown outcome bounds the execution.
    if (executed == nullptr) {
      executed = find_write([&](const SendView& view) {
        return view.get_outcome() == Outcome::kUnknown &&
               (confirmed == nullptr || view.send->request == confirmed->send->request);
      });
    }
    if (executed == nullptr || executed->send->invocation > first.send->response) {
      add_violation(Anomaly::kAbortedButExecuted,
                    "The request id has an outcome, but no send may have stored it.");
      return std::nullopt;
    }
    for (const SendView& view : sends_) check_agreement(view, first, *executed);
    return Execution{executed->send->request, first.index, executed->send->invocation, first.send->response};
  }

  void check_agreement(const SendView& view, const SendView& first, const SendView& executed) {
    const bool has_executed_payload = view.send->request == executed.send->request;
    if (view.is_confirmed()) {
      if (view.kind == RequestKind::kWrite && !view.answer.is_duplicate && &view != &executed) {
        add_violation(Anomaly::kExecutedTwice, "Two sends of one request id were executed.");
      } else if (view.kind == RequestKind::kWrite && !has_executed_payload) {
        add_violation(Anomaly::kOutcomeChanged, "A request id was accepted with two payloads.");
      } else if (!are_equal(view.answer.verdict, first.answer.verdict)) {
        add_violation(Anomaly::kOutcomeChanged, "One request id has two different verdicts.");
      }
    } else if (view.get_outcome() == Outcome::kIdConflict && has_executed_payload) {
      add_violation(Anomaly::kOutcomeChanged, "The stored payload of a request id got an id conflict.");
    } else if (view.get_outcome() == Outcome::kIdConflict &&
               !are_equal(get_stored_verdict(view.answer.verdict), first.answer.verdict)) {
      add_violation(Anomaly::kOutcomeChanged, "An id conflict carries another verdict than the stored one.");
    } else if (view.get_outcome() == Outcome::kNotFound && view.send->invocation > first.send->response &&
               is_in_look_up_partition(view, executed)) {
      add_violation(Anomaly::kOutcomeChanged, "A look-up missed an outcome that was already confirmed.");
    }
  }

  bool is_in_look_up_partition(const SendView& look_up, const SendView& executed) const {
    return std::ranges::count(list_look_up_partitions(history_.get_transaction(executed.send->request)),
                              history_.get_transaction(look_up.send->request).operations[0].partition) > 0;
  }

  // Returns the earliest send of a writing request that satisfies `predicate`, or null.
  const SendView* find_write(auto predicate) const {
    const auto match = std::ranges::find_if(sends_, [&](const SendView& view) {
      return view.kind == RequestKind::kWrite && std::invoke(predicate, view);
    });
    return match == sends_.end() ? nullptr : &*match;
  }

  void add_violation(Anomaly anomaly, std::string_view summary) {
    if (std::exchange(has_violation_, true)) return;
    std::vector<RequestIndex> requests;
    for (const SendView& view : sends_) {
      if (std::ranges::count(requests, view.send->request) == 0) requests.push_back(view.send->request);
    }
    report_.add_violation(anomaly, summary, requests);
  }

  const History& history_;
  std::span<const SendView> sends_;
  Report& report_;
  bool has_violation_ = false;
};

struct RequestClass {
  RequestKind kind = RequestKind::kRead;
  // The first request that stores the same id in a partition that this one checks. Requests that share no
  // storing partition may both execute if they overlap in time, so a history must not have those.
  RequestIndex group = 0;
};

struct StoredId {
  RequestIndex group = 0;
  IdScope scope = IdScope::kGlobal;
};

std::vector<RequestClass> classify_requests(const History& history) {
  std::vector<RequestClass> classes;
  // By partition and request id.
  absl::flat_hash_map<std::pair<std::string_view, std::string_view>, StoredId> stored_ids;
  for (RequestIndex request = 0; request < history.get_request_count(); ++request) {
    const Transaction transaction = history.get_transaction(request);
    if (transaction.read_options.is_snapshot()) {
      classes.push_back({RequestKind::kSnapshotRead, request});
      continue;
    }
    const Operation& first = transaction.operations.front();
    if (first.kind == OperationKind::kLookUp) {
      classes.push_back(
          {RequestKind::kLookUp,
           stored_ids.try_emplace({first.partition, first.item}, StoredId{request}).first->second.group});
    } else if (std::ranges::any_of(transaction.operations, &Operation::is_write)) {
      RequestIndex group = request;
      for (const std::string_view partition : list_checked_partitions(transaction)) {
        const auto row = stored_ids.find({partition, transaction.request_id});
        if (row != stored_ids.end() && !ignores_stored_id(transaction, partition, row->second.scope))
          group = std::min(group, row->second.group);
      }
      classes.push_back({RequestKind::kWrite, group});
      for (const std::string_view partition : list_storing_partitions(transaction))
        stored_ids.try_emplace({partition, transaction.request_id}, StoredId{group, transaction.id_scope});
    } else {
      classes.push_back({RequestKind::kRead, request});
    }
  }
  return classes;
}

void count_send(const SendView& view, CheckStatistics& statistics) {
  ++statistics.send_count;
  statistics.aborted_count += view.get_outcome() == Outcome::kAborted;
  statistics.rolled_back_count += view.answer.verdict.abort_reason == AbortReason::kRolledBack;
  statistics.unknown_count += view.get_outcome() == Outcome::kUnknown;
  statistics.id_conflict_count += view.get_outcome() == Outcome::kIdConflict;
  statistics.duplicate_count += view.kind == RequestKind::kWrite && view.answer.is_duplicate;
  statistics.look_up_count += view.kind == RequestKind::kLookUp;
}

}  // namespace

std::vector<Execution> resolve_outcomes(const History& history, Report& report) {
  const std::vector<RequestClass> classes = classify_requests(history);
  std::vector<std::pair<RequestIndex, SendIndex>> grouped_sends;
  SendIndex next_send = 0;
  for (const History::Send& send : history.get_sends()) {
    // check_snapshots takes the others.
    if (classes[send.request].kind != RequestKind::kSnapshotRead)
      grouped_sends.emplace_back(classes[send.request].group, next_send);
    ++next_send;
  }
  std::ranges::sort(grouped_sends);

  CheckStatistics& statistics = report.result.statistics;
  std::vector<Execution> executions;
  std::vector<SendView> views;
  for (size_t index = 0; index < grouped_sends.size(); ++index) {
    const auto [group, send_index] = grouped_sends[index];
    const History::Send& send = history.get_sends()[send_index];
    views.push_back({send_index, classes[send.request].kind, &send, decode_answer(send.final_answer)});
    count_send(views.back(), statistics);
    if (index + 1 < grouped_sends.size() && grouped_sends[index + 1].first == group) continue;
    if (const std::optional<Execution> execution = SendGroup(history, views, report).resolve_outcome()) {
      const Answer answer = decode_answer(history.get_sends()[execution->answered_send].final_answer);
      ++(answer.verdict.outcome == Outcome::kCommitted ? statistics.committed_count
                                                       : statistics.rejected_count);
      executions.push_back(*execution);
    }
    views.clear();
  }
  return executions;
}

}  // namespace tideline::checker
