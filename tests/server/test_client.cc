#include "server/test_client.h"

#include "support/http_request.h"

namespace tideline {

v1::Transaction make_get(const std::string& partition, uint64_t tag) {
  v1::Transaction transaction;
  transaction.set_tag(tag);
  v1::Operation& operation = *transaction.add_operations();
  operation.set_kind(v1::Operation::GET);
  operation.set_partition(partition);
  operation.set_item("item");
  return transaction;
}

v1::Transaction make_put(const std::string& partition, const std::string& value, uint64_t tag) {
  v1::Transaction transaction = make_get(partition, tag);
  transaction.set_request_id("put-" + std::to_string(tag));
  transaction.mutable_operations(0)->set_kind(v1::Operation::PUT);
  transaction.mutable_operations(0)->set_bytes_value(value);
  return transaction;
}

v1::ExecuteBatch make_batch(int count, const std::function<v1::Transaction(uint64_t tag)>& make_transaction) {
  v1::ExecuteBatch batch;
  for (int tag = 0; tag < count; ++tag) *batch.add_transactions() = make_transaction(tag);
  return batch;
}

TestStream::TestStream(const std::shared_ptr<grpc::Channel>& channel)
    : stream_(v1::Tideline::NewStub(channel)->ExecuteStream(context_.get())) {}

grpc::Status TestStream::finish_call() {
  stream_->WritesDone();
  return read_until_end();
}

grpc::Status TestStream::read_until_end() {
  for (v1::AnswerBatch batch; stream_->Read(&batch);) {
    if (answers.empty() && batch.answers_size() > 0) first_answer_tag = batch.answers(0).tag();
    for (v1::Answer& answer : *batch.mutable_answers()) answers[answer.tag()].push_back(std::move(answer));
  }
  return stream_->Finish();
}

v1::Answer execute_transaction(const std::shared_ptr<grpc::Channel>& channel, v1::Transaction transaction) {
  v1::Answer answer;
  const bool is_settled = wait_until([&] {
    const grpc::Status status =
        v1::Tideline::NewStub(channel)->Execute(make_context().get(), transaction, &answer);
    if (!status.ok()) throw std::runtime_error("Execute failed: " + status.error_message());
    transaction.set_age(answer.age());
    return answer.outcome() != v1::ABORTED && answer.outcome() != v1::UNKNOWN;
  });
  EXPECT_TRUE(is_settled) << answer.ShortDebugString();
  return answer;
}

grpc::Status try_execute(const std::shared_ptr<grpc::Channel>& channel, const v1::Transaction& transaction) {
  v1::Answer answer;
  return v1::Tideline::NewStub(channel)->Execute(make_context().get(), transaction, &answer);
}

double fetch_metric(TestCluster& cluster, NodeId node, const std::string& name) {
  const std::string response =
      send_http_request(cluster.get_config().nodes[node].metrics->listen, "GET /metrics HTTP/1.0");
  const std::string prefix = "\ntideline_" + name + " ";
  const size_t position = response.find(prefix);
  if (position == std::string::npos) throw std::runtime_error("no sample of " + name + " in: " + response);
  return std::stod(response.substr(position + prefix.size()));
}

}  // namespace tideline
