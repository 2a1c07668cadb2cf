// Converts serialized requests of the gRPC API to the data model.
#pragma once

#include <absl/status/statusor.h>

#include <chrono>
#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "model/token.h"
#include "model/transaction.h"
#include "tideline/v1/tideline.pb.h"

namespace tideline {

// Replaces `transactions` with the serialized transactions in the serialized ExecuteBatch `batch`. Parsing
// them one by one confines an error to its transaction.
absl::Status split_batch(std::string_view batch, std::vector<std::string_view>& transactions);

// Reuses its memory, so a typical transaction allocates nothing. Results point into the parsed bytes, and are
// valid until the next call.
class TransactionParser {
 public:
  TransactionParser(const TokenCodec& token_codec, size_t shard_count)
      : token_codec_(token_codec), shard_count_(shard_count) {}

  void set_token_codec(const TokenCodec& token_codec) { token_codec_ = token_codec; }

  // Returns InvalidArgument with the cause unless `bytes` is a serialized v1::Transaction that is valid.
  absl::Status parse_transaction(std::string_view bytes);

  // Valid after a failure too, if the top-level fields were readable.
  uint64_t get_tag() const { return tag_; }
  bool is_final_only() const { return is_final_only_; }
  std::chrono::milliseconds get_resend_timeout() const { return resend_timeout_; }
  const Transaction& get_transaction() const { return transaction_; }

 private:
  absl::Status read_top_level_fields(std::string_view bytes);
  absl::Status parse_operation(std::string_view bytes, Operation& operation);
  absl::Status convert_expected_entries(std::string_view operation_bytes, Operation& operation);

  TokenCodec token_codec_;
  const size_t shard_count_;
  uint64_t tag_ = 0;
  bool is_final_only_ = false;
  std::chrono::milliseconds resend_timeout_{0};
  Transaction transaction_;
  std::vector<std::string_view> serialized_operations_;
  // The expected entries and the expressions, which the model encodes differently.
  std::deque<std::string> converted_fields_;
};

// Returns the serialized v1::Transaction that is equivalent to a serialized LookUpRequest.
absl::StatusOr<std::string> convert_look_up_request(std::string_view bytes);

}  // namespace tideline
