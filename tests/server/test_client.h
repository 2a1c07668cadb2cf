// Calls a node through the generated stubs alone.
#pragma once

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>
#include <google/protobuf/util/message_differencer.h>

#include <map>

#include "server/test_cluster.h"

namespace tideline {

template <typename Message>
Message parse_text(const std::string& text) {
  Message message;
  if (!google::protobuf::TextFormat::ParseFromString(text, &message)) throw std::invalid_argument(text);
  return message;
}

MATCHER_P(EqualsText, text, "") {
  *result_listener << "which is " << arg.ShortDebugString();
  return google::protobuf::util::MessageDifferencer::Equals(
      arg, parse_text<std::remove_cvref_t<decltype(arg)>>(text));
}

v1::Transaction make_put(const std::string& partition, const std::string& value, uint64_t tag = 0);
v1::Transaction make_get(const std::string& partition, uint64_t tag = 0);
v1::ExecuteBatch make_batch(int count, const std::function<v1::Transaction(uint64_t tag)>& make_transaction);

// One call of ExecuteStream.
class TestStream {
 public:
  explicit TestStream(const std::shared_ptr<grpc::Channel>& channel);

  bool write_batch(const v1::ExecuteBatch& batch) { return stream_->Write(batch); }
  void wait_until_accepted() { stream_->WaitForInitialMetadata(); }
  void cancel_call() { context_->TryCancel(); }
  // Half-closes the stream, and then does what read_until_end does.
  grpc::Status finish_call();
  // Stores the remaining answers, and returns the status of the call.
  grpc::Status read_until_end();

  // By tag, in the order of arrival.
  std::map<uint64_t, std::vector<v1::Answer>> answers;
  uint64_t first_answer_tag = 0;

 private:
  std::unique_ptr<grpc::ClientContext> context_ = make_context();
  std::unique_ptr<grpc::ClientReaderWriter<v1::ExecuteBatch, v1::AnswerBatch>> stream_;
};

// Sends `transaction` by the retry rule until its answer is neither ABORTED nor UNKNOWN.
v1::Answer execute_transaction(const std::shared_ptr<grpc::Channel>& channel, v1::Transaction transaction);
// Returns the status of one call of Execute.
grpc::Status try_execute(const std::shared_ptr<grpc::Channel>& channel, const v1::Transaction& transaction);

// `name` lacks the prefix "tideline_", and includes any labels. Throws if the node has no such sample.
double fetch_metric(TestCluster& cluster, NodeId node, const std::string& name);

}  // namespace tideline
