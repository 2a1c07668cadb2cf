#include "checker/snapshot_check.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <deque>
#include <map>
#include <optional>

#include "base/check.h"
#include "checker/serial_model.h"

namespace tideline::checker {
namespace {

// The answers to the pages of one query of one pinned snapshot.
struct Pass {
  RequestIndex first_request = 0;
  PageQuery query;
  std::map<std::string_view, PageAnswer> pages_by_cursor;
};

// What a pass returns, in an order that does not depend on the store.
struct PassContent {
  std::vector<std::string> entries;
  absl::int128 sum = 0;
  uint64_t integer_count = 0;
  uint64_t bytes_count = 0;

  bool operator==(const PassContent&) const = default;
};

template <typename T>
bool append_page_entries(std::string_view bytes, std::vector<std::string>& entries) {
  std::vector<T> decoded;
  if (!decode_page_entries(bytes, decoded)) return false;
  for (const T& entry : decoded) entries.push_back(encode(entry));
  return true;
}

// Returns none unless the history has all pages of `pass`.
std::optional<PassContent> join_pages(const Pass& pass) {
  PassContent content;
  std::string_view cursor;
  for (size_t count = 0; count < pass.pages_by_cursor.size(); ++count) {
    const auto entry = pass.pages_by_cursor.find(cursor);
    if (entry == pass.pages_by_cursor.end()) break;
    const PageAnswer& page = entry->second;
    if (!(pass.query.kind == PageKind::kPartitions
              ? append_page_entries<std::string_view>(page.entries, content.entries)
              : append_page_entries<SnapshotRow>(page.entries, content.entries))) {
      content.entries.emplace_back("malformed");
    }
    content.sum += page.get_sum();
    content.integer_count += page.integer_count;
    content.bytes_count += page.bytes_count;
    cursor = page.next_cursor;
    if (!cursor.empty()) continue;
    std::ranges::sort(content.entries);
    return content;
  }
  return std::nullopt;
}

// The state of all partitions at one point of stamp order.
class Replay {
 public:
  // Applies `operations`, and returns whether they give `verdict`.
  bool run_operations(const std::vector<Operation>& operations, const Verdict& verdict) {
    std::vector<OperationResult> results;
    if (!decode_results(verdict.results, results)) return false;
    auto result = results.begin();
    for (size_t index = 0; index < operations.size(); ++index) {
      const Operation& operation = operations[index];
      PartitionState& state = states_[operation.partition];
      if (const ReasonSet failures = state.find_failures(operation); failures != 0) {
        return verdict.outcome == Outcome::kRejected && verdict.failed_operation == index &&
               (failures & make_reason_set(verdict.reject_reason)) != 0;
      }
      state.apply_write(operation);
      const bool is_scan = operation.kind == OperationKind::kScan;
      if (verdict.outcome == Outcome::kRejected || (operation.kind != OperationKind::kGet && !is_scan))
        continue;
      if (result == results.end() || result->operation_index != index || result->is_scan != is_scan ||
          (result++)->entries != state.read_entries(operation)) {
        return false;
      }
    }
    write_stamped_rows(operations, verdict.stamp);
    return verdict.outcome != Outcome::kRejected && result == results.end();
  }

  PassContent read_shard(const Topology& topology, const PageQuery& query) const {
    PassContent content;
    for (auto entry = states_.lower_bound(query.partition_prefix);
         entry != states_.end() && entry->first.starts_with(query.partition_prefix); ++entry) {
      if (topology.splits.find_bucket(topology.find_shard(entry->first)) == query.shard)
        read_partition(entry->first, query, content);
    }
    std::ranges::sort(content.entries);
    return content;
  }

 private:
  void write_stamped_rows(const std::vector<Operation>& operations, const Stamp& stamp) {
    for (size_t index = 0; index < operations.size(); ++index) {
      const Operation& put = operations[index];
      if (put.kind != OperationKind::kStampedPut) continue;
      std::string& item = stamped_items_.emplace_back(put.item);
      append_stamp_suffix(item, stamp, static_cast<uint16_t>(index));
      states_[put.partition].set_value(item, put.value);
    }
  }

  void read_partition(std::string_view partition, const PageQuery& query, PassContent& content) const {
    const std::string bytes = states_.at(partition).read_entries({.kind = OperationKind::kScan});
    std::vector<Entry> rows;
    TIDELINE_CHECK(decode_entries(bytes, rows));
    for (const auto& [item, value] : rows) {
      if (query.has_item && item != query.item) continue;
      if (query.kind == PageKind::kPartitions) return content.entries.push_back(encode(partition));
      if (query.kind == PageKind::kRows) {
        content.entries.push_back(encode(SnapshotRow{partition, item, value}));
      } else {
        content.sum += value.integer;
        ++(value.kind == ValueKind::kInteger ? content.integer_count : content.bytes_count);
      }
    }
  }

  std::map<std::string_view, PartitionState> states_;
  std::deque<std::string> stamped_items_;
};

class SnapshotCheck {
 public:
  SnapshotCheck(const History& history, Report& report) : history_(history), report_(report) {}

  void add_execution(const Execution& execution) {
    const Answer answer = decode_answer(history_.get_sends()[execution.answered_send].final_answer);
    const Stamp& stamp = answer.verdict.stamp;
    confirmations_.push_back(
        {execution.response, stamp.clock != 0 ? stamp.clock : answer.clock, execution.request});
    // A strict rejection is ordered where its piece failed, which may be below its token.
    if (answer.verdict.outcome != Outcome::kCommitted) return;
    if (stamp.clock != 0) {
      steps_.push_back({stamp.clock, /*is_read=*/false, execution.request, execution.answered_send});
    } else if (answer.clock != 0) {
      steps_.push_back({answer.clock, /*is_read=*/true, execution.request, execution.answered_send});
    }
  }

  // Follows the last add_execution.
  void check_sends() {
    std::ranges::sort(confirmations_, {}, &Confirmation::response);
    size_t confirmed_count = 0;
    Confirmation newest;
    for (SendIndex index = 0; index < history_.get_sends().size(); ++index) {
      const History::Send& send = history_.get_sends()[index];
      for (; confirmed_count < confirmations_.size() &&
             confirmations_[confirmed_count].response < send.invocation;
           ++confirmed_count) {
        newest = std::ranges::max(newest, confirmations_[confirmed_count], {}, &Confirmation::clock);
      }
      check_send(index, newest);
    }
  }

  void replay_steps() {
    // Writers with equal clocks do not conflict.
    std::ranges::stable_sort(steps_, {},
                             [](const Step& step) { return std::pair(step.clock, step.is_read); });
    Replay replay;
    for (const Step& step : steps_) {
      const Verdict verdict = decode_answer(history_.get_sends()[step.send].final_answer).verdict;
      if (step.pass != nullptr) {
        check_pass(*step.pass, replay, step.clock);
      } else if (!replay.run_operations(get_operations(step), verdict)) {
        report_mismatch(step.request, step.clock);
        if (!step.is_read) return;
      }
    }
  }

 private:
  struct Step {
    uint64_t clock = 0;
    bool is_read = false;
    RequestIndex request = 0;
    SendIndex send = 0;
    const Pass* pass = nullptr;
  };
  struct Confirmation {
    EventIndex response = 0;
    uint64_t clock = 0;
    RequestIndex request = 0;
  };

  std::vector<Operation> get_operations(const Step& step) const {
    Transaction transaction = history_.get_transaction(step.request);
    if (transaction.read_options.is_snapshot()) return std::move(transaction.operations);
    return DecodedExecution(history_, {step.request, step.send}).operations;
  }

  // `newest` has the highest clock of those that precede the send.
  void check_send(SendIndex index, const Confirmation& newest) {
    const History::Send& send = history_.get_sends()[index];
    const Answer answer = decode_answer(send.final_answer);
    const Outcome outcome = answer.verdict.outcome;
    const std::array requests{send.request};
    if (outcome == Outcome::kAborted || outcome == Outcome::kUnknown) return;
    if (answer.clock != 0 && answer.clock < answer.verdict.stamp.clock)
      report_.add_violation(Anomaly::kStaleSnapshot, "A token does not cover its own commit.", requests);
    const ReadOptions options = history_.get_transaction(send.request).read_options;
    if (!options.is_snapshot() && outcome != Outcome::kSnapshot) return;
    if (!options.is_snapshot() || (outcome != Outcome::kSnapshot && outcome != Outcome::kRejected) ||
        answer.clock == 0 || send.has_extra_answer || !send.provisional_answer.empty() ||
        (options.mode == ReadMode::kPinned && answer.clock != options.clock)) {
      return report_.add_violation(Anomaly::kMalformedAnswer, "The answer does not fit the read mode.",
                                   requests);
    }
    if (options.mode == ReadMode::kLocal && answer.clock < options.clock)
      report_.add_violation(Anomaly::kStaleSnapshot, "A local read does not cover its token.", requests);
    if (options.mode == ReadMode::kFresh && answer.clock < newest.clock) {
      report_.add_violation(Anomaly::kStaleSnapshot,
                            "A fresh snapshot omits an earlier confirmed transaction.",
                            std::array{send.request, newest.request});
    }
    if (options.has_page()) return add_page(index, options, answer.verdict);
    ++report_.result.statistics.snapshot_read_count;
    steps_.push_back({answer.clock, /*is_read=*/true, send.request, index});
  }

  void add_page(SendIndex send, ReadOptions options, const Verdict& verdict) {
    const RequestIndex request = history_.get_sends()[send].request;
    const std::string_view cursor = std::exchange(options.page.cursor, {});
    const auto [entry, is_new] = passes_.try_emplace(encode(options), Pass{request, options.page});
    if (is_new) steps_.push_back({options.clock, /*is_read=*/true, request, send, &entry->second});
    if (!decode(verdict.results, entry->second.pages_by_cursor[cursor]))
      report_.add_violation(Anomaly::kMalformedAnswer, "A page cannot be decoded.", std::array{request});
  }

  void check_pass(const Pass& pass, const Replay& replay, uint64_t clock) {
    const std::optional<PassContent> content = join_pages(pass);
    if (!content.has_value()) return;
    ++report_.result.statistics.pass_count;
    if (*content != replay.read_shard(history_.get_topology(), pass.query))
      report_mismatch(pass.first_request, clock);
  }

  void report_mismatch(RequestIndex request, uint64_t clock) {
    report_.add_violation(
        Anomaly::kNotInStampOrder,
        fmt::format("The committed writes up to the clock {:x} do not give the answer of T{}.", clock,
                    request),
        std::array{request});
  }

  const History& history_;
  Report& report_;
  std::vector<Step> steps_;
  std::vector<Confirmation> confirmations_;
  // By the encoded ReadOptions, without the cursor.
  std::map<std::string, Pass> passes_;
};

}  // namespace

void check_snapshots(const History& history, std::span<const Execution> executions, Report& report) {
  SnapshotCheck check(history, report);
  for (const Execution& execution : executions) check.add_execution(execution);
  check.check_sends();
  check.replay_steps();
}

}  // namespace tideline::checker
