// Writes protobuf fields straight into memory, which costs a fraction of building generated messages.
// Field numbers come from the generated code.
#pragma once

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>

namespace tideline::rpc {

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

// The fields of a message are described once, by a function that takes either FieldSizer or FieldWriter.
template <typename Sink>
class FieldEncoder : public Sink {
 public:
  void put_unsigned(int field_number, uint64_t value) {
    put_key(field_number << 3 | Format::WIRETYPE_VARINT);
    this->put_varint(value);
  }
  // For a field without presence, whose default is 0.
  void put_nonzero(int field_number, uint64_t value) {
    if (value != 0) put_unsigned(field_number, value);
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
    put_key(field_number << 3 | Format::WIRETYPE_LENGTH_DELIMITED);
    this->put_varint(size);
  }
  void put_message(int field_number, const auto& put_fields) {
    FieldEncoder<SizeSink> sizer;
    put_fields(sizer);
    put_sized_message(field_number, sizer.size, put_fields);
  }
  // `message_size` is the number of bytes that `put_fields` puts.
  void put_sized_message(int field_number, size_t message_size, const auto& put_fields) {
    put_length(field_number, message_size);
    if constexpr (std::is_same_v<Sink, SizeSink>) {
      this->size += message_size;
    } else {
      put_fields(*this);
    }
  }

 private:
  using Format = google::protobuf::internal::WireFormatLite;

  // Keys are constants, so the test costs nothing.
  [[gnu::always_inline]] void put_key(int key) {
    if (key < 0x80) return this->put_byte(static_cast<uint8_t>(key));
    this->put_varint(key);
  }
};

using FieldSizer = FieldEncoder<SizeSink>;
using FieldWriter = FieldEncoder<MemorySink>;

size_t get_message_size(const auto& put_fields) {
  FieldSizer sizer;
  put_fields(sizer);
  return sizer.size;
}

inline uint8_t* append_bytes(std::string& output, size_t size) {
  output.append(size, '\0');
  return reinterpret_cast<uint8_t*>(output.data() + output.size() - size);
}
uint8_t* append_bytes(auto& output, size_t size) { return output.append_bytes(size); }

// Appends the fields that `put_fields` puts to a std::string or a MessageBuffer.
void append_fields(auto& output, const auto& put_fields) {
  FieldWriter writer{{append_bytes(output, get_message_size(put_fields))}};
  put_fields(writer);
}

// Appends field `field_number` to a std::string or a MessageBuffer, and returns where the caller must write
// its `size` bytes. The field also covers the next `tail_size` bytes that the caller appends.
uint8_t* append_field(auto& output, int field_number, size_t size, size_t tail_size = 0) {
  const size_t prefix_size =
      get_message_size([&](auto& sizer) { sizer.put_length(field_number, size + tail_size); });
  FieldWriter writer{{append_bytes(output, prefix_size + size)}};
  writer.put_length(field_number, size + tail_size);
  return writer.cursor;
}

// Appends a nested message as field `field_number`, and returns the size of the fields that it wrote.
size_t append_message(auto& output, int field_number, const auto& put_fields, size_t tail_size = 0) {
  const size_t size = get_message_size(put_fields);
  FieldWriter writer{{append_field(output, field_number, size, tail_size)}};
  put_fields(writer);
  return size;
}

}  // namespace tideline::rpc
