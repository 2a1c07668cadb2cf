// Serializes answers of the data model as v1::Answer, straight into the outgoing message.
#pragma once

#include <absl/status/status.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "model/answer.h"
#include "model/snapshot_read.h"
#include "model/token.h"

namespace tideline {

struct AnswerForm {
  // Set if the transaction had no operations, so that a snapshot is answered with a v1::Page.
  std::optional<PageKind> page_kind;
  // The results of a commit are reported like those whose retention has ended.
  bool withholds_results = false;
};

// Holds one answer at a time. The argument of a setter must stay valid until the last write_message.
class AnswerEncoder {
 public:
  AnswerEncoder(const TokenCodec& token_codec, size_t shard_count)
      : token_codec_(token_codec), shard_count_(shard_count) {}

  void set_token_codec(const TokenCodec& token_codec) { token_codec_ = token_codec; }

  void set_answer(uint64_t tag, const Answer& answer, AnswerForm form = {});
  // The outcome is DENIED if `cause` is PermissionDenied, and otherwise INVALID.
  void set_invalid_answer(uint64_t tag, const absl::Status& cause);

  bool is_final() const { return answer_ == nullptr || answer_->is_final; }
  size_t get_size() const { return size_; }
  // Writes get_size() bytes.
  void write_message(uint8_t* output) const;

 private:
  void put_fields(auto& fields) const;
  void put_commit(auto& fields) const;
  void put_page(auto& fields) const;

  TokenCodec token_codec_;
  const size_t shard_count_;
  uint64_t tag_ = 0;
  // Null if the transaction is invalid.
  const Answer* answer_ = nullptr;
  std::string_view error_message_;
  bool is_denied_ = false;
  bool lacks_results_ = false;
  std::vector<OperationResult> results_;
  // The size of the v1::Result of each element of `results_`.
  std::vector<size_t> result_sizes_;
  std::string stamp_;
  Token token_{};
  // Set if the answer has a page.
  std::optional<PageKind> page_kind_;
  PageAnswer page_;
  size_t page_size_ = 0;
  size_t size_ = 0;
};

}  // namespace tideline
