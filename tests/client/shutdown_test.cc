// The destruction of a client, and the exit of its process.
#include <openssl/crypto.h>

#include <cstdlib>

#include "client/test_support.h"

namespace tideline::client {
namespace {

// Destroys a client whose callback resubmits its request until it has run `max_call_count` times. Returns how
// often it ran.
size_t count_resubmitting_calls(size_t max_call_count) {
  FakeNode node({Answers{}});
  size_t call_count = 0;
  std::function<void(const Result&)> on_final;
  {
    Client client(make_options({node.get_address()}));
    on_final = [&](const Result& result) {
      EXPECT_EQ(result.outcome, Outcome::kUnknown);
      if (++call_count < max_call_count)
        client.submit(make_write(), {.on_final = on_final}, {.request_id = "id"});
    };
    client.submit(make_write(), {.on_final = on_final}, {.request_id = "id"});
  }
  return call_count;
}

TEST(ShutdownTest, DestructorRunsBoundedRetries) { EXPECT_EQ(count_resubmitting_calls(10), 10); }

TEST(ShutdownTest, DestructorEndsUnboundedRetries) { EXPECT_EQ(count_resubmitting_calls(100'000), 1002); }

// As a client with TLS at namespace scope does.
const int kStaticInitializationResult =
    OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CRYPTO_STRINGS, /*settings=*/nullptr);

TEST(ShutdownDeathTest, OpenSslIsNotFreedAtExit) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  ASSERT_EQ(kStaticInitializationResult, 1);
  const auto exit_with_cleanup_handler = [] {
    OPENSSL_atexit([] { std::_Exit(1); });
    std::exit(0);
  };
  EXPECT_EXIT(exit_with_cleanup_handler(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace tideline::client
