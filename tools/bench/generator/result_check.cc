#include "bench/generator/result_check.h"

namespace tideline::bench {

bool is_debit_rejected(const Workload& workload, const Payment& payment, const client::Result& result) {
  if (result.outcome != client::Outcome::kRejected || !payment.has_debit()) return false;
  if (result.reject_reason == client::RejectReason::kBelowMin) return result.failed_operation == 0;
  return workload.debit_limit > 0 && result.reject_reason == client::RejectReason::kAboveMax &&
         result.failed_operation == kLimitOperationIndex;
}

std::string find_result_error(const Workload& workload, const Payment& payment,
                              const client::Result& result) {
  if (result.outcome == client::Outcome::kRejected) {
    if (is_debit_rejected(workload, payment, result)) return "";
    return "only the debit may fail, but the result is " + result.to_string();
  }
  if (result.is_snapshot() != (payment.legs.empty() && workload.has_snapshot_reads()))
    return "its outcome does not match its read mode: " + result.to_string();
  if (payment.kind == PaymentKind::kStatement) {
    const bool is_valid = result.reads.size() == 1 && result.reads[0].rows.size() <= kStatementEntryCount;
    return is_valid ? "" : "the statement is missing or exceeds its limit";
  }
  const auto is_balance = [&](const client::ReadResult& read) {
    return decode_balance(workload, read.value).value_or(-1) >= 0;
  };
  const bool has_reads = payment.kind == PaymentKind::kRead
                             ? result.reads.size() == 1 + payment.other_read_accounts.size()
                             : !result.reads.empty() || (!payment.reads_payee_balance && !payment.hold);
  if (!has_reads || !std::ranges::all_of(result.reads, is_balance))
    return "a balance that it read is missing or negative";
  if (payment.hold != nullptr && result.reads[0].value.integer != payment.hold->amount)
    return "the hold that it captured has another amount";
  return "";
}

}  // namespace tideline::bench
