// The driver of the C++ library. ../driver.py describes its input and output.
#include <absl/strings/escaping.h>
#include <tideline/client.h>

#include <iostream>
#include <mutex>
#include <nlohmann/json.hpp>

namespace tideline::client {
namespace {

using Json = nlohmann::json;
using Reads = std::vector<ReadHandle>;

std::string get_bytes(const Json& object, const char* name) {
  return absl::HexStringToBytes(object.value(name, ""));
}

std::string encode_bytes(std::string_view bytes) {
  return absl::BytesToHexString({bytes.data(), bytes.size()});
}

std::chrono::milliseconds get_duration(const Json& object, const char* name) {
  return std::chrono::milliseconds(object.at(name).get<int64_t>());
}

int64_t get_integer(const Json& operand) { return std::stoll(operand.at("text").get<std::string>()); }

Value build_value(const Json& operand) {
  return operand.at("kind") == "bytes" ? Value::make_bytes(get_bytes(operand, "text"))
                                       : Value::make_integer(get_integer(operand));
}

Expression build_expression(const Json& operand, const Reads& reads) {
  std::vector<Expression> operands;
  for (const Json& child : operand.at("operands")) operands.push_back(build_expression(child, reads));
  const std::string kind = operand.at("kind");
  if (kind == "integer") return get_integer(operand);
  if (kind == "read") return static_cast<const Expression&>(reads.at(get_integer(operand)));
  if (kind == "now") return get_cluster_time();
  if (kind == "exists") return reads.at(get_integer(operand)).exists();
  const Expression& left = operands.at(0);
  if (kind == "value_or") return reads.at(get_integer(operand)).value_or(left);
  if (kind == "negate") return -left;
  if (kind == "not") return !left;
  const Expression& right = operands.at(1);
  if (kind == "add") return left + right;
  if (kind == "subtract") return left - right;
  if (kind == "minimum") return min(left, right);
  if (kind == "maximum") return max(left, right);
  if (kind == "equal") return left == right;
  if (kind == "not_equal") return left != right;
  if (kind == "less") return left < right;
  if (kind == "less_or_equal") return left <= right;
  if (kind == "greater") return left > right;
  if (kind == "greater_or_equal") return left >= right;
  if (kind == "and") return left && right;
  if (kind == "or") return left || right;
  if (kind == "select") return select(left, right, operands.at(2));
  return multiply_divide(left, right, operands.at(2));
}

void add_range_operation(Transaction& transaction, const Json& operation) {
  const std::string partition = get_bytes(operation, "partition");
  const std::string start = get_bytes(operation, "item");
  const std::string end = operation.at("is_prefix") ? get_prefix_end(start) : get_bytes(operation, "end");
  const ScanRange range{start, end, operation.at("limit"), operation.at("reverse")};
  std::vector<Row> rows;
  for (const Json& row : operation.at("rows")) {
    rows.push_back({get_bytes(row, "item"), build_value(row.at("value"))});
  }
  if (operation.at("kind") == "scan") transaction.scan(partition, range);
  if (operation.at("kind") == "check_range") transaction.check_range(partition, range, rows);
}

void add_value_operation(Transaction& transaction, const Json& operation, const Reads& reads) {
  const std::string kind = operation.at("kind");
  const std::string partition = get_bytes(operation, "partition");
  const std::string item = get_bytes(operation, "item");
  const Json& value = operation.at("value");
  const auto is_constant = [&](const char* name) {
    return operation.value(name, value).at("kind") == "integer";
  };
  if (value.at("kind") == "bytes") {
    if (kind == "put") transaction.put(partition, item, get_bytes(value, "text"));
    if (kind == "put_stamped") transaction.put_stamped(partition, item, get_bytes(value, "text"));
    if (kind == "append") transaction.append(partition, item, get_bytes(value, "text"));
    if (kind == "check_equals") transaction.check_equals(partition, item, build_value(value));
  } else if (is_constant("value") && is_constant("min") && is_constant("max")) {
    AddOptions options{.must_exist = operation.at("must_exist")};
    if (operation.contains("min")) options.min = get_integer(operation.at("min"));
    if (operation.contains("max")) options.max = get_integer(operation.at("max"));
    if (kind == "add") transaction.add(partition, item, get_integer(value), options);
    if (kind == "put") transaction.put_integer(partition, item, get_integer(value));
    if (kind == "put_stamped") transaction.put_stamped_integer(partition, item, get_integer(value));
    if (kind == "check_equals") transaction.check_equals(partition, item, build_value(value));
  } else {
    const Expression expression = build_expression(value, reads);
    ComputedAddOptions options{.must_exist = operation.at("must_exist")};
    if (operation.contains("min")) options.min = build_expression(operation.at("min"), reads);
    if (operation.contains("max")) options.max = build_expression(operation.at("max"), reads);
    if (kind == "add") transaction.add(partition, item, expression, options);
    if (kind == "put") transaction.put_integer(partition, item, expression);
    if (kind == "put_stamped") transaction.put_stamped_integer(partition, item, expression);
    if (kind == "check_equals") transaction.check_equals(partition, item, expression);
  }
  if (kind == "check") transaction.check(partition, build_expression(value, reads));
}

Transaction build_transaction(const Json& operations) {
  Transaction original;
  Transaction copy;
  Reads reads;
  for (const Json& operation : operations) {
    if (operation.at("kind") == "copy") copy = original;
    Transaction& transaction = operation.at("on_copy") ? copy : original;
    const std::string kind = operation.at("kind");
    const std::string partition = get_bytes(operation, "partition");
    const std::string item = get_bytes(operation, "item");
    if (kind == "get") transaction.get(partition, item);
    if (kind == "read") reads.push_back(transaction.read(partition, item));
    if (kind == "delete") transaction.remove(partition, item);
    if (kind == "check_exists") transaction.check_exists(partition, item);
    if (kind == "check_absent") transaction.check_absent(partition, item);
    if (kind == "scan" || kind == "check_range") add_range_operation(transaction, operation);
    if (operation.contains("value")) add_value_operation(transaction, operation, reads);
    if (operation.contains("guard")) transaction.only_if(build_expression(operation.at("guard"), reads));
  }
  return original;
}

// `value` is a Value or a RowView.
std::string encode_value(const auto& value) {
  if (value.kind == Value::Kind::kInteger) return "integer:" + std::to_string(value.integer);
  return value.kind == Value::Kind::kBytes ? "bytes:" + encode_bytes(value.bytes) : "absent";
}

Json encode_result(const Result& result) {
  Json encoded{
      {"outcome", result.outcome == Outcome::kIdConflict ? "id_conflict" : to_string(result.outcome)},
      {"message", result.message},
      {"request_id", encode_bytes(result.request_id)},
      {"id_partition", encode_bytes(result.id_partition)},
      {"stamp", encode_bytes(result.stamp)},
      {"token", encode_bytes(result.token)},
      {"duplicate", result.is_duplicate},
      {"results_expired", result.has_expired_results},
      {"reason", result.reject_reason},
      {"cause", result.cause},
      {"failed_operation", result.failed_operation},
      {"retry_after_ms", result.retry_after.count()}};
  for (const ReadResult& read : result.reads) {
    const std::string index = std::to_string(read.operation_index);
    Json rows = Json::array();
    for (const Row& row : read.rows) rows.push_back({encode_bytes(row.item), encode_value(row.value)});
    encoded[read.is_scan ? "rows" : "values"][index] = read.is_scan ? rows : Json(encode_value(read.value));
  }
  if (result.stored_result) encoded["stored"] = encode_result(*result.stored_result);
  return encoded;
}

void print_event(int call_id, const char* event, const Json& result = {}) {
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  const Json line{{"id", call_id}, {"event", event}, {"result", result}};
  std::cout << line.dump(-1, ' ', false, Json::error_handler_t::replace) << std::endl;
}

ClientOptions build_client_options(const Json& command) {
  ClientOptions options{.endpoints = command.at("endpoints")};
  options.cluster_id = command.at("cluster_id");
  options.timeout = get_duration(command, "timeout_ms");
  options.failover_timeout = get_duration(command, "failover_timeout_ms");
  options.discover_nodes = command.at("discover_nodes");
  options.resend_budget = command.at("resend_budget");
  if (const auto tls = command.find("tls"); tls != command.end()) {
    options.tls = TlsOptions{tls->at(0), tls->at(1), tls->at(2), tls->at(3)};
  }
  return options;
}

Json read_pinned(Client& client, const std::string& prefix, const std::string& item) {
  const Snapshot snapshot = client.pin_snapshot();
  const ItemSum sum = snapshot.sum_item(item, prefix);
  Json result{{"outcome", "snapshot"}, {"sum", {sum.format_total(), sum.integer_count, sum.bytes_count}}};
  snapshot.visit_partitions(
      {prefix, item}, [&](std::string_view name) { result["partitions"].push_back(encode_bytes(name)); });
  snapshot.visit_rows({prefix, item}, [&](const RowView& row) {
    result["pinned_rows"].push_back({encode_bytes(row.partition), encode_bytes(row.item), encode_value(row)});
  });
  return result;
}

Json encode_feed_transaction(const FeedTransaction& transaction) {
  Json changes = Json::array();
  for (const FeedChange& change : transaction.changes) {
    const std::string integer = std::to_string(change.integer);
    const std::array<std::string, 4> effects = {"absent", "bytes:" + encode_bytes(change.bytes),
                                                "integer:" + integer, "amount:" + integer};
    changes.push_back({encode_bytes(change.partition), encode_bytes(change.item),
                       effects.at(static_cast<size_t>(change.kind)), change.is_foreign});
  }
  return {encode_bytes(transaction.stamp), encode_bytes(transaction.request_id), transaction.is_primary,
          changes};
}

Json read_feed(const Client& client, const Json& command) {
  const FeedOptions options{get_bytes(command, "cursor"),     command.at("from_oldest"),
                            get_bytes(command, "end_cursor"), command.at("until_present"),
                            command.at("unordered"),          get_bytes(command, "partition"),
                            command.at("consumer_index"),     command.at("consumer_count")};
  Json result{{"outcome", "ok"}, {"transactions", Json::array()}};
  try {
    client.read_feed(options, [&](const FeedBatch& batch) {
      for (const FeedTransaction& transaction : batch.transactions)
        result["transactions"].push_back(encode_feed_transaction(transaction));
      result["token"] = encode_bytes(batch.cursor);
      return result["transactions"].size() < command.at("max_count").get<size_t>();
    });
  } catch (const FeedError& error) {
    result["outcome"] =
        std::array{"unavailable", "out_of_range", "refused"}.at(static_cast<size_t>(error.get_kind()));
    result["message"] = error.what();
  }
  return result;
}

void submit_request(Client& client, const Json& command) {
  const int call_id = command.at("id");
  Callbacks callbacks{
      .on_final = [=](const Result& result) { print_event(call_id, "final", encode_result(result)); }};
  if (command.value("provisional", false)) {
    callbacks.on_provisional = [=](const Result& result) {
      print_event(call_id, "provisional", encode_result(result));
    };
    callbacks.on_rollback = [=] { print_event(call_id, "rollback"); };
  }
  const std::string request_id = get_bytes(command, "request_id");
  const std::string id_partition = get_bytes(command, "id_partition");
  const std::string token = get_bytes(command, "token");
  if (command.at("command") == "look_up") {
    return client.submit_look_up(get_bytes(command, "partition"), request_id, callbacks);
  }
  RequestOptions options{.request_id = request_id, .id_partition = id_partition};
  options.token = token;
  if (command.value("is_scoped", false)) options.id_scope = IdScope::kPartition;
  if (command.contains("request_time_ms"))
    options.request_time.emplace(std::chrono::milliseconds(command.at("request_time_ms").get<int64_t>()));
  if (command.at("command") == "read_snapshot") {
    options.read_mode = command.at("fresh") ? ReadMode::kFresh : ReadMode::kLocal;
    if (command.at("max_staleness_ms") > 0) options.max_staleness = get_duration(command, "max_staleness_ms");
  }
  client.submit(build_transaction(command.at("operations")), callbacks, options);
}

void run_command(std::optional<Client>& client, const Json& command) {
  Json result{{"outcome", "ok"}};
  try {
    if (command.at("command") == "connect") {
      client.emplace(build_client_options(command));
    } else if (command.at("command") == "close") {
      client.reset();
    } else if (command.at("command") == "read_pinned") {
      result = read_pinned(client.value(), get_bytes(command, "partition"), get_bytes(command, "item"));
    } else if (command.at("command") == "read_feed") {
      result = read_feed(client.value(), command);
    } else {
      return submit_request(client.value(), command);
    }
  } catch (const SnapshotError& error) {
    result = encode_result(error.get_result());
  } catch (const std::exception& error) {
    result = {{"outcome", "error"}, {"message", error.what()}};
  }
  print_event(command.at("id"), "final", result);
}

}  // namespace
}  // namespace tideline::client

int main() {
  // A read must not flush std::cout while the client's thread writes to it.
  std::cin.tie(nullptr);
  std::ios::sync_with_stdio(false);
  std::optional<tideline::client::Client> client;
  for (std::string line; std::getline(std::cin, line);) {
    tideline::client::run_command(client, nlohmann::json::parse(line));
  }
}
