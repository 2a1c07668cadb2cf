// Converts answers of the data model to messages of the gRPC API.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/status/status.h>

#include <string_view>
#include <vector>

#include "model/answer.h"
#include "model/transaction.h"
#include "tideline/v1/tideline.pb.h"

namespace tideline {

// What the front end needs to remember of a transaction's operations in order to answer it.
struct TransactionShape {
  bool has_write = false;
  bool has_results = false;
  bool is_look_up = false;
  // Ascending operation indexes. An OperationResult does not say whether it is that of a get or a scan.
  absl::InlinedVector<uint16_t, 4> scan_indexes;

  static TransactionShape from_transaction(const Transaction& transaction);
};

// Reuses one message, which is valid until the next call.
class AnswerBuilder {
 public:
  const v1::Answer& build_answer(uint64_t tag, const Answer& answer, const TransactionShape& shape);
  const v1::Answer& build_invalid_answer(uint64_t tag, const absl::Status& cause);

 private:
  void reset_message(uint64_t tag);
  void add_results(std::string_view encoded_results, const TransactionShape& shape);

  v1::Answer message_;
  // A message keeps the capacity of its largest contents, so it is replaced after large results.
  bool is_message_large_ = false;
  std::vector<OperationResult> results_;
  std::vector<Entry> entries_;
};

}  // namespace tideline
