// Converts answers of the data model to messages of the gRPC API.
#pragma once

#include <absl/status/status.h>

#include <string_view>
#include <vector>

#include "model/answer.h"
#include "tideline/v1/tideline.pb.h"

namespace tideline {

// Reuses one message, which is valid until the next call.
class AnswerBuilder {
 public:
  const v1::Answer& build_answer(uint64_t tag, const Answer& answer);
  const v1::Answer& build_invalid_answer(uint64_t tag, const absl::Status& cause);

 private:
  void reset_message(uint64_t tag);
  void add_results(std::string_view encoded_results);

  v1::Answer message_;
  // A message keeps the capacity of its largest contents, so it is replaced after large results.
  bool is_message_large_ = false;
  std::vector<OperationResult> results_;
  std::vector<Entry> entries_;
};

}  // namespace tideline
