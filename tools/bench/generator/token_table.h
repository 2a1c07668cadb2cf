// The token of one generator's last write to each account, for its snapshot reads.
#pragma once

#include <vector>

#include "bench/workload/payment.h"
#include "model/token.h"

namespace tideline::bench {

class TokenTable {
 public:
  TokenTable(std::string_view cluster_id, AccountId id_count)
      : cluster_id_(cluster_id), codec_(cluster_id, kUnknownIncarnation), clocks_(id_count) {}

  // Returns 0 if `token` is not one of this cluster.
  uint64_t decode_clock(std::string_view token) const {
    return make_codec(token).decode_token(token).value_or(0);
  }
  Token encode_token(uint64_t clock) const { return codec_.encode_token(clock); }

  // `token` is that of the commit of `write`.
  void record_write(const Payment& write, std::string_view token) {
    codec_ = make_codec(token);
    const uint64_t clock = codec_.decode_token(token).value_or(0);
    for (const Leg& leg : write.legs) clocks_[leg.account] = std::max(clocks_[leg.account], clock);
  }
  // Returns the clock of the token that covers the last writes to all accounts of `read`, or 0.
  uint64_t find_clock(const Payment& read) const {
    uint64_t clock = clocks_[read.account];
    for (const AccountId account : read.other_read_accounts) clock = std::max(clock, clocks_[account]);
    return clock;
  }

 private:
  TokenCodec make_codec(std::string_view token) const { return {cluster_id_, get_token_incarnation(token)}; }

  const std::string cluster_id_;
  // It has the incarnation of the last write.
  TokenCodec codec_;
  // Indexed by AccountId. A hash table would pause the generator whenever it grew.
  std::vector<uint64_t> clocks_;
};

}  // namespace tideline::bench
