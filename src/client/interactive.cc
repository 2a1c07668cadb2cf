#include "tideline/interactive.h"

#include <stdexcept>

#include "client/attempt.h"
#include "client/completion_flag.h"

namespace tideline::client {
namespace {

template <typename T>
T read_blocking(PendingRead<T> read) {
  if (!read.await_ready()) {
    read.attempt->get_dispatcher().check_may_block("InteractiveTransaction::get or scan");
    CompletionFlag flag;
    read.attempt->fetch_until([&] { return read.await_ready(); }, [&] { flag.mark_complete(); });
    flag.wait_until_complete();
  }
  return read.await_resume();
}

}  // namespace

template <typename T>
bool PendingRead<T>::await_ready() {
  if (attempt->get_failure()) return true;
  result = try_read();
  return result.has_value() || attempt->get_failure().has_value();
}

template <typename T>
void PendingRead<T>::await_suspend(std::coroutine_handle<> coroutine) {
  attempt->fetch_until([this] { return await_ready(); }, [coroutine] { coroutine.resume(); });
}

template <typename T>
T PendingRead<T>::await_resume() {
  // The loop reports the attempt's failure, whether or not the body catches this exception.
  if (!result) throw std::runtime_error("a read of the interactive transaction failed");
  return std::move(*result);
}

template struct PendingRead<Value>;
template struct PendingRead<std::vector<Row>>;

void BodyTask::FinalAwaiter::await_suspend(std::coroutine_handle<promise_type> coroutine) noexcept {
  const promise_type promise = std::move(coroutine.promise());
  coroutine.destroy();
  promise.on_end(promise.exception);
}

Value InteractiveTransaction::get(std::string_view partition, std::string_view item) {
  return read_blocking(get_async(partition, item));
}

std::vector<Row> InteractiveTransaction::scan(std::string_view partition, const ScanRange& range) {
  return read_blocking(scan_async(partition, range));
}

PendingRead<Value> InteractiveTransaction::get_async(std::string_view partition, std::string_view item) {
  return {&attempt_,
          [&attempt = attempt_, key = Attempt::Key(partition, item)] { return attempt.try_get(key); }};
}

PendingRead<std::vector<Row>> InteractiveTransaction::scan_async(std::string_view partition,
                                                                 const ScanRange& range) {
  OwnedRange owned_range{std::string(partition), std::string(range.start), std::string(range.end),
                         range.limit, range.is_reverse};
  return {&attempt_, [&attempt = attempt_, owned_range = std::move(owned_range)] {
            return attempt.try_scan(owned_range);
          }};
}

void InteractiveTransaction::prefetch(std::string_view partition, std::string_view item) {
  attempt_.queue_get(Attempt::Key(partition, item));
}

void InteractiveTransaction::put(std::string_view partition, std::string_view item, std::string_view bytes) {
  attempt_.get_writes().put(partition, item, bytes);
  attempt_.buffer_value(Attempt::Key(partition, item), Value::make_bytes(bytes));
}

void InteractiveTransaction::put_integer(std::string_view partition, std::string_view item, int64_t integer) {
  attempt_.get_writes().put_integer(partition, item, integer);
  attempt_.buffer_value(Attempt::Key(partition, item), Value::make_integer(integer));
}

void InteractiveTransaction::put_stamped(std::string_view partition, std::string_view item_prefix,
                                         std::string_view bytes) {
  attempt_.get_writes().put_stamped(partition, item_prefix, bytes);
}

void InteractiveTransaction::remove(std::string_view partition, std::string_view item) {
  attempt_.get_writes().remove(partition, item);
  attempt_.buffer_value(Attempt::Key(partition, item), {});
}

void InteractiveTransaction::append(std::string_view partition, std::string_view item,
                                    std::string_view bytes) {
  attempt_.get_writes().append(partition, item, bytes);
  attempt_.buffer_delta(Attempt::Key(partition, item), Value::make_bytes(bytes));
}

void InteractiveTransaction::add(std::string_view partition, std::string_view item, int64_t amount,
                                 const AddOptions& options) {
  attempt_.get_writes().add(partition, item, amount, options);
  attempt_.buffer_delta(Attempt::Key(partition, item), Value::make_integer(amount));
}

}  // namespace tideline::client
