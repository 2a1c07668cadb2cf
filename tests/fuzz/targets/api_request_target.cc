// The bytes that a client sends as a v1::Transaction.
#include <google/protobuf/text_format.h>

#include "base/check.h"
#include "fuzz/targets/fuzz_target.h"
#include "server/frontend/request_parser.h"

namespace tideline::fuzz {
namespace {

constexpr size_t kShardCount = 4;

TokenCodec make_token_codec() { return {"fuzz", 1}; }

bool run_api_request(std::string_view input) {
  TransactionParser parser(make_token_codec(), kShardCount);
  if (!parser.parse_transaction(input).ok()) return false;
  // A worker must be able to decode what the front end accepts.
  const std::string encoded = encode(parser.get_transaction());
  Transaction decoded;
  TIDELINE_CHECK(decode(encoded, decoded) && validate_transaction(decoded).ok());
  // The request must mean what it means to the generated parser, which is stricter about overlong varints.
  v1::Transaction message;
  if (!message.ParseFromArray(input.data(), static_cast<int>(input.size()))) return true;
  const std::string canonical = message.SerializeAsString();
  TIDELINE_CHECK(parser.parse_transaction(canonical).ok() && encode(parser.get_transaction()) == encoded);
  return true;
}

Corpus make_api_requests() {
  Corpus corpus;
  const Token token = make_token_codec().encode_token(1'000'000);
  for (const char* text : {
           R"(request_id: 'r' id_partition: 'q' age: 300 tag: 9
              operations { kind: ADD partition: 'p' item: 'i' amount: -200 min: 0 max: 9 must_exist: true }
              operations { kind: CHECK_RANGE partition: 'p' limit: 5 expected_entries { integer_value: 1 } })",
           R"(request_id: 'r' operations { kind: GET partition: 'p' } operations { kind: GET partition: 'p' }
              operations { kind: ADD partition: 'q' guard { less: [{ constant: 0 }, { result_of: 1 }] }
                           amount_expression { multiply_divide: [{ result_of: 0 }, { constant: 3 }, { constant: 7 }] }
                           max_expression { select: [{ exists: 0 }, { result_of: 0 }, { constant: -1 }] } })",
           R"(request_id: 'r' operations { kind: GET partition: 'p' }
              operations { kind: CHECK_CONDITION partition: 'p' condition { exists: 0 } }
              operations { kind: PUT partition: 'p'
                           value_expression { min: [{ add: [{ result_of: 0 }, { constant: 1 }] }, { constant: 5 }] } })",
           "operations { kind: SCAN partition: 'p' } read_options { mode: LOCAL max_staleness_ms: 500 }",
           "read_options { mode: PINNED page { kind: SUM shard: 3 partition_prefix: 'p' item: 'i' cursor: "
           "'c' } }"}) {
    v1::Transaction message;
    TIDELINE_CHECK(google::protobuf::TextFormat::ParseFromString(text, &message));
    if (message.has_read_options()) message.mutable_read_options()->set_token(token.data(), token.size());
    TIDELINE_CHECK(run_api_request(corpus.emplace_back(message.SerializeAsString())));
  }
  return corpus;
}

}  // namespace

const FuzzTarget kApiRequestTarget = {"api_request", run_api_request, make_api_requests};

}  // namespace tideline::fuzz
