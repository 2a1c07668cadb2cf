#include "bench/generator/payment_client.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <future>

#include "bench/generator/result_check.h"

namespace tideline::bench {
namespace {

using client::Outcome;

constexpr size_t kMaxPendingRequests = 200'000;
// Without a bound, the resolutions would overload the cluster themselves.
constexpr size_t kMaxPendingResolutions = 4'000;
constexpr auto kConnectionTimeout = std::chrono::seconds(20);
constexpr auto kResolutionTimeout = std::chrono::seconds(60);

client::ClientOptions remove_pending_limits(client::ClientOptions options) {
  // send_request enforces kMaxPendingRequests itself, because an open-loop client must not block.
  options.max_pending_requests = 10 * kMaxPendingRequests;
  options.max_pending_bytes = size_t{8} << 30;
  return options;
}

client::ClientOptions make_resolution_options(client::ClientOptions options) {
  // The audit needs every outcome, so a refused resolution is resent until kResolutionTimeout.
  options.resend_budget = SIZE_MAX;
  options.timeout = kResolutionTimeout;
  options.connections_per_node = 1;
  return remove_pending_limits(std::move(options));
}

bool is_confirmed(const client::Result& result) {
  return result.outcome == Outcome::kCommitted || result.outcome == Outcome::kRejected ||
         result.is_snapshot();
}

Ending get_ending(const PaymentClient::Request& request, const client::Result& result) {
  if ((result.is_committed() && request.has_funds) || result.is_snapshot()) return Ending::kCommitted;
  if (is_confirmed(result)) return Ending::kRejected;
  const client::RequestCounts& counts = request.observation.counts;
  const bool may_have_effect = result.outcome == Outcome::kUnknown && counts.abort_count < counts.send_count;
  return may_have_effect ? Ending::kUnknown : Ending::kAbandoned;
}

}  // namespace

PaymentClient::PaymentClient(const ClusterConfig& config, const RunPlan& plan, const Workload& workload,
                             const AccountSpace& accounts, const FloorTable& floors, Recorder& recorder,
                             client::ClientOptions options)
    : workload_(workload),
      accounts_(accounts),
      floors_(floors),
      recorder_(recorder),
      run_id_(plan.get_run_id()),
      start_time_(plan.get_start_time()),
      start_unix_time_(std::chrono::milliseconds(plan.start_unix_ms)),
      encoder_(workload, accounts, run_id_),
      ledger_(plan, workload, accounts),
      tokens_(config.cluster_id, workload.has_snapshot_reads() ? accounts.get_id_count() : 0),
      resolution_options_(make_resolution_options(options)),
      client_(add_failure_callback(remove_pending_limits(std::move(options)))) {}

PaymentClient::~PaymentClient() {
  // client_ outlives resolver_, so its callbacks must stop using that first.
  const auto promise = std::make_shared<std::promise<void>>();
  client_.schedule_task({}, [this, promise] {
    is_closing_ = true;
    promise->set_value();
  });
  promise->get_future().wait();
}

client::ClientOptions PaymentClient::add_failure_callback(client::ClientOptions options) {
  options.on_failed_send = [this](client::Cause cause) {
    recorder_.record_failed_send(cause, get_elapsed_time());
  };
  return options;
}

void PaymentClient::check_connection(AccountId account) {
  const PartitionName partition = accounts_.get_partition(account);
  const client::Result result = client_.execute(client::Transaction().get(partition, kBalanceItems[0]),
                                                {.timeout = kConnectionTimeout});
  if (!result.is_committed()) throw std::runtime_error("the first read failed: " + result.to_string());
  if (!decode_balance(workload_, result.get_value(0))) {
    throw std::runtime_error(
        fmt::format("account {} is not loaded for workload {}", std::string_view(partition), workload_.name));
  }
}

PaymentClient::Request& PaymentClient::create_request(Duration arrival_time) {
  const uint32_t slot = requests_.allocate_slot();
  Request& request = requests_[slot];
  std::destroy_at(&request);
  return *new (&request) Request{.observation = {.arrival_time = arrival_time}, .slot = slot};
}

void PaymentClient::prepare_snapshot_read(Request& request) const {
  Observation& observation = request.observation;
  observation.floor = floors_.get_snapshot_floor(request.payment.shards);
  request.token_clock = tokens_.find_clock(request.payment);
  // A snapshot that is within max_staleness covers every older token.
  const Duration token_age = start_unix_time_ + observation.arrival_time - Duration(request.token_clock);
  observation.snapshot_kind = observation.floor > Duration(0)       ? SnapshotReadKind::kRemote
                              : token_age < workload_.max_staleness ? SnapshotReadKind::kPendingToken
                                                                    : SnapshotReadKind::kLocal;
}

void PaymentClient::send_request(Request& request) {
  if (workload_.has_snapshot_reads() && request.payment.legs.empty()) {
    prepare_snapshot_read(request);
  } else {
    request.observation.floor = floors_.get_floor(request.payment.shards);
  }
  if (pending_.get_count() >= kMaxPendingRequests) {
    request.observation.ending = Ending::kDropped;
    request.observation.end_time = request.observation.arrival_time;
    recorder_.record_observation(request.payment, request.observation);
    return requests_.release_slot(request.slot);
  }
  submit_request(request);
}

void PaymentClient::schedule_capture(std::shared_ptr<const Payment> capture) {
  const Duration arrival_time = get_elapsed_time() + workload_.capture_delay;
  pending_.add_request();
  client_.schedule_task(start_time_ + arrival_time, [this, arrival_time, capture = std::move(capture)] {
    Request& request = create_request(arrival_time);
    request.payment = *capture;
    send_request(request);
    pending_.remove_request();
  });
}

Progress PaymentClient::take_progress() {
  const auto progress = std::make_shared<std::promise<Progress>>();
  std::future<Progress> future = progress->get_future();
  client_.schedule_task({}, [this, progress] { progress->set_value(recorder_.take_progress()); });
  return future.get();
}

void PaymentClient::submit_request(Request& request) {
  // Callbacks that capture only two pointers need no allocation.
  client::Callbacks callbacks{
      .on_provisional = [this, &request](const client::Result&) { queue_answer(request, nullptr); },
      .on_final = [this, &request](const client::Result& result) { queue_answer(request, &result); }};
  pending_.add_request();
  if (request.payment.kind == PaymentKind::kInteractive) {
    const auto body = [this, &request](client::InteractiveTransaction& attempt) {
      return encoder_.run_interactive_body(request.payment, attempt, request.has_funds);
    };
    client_.transact_async(body, std::move(callbacks));
    return;
  }
  encoder_.build_transaction(request.payment, transaction_);
  client::RequestOptions options = make_request_options(request.payment);
  Token token{};
  if (request.observation.snapshot_kind) {
    options.read_mode = client::ReadMode::kLocal;
    options.max_staleness = workload_.max_staleness;
    token = tokens_.encode_token(request.token_clock);
    if (request.token_clock != 0) options.token = {token.data(), token.size()};
  }
  client_.submit(transaction_, std::move(callbacks), options);
}

client::RequestOptions PaymentClient::make_request_options(const Payment& payment) const {
  client::RequestOptions options{.request_id = payment.get_request_id()};
  if (workload_.has_random_request_ids && !payment.legs.empty())
    options.request_time.emplace(payment.request_time);
  return options;
}

void PaymentClient::queue_answer(Request& request, const client::Result* final_result) {
  if (queued_answer_count_ == queued_answers_.size()) handle_queued_answers();
  QueuedAnswer& answer = queued_answers_[queued_answer_count_++];
  answer.request = &request;
  answer.time = get_elapsed_time();
  answer.is_final = final_result != nullptr;
  if (answer.is_final) answer.result = *final_result;
  if (std::exchange(has_answer_task_, true)) return;
  client_.schedule_task({}, [this] {
    has_answer_task_ = false;
    handle_queued_answers();
  });
}

void PaymentClient::handle_queued_answers() {
  const auto answers = std::span(queued_answers_).first(std::exchange(queued_answer_count_, 0));
  for (const QueuedAnswer& answer : answers)
    answer.is_final ? prefetch_object(answer.request) : prefetch_object(&answer.request->observation);
  for (const auto& [request, time, is_final, result] : answers) {
    if (is_final) {
      handle_final_result(*request, result, time);
      requests_.release_slot(request->slot);
      pending_.remove_request();
    } else {
      ++request->observation.provisional_count;
      request->observation.provisional_time = std::min(request->observation.provisional_time, time);
    }
  }
}

void PaymentClient::handle_final_result(Request& request, const client::Result& result, Duration time) {
  const Payment& payment = request.payment;
  Observation& observation = request.observation;
  observation.end_time = time;
  observation.counts = result.counts;
  observation.ending = get_ending(request, result);
  observation.is_refused =
      observation.ending == Ending::kAbandoned && result.abort_reason == client::AbortReason::kOverloaded;
  if (result.outcome == Outcome::kInvalid || result.outcome == Outcome::kIdConflict ||
      result.outcome == Outcome::kExpired) {
    report_error(payment, result.to_string());
  }
  if (result.is_snapshot()) {
    observation.staleness =
        start_unix_time_ + observation.end_time - Duration(tokens_.decode_clock(result.token));
  } else {
    if (is_debit_rejected(workload_, payment, result))
      observation.payer_floor = floors_.get_floor({payment.shards.data(), 1});
    // Every shard checks the request id, also that of a rejected payment.
    observation.floor = std::max(observation.floor, floors_.get_floor(payment.shards));
  }
  recorder_.record_observation(payment, observation);

  if (is_confirmed(result)) {
    record_confirmed_result(request, result);
    if (payment.capture != nullptr && result.is_committed()) schedule_capture(payment.capture);
    if (payment.is_resent) resend_confirmed_payment(payment, result);
  } else if (observation.ending == Ending::kUnknown && !payment.legs.empty() && request.has_funds) {
    pending_.add_request();
    unknown_requests_.push_back(std::make_shared<const UnknownRequest>(
        UnknownRequest{request, result.id_partition, result.request_id}));
    start_resolutions();
  }
}

void PaymentClient::record_confirmed_result(const Request& request, const client::Result& result) {
  const Payment& payment = request.payment;
  if (const std::string error = find_result_error(workload_, payment, result); !error.empty()) {
    report_error(payment, error);
  } else if (result.is_snapshot()) {
    record_snapshot_read(request, result);
  }
  if (payment.legs.empty() || !request.has_funds) return;
  ledger_.record_payment(payment, result);
  if (workload_.has_snapshot_reads() && result.is_committed()) tokens_.record_write(payment, result.token);
}

void PaymentClient::record_snapshot_read(const Request& request, const client::Result& result) {
  const uint64_t clock = tokens_.decode_clock(result.token);
  if (clock == 0 || clock < request.token_clock) {
    report_error(request.payment,
                 fmt::format("its snapshot has the clock {}, which does not cover its token's {}", clock,
                             request.token_clock));
  }
  // An earlier snapshot may precede the load, or the last writes of an earlier run.
  if (Duration(clock) >= start_unix_time_) ledger_.record_snapshot_read(request.payment, result, clock);
}

void PaymentClient::resend_confirmed_payment(const Payment& payment, const client::Result& first_result) {
  auto check_result = [this, payment, outcome = first_result.outcome,
                       stamp = first_result.stamp](const client::Result& result) {
    const bool is_same = result.outcome == outcome && result.stamp == stamp && result.is_duplicate;
    if (result.outcome != Outcome::kUnknown && !is_same) {
      report_error(payment, "its resend did not return the stored outcome, but " + result.to_string());
    }
    pending_.remove_request();
  };
  pending_.add_request();
  encoder_.build_transaction(payment, transaction_);
  client_.submit(transaction_, {.on_final = std::move(check_result)}, make_request_options(payment));
}

void PaymentClient::record_resolved_outcome(const Request& request, const client::Result& result) {
  if (!is_confirmed(result)) {
    report_error(request.payment, "its outcome could not be resolved: " + result.to_string());
  } else if (result.is_committed() || request.payment.kind != PaymentKind::kInteractive) {
    // A rejected interactive attempt had lost a conflict.
    record_confirmed_result(request, result);
  }
}

void PaymentClient::start_resolutions() {
  for (; !is_closing_ && !unknown_requests_.empty() && resolution_count_ < kMaxPendingResolutions;
       ++resolution_count_) {
    if (!resolver_) resolver_.emplace(resolution_options_);
    resolve_outcome(unknown_requests_.front());
    unknown_requests_.pop_front();
  }
}

void PaymentClient::resolve_outcome(const std::shared_ptr<const UnknownRequest>& unknown) {
  client::RequestOptions options = make_request_options(unknown->request.payment);
  options.request_id = unknown->request_id;
  const auto pass_result = [this, unknown](const std::optional<client::Result>& result) {
    client_.schedule_task({}, [this, unknown, result] { finish_resolution(unknown, result); });
  };
  if (unknown->request.payment.kind != PaymentKind::kInteractive) {
    client::Transaction transaction;
    encoder_.build_transaction(unknown->request.payment, transaction);
    resolver_->submit(transaction, {.on_final = pass_result}, options);
    return;
  }
  // An interactive commit cannot be resent, and may still be in flight. So another transaction claims its
  // request id: either that commits and the original never will, or the original's outcome is stored.
  const auto handle_claim = [this, unknown, pass_result](const client::Result& result) {
    if (result.is_committed()) return pass_result(std::nullopt);
    if (result.outcome != Outcome::kIdConflict) return pass_result(result);
    resolver_->submit_look_up(unknown->id_partition, unknown->request_id, {.on_final = pass_result});
  };
  resolver_->submit(client::Transaction().remove(unknown->id_partition, "unused"), {.on_final = handle_claim},
                    options);
}

void PaymentClient::finish_resolution(std::shared_ptr<const UnknownRequest> unknown,
                                      const std::optional<client::Result>& result) {
  --resolution_count_;
  if (result && result->outcome == Outcome::kUnknown && !has_run_ended_) {
    unknown_requests_.push_back(std::move(unknown));
  } else {
    if (result) record_resolved_outcome(unknown->request, *result);
    pending_.remove_request();
  }
  start_resolutions();
}

Ledger PaymentClient::finish_requests() {
  has_run_ended_ = true;
  pending_.wait_until_zero();
  return ledger_.take_ledger();
}

void PaymentClient::report_error(const Payment& payment, std::string_view problem) {
  ledger_.add_error(fmt::format("{} of {} with request id \"{}\": {}",
                                workload_.classes[payment.class_index].name,
                                std::string_view(accounts_.get_partition(payment.account)),
                                absl::BytesToHexString(std::string(payment.get_request_id())), problem));
}

}  // namespace tideline::bench
