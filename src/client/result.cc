#include "tideline/result.h"

#include <algorithm>
#include <cctype>
#include <stdexcept>

#include "tideline/v1/tideline.pb.h"

namespace tideline::client {
namespace {

const ReadResult& find_read(const Result& result, size_t operation_index, bool is_scan) {
  const auto read = std::ranges::lower_bound(result.reads, operation_index, {}, &ReadResult::operation_index);
  if (read == result.reads.end() || read->operation_index != operation_index || read->is_scan != is_scan) {
    throw std::out_of_range("operation " + std::to_string(operation_index) + " returned no " +
                            (is_scan ? "rows" : "value") + "; the result is " + result.to_string());
  }
  return *read;
}

// Indexed by Cause.
std::vector<std::string> list_cause_names() {
  std::vector<std::string> names;
  for (int cause = 0; cause <= v1::Cause_MAX; ++cause) {
    std::string name =
        v1::Cause_Name(static_cast<v1::Cause>(cause)).substr(std::string_view("CAUSE_").size());
    for (char& letter : name) letter = static_cast<char>(std::tolower(letter));
    names.push_back(std::move(name));
  }
  return names;
}

}  // namespace

const Value& Result::get_value(size_t operation_index) const {
  return find_read(*this, operation_index, /*is_scan=*/false).value;
}

const std::vector<Row>& Result::get_rows(size_t operation_index) const {
  return find_read(*this, operation_index, /*is_scan=*/true).rows;
}

std::string Result::to_string() const {
  std::string text(client::to_string(outcome));
  if (outcome == Outcome::kRejected) {
    text += ": operation " + std::to_string(failed_operation) + ": ";
    text += client::to_string(reject_reason);
  }
  if (has_expired_results) text += ", and its results have expired";
  if (!message.empty()) text += ": " + message;
  if (stored_result) text += "; the stored outcome is " + stored_result->to_string();
  return text;
}

std::string_view to_string(Outcome outcome) {
  switch (outcome) {
    case Outcome::kCommitted:
      return "committed";
    case Outcome::kRejected:
      return "rejected";
    case Outcome::kAborted:
      return "aborted";
    case Outcome::kInvalid:
      return "invalid";
    case Outcome::kIdConflict:
      return "id conflict";
    case Outcome::kSnapshot:
      return "snapshot";
    case Outcome::kExpired:
      return "expired";
    default:
      return "unknown";
  }
}

std::string_view to_string(RejectReason reason) {
  switch (reason) {
    case RejectReason::kCheckFailed:
      return "check failed";
    case RejectReason::kBelowMin:
      return "result below min";
    case RejectReason::kAboveMax:
      return "result above max";
    case RejectReason::kOverflow:
      return "integer overflow";
    case RejectReason::kMissingKey:
      return "key does not exist";
    case RejectReason::kWrongType:
      return "value has the wrong type";
    case RejectReason::kValueTooLarge:
      return "value too large";
    case RejectReason::kResultTooLarge:
      return "results too large";
    case RejectReason::kDivisionByZero:
      return "division by zero";
    case RejectReason::kReservedItem:
      return "item ends like a stamp, and would expire as history";
    default:
      return "unspecified";
  }
}

std::string_view to_string(AbortReason reason) {
  switch (reason) {
    case AbortReason::kRolledBack:
      return "rolled back";
    case AbortReason::kConflict:
      return "conflict";
    case AbortReason::kOverloaded:
      return "overloaded";
    case AbortReason::kUnavailable:
      return "unavailable";
    default:
      return "unspecified";
  }
}

std::string to_string(Cause cause) {
  static_assert(static_cast<int>(Cause::kTimeUnknown) == v1::Cause_MAX);
  if (cause > Cause::kTimeUnknown) return std::to_string(static_cast<int>(cause));
  // An overload puts a name into the message of most requests.
  static const auto& names = *new std::vector(list_cause_names());
  return names[static_cast<size_t>(cause)];
}

}  // namespace tideline::client
