// The codec of epochs by itself: its decoder on arbitrary payloads, and both directions on arbitrary records.
#include "base/check.h"
#include "fuzz/targets/busy_cluster.h"
#include "fuzz/targets/fuzz_target.h"
#include "protocol/records/epoch_decoder.h"
#include "protocol/records/epoch_encoder.h"

namespace tideline::fuzz {
namespace {

// Epochs, each as its records without their size prefixes.
using RecordLists = std::vector<std::vector<std::string>>;

// Continues from a copy of `decoder` that has passed through a checkpoint.
void reload_state(EpochDecoder& decoder) { TIDELINE_CHECK(decoder.decode_state(decoder.encode_state())); }

std::vector<std::string> encode_and_verify(const RecordLists& epochs) {
  EpochEncoder encoder;
  EpochDecoder decoder;
  EpochDecoder leader_decoder;
  std::vector<std::string> payloads;
  for (const std::vector<std::string>& epoch : epochs) {
    ByteBuffer records;
    for (const std::string& record : epoch) append_encoded(records, record);
    std::optional<UnpackedEpoch> unpacked;
    payloads.push_back(encoder.encode_epoch({}, records, &unpacked));
    TIDELINE_CHECK((unpacked ? leader_decoder.adopt_epoch(*unpacked)
                             : leader_decoder.decode_epoch(payloads.back())) == records.get_view());
    TIDELINE_CHECK(decoder.decode_epoch(payloads.back()) == records.get_view());
    if (payloads.size() == epochs.size() / 2) reload_state(decoder);
  }
  TIDELINE_CHECK(leader_decoder.encode_state() == decoder.encode_state());
  return payloads;
}

bool run_epoch_records(std::string_view input) {
  RecordLists epochs;
  return decode(input, epochs) && !encode_and_verify(epochs).empty();
}

bool run_epoch_payloads(std::string_view input) {
  std::vector<std::string_view> payloads;
  if (!decode(input, payloads)) return false;
  EpochDecoder decoder;
  for (const std::string_view payload : payloads) {
    if (!decoder.decode_epoch(payload).has_value()) return false;
  }
  reload_state(decoder);
  return true;
}

// Returns the records that a cluster under load has logged, in groups of consecutive epochs.
std::vector<RecordLists> record_epochs() {
  constexpr size_t kGroupSize = 16;
  std::vector<RecordLists> groups(1);
  BusyCluster busy;
  busy.cluster.run_for(std::chrono::seconds(1));
  busy.cluster.get_monitor().visit_synced_records([&](std::string_view bytes) {
    if (groups.back().size() == kGroupSize) groups.emplace_back();
    std::vector<std::string>& records = groups.back().emplace_back();
    for (Decoder decoder(bytes); !decoder.is_empty();) TIDELINE_CHECK(decoder.read(records.emplace_back()));
  });
  return groups;
}

Corpus make_record_corpus() {
  Corpus corpus;
  for (const RecordLists& epochs : record_epochs()) corpus.push_back(encode(epochs));
  return corpus;
}

Corpus make_payload_corpus() {
  Corpus corpus;
  for (const RecordLists& epochs : record_epochs()) corpus.push_back(encode(encode_and_verify(epochs)));
  return corpus;
}

}  // namespace

const FuzzTarget kEpochRecordsTarget = {"epoch_records", run_epoch_records, make_record_corpus};
const FuzzTarget kEpochPayloadsTarget = {"epoch_payloads", run_epoch_payloads, make_payload_corpus};

}  // namespace tideline::fuzz
