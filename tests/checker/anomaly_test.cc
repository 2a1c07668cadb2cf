// One hand-made history for each anomaly, next to a similar history that is valid.
#include <gmock/gmock.h>

#include <deque>

#include "checker/check.h"
#include "checker/conventions.h"

namespace tideline::checker {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using Rows = std::vector<Entry>;

Value make_list(std::string_view tags) { return Value::make_bytes(tags); }
Value make_balance(int64_t unit_count, TagSet tags) {
  return Value::make_integer(unit_count * kUnit + static_cast<int64_t>(tags));
}

Operation make_get(std::string_view partition, std::string_view item = "v") {
  return {OperationKind::kGet, partition, item};
}
Operation make_write(OperationKind kind, std::string_view partition, int tag, std::string_view item = "v") {
  return {kind, partition, item, make_list(make_tagged_bytes(tag))};
}
Operation make_append(std::string_view partition, int tag) {
  return make_write(OperationKind::kAppend, partition, tag);
}
Operation make_scan(std::string_view partition, uint32_t limit = 10, bool is_reverse = false) {
  return {.kind = OperationKind::kScan, .partition = partition, .limit = limit, .is_reverse = is_reverse};
}
// A negative `unit_count` has the lower bound 0.
Operation make_add(int unit_count, int tag) {
  return {.kind = OperationKind::kAdd,
          .partition = "wallet",
          .item = "v",
          .amount = make_tagged_integer(unit_count, tag),
          .has_min = unit_count < 0};
}
Operation make_bank_add(std::string_view account, int64_t amount) {
  return {.kind = OperationKind::kAdd,
          .partition = account,
          .item = kBankItem,
          .amount = amount,
          .has_min = amount < 0,
          .min = kMinBankBalance};
}

class AnomalyTest : public testing::Test {
 protected:
  SendIndex start_request(std::vector<Operation> operations, std::string_view id = {}) {
    const std::string unique_id = std::to_string(history_.get_request_count());
    return history_.record_send(history_.add_request({id.empty() ? unique_id : id, 0, std::move(operations)}),
                                {});
  }
  SendIndex resend_request(SendIndex send) {
    return history_.record_send(history_.get_sends()[send].request, {});
  }
  SendIndex start_look_up(std::string_view partition, std::string_view id) {
    return start_request({{OperationKind::kLookUp, partition, id}});
  }

  // `results` belong to the first operations of the request.
  Verdict make_commit(const std::vector<Rows>& results = {}, bool is_scan = false) {
    std::string& bytes = result_bytes_.emplace_back();
    for (size_t index = 0; index < results.size(); ++index) {
      std::string entries;
      for (const Entry& entry : results[index]) append_encoded(entries, entry);
      append_encoded(bytes, OperationResult{static_cast<uint16_t>(index), is_scan, entries});
    }
    return {.outcome = Outcome::kCommitted, .results = bytes};
  }
  void answer_send(SendIndex send, const Verdict& verdict, bool is_duplicate = false) {
    history_.record_answer(send, {true, verdict, is_duplicate}, {});
  }
  void commit_send(SendIndex send, const std::vector<Value>& values = {}) {
    std::vector<Rows> results;
    for (const Value& value : values) results.push_back({{"", value}});
    answer_send(send, make_commit(results));
  }
  void commit_request(std::vector<Operation> operations, const std::vector<Value>& values = {}) {
    commit_send(start_request(std::move(operations)), values);
  }
  void commit_scan(const Operation& scan, const Rows& rows) {
    answer_send(start_request({scan}), make_commit({rows}, /*is_scan=*/true));
  }
  void reject_request(const Operation& operation, RejectReason reason) {
    answer_send(start_request({operation}), {Outcome::kRejected, reason});
  }

  std::vector<Anomaly> find_anomalies() const {
    std::vector<Anomaly> anomalies;
    for (const Violation& violation : check_history(history_).violations)
      anomalies.push_back(violation.anomaly);
    return anomalies;
  }

  History history_;
  std::deque<std::string> result_bytes_;
};

TEST_F(AnomalyTest, StaleReadIsExplainedByItsCycle) {
  const SendIndex write = start_request({make_append("x", 0)});
  commit_request({make_get("x")}, {{}});
  commit_send(write);
  EXPECT_THAT(find_anomalies(), IsEmpty());
  commit_request({make_get("x")}, {{}});
  const std::string text = format_violations(check_history(history_));
  EXPECT_THAT(text, HasSubstr("dependency cycle: Each transaction must precede the next: "
                              "T0 -(real time)-> T2 -(read-write on x)-> T0\n"));
  EXPECT_THAT(text, HasSubstr("T0 id=0 append(x \"v\" \"a\")"));
}

TEST_F(AnomalyTest, CausalReverse) {
  const SendIndex valid_read = start_request({make_get("x"), make_get("y")});
  const SendIndex reversed_read = start_request({make_get("x"), make_get("y")});
  commit_request({make_append("x", 0)});
  commit_request({make_append("y", 0)});
  commit_send(valid_read, {make_list("a"), {}});
  EXPECT_THAT(find_anomalies(), IsEmpty());
  commit_send(reversed_read, {{}, make_list("a")});
  EXPECT_THAT(find_anomalies(), Contains(Anomaly::kDependencyCycle));
}

TEST_F(AnomalyTest, WriteSkew) {
  const SendIndex other = start_request({make_get("x"), make_append("y", 0)});
  commit_request({make_get("y"), make_append("x", 0)}, {{}});
  commit_send(other, {{}});
  EXPECT_THAT(find_anomalies(), Contains(Anomaly::kDependencyCycle));
}

TEST_F(AnomalyTest, AppendsInOppositeOrders) {
  const SendIndex other = start_request({make_append("x", 0), make_append("y", 0)});
  commit_request({make_append("x", 1), make_append("y", 1)});
  commit_send(other);
  commit_request({make_get("x")}, {make_list("ab")});
  EXPECT_THAT(find_anomalies(), IsEmpty());
  commit_request({make_get("y")}, {make_list("ba")});
  EXPECT_THAT(find_anomalies(), Contains(Anomaly::kDependencyCycle));
}

TEST_F(AnomalyTest, FracturedReadOfAdds) {
  const SendIndex transfer = start_request({make_add(1, 0), make_append("x", 0)});
  commit_request({make_get("wallet"), make_get("x")}, {make_balance(1, 0b1), {}});
  commit_send(transfer);
  EXPECT_THAT(find_anomalies(), Contains(Anomaly::kDependencyCycle));
}

TEST_F(AnomalyTest, RejectionTakesPartInCycles) {
  const SendIndex write = start_request({make_append("x", 0), make_append("y", 0)});
  reject_request({OperationKind::kCheckAbsent, "x", "v"}, RejectReason::kCheckFailed);
  commit_request({make_get("y")}, {{}});
  commit_send(write);
  EXPECT_THAT(find_anomalies(), Contains(Anomaly::kDependencyCycle));
}

TEST_F(AnomalyTest, ReadOfAbortedWrite) {
  answer_send(start_request({make_append("x", 0)}), {Outcome::kAborted});
  EXPECT_THAT(find_anomalies(), IsEmpty());
  commit_request({make_get("x")}, {make_list("a")});
  EXPECT_THAT(find_anomalies(), Contains(Anomaly::kUncommittedRead));
}

TEST_F(AnomalyTest, AppendAppliedTwice) {
  commit_request({make_append("x", 0)});
  commit_request({make_get("x")}, {make_list("aa")});
  EXPECT_THAT(find_anomalies(), Contains(Anomaly::kNoSerialOrder));
}

TEST_F(AnomalyTest, IntermediateRead) {
  const SendIndex write = start_request({make_append("x", 0), make_append("x", 1)});
  commit_request({make_get("x")}, {make_list("a")});
  commit_send(write);
  EXPECT_THAT(find_anomalies(), Contains(Anomaly::kNoSerialOrder));
}

TEST_F(AnomalyTest, AddSurvivesLaterPut) {
  commit_request({make_add(1, 0)});
  commit_request({{OperationKind::kPut, "wallet", "v", make_balance(5, 0b10)}});
  commit_request({make_get("wallet")}, {make_balance(5, 0b10)});
  EXPECT_THAT(find_anomalies(), IsEmpty());
  commit_request({make_get("wallet")}, {make_balance(6, 0b11)});
  EXPECT_THAT(find_anomalies(), Contains(Anomaly::kDependencyCycle));
}

TEST_F(AnomalyTest, ConcurrentDebitsBreakTheBound) {
  commit_request({make_add(1, 0)});
  const SendIndex other = start_request({make_add(-1, 1)});
  commit_request({make_add(-1, 2)});
  commit_send(other);
  EXPECT_THAT(find_anomalies(), Contains(Anomaly::kNoSerialOrder));
}

TEST_F(AnomalyTest, DebitReliesOnRolledBackCredit) {
  const SendIndex credit = start_request({make_add(1, 0)});
  commit_request({make_add(-1, 1)});
  answer_send(credit, {Outcome::kAborted});
  commit_send(resend_request(credit));
  EXPECT_THAT(find_anomalies(), Contains(Anomaly::kNoSerialOrder));
}

TEST_F(AnomalyTest, RejectionDespiteFunds) {
  const SendIndex credit = start_request({make_add(1, 0)});
  reject_request(make_add(-1, 1), RejectReason::kBelowMin);
  commit_send(credit);
  EXPECT_THAT(find_anomalies(), IsEmpty());
  reject_request(make_add(-1, 2), RejectReason::kBelowMin);
  EXPECT_THAT(find_anomalies(), Contains(Anomaly::kNoSerialOrder));
}

TEST_F(AnomalyTest, RejectionWithWrongReason) {
  commit_request({make_append("wallet", 0)});
  reject_request(make_add(1, 1), RejectReason::kWrongType);
  EXPECT_THAT(find_anomalies(), IsEmpty());
  reject_request(make_add(1, 2), RejectReason::kOverflow);
  EXPECT_THAT(find_anomalies(), Contains(Anomaly::kNoSerialOrder));
}

TEST_F(AnomalyTest, CommittedOverflow) {
  commit_request({make_add(INT16_MAX, 0)});
  reject_request(make_add(1, 1), RejectReason::kOverflow);
  EXPECT_THAT(find_anomalies(), IsEmpty());
  commit_request({make_add(1, 2)});
  EXPECT_THAT(find_anomalies(), Contains(Anomaly::kNoSerialOrder));
}

TEST_F(AnomalyTest, ScanMissesRowWithinItsLimit) {
  commit_request(
      {make_write(OperationKind::kPut, "t", 0, "k1"), make_write(OperationKind::kPut, "t", 1, "k2")});
  commit_scan(make_scan("t", 1, true), {{"k2", make_list("b")}});
  EXPECT_THAT(find_anomalies(), IsEmpty());
  commit_scan(make_scan("t", 1), {{"k2", make_list("b")}});
  EXPECT_THAT(find_anomalies(), Contains(Anomaly::kDependencyCycle));
}

TEST_F(AnomalyTest, ScanObservesAbortedDelete) {
  commit_request({make_write(OperationKind::kPut, "t", 0)});
  const SendIndex deletion = start_request({{OperationKind::kDelete, "t", "v"}});
  commit_scan(make_scan("t"), {});
  answer_send(deletion, {Outcome::kAborted});
  EXPECT_THAT(find_anomalies(), Contains(Anomaly::kDependencyCycle));
}

TEST_F(AnomalyTest, PhantomsUnderRangeChecks) {
  Operation check_empty = make_scan("t");
  check_empty.kind = OperationKind::kCheckRange;
  const SendIndex other = start_request({check_empty, make_write(OperationKind::kPut, "t", 0, "k1")});
  commit_request({check_empty, make_write(OperationKind::kPut, "t", 1, "k2")});
  commit_send(other);
  EXPECT_THAT(find_anomalies(), Contains(Anomaly::kDependencyCycle));
}

TEST_F(AnomalyTest, StampedRowPrecedesScannedRow) {
  const auto commit_stamped_put = [&](int tag, uint64_t clock) {
    answer_send(start_request({make_write(OperationKind::kStampedPut, "ledger", tag, "h/")}),
                {.outcome = Outcome::kCommitted, .stamp = {clock}});
  };
  commit_stamped_put(0, 20);
  std::string item = "h/";
  append_stamp_suffix(item, {20}, 0);
  commit_scan(make_scan("ledger"), {{item, make_list("a")}});
  commit_stamped_put(1, 21);
  EXPECT_THAT(find_anomalies(), IsEmpty());
  commit_stamped_put(2, 19);
  EXPECT_THAT(find_anomalies(), Contains(Anomaly::kStampOrder));
}

TEST_F(AnomalyTest, UnknownOutcomeMustBeResolved) {
  start_request({make_append("x", 0)}, "id");
  EXPECT_THAT(find_anomalies(), Contains(Anomaly::kUnresolvedRequest));
  answer_send(start_look_up("x", "id"), make_commit(), true);
  EXPECT_THAT(find_anomalies(), IsEmpty());
}

TEST_F(AnomalyTest, ResendExecutesAgain) {
  const SendIndex write = start_request({make_append("x", 0)});
  commit_send(write);
  answer_send(resend_request(write), make_commit(), true);
  EXPECT_THAT(find_anomalies(), IsEmpty());
  commit_send(resend_request(write));
  EXPECT_THAT(find_anomalies(), Contains(Anomaly::kExecutedTwice));
}

TEST_F(AnomalyTest, RejectionBecomesCommit) {
  const SendIndex debit = start_request({make_add(-1, 0)});
  answer_send(debit, {Outcome::kRejected, RejectReason::kBelowMin});
  answer_send(resend_request(debit), make_commit(), true);
  EXPECT_THAT(find_anomalies(), Contains(Anomaly::kOutcomeChanged));
}

TEST_F(AnomalyTest, IdConflictCarriesAnotherVerdict) {
  const std::string stored = encode(Verdict{Outcome::kRejected, RejectReason::kBelowMin});
  commit_send(start_request({make_add(1, 0)}, "id"));
  answer_send(start_request({make_add(2, 0)}, "id"), {.outcome = Outcome::kIdConflict, .results = stored});
  EXPECT_THAT(find_anomalies(), Contains(Anomaly::kOutcomeChanged));
}

TEST_F(AnomalyTest, ChangedPayloadIsAccepted) {
  const Verdict commit = make_commit();
  const std::string stored = encode(commit);
  answer_send(start_request({make_add(1, 0)}, "id"), commit);
  answer_send(start_request({make_add(2, 0)}, "id"), {.outcome = Outcome::kIdConflict, .results = stored});
  EXPECT_THAT(find_anomalies(), IsEmpty());
  answer_send(start_request({make_add(3, 0)}, "id"), make_commit(), true);
  EXPECT_THAT(find_anomalies(), Contains(Anomaly::kOutcomeChanged));
}

TEST_F(AnomalyTest, LookUpMissesConfirmedOutcome) {
  const SendIndex write = start_request({make_append("x", 0)}, "id");
  answer_send(start_look_up("x", "id"), {Outcome::kNotFound});
  commit_send(write);
  EXPECT_THAT(find_anomalies(), IsEmpty());
  answer_send(start_look_up("x", "id"), {Outcome::kNotFound});
  EXPECT_THAT(find_anomalies(), Contains(Anomaly::kOutcomeChanged));
}

TEST_F(AnomalyTest, AbortedSendStoredItsId) {
  const SendIndex write = start_request({make_append("x", 0)});
  answer_send(write, {Outcome::kAborted});
  answer_send(resend_request(write), make_commit(), true);
  EXPECT_THAT(find_anomalies(), Contains(Anomaly::kAbortedButExecuted));
}

TEST_F(AnomalyTest, CommitDiffersFromProvisionalAnswer) {
  commit_request({make_append("x", 0)});
  const SendIndex read = start_request({make_get("x")});
  history_.record_answer(read, {false, make_commit({{Entry{}}})}, {});
  commit_send(read, {make_list("a")});
  EXPECT_THAT(find_anomalies(), Contains(Anomaly::kProvisionalMismatch));
}

TEST_F(AnomalyTest, CommitLacksResult) {
  commit_request({make_get("x")});
  EXPECT_THAT(find_anomalies(), Contains(Anomaly::kMalformedAnswer));
}

TEST_F(AnomalyTest, SecondFinalAnswer) {
  const SendIndex write = start_request({make_append("x", 0)});
  commit_send(write);
  answer_send(write, {Outcome::kAborted});
  EXPECT_THAT(find_anomalies(), Contains(Anomaly::kMalformedAnswer));
}

TEST_F(AnomalyTest, BankAuditSeesHalfOfTransfer) {
  std::vector<Operation> audit;
  for (const char* account : {"0-bank", "1-bank", "2-bank", "3-bank", "4-bank"})
    audit.push_back(make_get(account, kBankItem));
  const SendIndex transfer = start_request({make_bank_add("0-bank", -7), make_bank_add("1-bank", 7)});
  commit_request(audit, {Value::make_integer(-7), {}, {}, {}, {}});
  commit_send(transfer);
  EXPECT_THAT(find_anomalies(), testing::ElementsAre(Anomaly::kBankTotal));
}

TEST_F(AnomalyTest, BankLosesConfirmedCredit) {
  const SendIndex credit = start_request({make_bank_add("0-bank", 7)});
  commit_request({make_get("0-bank", kBankItem)}, {{}});
  commit_send(credit);
  EXPECT_THAT(find_anomalies(), IsEmpty());
  commit_request({make_get("0-bank", kBankItem)}, {{}});
  EXPECT_THAT(find_anomalies(), Contains(Anomaly::kCounterOutOfRange));
}

TEST_F(AnomalyTest, BankRejectsCoveredDebit) {
  reject_request(make_bank_add("0-bank", kMinBankBalance - 1), RejectReason::kBelowMin);
  EXPECT_THAT(find_anomalies(), IsEmpty());
  reject_request(make_bank_add("0-bank", kMinBankBalance), RejectReason::kBelowMin);
  EXPECT_THAT(find_anomalies(), Contains(Anomaly::kCounterOutOfRange));
}

}  // namespace
}  // namespace tideline::checker
