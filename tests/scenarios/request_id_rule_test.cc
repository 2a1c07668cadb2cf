// Checks the rule of docs/applications/request-ids.md on all short sequences of sends of one id.
#include <set>

#include "scenarios/scenario.h"
#include "sim/cluster/formatting.h"

namespace tideline::sim {
namespace {

constexpr int64_t kInitialBalance = 1'000'000;
constexpr size_t kBatchSize = 500;

enum class Start : uint8_t { kDebit, kCredit, kCheckOfOrder };

std::ostream& operator<<(std::ostream& output, Start start) {
  return output << std::array{"debit", "credit", "check_of_order"}[static_cast<size_t>(start)];
}

// A way to send the payment of an order.
struct Form {
  std::string_view get_first_partition() const { return operations.front().partition; }
  bool is_global() const { return id_scope == IdScope::kGlobal; }
  bool has_operations_of(const Form& other) const { return encode(operations) == encode(other.operations); }
  bool touches_partition(std::string_view partition) const {
    return partition == id_partition || std::ranges::count(operations, partition, &Operation::partition) > 0;
  }
  std::vector<std::string_view> list_storing_partitions() const {
    if (!is_global()) return {id_partition};
    return {id_partition.empty() ? payer.partition : id_partition, get_first_partition(), payer.partition,
            payee.partition};
  }
  // True if this form must not execute once `other` has stored the id in `partition`.
  bool finds_row(const Form& other, std::string_view partition) const {
    return is_global() || other.is_global() ? touches_partition(partition) : partition == id_partition;
  }

  Key payer;
  Key payee;
  std::string_view id_partition;
  IdScope id_scope = IdScope::kGlobal;
  bool is_overdraft = false;
  Operations operations;
};

struct Step {
  const Answer& get_answer() const { return send->final->answer; }
  bool is_conflict() const { return get_answer().verdict.outcome == Outcome::kIdConflict; }
  bool has_executed() const { return !is_conflict() && !get_answer().is_duplicate; }
  // Identifies the execution whose outcome the answer has.
  Stamp get_stamp() const {
    return (is_conflict() ? get_stored_verdict(get_answer().verdict) : get_answer().verdict).stamp;
  }

  const Form* form = nullptr;
  SendHandle send;
};

struct Sequence {
  std::string id;
  std::vector<Step> steps;
};

std::string describe_sequence(const Sequence& sequence) {
  std::string text;
  for (const Step& step : sequence.steps) {
    const Form& form = *step.form;
    text += fmt::format("\n  {} pays {}, starts in {}, id_partition '{}', global {}: {}",
                        form.payer.partition, form.payee.partition, form.get_first_partition(),
                        form.id_partition, form.is_global(), format_answer(step.get_answer()));
  }
  return text;
}

// Returns the step that has stored the id in each partition.
std::map<std::string_view, const Step*> list_rows(std::span<const Step> steps) {
  std::map<std::string_view, const Step*> rows;
  for (const Step& step : steps) {
    if (step.has_executed()) {
      for (const std::string_view partition : step.form->list_storing_partitions())
        rows.emplace(partition, &step);
    } else if (!step.form->id_partition.empty()) {
      rows.emplace(step.form->id_partition, &step);
    }
  }
  return rows;
}

// Returns the promise that `step` breaks after `earlier_steps`, or an empty string.
std::string_view find_violation(std::span<const Step> earlier_steps, const Step& step) {
  const std::map<std::string_view, const Step*> rows = list_rows(earlier_steps);
  const auto is_found = [&](const Step& other) {
    return std::ranges::any_of(rows, [&](const auto& row) {
      return row.second == &other && step.form->finds_row(*other.form, row.first);
    });
  };
  if (std::ranges::none_of(earlier_steps, is_found))
    return step.has_executed() ? "" : "an independent send has not executed";
  if (step.has_executed()) return "exclusive sends have both executed";
  const auto source = std::ranges::find_if(earlier_steps, [&](const Step& other) {
    return is_found(other) && other.get_stamp() == step.get_stamp();
  });
  if (source == earlier_steps.end()) return "an answer has the outcome of no send that it finds";
  if (!step.is_conflict())
    return source->has_executed() && source->form->has_operations_of(*step.form)
               ? ""
               : "a duplicate has other operations";
  for (const Step& other : earlier_steps) {
    if (!is_found(other) || other.is_conflict()) continue;
    const bool has_same_id_partition =
        !other.form->id_partition.empty() && other.form->id_partition == step.form->id_partition;
    if (other.has_executed() && other.form->has_operations_of(*step.form) &&
        (other.form->is_global() || has_same_id_partition))
      return "a resend is no duplicate";
    if (has_same_id_partition && other.get_stamp() != step.get_stamp())
      return "a conflict lacks the outcome of its id_partition";
  }
  return {};
}

class RequestIdRule : public Scenario, public ::testing::WithParamInterface<Start> {
 protected:
  void SetUp() override {
    Scenario::SetUp();
    ASSERT_EQ(
        execute_request(kVirginia, {make_put(wallet_, kInitialBalance), make_put(card_, kInitialBalance)}),
        "committed");
    for (const auto& [payer, payee] : {std::pair(wallet_, shop_), {card_, shop_}, {card_, other_shop_}}) {
      for (const auto& [id_partition, id_scope] : {std::pair(std::string_view(), IdScope::kGlobal),
                                                   {order_.partition, IdScope::kGlobal},
                                                   {payer.partition, IdScope::kGlobal},
                                                   {payer.partition, IdScope::kPartition}}) {
        for (const Start start : {Start::kDebit, Start::kCredit, Start::kCheckOfOrder}) {
          for (const bool is_overdraft : {false, true}) {
            forms_.push_back({payer, payee, id_partition, id_scope, is_overdraft,
                              make_payment(payer, payee, start, is_overdraft)});
            if (start == GetParam()) first_form_indexes_.push_back(forms_.size() - 1);
          }
        }
      }
    }
  }

  Operations make_payment(Key payer, Key payee, Start start, bool is_overdraft) const {
    Operations operations = make_transfer(payer, payee, is_overdraft ? 2 * kInitialBalance : 1);
    if (start == Start::kCredit) std::swap(operations[0], operations[1]);
    if (start == Start::kCheckOfOrder)
      operations.insert(operations.begin(), make_operation(OperationKind::kCheckAbsent, order_));
    return operations;
  }

  void add_sequence(std::initializer_list<const Form*> forms) {
    Sequence& sequence = sequences_.emplace_back(Sequence{fmt::format("order-{}", sequences_.size())});
    for (const Form* form : forms) sequence.steps.push_back({form});
  }

  // Runs the steps `begin` to `end` - 1 of all sequences at once, and resends until each has an outcome.
  void run_steps(std::span<Sequence> sequences, size_t begin, size_t end) {
    for (bool has_pending_sends = true; std::exchange(has_pending_sends, false); run_for(50ms)) {
      for (Sequence& sequence : sequences) {
        for (Step& step : std::span(sequence.steps).subspan(begin, end - begin)) {
          const bool is_answered = step.send != nullptr && step.send->final.has_value();
          const Outcome outcome = is_answered ? step.get_answer().verdict.outcome : Outcome::kUnknown;
          if (outcome != Outcome::kAborted && outcome != Outcome::kUnknown) continue;
          has_pending_sends = true;
          if (step.send != nullptr && !is_answered) continue;
          ASSERT_FALSE(is_answered && outcome == Outcome::kUnknown);
          step.send = cluster_->submit_transaction(
              static_cast<NodeId>(environment_.random.draw_integer(0, kSiteCount - 1)),
              {.request_id = sequence.id,
               .age = is_answered ? step.get_answer().age : 0,
               .operations = step.form->operations,
               .id_partition = step.form->id_partition,
               .id_scope = step.form->id_scope});
        }
      }
    }
  }

  // A conflict names no partition, or one in which a look-up finds its outcome.
  void check_named_partitions(std::span<const Sequence> sequences) {
    std::vector<std::pair<const Step*, SendHandle>> look_ups;
    for (const Sequence& sequence : sequences) {
      const Step& step = sequence.steps.back();
      if (!step.is_conflict() || get_conflict_partition(step.get_answer().verdict).empty()) continue;
      const Operation look_up =
          make_look_up({get_conflict_partition(step.get_answer().verdict)}, sequence.id);
      look_ups.emplace_back(&step, cluster_->submit_transaction(kTokyo, {.operations = {look_up}}));
    }
    for (const auto& [step, look_up] : look_ups) {
      ASSERT_THAT(await_answer(look_up), HasSubstr("(duplicate)"));
      ASSERT_EQ(look_up->final->answer.verdict.stamp, step->get_stamp());
    }
  }

  void check_balances() {
    std::map<std::string_view, int64_t> payments;
    for (const Sequence& sequence : sequences_) {
      for (const Step& step : sequence.steps)
        payments[step.form->payer.partition] += step.has_executed() && !step.form->is_overdraft;
    }
    EXPECT_EQ(read_values({wallet_, card_}),
              fmt::format("{} {}", kInitialBalance - payments[wallet_.partition],
                          kInitialBalance - payments[card_.partition]));
  }

  void check_sequence(const Sequence& sequence) {
    const std::span steps(sequence.steps);
    for (size_t index = 0; index < steps.size(); ++index)
      record_violation(find_violation(steps.first(index), steps[index]), sequence);
  }

  // Reports only the first sequence that breaks each promise.
  void record_violation(std::string_view promise, const Sequence& sequence) {
    if (!promise.empty() && broken_promises_.insert(promise).second)
      ADD_FAILURE() << promise << describe_sequence(sequence);
  }

  std::span<Sequence> get_batch(size_t start) {
    return std::span(sequences_).subspan(start, std::min(kBatchSize, sequences_.size() - start));
  }

  const Key wallet_ = make_key(kVirginia, "payer");
  const Key card_ = make_key(kOregon, "card");
  const Key shop_ = make_key(kTokyo, "shop");
  // It shares its shard with the wallet, so that one piece has several partitions.
  const Key other_shop_ = make_key(kVirginia, "other-shop");
  const Key order_ = make_key(kFrankfurt, "order");
  std::vector<Form> forms_;
  std::vector<size_t> first_form_indexes_;
  std::vector<Sequence> sequences_;
  std::set<std::string_view> broken_promises_;
};

TEST_P(RequestIdRule, HoldsForThreeSendsInARow) {
  for (const size_t first_index : first_form_indexes_) {
    for (const Form& second : forms_) {
      for (const Form& third : forms_) {
        // An overdraft as the first send covers the rows that a rejection leaves, and as the second, those
        // that it finds.
        if (second.is_overdraft ? &third == &second : !third.is_overdraft)
          add_sequence({&forms_[first_index], &second, &third});
      }
    }
  }
  for (size_t start = 0; start < sequences_.size(); start += kBatchSize) {
    for (size_t step = 0; step < 3; ++step)
      ASSERT_NO_FATAL_FAILURE(run_steps(get_batch(start), step, step + 1));
    check_named_partitions(get_batch(start));
  }
  for (const Sequence& sequence : sequences_) check_sequence(sequence);
  check_balances();
}

TEST_P(RequestIdRule, HoldsForTwoConcurrentSends) {
  for (const size_t first_index : first_form_indexes_) {
    for (const Form& second : forms_) add_sequence({&forms_[first_index], &second});
  }
  for (size_t start = 0; start < sequences_.size(); start += kBatchSize)
    ASSERT_NO_FATAL_FAILURE(run_steps(get_batch(start), 0, 2));
  for (const Sequence& sequence : sequences_) {
    const auto is_serial_order = [](const Step& first, const Step& second) {
      return first.has_executed() && find_violation({&first, 1}, second).empty();
    };
    if (!is_serial_order(sequence.steps[0], sequence.steps[1]) &&
        !is_serial_order(sequence.steps[1], sequence.steps[0]))
      record_violation("the answers fit neither order of the sends", sequence);
  }
  check_balances();
}

INSTANTIATE_TEST_SUITE_P(ByStartOfFirstSend, RequestIdRule,
                         ::testing::Values(Start::kDebit, Start::kCredit, Start::kCheckOfOrder));

}  // namespace
}  // namespace tideline::sim
