#include "protocol/records/epoch_encoder.h"

#include "base/check.h"
#include "base/lz4_block.h"

namespace tideline {
namespace {

// Fewer bytes hardly repeat themselves.
constexpr size_t kMinCompressedBytes = 256;
// LZ4 rarely gains on packed records. After it has saved less than 1 / kMinGainDivisor of a body, it skips
// the following bodies, unless they have shrunk too little to be well packed.
constexpr size_t kMinGainDivisor = 8;
constexpr size_t kCompressionPauseBytes = size_t{256} << 10;
constexpr uint8_t kNoTemplate = UINT8_MAX;

// All replicas of a worker share these, so they stay cached.
thread_local RecordSplitter splitter;
thread_local ByteBuffer packed_body;
thread_local ByteBuffer compressed_body;

char* get_compression_memory(size_t size) { return compressed_body.reserve_tail(size); }

}  // namespace

std::string EpochEncoder::encode_epoch(EpochHeader header, ByteBuffer& records,
                                       std::optional<UnpackedEpoch>* unpacked) {
  if (records.is_empty() || records.get_size() > kMaxPackedEpochBytes) {
    if (!records.is_empty()) compression_pause_bytes_ = 0;
    return make_payload(header, records.get_view());
  }
  has_changed_templates_ = bytes_since_restart_ >= kRestartBytes;
  if (has_changed_templates_) restart_learning();
  bytes_since_restart_ += records.get_size();
  header.packing_number = packing_number_ = get_next_packing_number(packing_number_);
  records.reserve_tail(kInputPaddingBytes);
  packed_body.clear();
  PackingContext context{counters_.data()};
  TIDELINE_CHECK(pack_records(records.get_view(), context, packed_body));
  // Large values unpack as fast as they are copied, and admission does not count another copy of them.
  if (unpacked != nullptr && !has_changed_templates_ && packed_body.get_size() < records.get_size() / 3 * 2)
    unpacked->emplace(packing_number_, records.get_view(), context);
  if (packed_body.get_size() > records.get_size() / 2) compression_pause_bytes_ = 0;
  return make_payload(header, packed_body.get_view());
}

void EpochEncoder::restart_learning() {
  shapes_.clear();
  usage_ = {};
  shape_indexes_.clear();
  for (auto& candidates : candidates_) candidates.fill(kNoTemplate);
  counters_.assign(kCounterCount, 0);
  packing_number_ = 0;
  bytes_since_restart_ = 0;
}

bool EpochEncoder::pack_records(std::string_view records, PackingContext& context, ByteBuffer& body) {
  context.prefetch_counters();
  prefetch_bytes(candidates_.data(), sizeof candidates_);
  usage_.visit_and_advance([&](size_t index) {
    if (const auto& record_template = shapes_[index].record_template) record_template->prefetch_steps();
  });
  for (Decoder decoder(records); !decoder.is_empty();) {
    const char* start = decoder.get_remainder().data();
    std::string_view fields;
    if (!decoder.read(fields)) return false;
    if (pack_record(records.data(), {start, fields.end()}, context, body)) continue;
    append_encoded(body, kFirstPlainCode + fields.size());
    body.append_bytes(fields);
  }
  return true;
}

[[gnu::always_inline]] inline bool EpochEncoder::pack_record(const char* records, std::string_view record,
                                                             PackingContext& context, ByteBuffer& body) {
  if (record.size() > kMaxPackedRecordBytes) return false;
  const auto kind = static_cast<uint8_t>(record[get_varint_size(record.size() - 1)]);
  auto& candidates = candidates_[(record.size() + size_t{kind} * 37) % candidates_.size()];
  for (const uint8_t index : candidates) {
    if (index == kNoTemplate) break;
    if (try_template(index, records, record, context, body)) return true;
  }

  if (!splitter.split_record(records, record, context)) return false;
  const auto entry = shape_indexes_.find(splitter.get_shape_hash());
  if (entry == shape_indexes_.end()) {
    if (shapes_.size() == kMaxTemplateCount) return false;
    shape_indexes_.emplace(splitter.get_shape_hash(), shapes_.size());
    shapes_.push_back({.learner = TemplateLearner(splitter.get_fields())});
    return false;
  }
  const auto index = static_cast<uint8_t>(entry->second);
  if (!try_template(index, records, record, context, body) &&
      !(redefine_template(index, body) && try_template(index, records, record, context, body))) {
    return false;
  }
  if (!splitter.is_fallback_shape() && std::ranges::count(candidates, index) == 0) {
    std::shift_right(candidates.begin(), candidates.end(), 1);
    candidates[0] = index;
  }
  return true;
}

[[gnu::always_inline]] inline bool EpochEncoder::try_template(size_t index, const char* records,
                                                              std::string_view record,
                                                              PackingContext& context, ByteBuffer& body) {
  const std::optional<RecordTemplate>& record_template = shapes_[index].record_template;
  if (!record_template.has_value()) return false;
  usage_.add_index(index);
  char* output = body.reserve_tail(1 + kRecordBufferBytes);
  *output = static_cast<char>(index);
  output = record_template->pack_record(records, record, context, output + 1);
  if (output != nullptr) body.set_end(output);
  return output != nullptr;
}

bool EpochEncoder::redefine_template(size_t index, ByteBuffer& body) {
  Shape& shape = shapes_[index];
  if (shape.is_too_complex || !shape.learner.add_example(splitter.get_fields())) return false;
  const std::vector<TemplateStep> steps = shape.learner.make_steps();
  shape.record_template = RecordTemplate::compile_steps(steps);
  has_changed_templates_ = true;
  shape.is_too_complex = !shape.record_template.has_value();
  if (!shape.is_too_complex) append_encoded(body, kMaxTemplateCount + index, steps);
  return !shape.is_too_complex;
}

std::string EpochEncoder::make_payload(EpochHeader header, std::string_view body) {
  if (body.size() < compression_pause_bytes_) {
    compression_pause_bytes_ -= body.size();
  } else if (body.size() >= kMinCompressedBytes && body.size() <= kMaxLz4InputBytes) {
    const std::string_view block = compress_lz4_block(body, get_compression_memory);
    const bool has_gained = block.size() < body.size() - body.size() / kMinGainDivisor;
    compression_pause_bytes_ = has_gained ? 0 : kCompressionPauseBytes;
    if (block.size() < body.size()) {
      header.expanded_size = body.size();
      body = block;
    } else {
      // Frees a large buffer before the payload is allocated.
      compressed_body.clear();
    }
  }
  std::string payload;
  payload.reserve(get_encoded_size(header) + body.size());
  append_encoded(payload, header);
  payload += body;
  compressed_body.clear();
  return payload;
}

}  // namespace tideline
