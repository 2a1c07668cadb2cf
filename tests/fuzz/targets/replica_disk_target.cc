// The parsers of checkpoint metadata and epoch payloads.
#include "fuzz/targets/busy_cluster.h"
#include "fuzz/targets/fuzz_target.h"
#include "protocol/records/epoch_format.h"
#include "protocol/records/row_encoder.h"
#include "protocol/replication/applier.h"

namespace tideline::fuzz {
namespace {

constexpr size_t kMaxEpochCount = 12;

// A checkpoint and the epochs that follow it.
struct ReplicaInput {
  Checkpoint checkpoint;
  std::vector<std::string> payloads;

  TIDELINE_FIELDS(checkpoint.index, checkpoint.metadata, payloads)
};

class EffectReader final : public OpenRecordVisitor {
 public:
  void visit_record(RecordId /*id*/, const PrepareRecord& record) override { read_effects(record.effects); }
  void visit_record(RecordId /*id*/, const WritesRecord& record) override { read_effects(record.effects); }
  void visit_record(RecordId /*id*/, const CommitRecord& /*record*/) override {}

  bool is_valid = true;

 private:
  void read_effects(const EffectList& effects) {
    is_valid &= visit_effects(effects, [](const Effect& /*effect*/, uint64_t /*partition_hash*/) {});
  }
};

bool run_replica_disk(std::string_view bytes) {
  ReplicaInput input;
  LogState state;
  if (!decode(bytes, input) || !decode_checkpoint(input.checkpoint, state)) return false;
  sim::Rows rows;
  const auto write_row = [&](const RowKey& key, const Value& value, const RowVersion& /*version*/) {
    rows.write_row(sim::Rows::encode_row_key(key), encode(value));
  };
  // A replica encodes the rows, and the other readers of the log expand them.
  LogState replica_state = state;
  const auto write_batch = [&](Tree tree, std::string_view batch) {
    decode_buffered_rows(tree, batch, write_row);
  };
  DominanceMeter dominance;
  RowEncoder encoder(write_batch, dominance);
  for (const std::string& payload : input.payloads) {
    const Epoch epoch{.payload = std::make_shared<const std::string>(payload)};
    const bool is_encoded = replica_state.apply_epoch(epoch, nullptr, encoder, [] {});
    encoder.flush_rows();
    if (!state.apply_epoch(epoch, write_row, [] {}) || !is_encoded) return false;
  }
  EffectReader reader;
  return state.visit_open_records(reader) && reader.is_valid;
}

Corpus record_replica_disks() {
  Corpus corpus;
  bool has_compressed_epoch = false;
  bool has_continued_packing = false;
  BusyCluster busy;
  for (int sample = 0; sample < 40; ++sample) {
    // Packing leaves nothing to compress in small rows.
    const std::string request_id = "compressible-" + std::to_string(sample);
    const std::string value(1000, 'x');
    const Operation put{.kind = OperationKind::kPut,
                        .partition = request_id,
                        .item = "item",
                        .value = Value::make_bytes(value)};
    busy.cluster.submit_transaction(0, {request_id, 0, {put}});
    busy.cluster.run_for(std::chrono::milliseconds(35));
    for (const auto& [shard, disk] : busy.cluster.get_node(0).get_disk().shards) {
      ReplicaInput input{disk.checkpoint};
      while (input.payloads.size() < kMaxEpochCount) {
        const Epoch* epoch = disk.epochs.find_epoch(disk.checkpoint.index + 1 + input.payloads.size());
        if (epoch == nullptr) break;
        input.payloads.push_back(*epoch->payload);
        EpochHeader header;
        sim::require_condition(Decoder(*epoch->payload).read(header), "an epoch has no header");
        has_compressed_epoch |= header.expanded_size > 0;
        has_continued_packing |= input.payloads.size() == 1 && header.packing_number > kFirstPackingNumber;
      }
      corpus.push_back(encode(input));
    }
  }
  sim::require_condition(has_compressed_epoch, "the corpus has no compressed epoch");
  sim::require_condition(has_continued_packing, "no epoch of the corpus needs its checkpoint's templates");
  return corpus;
}

}  // namespace

const FuzzTarget kReplicaDiskTarget = {"replica_disk", run_replica_disk, record_replica_disks};

}  // namespace tideline::fuzz
