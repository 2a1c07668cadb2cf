// Reads the fields of a serialized protobuf message in place. Unlike the generated parsers, it neither copies
// nor allocates. It never reads past its input.
#pragma once

#include <google/protobuf/wire_format_lite.h>

#include <cstdint>
#include <string_view>

namespace tideline::rpc {

using WireFormat = google::protobuf::internal::WireFormatLite;

// A key is a field number and a wire type.
constexpr uint32_t make_varint_key(int field_number) {
  return WireFormat::MakeTag(field_number, WireFormat::WIRETYPE_VARINT);
}
constexpr uint32_t make_bytes_key(int field_number) {
  return WireFormat::MakeTag(field_number, WireFormat::WIRETYPE_LENGTH_DELIMITED);
}

class FieldReader {
 public:
  explicit FieldReader(std::string_view message) : cursor_(message.data()), end_(cursor_ + message.size()) {}

  // Moves to the next field. Returns false at the end of the message, and at a malformed field or a group.
  [[gnu::always_inline]] bool read_field() {
    if (cursor_ == end_) return false;
    key_ = static_cast<uint32_t>(read_varint());
    const WireFormat::WireType type = WireFormat::GetTagWireType(key_);
    if (type == WireFormat::WIRETYPE_VARINT) {
      value_ = read_varint();
    } else if (type == WireFormat::WIRETYPE_LENGTH_DELIMITED) {
      skip_bytes(read_varint());
    } else if (type == WireFormat::WIRETYPE_FIXED64 || type == WireFormat::WIRETYPE_FIXED32) {
      skip_bytes(type == WireFormat::WIRETYPE_FIXED64 ? sizeof(uint64_t) : sizeof(uint32_t));
    } else {
      mark_malformed();
    }
    if (get_field_number() == 0) mark_malformed();
    return !is_malformed_;
  }
  bool is_malformed() const { return is_malformed_; }

  // These describe the current field. The key tells which of the last three applies.
  uint32_t get_key() const { return key_; }
  int get_field_number() const { return WireFormat::GetTagFieldNumber(key_); }
  uint64_t get_unsigned() const { return value_; }
  int64_t get_signed() const { return WireFormat::ZigZagDecode64(value_); }
  std::string_view get_bytes() const { return {cursor_ - value_, value_}; }

 private:
  [[gnu::always_inline]] uint64_t read_varint() {
    if (cursor_ != end_ && static_cast<uint8_t>(*cursor_) < 0x80) return static_cast<uint8_t>(*cursor_++);
    uint64_t value = 0;
    for (unsigned shift = 0; cursor_ != end_ && shift < 64; shift += 7) {
      const auto byte = static_cast<uint8_t>(*cursor_++);
      value |= uint64_t{byte & 0x7FU} << shift;
      if (byte < 0x80) return value;
    }
    mark_malformed();
    return 0;
  }
  void skip_bytes(uint64_t size) {
    if (size > static_cast<size_t>(end_ - cursor_)) return mark_malformed();
    cursor_ += size;
    value_ = size;
  }
  void mark_malformed() {
    is_malformed_ = true;
    cursor_ = end_;
  }

  const char* cursor_;
  const char* end_;
  uint32_t key_ = 0;
  // The value of a varint, or the size of another field.
  uint64_t value_ = 0;
  bool is_malformed_ = false;
};

}  // namespace tideline::rpc
