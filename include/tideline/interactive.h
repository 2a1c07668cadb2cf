// Interactive transactions: code that reads, computes and writes. See Client::transact.
#pragma once

#include <coroutine>
#include <exception>
#include <functional>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "tideline/transaction.h"

namespace tideline::client {

class Attempt;

// A body throws this, or a subclass, to refuse its request, as for insufficient funds. Only this exception
// rejects a request id.
class Decline : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The operand of co_await that InteractiveTransaction::get_async and scan_async return.
template <typename T>
struct [[nodiscard]] PendingRead {
  Attempt* attempt = nullptr;
  // Returns the result, or nothing if the attempt has yet to fetch data for it.
  std::function<std::optional<T>()> try_read;
  std::optional<T> result;

  bool await_ready();
  void await_suspend(std::coroutine_handle<> coroutine);
  T await_resume();
};

// One execution of a transaction body. Reads are provisional, and see the body's earlier writes
// except stamped puts. Writes are buffered until the body returns. It is not thread-safe.
class InteractiveTransaction {
 public:
  explicit InteractiveTransaction(Attempt& attempt) : attempt_(attempt) {}

  // Blocking reads, for Client::transact. If the read fails they throw an exception that ends the attempt.
  Value get(std::string_view partition, std::string_view item);
  std::vector<Row> scan(std::string_view partition, const ScanRange& range = {});
  // The same reads for Client::transact_async.
  PendingRead<Value> get_async(std::string_view partition, std::string_view item);
  PendingRead<std::vector<Row>> scan_async(std::string_view partition, const ScanRange& range = {});
  // Adds a key to the next read, so that several gets share one round trip.
  void prefetch(std::string_view partition, std::string_view item);

  // These match the methods of Transaction.
  void put(std::string_view partition, std::string_view item, std::string_view bytes);
  void put_integer(std::string_view partition, std::string_view item, int64_t integer);
  void put_stamped(std::string_view partition, std::string_view item_prefix, std::string_view bytes);
  void remove(std::string_view partition, std::string_view item);
  void append(std::string_view partition, std::string_view item, std::string_view bytes);
  void add(std::string_view partition, std::string_view item, int64_t amount, const AddOptions& options = {});
  void put_integer(std::string_view partition, std::string_view item, WideNumber auto integer) {
    put_integer(partition, item, convert_to_int64(integer));
  }
  void add(std::string_view partition, std::string_view item, WideNumber auto amount,
           const AddOptions& options = {}) {
    add(partition, item, convert_to_int64(amount), options);
  }

 private:
  Attempt& attempt_;
};

// The return type of a coroutine that is the body of Client::transact_async. The coroutine may await only
// get_async and scan_async.
struct [[nodiscard]] BodyTask {
  struct promise_type;  // NOLINT(readability-identifier-naming): the language requires this name.

  // Destroys the coroutine and then calls promise_type::on_end.
  struct FinalAwaiter : std::suspend_always {
    static void await_suspend(std::coroutine_handle<promise_type> coroutine) noexcept;
  };

  struct promise_type {
    std::function<void(std::exception_ptr)> on_end;
    std::exception_ptr exception;

    BodyTask get_return_object() { return {std::coroutine_handle<promise_type>::from_promise(*this)}; }
    static std::suspend_always initial_suspend() noexcept { return {}; }
    static FinalAwaiter final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { exception = std::current_exception(); }
  };

  std::coroutine_handle<promise_type> coroutine;
};

using TransactionBody = std::function<void(InteractiveTransaction&)>;
using AsyncTransactionBody = std::function<BodyTask(InteractiveTransaction&)>;

}  // namespace tideline::client
