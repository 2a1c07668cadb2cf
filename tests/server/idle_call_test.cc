// What a client can hold on a node with calls that any role may make.
#include <google/protobuf/unknown_field_set.h>

#include <deque>

#include "grpc/health/v1/health.grpc.pb.h"
#include "server/frontend/stream_guard.h"
#include "server/test_client.h"

namespace tideline {
namespace {

// Any message serves for those of reflection, whose fields it keeps as unknown ones.
using AnyMessage = v1::DescribeRequest;

class ReflectionCall {
 public:
  explicit ReflectionCall(const std::shared_ptr<grpc::Channel>& channel)
      : stream_(grpc::internal::ClientReaderWriterFactory<AnyMessage, AnyMessage>::Create(
            channel.get(),
            {"/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo",
             grpc::internal::RpcMethod::BIDI_STREAMING},
            context_.get())) {}
  ~ReflectionCall() {
    context_->TryCancel();
    stream_->Finish();
  }

  // Returns whether the node answered.
  bool list_services(size_t request_bytes = 1) {
    constexpr int kListServices = 7;
    AnyMessage message;
    AnyMessage::GetReflection()->MutableUnknownFields(&message)->AddLengthDelimited(
        kListServices, std::string(request_bytes, '*'));
    return stream_->Write(message) && stream_->Read(&message);
  }

 private:
  std::unique_ptr<grpc::ClientContext> context_ = make_context();
  std::unique_ptr<grpc::ClientReaderWriter<AnyMessage, AnyMessage>> stream_;
};

TEST(IdleCallTest, ReflectionLeavesThreadsForAdmin) {
  TestCluster cluster;
  cluster.start_node(0);
  const auto channel = cluster.connect_to_node(0);
  std::deque<ReflectionCall> calls;
  int answered_count = 0;
  while (calls.size() < 80) answered_count += calls.emplace_back(channel).list_services() ? 1 : 0;
  EXPECT_EQ(answered_count, kMaxReflectionCallCount);
  EXPECT_EQ(cluster.get_status(0).node_name(), "a-1");
  calls.clear();
  EXPECT_TRUE(wait_until([&] { return ReflectionCall(channel).list_services(); }));
  EXPECT_FALSE(ReflectionCall(channel).list_services(/*request_bytes=*/1 << 20));
}

TEST(IdleCallTest, HealthWatchesKeepNoRequest) {
  if (TIDELINE_HAS_SANITIZER) GTEST_SKIP() << "sanitizers keep freed memory";
  namespace health = grpc::health::v1;
  TestCluster cluster;
  cluster.start_node(0);
  const auto stub = health::Health::NewStub(cluster.connect_to_node(0));
  const uint64_t initial_bytes = cluster.get_status(0).resident_memory_bytes();
  health::HealthCheckRequest request;
  request.set_service(std::string(size_t{4} << 20, 's'));
  std::vector<std::unique_ptr<grpc::ClientContext>> contexts;
  std::vector<std::unique_ptr<grpc::ClientReader<health::HealthCheckResponse>>> watches;
  while (watches.size() < 128) {
    health::HealthCheckResponse response;
    ASSERT_TRUE(watches.emplace_back(stub->Watch(contexts.emplace_back(make_context()).get(), request))
                    ->Read(&response));
    ASSERT_EQ(response.status(), health::HealthCheckResponse::SERVICE_UNKNOWN);
  }
  // The requests have 512 MiB.
  EXPECT_LT(cluster.get_status(0).resident_memory_bytes(), initial_bytes + (uint64_t{256} << 20));
}

}  // namespace
}  // namespace tideline
