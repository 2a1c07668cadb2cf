#include "checker/describe.h"

#include <fmt/format.h>

#include "checker/conventions.h"
#include "checker/names.h"
#include "checker/operation_formatter.h"
#include "model/limits.h"

namespace tideline::checker {
namespace {

double convert_to_milliseconds(Time time) {
  return std::chrono::duration<double, std::milli>(time.time_since_epoch()).count();
}

std::string describe_integer(int64_t integer, std::string_view partition) {
  if (is_bank_account(partition) || integer == 0) return std::to_string(integer);
  const TagSet tags = get_tags(Value::make_integer(integer));
  std::string characters;
  for (int tag = 0; tag < kTagCount; ++tag) {
    if ((tags >> tag & 1) != 0) characters += make_tagged_bytes(tag);
  }
  return fmt::format("{}u{{{}}}", integer >> kTagCount, tags == kAllTags ? "*" : characters);
}

std::string describe_value(const Value& value, std::string_view partition) {
  if (value.kind == ValueKind::kInteger) return describe_integer(value.integer, partition);
  return value.is_present() ? fmt::format("{:?}", value.bytes) : "absent";
}

std::string describe_item(std::string_view item) {
  std::string text;
  const size_t prefix_size = item.size() > kStampSuffixBytes ? item.size() - kStampSuffixBytes : item.size();
  for (const char byte : item.substr(prefix_size)) text += fmt::format("{:02x}", static_cast<uint8_t>(byte));
  return fmt::format("{:?}{}", item.substr(0, prefix_size), text);
}

class ViolationFormatter final : public OperationFormatter {
 public:
  explicit ViolationFormatter(std::string_view partition) : partition_(partition) {}

 private:
  std::string format_item(std::string_view item) const override { return describe_item(item); }
  std::string format_value(const Value& value) const override { return describe_value(value, partition_); }
  std::string format_amount(int64_t amount) const override { return describe_integer(amount, partition_); }
  std::string format_bound(int64_t bound) const override { return describe_integer(bound, partition_); }
  bool omits_empty_items() const override { return true; }

  std::string_view partition_;
};

std::string describe_answer(const Answer& answer, const Transaction& transaction) {
  const Verdict& verdict = answer.verdict;
  std::string text(get_name(verdict.outcome));
  if (verdict.outcome == Outcome::kIdConflict)
    return text + " with " + describe_answer({.verdict = get_stored_verdict(verdict)}, transaction);
  if (answer.is_duplicate) text += " duplicate";
  if (verdict.outcome == Outcome::kAborted) text += fmt::format(" {}", get_name(verdict.abort_reason));
  if (verdict.outcome == Outcome::kRejected) {
    text += fmt::format(" {} at operation {}", get_name(verdict.reject_reason), verdict.failed_operation);
  }
  if (const Stamp& stamp = verdict.stamp; stamp.clock != 0) {
    text += fmt::format(" stamp={:x}/shard{}/term{}", stamp.clock, stamp.decider, stamp.term);
  }
  if (answer.clock != 0) text += fmt::format(" token={:x}", answer.clock);
  if (transaction.read_options.has_page()) return text;
  std::vector<OperationResult> results;
  if (!decode_results(verdict.results, results)) return text + " with malformed results";
  for (const auto& [index, is_scan, entries] : results) {
    const bool is_known = index < transaction.operations.size();
    const ViolationFormatter formatter(is_known ? transaction.operations[index].partition : "");
    text += fmt::format(" {}:{}", index, formatter.format_entries(entries));
  }
  return text;
}

std::string describe_send(const History::Send& send, SendIndex index, const Transaction& transaction) {
  std::string text =
      fmt::format("    send {} at {:.3f} ms: ", index, convert_to_milliseconds(send.invocation_time));
  if (!send.provisional_answer.empty()) {
    text += fmt::format("(provisional {}) ",
                        describe_answer(decode_answer(send.provisional_answer), transaction));
  }
  if (send.response == kNoEvent) return text + "no final answer\n";
  return text + fmt::format("{} at {:.3f} ms\n",
                            describe_answer(decode_answer(send.final_answer), transaction),
                            convert_to_milliseconds(send.response_time));
}

std::string describe_request(RequestIndex request, const Transaction& transaction) {
  std::string text = fmt::format("  T{}", request);
  if (!transaction.request_id.empty()) text += fmt::format(" id={}", transaction.request_id);
  if (!transaction.id_partition.empty()) text += fmt::format(" id_partition={}", transaction.id_partition);
  if (transaction.id_scope == IdScope::kPartition) text += " id_scope=partition";
  text += format_read_options(transaction.read_options);
  for (const Operation& operation : transaction.operations) {
    text += " " + ViolationFormatter(operation.partition).format_operation(operation, operation.partition);
  }
  return text + "\n";
}

}  // namespace

std::string describe_sends(const History& history, std::span<const SendIndex> sends) {
  std::string text;
  for (size_t index = 0; index < sends.size(); ++index) {
    const History::Send& send = history.get_sends()[sends[index]];
    const Transaction transaction = history.get_transaction(send.request);
    if (index == 0 || history.get_sends()[sends[index - 1]].request != send.request) {
      text += describe_request(send.request, transaction);
    }
    text += describe_send(send, sends[index], transaction);
  }
  return text;
}

std::string describe_requests(const History& history, std::span<const RequestIndex> requests) {
  std::vector<SendIndex> sends;
  for (const RequestIndex request : requests) {
    for (SendIndex send = 0; send < history.get_sends().size(); ++send) {
      if (history.get_sends()[send].request == request) sends.push_back(send);
    }
  }
  return describe_sends(history, sends);
}

}  // namespace tideline::checker
