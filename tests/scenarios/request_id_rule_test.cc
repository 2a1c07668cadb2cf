// Checks the promises of docs/applications/request-ids.md on all short sequences of sends of one id.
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
  bool is_payer_request() const { return id_partition == payer.partition; }
  bool has_operations_of(const Form& other) const { return encode(operations) == encode(other.operations); }
  bool touches_partition(std::string_view partition) const {
    return partition == id_partition || std::ranges::count(operations, partition, &Operation::partition) > 0;
  }
  bool shares_written_partition(const Form& other) const {
    return payer.partition == other.payer.partition || payee.partition == other.payee.partition;
  }

  Key payer;
  Key payee;
  std::string_view id_partition;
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
    text += fmt::format("\n  {} pays {}, starts in {}, id_partition '{}': {}", form.payer.partition,
                        form.payee.partition, form.get_first_partition(), form.id_partition,
                        format_answer(step.get_answer()));
  }
  return text;
}

// The one conflict that leaves id_partition free: a payer has started in a partition of another's request.
bool is_conflict_of_two_payers(std::span<const Step> earlier_steps, const Step& step) {
  const Form& form = *step.form;
  return step.is_conflict() && form.is_payer_request() && form.get_first_partition() != form.id_partition &&
         std::ranges::any_of(earlier_steps, [&](const Step& other) {
           const std::string_view id_partition = other.form->id_partition;
           return !id_partition.empty() && id_partition != form.id_partition &&
                  (form.get_first_partition() == id_partition ||
                   form.get_first_partition() == other.form->get_first_partition());
         });
}

// True if at most one of the two may execute, in any order and also concurrently.
bool are_exclusive(const Form& left, const Form& right) {
  if (left.get_first_partition() == right.get_first_partition()) return true;
  if (left.id_partition.empty() || right.id_partition.empty()) return left.shares_written_partition(right);
  return left.id_partition == right.id_partition;
}

// Returns the promise that `later` breaks after `earlier`, or an empty string.
std::string_view find_violation(std::span<const Step> steps, const Step& earlier, const Step& later) {
  const Form& first = *earlier.form;
  const Form& second = *later.form;
  if (earlier.has_executed() && later.has_executed() && are_exclusive(first, second))
    return "exclusive sends have both executed";
  if (earlier.has_executed() && first.has_operations_of(second) &&
      !(later.get_answer().is_duplicate && later.get_stamp() == earlier.get_stamp()))
    return "a resend is no duplicate";
  if (&first == &second && later.has_executed()) return "the repeat of an answered send has executed";
  if (first.id_partition.empty() || first.id_partition != second.id_partition ||
      is_conflict_of_two_payers(steps.first(&earlier - steps.data()), earlier))
    return {};
  if (later.has_executed()) return "a send has executed after an answer with its id_partition";
  if (!earlier.get_answer().is_duplicate && later.is_conflict() && later.get_stamp() != earlier.get_stamp())
    return "two answers with one id_partition have different outcomes";
  return {};
}

// True if no send of `earlier_steps` may keep `form` from executing.
bool is_independent(std::span<const Step> earlier_steps, const Form& form) {
  return std::ranges::all_of(earlier_steps, [&](const Step& step) {
    const Form& other = *step.form;
    if (form.is_payer_request() && form.get_first_partition() == form.id_partition &&
        other.is_payer_request() && other.id_partition != form.id_partition)
      return true;
    return !form.touches_partition(other.id_partition.empty() ? other.payer.partition : other.id_partition) &&
           std::ranges::none_of(other.operations, [&](const Operation& operation) {
             return form.touches_partition(operation.partition);
           });
  });
}

class RequestIdRule : public Scenario, public ::testing::WithParamInterface<Start> {
 protected:
  void SetUp() override {
    Scenario::SetUp();
    ASSERT_EQ(
        execute_request(kVirginia, {make_put(wallet_, kInitialBalance), make_put(card_, kInitialBalance)}),
        "committed");
    for (const auto& [payer, payee] : {std::pair(wallet_, shop_), {card_, shop_}, {card_, other_shop_}}) {
      for (const std::string_view id_partition : {std::string_view(), order_.partition, payer.partition}) {
        for (const Start start : {Start::kDebit, Start::kCredit, Start::kCheckOfOrder}) {
          for (const bool is_overdraft : {false, true}) {
            forms_.push_back(make_form(payer, payee, id_partition, start, is_overdraft));
            if (start == GetParam()) first_form_indexes_.push_back(forms_.size() - 1);
          }
        }
      }
    }
  }

  Form make_form(Key payer, Key payee, std::string_view id_partition, Start start, bool is_overdraft) const {
    Operations operations = make_transfer(payer, payee, is_overdraft ? 2 * kInitialBalance : 1);
    if (start == Start::kCredit) std::swap(operations[0], operations[1]);
    if (start == Start::kCheckOfOrder)
      operations.insert(operations.begin(), make_operation(OperationKind::kCheckAbsent, order_));
    return {payer, payee, id_partition, is_overdraft, operations};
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
              {sequence.id, is_answered ? step.get_answer().age : 0, step.form->operations,
               step.form->id_partition});
        }
      }
    }
  }

  // A conflict names no partition, or one in which a look-up finds its outcome.
  void check_named_partitions(std::span<const Sequence> sequences) {
    std::vector<std::pair<const Step*, SendHandle>> look_ups;
    for (const Sequence& sequence : sequences) {
      const Step& step = sequence.steps.back();
      if (!step.is_conflict()) continue;
      const ConflictSource source = get_conflict_source(step.get_answer().verdict);
      if (source.is_marker) continue;
      const Operation look_up = make_look_up({source.partition}, sequence.id);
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
    for (size_t index = 0; index < steps.size(); ++index) {
      const Step& step = steps[index];
      const auto is_source = [&](const Step& other) {
        return other.has_executed() && other.get_stamp() == step.get_stamp();
      };
      if (std::ranges::none_of(steps.first(index + 1), is_source))
        record_violation("an answer has the outcome of no send", sequence);
      if (is_independent(steps.first(index), *step.form) && !step.has_executed())
        record_violation("an independent send has not executed", sequence);
      for (const Step& earlier : steps.first(index))
        record_violation(find_violation(steps, earlier, step), sequence);
    }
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
        // One overdraft before the last send covers every kind of row that a rejection leaves or finds.
        if (!third.is_overdraft && !(second.is_overdraft && forms_[first_index].is_overdraft))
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
    const auto execution_count = std::ranges::count_if(sequence.steps, &Step::has_executed);
    if (execution_count == 0) record_violation("no send has executed", sequence);
    if (execution_count == 2 && are_exclusive(*sequence.steps[0].form, *sequence.steps[1].form))
      record_violation("exclusive sends have both executed", sequence);
  }
  check_balances();
}

INSTANTIATE_TEST_SUITE_P(ByStartOfFirstSend, RequestIdRule,
                         ::testing::Values(Start::kDebit, Start::kCredit, Start::kCheckOfOrder));

}  // namespace
}  // namespace tideline::sim
