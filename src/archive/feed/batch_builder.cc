#include "archive/feed/batch_builder.h"

#include <algorithm>

#include "base/check.h"

namespace tideline::archive {
namespace {

constexpr size_t kMaxBatchBytes = size_t{1} << 20;

void encode_change(const Change& change, v1::FeedChange& message) {
  message.mutable_partition()->assign(change.partition);
  message.mutable_item()->assign(change.item);
  if (change.is_delta) {
    message.set_amount(change.value.integer);
  } else if (change.value.kind == ValueKind::kInteger) {
    message.set_integer_value(change.value.integer);
  } else if (change.value.kind == ValueKind::kBytes) {
    message.mutable_bytes_value()->assign(change.value.bytes);
  } else {
    message.set_is_deleted(true);
  }
}

// Returns the bits of a partition mask whose shares overlap that of the consumer.
uint64_t make_consumer_mask(const v1::FeedRequest& request) {
  const uint64_t consumer_count = std::max(request.consumer_count(), 1U);
  const uint64_t first_bit = uint64_t{request.consumer_index()} * kMaskShareCount / consumer_count;
  const uint64_t last_bit = ((uint64_t{request.consumer_index()} + 1) * kMaskShareCount - 1) / consumer_count;
  return (UINT64_MAX << first_bit) & (UINT64_MAX >> (kMaskShareCount - 1 - last_bit));
}

}  // namespace

BatchBuilder::BatchBuilder(const v1::FeedRequest& request, const Permissions* permissions,
                           const TokenCodec& token_codec, uint64_t after_clock, uint64_t end_clock,
                           std::function<void(const v1::FeedBatch&)> send_batch)
    : request_(request),
      permissions_(permissions),
      token_codec_(token_codec),
      cursor_clock_(after_clock),
      end_clock_(end_clock),
      send_batch_(std::move(send_batch)) {}

void BatchBuilder::add_step(const FeedStep& step, bool is_ordered) {
  uint64_t previous_clock = cursor_clock_;
  const uint64_t consumer_mask = make_consumer_mask(request_);
  for (const FeedTransaction& transaction : is_ordered ? step.ordered : step.whole) {
    const uint64_t clock = transaction.get_stamp().clock;
    if (clock <= cursor_clock_ || clock > end_clock_ ||
        (transaction.get_partition_mask() & consumer_mask) == 0)
      continue;
    // A cursor is only a clock, so it cannot separate ordered transactions whose clocks are equal.
    if (batch_bytes_ >= kMaxBatchBytes && (!is_ordered || clock != previous_clock)) {
      if (is_ordered) cursor_clock_ = previous_clock;
      flush_batch();
    }
    add_transaction(transaction);
    previous_clock = clock;
  }
  cursor_clock_ = std::max(cursor_clock_, std::min(step.resolved_clock, end_clock_));
  if (batch_bytes_ > 0) flush_batch();
}

void BatchBuilder::flush_batch() {
  const Token cursor = token_codec_.encode_token(cursor_clock_);
  batch_.set_cursor(cursor.data(), cursor.size());
  send_batch_(batch_);
  batch_.Clear();
  batch_bytes_ = 0;
}

bool BatchBuilder::is_selected(const Change& change) const {
  return select_share(change.partition_hash, request_.consumer_count()) == request_.consumer_index() &&
         change.partition.starts_with(request_.partition_prefix());
}

void BatchBuilder::add_transaction(const FeedTransaction& transaction) {
  changes_.clear();
  for (Decoder decoder(transaction.get_changes()); !decoder.is_empty();)
    TIDELINE_CHECK(decoder.read(changes_.emplace_back()));
  if (std::ranges::none_of(changes_, [this](const Change& change) { return is_selected(change); })) return;
  // The order in which the parts arrived must not show. A transaction has one change for each key.
  std::ranges::sort(changes_, {},
                    [](const Change& change) { return std::pair(change.partition, change.item); });

  v1::FeedTransaction& message = *batch_.add_transactions();
  append_stamp(*message.mutable_stamp(), transaction.get_stamp());
  message.mutable_request_id()->assign(transaction.get_request_id());
  message.set_is_primary(is_selected(*std::ranges::find_if(changes_, [this](const Change& change) {
    return change.partition.starts_with(request_.partition_prefix());
  })));
  for (const Change& change : changes_) {
    if (permissions_ != nullptr && !permissions_->may_read(change.partition)) continue;
    v1::FeedChange& change_message = *message.add_changes();
    encode_change(change, change_message);
    change_message.set_is_foreign(!is_selected(change));
  }
  batch_bytes_ += transaction.get_changes().size() + transaction.get_request_id().size() + kStampSuffixBytes;
}

}  // namespace tideline::archive
