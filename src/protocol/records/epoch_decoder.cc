#include "protocol/records/epoch_decoder.h"

#include "base/lz4_block.h"
#include "protocol/records/padded_reader.h"

namespace tideline {
namespace {

constexpr size_t kMaxRetainedBytes = size_t{1} << 20;
constexpr size_t kUnpackedRunBytes = size_t{32} << 10;

// All replicas of a worker share these, so they stay cached.
thread_local std::vector<char> expanded_body;
thread_local ByteBuffer unpacked_records;

// No result depends on the padding, but a truncated record branches on it before it fails. So each allocation
// is initialized once, instead of the padding of every epoch.
char* get_expansion_memory(size_t size) {
  if (expanded_body.size() < size + kInputPaddingBytes) expanded_body.assign(size + kInputPaddingBytes, '\0');
  return expanded_body.data();
}

}  // namespace

std::optional<std::string_view> EpochDecoder::decode_epoch(std::string_view payload) {
  Decoder decoder(payload);
  EpochHeader header;
  if (!decoder.read(header) || header.format_version != kRecordFormatVersion) return std::nullopt;
  return decode_body(decoder.get_remainder(), header.expanded_size, header.packing_number);
}

std::optional<std::string_view> EpochDecoder::decode_body(std::string_view bytes, uint32_t expanded_size,
                                                          uint8_t packing_number) {
  if (expanded_body.size() > kMaxRetainedBytes) expanded_body = std::vector<char>();
  std::optional<std::string_view> body = bytes;
  if (expanded_size != 0) body = decompress_lz4_block(*body, expanded_size, get_expansion_memory);
  if (!body.has_value() || packing_number == 0) return body;

  if (packing_number == kFirstPackingNumber) {
    counters_.assign(kCounterCount, 0);
    templates_.assign(kMaxTemplateCount, std::nullopt);
  } else if (packing_number != get_next_packing_number(packing_number_)) {
    return std::nullopt;
  }
  packing_number_ = packing_number;
  if (expanded_size == 0) {
    char* padded_body = get_expansion_memory(body->size());
    body = {padded_body, copy_bytes(padded_body, *body)};
  }
  unpacked_records.clear();
  if (!unpack_records(*body, unpacked_records)) return std::nullopt;
  unpacked_records.reserve_tail(kRecordPaddingBytes);
  return unpacked_records.get_view();
}

std::optional<std::string_view> EpochDecoder::adopt_epoch(const UnpackedEpoch& epoch) {
  if (counters_.empty() || epoch.get_packing_number() != get_next_packing_number(packing_number_))
    return std::nullopt;
  packing_number_ = epoch.get_packing_number();
  epoch.update_counters(counters_.data());
  return epoch.get_records();
}

bool EpochDecoder::unpack_records(std::string_view body, ByteBuffer& records) {
  PackingContext context{counters_.data()};
  context.prefetch_counters();
  usage_.visit_and_advance([&](size_t index) {
    if (const auto& record_template = templates_[index]) record_template->prefetch_steps();
  });
  while (!body.empty()) {
    const bool is_valid =
        static_cast<uint8_t>(body.front()) < kMaxTemplateCount
            ? RecordTemplate::unpack_records(templates_, body, kUnpackedRunBytes, context, records)
            : read_unpacked_entry(body, records);
    if (!is_valid || records.get_size() > kMaxPackedEpochBytes) return false;
  }
  usage_.add_indexes(context.used_templates);
  return true;
}

bool EpochDecoder::read_unpacked_entry(std::string_view& body, ByteBuffer& records) {
  Decoder decoder(body);
  size_t code = 0;
  if (!decoder.read(code) || code < kMaxTemplateCount) return false;
  if (code < kFirstPlainCode) {
    const bool is_valid = read_template(decoder, code - kMaxTemplateCount);
    body = decoder.get_remainder();
    return is_valid;
  }
  body = decoder.get_remainder();
  const size_t size = code - kFirstPlainCode;
  if (size > std::min(body.size(), kMaxPackedEpochBytes)) return false;
  append_encoded(records, body.substr(0, size));
  body.remove_prefix(size);
  return true;
}

bool EpochDecoder::read_template(Decoder& decoder, size_t index) {
  // The count of steps is checked before they are allocated.
  size_t step_count = 0;
  std::vector<TemplateStep> steps;
  if (!Decoder(decoder).read(step_count) || step_count > kMaxTemplateSteps || !decoder.read(steps))
    return false;
  templates_[index] = RecordTemplate::compile_steps(steps);
  return templates_[index].has_value();
}

std::string EpochDecoder::encode_state() const {
  if (packing_number_ == 0) return {};
  std::string bytes = encode(packing_number_);
  for (const uint64_t counter : counters_) append_encoded(bytes, compact_varint_groups(counter));
  for (size_t index = 0; index < templates_.size(); ++index) {
    if (const auto& record_template = templates_[index])
      bytes += encode(index) + record_template->get_definition();
  }
  return bytes;
}

bool EpochDecoder::decode_state(std::string_view bytes) {
  *this = {};
  if (bytes.empty()) return true;
  Decoder decoder(bytes);
  if (!decoder.read(packing_number_) || packing_number_ == 0) return false;
  counters_.resize(kCounterCount);
  templates_.resize(kMaxTemplateCount);
  for (uint64_t& counter : counters_) {
    if (!decoder.read(counter)) return false;
    counter = spread_varint_groups(counter);
  }
  while (!decoder.is_empty()) {
    size_t index = 0;
    if (!decoder.read(index) || index >= kMaxTemplateCount || !read_template(decoder, index)) return false;
  }
  return true;
}

}  // namespace tideline
