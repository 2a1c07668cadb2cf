#include "checker/history.h"

#include <algorithm>

#include "base/check.h"

namespace tideline::checker {

RequestIndex History::add_request(const Transaction& transaction) {
  TIDELINE_CHECK(validate_transaction(transaction).ok());
  requests_.push_back(store_bytes(encode(transaction)));
  return static_cast<RequestIndex>(requests_.size() - 1);
}

SendIndex History::record_send(RequestIndex request, Time now) {
  TIDELINE_CHECK(request < requests_.size());
  Send& send = sends_.emplace_back();
  send.request = request;
  send.invocation = next_event_++;
  send.invocation_time = now;
  return static_cast<SendIndex>(sends_.size() - 1);
}

void History::record_answer(SendIndex send, const Answer& answer, Time now) {
  Send& record = sends_.at(send);
  std::string_view& stored_answer = answer.is_final ? record.final_answer : record.provisional_answer;
  if (record.response != kNoEvent || !stored_answer.empty()) {
    record.has_extra_answer = true;
    return;
  }
  stored_answer = store_bytes(encode(answer));
  if (!answer.is_final) return;
  record.response = next_event_++;
  record.response_time = now;
}

Transaction History::get_transaction(RequestIndex request) const {
  Transaction transaction;
  TIDELINE_CHECK(decode(requests_.at(request), transaction));
  return transaction;
}

std::string_view History::store_bytes(std::string_view bytes) {
  constexpr size_t kBlockBytes = size_t{64} << 10;
  // A block never grows past its capacity, so views into it stay valid.
  if (blocks_.empty() || blocks_.back().size() + bytes.size() > blocks_.back().capacity()) {
    blocks_.emplace_back().reserve(std::max(kBlockBytes, bytes.size()));
  }
  std::string& block = blocks_.back();
  block += bytes;
  return std::string_view(block).substr(block.size() - bytes.size());
}

Answer decode_answer(std::string_view encoded_answer) {
  Answer answer;
  TIDELINE_CHECK(encoded_answer.empty() || decode(encoded_answer, answer));
  return answer;
}

}  // namespace tideline::checker
