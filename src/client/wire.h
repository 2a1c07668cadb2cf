// Writes protobuf fields straight into a string, which costs a fraction of building generated messages.
// Field numbers come from the generated code, and must be less than 16.
#pragma once

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

namespace tideline::client {

// The fields of a message are described once, by a function that takes either FieldSizer or FieldWriter.
template <typename Sink>
class FieldEncoder : public Sink {
 public:
  void put_unsigned(int field_number, uint64_t value) {
    this->put_byte(static_cast<uint8_t>(field_number << 3 | Format::WIRETYPE_VARINT));
    this->put_varint(value);
  }
  void put_signed(int field_number, int64_t value) {
    put_unsigned(field_number, Format::ZigZagEncode64(value));
  }
  void put_bytes(int field_number, std::string_view bytes) {
    put_length(field_number, bytes.size());
    this->put_raw(bytes);
  }
  // Starts a nested message or a string of `size` bytes.
  void put_length(int field_number, size_t size) {
    this->put_byte(static_cast<uint8_t>(field_number << 3 | Format::WIRETYPE_LENGTH_DELIMITED));
    this->put_varint(size);
  }

 private:
  using Format = google::protobuf::internal::WireFormatLite;
};

struct SizeSink {
  size_t size = 0;
  void put_byte(uint8_t /*byte*/) { ++size; }
  void put_varint(uint64_t value) { size += google::protobuf::io::CodedOutputStream::VarintSize64(value); }
  void put_raw(std::string_view bytes) { size += bytes.size(); }
};

struct MemorySink {
  uint8_t* cursor = nullptr;
  void put_byte(uint8_t byte) { *cursor++ = byte; }
  void put_varint(uint64_t value) {
    cursor = google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(value, cursor);
  }
  void put_raw(std::string_view bytes) {
    if (!bytes.empty()) std::memcpy(cursor, bytes.data(), bytes.size());
    cursor += bytes.size();
  }
};

using FieldSizer = FieldEncoder<SizeSink>;
using FieldWriter = FieldEncoder<MemorySink>;

size_t get_message_size(const auto& put_fields) {
  FieldSizer sizer;
  put_fields(sizer);
  return sizer.size;
}

// Appends a nested message as field `field_number`, and returns the offset of its first field in `output`.
size_t append_message(std::string& output, int field_number, const auto& put_fields) {
  const size_t size = get_message_size(put_fields);
  const size_t offset = output.size();
  output.resize(offset + get_message_size([&](auto& sizer) { sizer.put_length(field_number, size); }) + size);
  FieldWriter writer{{reinterpret_cast<uint8_t*>(output.data() + offset)}};
  writer.put_length(field_number, size);
  put_fields(writer);
  return output.size() - size;
}

}  // namespace tideline::client
