#include "checker/retention_workload.h"

#include <fmt/format.h>

#include <map>
#include <set>

#include "base/check.h"

namespace tideline::checker {
namespace {

constexpr size_t kGroupPaymentCount = 500;
constexpr size_t kGroupPartitionCount = 6;
// Only the latest payments are resent.
constexpr size_t kResentPaymentCount = 120;
constexpr std::string_view kHistoryPrefix = "retained/";
// These stamped rows never expire.
constexpr std::string_view kJournalPrefix = "journal/";

RetentionPolicy create_policy(const RetentionWorkload::Options& options) {
  const auto duration_us = static_cast<uint64_t>(options.retention.count());
  return {.request_id_duration_us = duration_us,
          .result_duration_us = options.expires_results ? duration_us / 2 : 0,
          .history = {{std::string(kHistoryPrefix), duration_us}}};
}

// Returns the entries of each scan of a commit or a snapshot.
std::vector<std::vector<Entry>> decode_scans(const Answer& answer) {
  std::vector<OperationResult> results;
  TIDELINE_CHECK(decode_results(answer.verdict.results, results));
  std::vector<std::vector<Entry>> scans;
  for (const OperationResult& result : results)
    TIDELINE_CHECK(decode_entries(result.entries, scans.emplace_back()));
  return scans;
}

}  // namespace

RetentionWorkload::RetentionWorkload(const Topology& topology, Options options)
    : options_(std::move(options)), policy_(create_policy(options_)), random_(options_.seed) {
  for (const Topology::Route& route : topology.routes) partition_prefixes_.push_back(route.prefix);
  if (partition_prefixes_.empty()) partition_prefixes_.emplace_back();
}

RetentionPolicy RetentionWorkload::make_policy() const { return policy_; }

void RetentionWorkload::add_payment(uint64_t wall_clock) {
  const size_t index = payments_.size();
  const size_t first_partition = index / kGroupPaymentCount * kGroupPartitionCount;
  while (partitions_.size() < first_partition + kGroupPartitionCount) {
    partitions_.push_back(fmt::format("{}{}-retention-{}", random_.draw_element(partition_prefixes_),
                                      options_.run_name, partitions_.size()));
  }
  Payment& payment = payments_.emplace_back(Payment{.counter_item = fmt::format("count/{}", index)});
  const size_t payer_offset = random_.draw_index(kGroupPartitionCount);
  payment.payer = first_partition + payer_offset;
  payment.payee = first_partition +
                  (payer_offset + 1 + random_.draw_index(kGroupPartitionCount - 1)) % kGroupPartitionCount;
  // The client's clock is wrong by this many halves of the retention.
  const int clock_error = random_.draw_element({0, 0, 0, 0, -1, -4, 1, 6});
  const uint64_t time = wall_clock + clock_error * options_.retention.count() / 2;
  if (random_.draw_chance(50)) {
    payment.id = fmt::format("{:012x}70008000{:012x}", time / 1000, random_.draw_bits() >> 16);
  } else {
    payment.id = fmt::format("{}-payment-{}.", options_.run_name, index);
    payment.declared_time = time;
  }
}

Transaction RetentionWorkload::make_payment(size_t payment_index) const {
  const Payment& payment = payments_[payment_index];
  const std::string& payer = partitions_[payment.payer];
  const std::string& payee = partitions_[payment.payee];
  const Value number = Value::make_integer(static_cast<int64_t>(payment_index));
  return {.request_id = payment.id,
          .operations =
              {{OperationKind::kGet, payer, "absent"},
               {.kind = OperationKind::kAdd, .partition = payer, .item = payment.counter_item, .amount = 1},
               {OperationKind::kStampedPut, payer, kHistoryPrefix, number},
               {.kind = OperationKind::kAdd, .partition = payee, .item = payment.counter_item, .amount = 1},
               {OperationKind::kStampedPut, payee, kJournalPrefix, number}},
          .request_time = payment.declared_time};
}

RetentionWorkload::Send RetentionWorkload::record_send(SentRequest request, Transaction transaction) {
  sends_.push_back(request);
  return {sends_.size() - 1, std::move(transaction)};
}

RetentionWorkload::Send RetentionWorkload::make_send(uint64_t wall_clock) {
  using enum SentRequest::Kind;
  const int choice = payments_.empty() ? 0 : random_.draw_integer(0, 9);
  if (choice < 3) add_payment(wall_clock);
  const size_t age = choice < 3 ? 0 : random_.draw_index(std::min(payments_.size(), kResentPaymentCount));
  const size_t index = payments_.size() - 1 - age;
  if (choice < 8) {
    payments_[index].effective_send_times.insert(wall_clock);
    return record_send({kPayment, index, wall_clock}, make_payment(index));
  }
  const size_t partition = payments_[index].payer;
  const bool is_local = choice == 9;
  return record_send({is_local ? kLocalScan : kStrictScan, partition},
                     {.operations = {{OperationKind::kScan, partitions_[partition], kHistoryPrefix}},
                      .read_options = {is_local ? ReadMode::kLocal : ReadMode::kStrict}});
}

std::optional<RetentionWorkload::Send> RetentionWorkload::make_final_read() {
  const size_t first_partition = checked_group_count_ * kGroupPartitionCount;
  if (first_partition == partitions_.size()) return std::nullopt;
  Transaction read;
  for (size_t offset = 0; offset < kGroupPartitionCount; ++offset)
    read.operations.push_back({OperationKind::kScan, partitions_[first_partition + offset]});
  return record_send({SentRequest::Kind::kFinalRead, checked_group_count_}, std::move(read));
}

void RetentionWorkload::record_answer(size_t send_index, const Answer& answer,
                                      std::optional<uint64_t> wall_clock) {
  answer_time_ = wall_clock;
  const auto [kind, subject, send_time] = sends_[send_index];
  if (kind == SentRequest::Kind::kPayment) return check_payment(sends_[send_index], answer);
  const Outcome outcome = answer.verdict.outcome;
  if (outcome != Outcome::kCommitted && outcome != Outcome::kSnapshot) return;
  if (kind != SentRequest::Kind::kFinalRead) return check_history(send_index, answer);
  if (subject == checked_group_count_) check_group(checked_group_count_++, answer);
}

bool RetentionWorkload::may_have_expired(const Payment& payment, uint64_t stamp_clock, uint64_t duration_us,
                                         const Answer& answer) const {
  const std::multiset<uint64_t>& send_times = payment.effective_send_times;
  return is_older(stamp_clock, duration_us, answer) ||
         (answer_time_ && !send_times.empty() && *send_times.begin() + duration_us < *answer_time_);
}

void RetentionWorkload::check_payment(const SentRequest& send, const Answer& answer) {
  Payment& payment = payments_[send.subject];
  const Verdict& verdict = answer.verdict;
  if (verdict.outcome == Outcome::kUnknown) return;
  if (verdict.outcome == Outcome::kAborted || verdict.outcome == Outcome::kExpired)
    payment.effective_send_times.extract(send.wall_clock);
  if (verdict.outcome == Outcome::kAborted) return;
  if (verdict.outcome == Outcome::kExpired) {
    ++expired_count_;
    const uint64_t time = get_request_time(payment.id, payment.declared_time);
    // A client library reports no token with this outcome.
    return require_condition(answer.clock == 0 || is_older(time, policy_.request_id_duration_us, answer),
                             payment, "expired within its retention");
  }
  if (verdict.outcome != Outcome::kCommitted)
    return require_condition(false, payment, "was rejected or had an id conflict");
  payment.execution_count += answer.is_duplicate ? 0 : 1;
  require_condition(payment.execution_count <= 1 && payment.stamp.value_or(verdict.stamp) == verdict.stamp,
                    payment, "committed twice");
  require_condition(verdict.results != kExpiredResults ||
                        (options_.expires_results &&
                         may_have_expired(payment, verdict.stamp.clock, policy_.result_duration_us, answer)),
                    payment, "lost its results within their retention");
  payment.stamp = verdict.stamp;
  payment.confirmation_position = std::min(payment.confirmation_position, sends_.size());
}

void RetentionWorkload::check_history(size_t send_index, const Answer& answer) {
  const auto [kind, partition, send_time] = sends_[send_index];
  std::set<int64_t> numbers;
  const std::vector<std::vector<Entry>> scans = decode_scans(answer);
  for (const Entry& entry : scans.at(0)) numbers.insert(entry.value.integer);
  const size_t first_index = partition / kGroupPartitionCount * kGroupPaymentCount;
  for (size_t index = first_index; index < std::min(payments_.size(), first_index + kGroupPaymentCount);
       ++index) {
    const Payment& payment = payments_[index];
    if (payment.payer != partition || !payment.stamp) continue;
    const bool is_covered = kind == SentRequest::Kind::kLocalScan
                                ? payment.stamp->clock <= answer.clock
                                : payment.confirmation_position <= send_index;
    require_condition(
        !is_covered || numbers.contains(static_cast<int64_t>(index)) ||
            may_have_expired(payment, payment.stamp->clock, policy_.history[0].duration_us, answer),
        payment,
        fmt::format("has the stamp {}, but left the history of a {} scan at {} within its retention of {} us",
                    payment.stamp->clock, kind == SentRequest::Kind::kLocalScan ? "local" : "strict",
                    answer.clock, policy_.history[0].duration_us));
  }
}

void RetentionWorkload::check_group(size_t group, const Answer& answer) {
  std::map<std::pair<size_t, std::string_view>, int64_t> counters;
  std::multiset<int64_t> journal;
  size_t partition = group * kGroupPartitionCount;
  for (const std::vector<Entry>& entries : decode_scans(answer)) {
    for (const auto& [item, value] : entries) {
      counters[{partition, item}] = value.integer;
      if (item.starts_with(kJournalPrefix)) journal.insert(value.integer);
    }
    ++partition;
  }
  const size_t first_index = group * kGroupPaymentCount;
  for (size_t index = first_index; index < std::min(payments_.size(), first_index + kGroupPaymentCount);
       ++index) {
    const Payment& payment = payments_[index];
    const int64_t count = counters[{payment.payer, payment.counter_item}];
    require_condition(count <= 1, payment, "was applied twice");
    require_condition(count == counters[{payment.payee, payment.counter_item}] &&
                          std::cmp_equal(count, journal.count(static_cast<int64_t>(index))),
                      payment, "was applied in part");
    require_condition(count == 0 || !payment.effective_send_times.empty(), payment,
                      "was applied although every send was refused");
    // A late commit may have followed the read.
    require_condition(count == 1 || !payment.stamp || payment.stamp->clock > answer.clock, payment,
                      "was lost");
  }
}

void RetentionWorkload::require_condition(bool condition, const Payment& payment, std::string_view problem) {
  if (condition || !violation_.empty()) return;
  violation_ = fmt::format("the payment {} from {} to {}, with the request time {}, {}", payment.id,
                           partitions_[payment.payer], partitions_[payment.payee],
                           get_request_time(payment.id, payment.declared_time), problem);
}

}  // namespace tideline::checker
