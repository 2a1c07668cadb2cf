// Runs a piece's operations in order against the overlay. It creates and loads the keys that it needs, but
// takes no lock and changes no value: the result is an Evaluation, which the caller commits or discards.
#pragma once

#include <deque>
#include <functional>
#include <span>
#include <string>

#include "base/cluster_version.h"
#include "protocol/execution/escrow.h"
#include "protocol/execution/keyless_evaluator.h"
#include "protocol/execution/piece_loader.h"
#include "protocol/execution/range_reader.h"
#include "protocol/retention/expiry_check.h"

namespace tideline {

class Evaluator {
 public:
  // `digest_salt` is a secret other than 0, with which new request rows store their digests. `read_clock`
  // returns the value of NodeKind::kNow, or none if that may be wrong.
  Evaluator(PieceLoader& loader, KeyObserver& observer, KeylessEvaluator keyless_evaluator,
            const ClusterVersions& versions, uint32_t digest_salt,
            std::function<std::optional<uint64_t>()> read_clock)
      : loader_(loader),
        observer_(observer),
        keyless_evaluator_(std::move(keyless_evaluator)),
        versions_(versions),
        digest_salt_(digest_salt),
        read_clock_(std::move(read_clock)),
        range_reader_(observer, accesses_, expiry_.horizons) {}

  // The result is valid until the next call, and while `content` exists.
  Evaluation& evaluate_piece(PieceContent& content, const LockPlan& lock_plan);
  // Like evaluate_piece for a piece that passes and need not wait, or returns null (keyless_evaluator.h).
  Evaluation* try_evaluate_without_keys(PieceContent& content, const LockPlan& lock_plan);
  // Replaces the verdict of the last evaluation, which has executed, and drops its writes.
  void reject_evaluation(const Verdict& rejection);
  // Invalidates the last evaluation, and frees the buffers that a large piece has grown.
  void release_large_buffers();
  ExpiryCheck& get_expiry_check() { return expiry_; }

 private:
  void begin_evaluation(PieceContent& content, const LockPlan& lock_plan);
  // Each of the following that returns bool returns false if it has ended the evaluation.
  bool load_later_scans();
  bool run_piece();
  bool check_request_rows();
  bool check_request_readers();
  bool run_computed_operation(const PieceOperation& operation);
  bool run_operation(const PieceOperation& operation);
  bool read_value(const PieceOperation& operation, Access& access);
  bool run_exact_operation(const PieceOperation& operation, Access& access);
  bool run_append(const PieceOperation& append, Access& access);
  bool run_delta(const PieceOperation& add, Access& access);
  bool apply_escrow_result(Key& key, const EscrowResult& result, uint16_t operation_index);
  bool check_ambiguous_write(const PieceOperation& write);
  bool run_stamped_put(const PieceOperation& put);
  bool run_scan(const PieceOperation& scan);
  bool add_result(const PieceOperation& read, std::string_view entries);
  bool load_value(Key& key);
  bool finish_accesses();

  // Returns the request rows that the piece stores or locks. After a finding, that is at most its
  // id_partition.
  std::span<const RequestRow> get_claimed_request_rows() const;
  bool has_request_expired(const PieceContent& content) {
    return !content.request_rows.empty() && !content.is_look_up &&
           expiry_.has_request_expired(content.request_id);
  }
  // Completes the results of a piece that has passed.
  void publish_results();
  void record_absent_row(const RequestRow& row);
  void append_request_effects();
  void append_effect(const Key& key, Effect effect);

  PieceLoader& loader_;
  KeyObserver& observer_;
  KeylessEvaluator keyless_evaluator_;
  const ClusterVersions& versions_;
  const uint32_t digest_salt_;
  const std::function<std::optional<uint64_t>()> read_clock_;
  ExpiryCheck expiry_;
  AccessTable accesses_;
  RangeReader range_reader_;

  // The state of the evaluation in progress.
  PieceContent* content_ = nullptr;
  bool takes_locks_ = false;
  // An origin that was to decide locks its request id after all if it is rejected.
  bool may_lock_request_id_ = false;
  Evaluation* evaluation_ = nullptr;
  // Where the running operation is in content_->operations.
  uint32_t operation_position_ = 0;
  // If the piece has expressions: what its gets have returned, and its imports, by operation index.
  absl::flat_hash_map<uint16_t, Value> get_results_;
  EffectWriter effects_;
  std::string results_;
  std::string entry_;
  // The values that appends have built.
  std::deque<std::string> appended_values_;
  size_t appended_byte_count_ = 0;
  size_t read_byte_count_ = 0;
};

}  // namespace tideline
