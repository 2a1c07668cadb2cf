// Converts serialized requests of the gRPC API to the data model.
#pragma once

#include <absl/status/statusor.h>

#include <deque>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "model/transaction.h"
#include "tideline/v1/tideline.pb.h"

namespace tideline {

// Replaces `transactions` with the serialized transactions in the serialized ExecuteBatch `batch`. Parsing
// them one by one keeps a single message hot in the cache, and confines an error to its transaction.
absl::Status split_batch(std::string_view batch, std::vector<std::string_view>& transactions);

// Reuses its memory, so a typical transaction allocates nothing. Results are valid until the next `parse`.
class TransactionParser {
 public:
  // Returns InvalidArgument with the cause unless `bytes` is a serialized v1::Transaction that is valid.
  absl::Status parse(std::string_view bytes);

  // Valid after a failure too, if the top-level fields were readable.
  uint64_t get_tag() const { return message_->tag(); }
  bool is_final_only() const { return message_->final_only(); }
  const Transaction& get_transaction() const { return transaction_; }

 private:
  absl::Status parse_message(std::string_view bytes);
  // Both return the reason why `source` is malformed, or an empty string.
  std::string convert_operation(const v1::Operation& source, Operation& target);
  std::string convert_expected_entries(const v1::Operation& source, Operation& target);

  std::unique_ptr<v1::Transaction> message_ = std::make_unique<v1::Transaction>();
  // A message keeps the capacity of its largest contents, so it is replaced after a large transaction.
  bool is_message_large_ = false;
  Transaction transaction_;
  std::deque<std::string> encoded_entries_;
};

// Returns the serialized v1::Transaction that is equivalent to a serialized LookUpRequest.
absl::StatusOr<std::string> convert_look_up_request(std::string_view bytes);

}  // namespace tideline
