#include "client/probe.h"

#include "client/operation_encoder.h"

namespace tideline::client {
namespace {

constexpr int kLookUpsPerRound = 4;
// The low half of a probe's tag, which is the index of no Request. The high half is its time in milliseconds.
constexpr uint32_t kProbeIndex = UINT32_MAX;

uint32_t get_milliseconds(Clock::time_point time) {
  return static_cast<uint32_t>(time.time_since_epoch() / std::chrono::milliseconds(1));
}

}  // namespace

void append_probes(rpc::MessageBuffer& batch, uint64_t round_id, Clock::time_point now) {
  for (int index = 0; index < kLookUpsPerRound; ++index) {
    const Transaction look_up =
        make_look_up("probe-" + std::to_string(round_id * kLookUpsPerRound + index), "probe");
    rpc::append_message(batch, v1::ExecuteBatch::kTransactionsFieldNumber, [&](auto& fields) {
      fields.put_raw(look_up.get_encoded_operations());
      fields.put_unsigned(v1::Transaction::kTagFieldNumber,
                          uint64_t{get_milliseconds(now)} << 32 | kProbeIndex);
      fields.put_unsigned(v1::Transaction::kFinalOnlyFieldNumber, 1);
    });
  }
}

std::optional<Clock::time_point> find_probe_time(uint64_t tag, Clock::time_point now) {
  if (static_cast<uint32_t>(tag) != kProbeIndex) return std::nullopt;
  const std::chrono::milliseconds age(get_milliseconds(now) - static_cast<uint32_t>(tag >> 32));
  return std::chrono::floor<std::chrono::milliseconds>(now) - age;
}

}  // namespace tideline::client
