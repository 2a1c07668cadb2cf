// A parsed v1::AnswerBatch that points into its serialized form. Unknown fields are ignored.
#pragma once

#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tideline/result.h"
#include "tideline/v1/tideline.pb.h"

namespace tideline::client {

// Like std::string::assign, but without its out-of-line call in the common cases of an empty or equal size.
inline void assign_bytes(std::string& target, std::string_view bytes) {
  if (bytes.empty()) return target.clear();
  if (bytes.size() != target.size()) target.resize(bytes.size());
  std::memcpy(target.data(), bytes.data(), bytes.size());
}

// The fields are those of v1::Answer.
struct AnswerView {
  uint64_t tag = 0;
  uint64_t age = 0;
  std::string_view stamp;
  std::string_view token;
  std::string_view error_message;
  // A serialized v1::Answer.
  std::string_view stored_answer;
  std::optional<std::string_view> id_partition;
  // A serialized v1::Page.
  std::string_view page;
  // The range of this answer's results in its AnswerBatch.
  uint32_t first_result = 0;
  uint32_t result_count = 0;
  uint32_t failed_operation = 0;
  uint32_t retry_after_ms = 0;
  v1::Outcome outcome = v1::OUTCOME_UNSPECIFIED;
  RejectReason reject_reason = RejectReason::kNone;
  AbortReason abort_reason = AbortReason::kNone;
  Cause cause = Cause::kNone;
  bool is_provisional = false;
  bool is_duplicate = false;
  bool has_expired_results = false;

  bool is_executed() const { return outcome == v1::COMMITTED || outcome == v1::REJECTED; }
  // The outcome must be COMMITTED, REJECTED or SNAPSHOT.
  Outcome get_result_outcome() const {
    if (outcome == v1::COMMITTED) return Outcome::kCommitted;
    return outcome == v1::SNAPSHOT ? Outcome::kSnapshot : Outcome::kRejected;
  }
};

// Reuses its memory from one batch to the next.
class AnswerBatch {
 public:
  // Returns false if `bytes` is malformed. They must stay valid while the answers are used.
  [[nodiscard]] bool parse_batch(std::string_view bytes);
  // Appends the serialized v1::Answer `bytes`, under the same rules.
  [[nodiscard]] bool parse_answer(std::string_view bytes);

  const std::vector<AnswerView>& get_answers() const { return answers_; }
  // Replaces `reads` with the results of `answer`, which belongs to this batch.
  void copy_reads(const AnswerView& answer, std::vector<ReadResult>& reads) const;

 private:
  struct ValueView {
    Value::Kind kind = Value::Kind::kAbsent;
    int64_t integer = 0;
    std::string_view bytes;

    void copy_to(Value& value) const;
  };
  struct EntryView {
    std::string_view item;
    ValueView value;
  };
  struct ResultView {
    uint32_t operation_index = 0;
    bool is_scan = false;
    ValueView value;
    uint32_t first_entry = 0;
    uint32_t entry_count = 0;
  };

  // Each appends one element, and returns false if `bytes` is malformed.
  bool parse_result(std::string_view bytes);
  bool parse_entry(std::string_view bytes);

  std::vector<AnswerView> answers_;
  std::vector<ResultView> results_;
  std::vector<EntryView> entries_;
};

}  // namespace tideline::client
