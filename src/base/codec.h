// The binary encoding of log records and peer messages.
//
// Unsigned integers, enums and booleans are LEB128 varints, and signed integers are zigzag varints. A string
// or a sequence is a count followed by its elements. A struct is the fields that TIDELINE_FIELDS lists, in
// order; a struct with conditional fields defines visit_fields itself. Decoding into a std::string_view
// does not copy, and decoding never reads past its input.
//
// A field that a later cluster version adds is conditional: `if (visit.has_version(kVersion6)) visit(field)`.
// That condition holds unless an earlier value, such as an AtVersion, has set an older version.
#pragma once

#include <concepts>
#include <cstdint>
#include <cstring>
#include <limits>
#include <string>
#include <string_view>
#include <type_traits>

#include "base/byte_buffer.h"
#include "base/cluster_version.h"
#include "base/varint.h"

#define TIDELINE_FIELDS(...)                                                \
  [[maybe_unused]] static constexpr const char* kFieldNames = #__VA_ARGS__; \
  void visit_fields(auto& visit) { visit(__VA_ARGS__); }

namespace tideline {

// Takes no bytes, and makes the values after it use the encoding of `version`.
struct AtVersion {
  ClusterVersion version = 0;
  void visit_fields(auto& visit) const { visit.set_version(version); }
};

// The base of every visitor of fields.
class VersionedVisitor {
 public:
  void set_version(ClusterVersion version) { version_ = version; }
  ClusterVersion get_version() const { return version_; }
  bool has_version(ClusterVersion min_version) const { return version_ >= min_version; }

 private:
  ClusterVersion version_ = std::numeric_limits<ClusterVersion>::max();
};

namespace codec_internal {

template <typename T>
concept Text = std::same_as<T, std::string> || std::same_as<T, std::string_view>;

template <typename T>
concept Sequence = !Text<T> && requires(T sequence) {
  sequence.emplace_back();
};

// A type whose varints all take one byte. An encoded enum names its largest value kLast.
template <typename T>
concept SingleByte = std::same_as<T, bool> ||(std::is_enum_v<T>&& static_cast<uint64_t>(T::kLast) < 0x80);

// Traverses values and passes their varints and bytes to `Sink`.
template <typename Sink>
struct Encoder : Sink, VersionedVisitor {
  void operator()(const auto&... values) { (encode_value(values), ...); }
  // For an optional field at the very end of an encoding, which a later format version has added.
  static bool has_trailing_field(bool is_set) { return is_set; }
  // For an optional field that takes no space if it is not set. `marker` precedes it, is below 0x80, and
  // differs from the first byte of whatever follows the field.
  bool has_marker(uint8_t marker, bool is_set) {
    if (is_set) this->put_varint(marker);
    return is_set;
  }

  template <typename T>
  void encode_value(const T& value) {
    if constexpr (SingleByte<T>) {
      // The mask lets the compiler omit the code for longer varints.
      this->put_varint(static_cast<uint64_t>(value) & 0x7F);
    } else if constexpr (std::is_enum_v<T> || std::unsigned_integral<T>) {
      this->put_varint(static_cast<uint64_t>(value));
    } else if constexpr (std::signed_integral<T>) {
      this->put_varint((static_cast<uint64_t>(value) << 1) ^ static_cast<uint64_t>(int64_t{value} >> 63));
    } else if constexpr (Text<T>) {
      this->put_varint(value.size());
      this->put_bytes(value);
    } else if constexpr (Sequence<T>) {
      this->put_varint(value.size());
      for (const auto& element : value) encode_value(element);
    } else {
      // One field list serves both directions, and an Encoder does not modify the fields.
      const_cast<T&>(value).visit_fields(*this);
    }
  }
};

struct SizeSink {
  size_t size = 0;
  void put_varint(uint64_t value) { size += get_varint_size(value); }
  void put_bytes(std::string_view bytes) { size += bytes.size(); }
};

// Bounds the size without looking at any integer.
struct BoundSink {
  size_t varint_count = 0;
  size_t byte_count = 0;
  void put_varint(uint64_t /*value*/) { ++varint_count; }
  void put_bytes(std::string_view bytes) { byte_count += bytes.size(); }
  size_t get_min_size() const { return byte_count + varint_count; }
  size_t get_max_size() const { return byte_count + varint_count * kMaxVarintBytes; }
};

// Writes to memory of the exact size or, faster, of BoundSink::get_max_size.
template <bool kHasExactSize>
struct BasicMemorySink {
  char* cursor = nullptr;
  void put_varint(uint64_t value) {
    cursor = kHasExactSize || value < 0x80 ? write_varint(cursor, value) : write_long_varint(cursor, value);
  }
  void put_bytes(std::string_view bytes) { cursor = copy_bytes(cursor, bytes); }
};

// Appends to `output`, but leaves out the string at the address of `omitted_bytes`.
struct OmittingSink {
  ByteBuffer* output = nullptr;
  std::string_view omitted_bytes;
  size_t omitted_offset = 0;
  void put_varint(uint64_t value) const {
    output->set_end(write_varint(output->reserve_tail(kMaxVarintBytes), value));
  }
  void put_bytes(std::string_view bytes) {
    if (bytes.data() != omitted_bytes.data()) return output->append_bytes(bytes);
    omitted_offset = output->get_size();
  }
};

using MemorySink = BasicMemorySink<true>;
using PaddedSink = BasicMemorySink<false>;

template <typename Sink>
Sink run_encoder(Sink sink, const auto&... values) {
  Encoder<Sink> encoder{sink, {}};
  encoder(values...);
  return encoder;
}

}  // namespace codec_internal

size_t get_encoded_size(const auto&... values) {
  return codec_internal::run_encoder(codec_internal::SizeSink(), values...).size;
}

// Writes get_encoded_size(values...) bytes at `output`, and returns their end.
char* write_encoded(char* output, const auto&... values) {
  return run_encoder(codec_internal::MemorySink{output}, values...).cursor;
}

// Appends the encoding of `values` to `output`, which they must not point into.
void append_encoded(std::string& output, const auto&... values) {
  const size_t offset = output.size();
  output.resize(offset + get_encoded_size(values...));
  write_encoded(output.data() + offset, values...);
}

[[gnu::flatten]] void append_encoded(ByteBuffer& output, const auto&... values) {
  char* start = output.reserve_tail(run_encoder(codec_internal::BoundSink(), values...).get_max_size());
  output.set_end(run_encoder(codec_internal::PaddedSink{start}, values...).cursor);
}

// Appends `values` as one length-prefixed string, which a reader can skip without decoding it.
void append_delimited(std::string& output, const auto&... values) {
  append_encoded(output, get_encoded_size(values...), values...);
}

[[gnu::flatten]] void append_delimited(ByteBuffer& output, const auto&... values) {
  const codec_internal::BoundSink bound = run_encoder(codec_internal::BoundSink(), values...);
  char* prefix = output.reserve_tail(kMaxVarintBytes + bound.get_max_size());
  char* start = prefix + get_varint_size(bound.get_min_size());
  const size_t size = run_encoder(codec_internal::PaddedSink{start}, values...).cursor - start;
  if (char* actual_start = prefix + get_varint_size(size); actual_start != start)
    std::memmove(actual_start, start, size);
  output.set_end(write_varint(prefix, size) + size);
}

// Like append_delimited, but without the bytes of `field`, which is one of the strings in `values` and not
// empty. Returns the offset in `output` at which they belong.
size_t append_delimited_without(ByteBuffer& output, std::string_view field, const auto&... values) {
  return run_encoder(codec_internal::OmittingSink{&output, field}, get_encoded_size(values...), values...)
      .omitted_offset;
}

std::string encode(const auto&... values) {
  std::string output;
  append_encoded(output, values...);
  return output;
}

// Reads values from bytes. After the first malformed value, the input is empty and every read fails.
class Decoder : public VersionedVisitor {
 public:
  explicit Decoder(std::string_view input) : cursor_(input.data()), end_(cursor_ + input.size()) {}

  [[nodiscard]] [[gnu::flatten]] bool read(auto&... values) {
    // The copy stays in registers, because no store to a value can alias it. Copying the object as a whole
    // would load its members in wide words, which wait until their narrow stores have retired.
    Decoder decoder(cursor_, end_, get_version(), is_valid_);
    decoder(values...);
    cursor_ = decoder.cursor_;
    set_version(decoder.get_version());
    return is_valid_ = decoder.is_valid_;
  }
  // Like read, but the values must be all that remains.
  [[nodiscard]] bool read_all(auto&... values) { return read(values...) && is_empty(); }
  // Passes `count` values of T, all of whose fields are unconditional integers, without testing their ranges.
  template <typename T>
  [[nodiscard]] bool skip_values(size_t count = 1) {
    cursor_ = skip_varints(cursor_, end_, count * run_encoder(codec_internal::BoundSink(), T()).varint_count);
    if (cursor_ == nullptr) mark_invalid();
    return is_valid_;
  }
  bool is_empty() const { return cursor_ == end_; }
  std::string_view get_remainder() const { return {cursor_, static_cast<size_t>(end_ - cursor_)}; }

  void operator()(auto&... values) { (decode_value(values), ...); }
  bool has_trailing_field(bool /*is_set*/) const { return !is_empty(); }
  bool has_marker(uint8_t marker, bool /*is_set*/) {
    if (is_empty() || static_cast<uint8_t>(*cursor_) != marker) return false;
    ++cursor_;
    return true;
  }

 private:
  Decoder(const char* cursor, const char* end, ClusterVersion version, bool is_valid)
      : cursor_(cursor), end_(end), is_valid_(is_valid) {
    set_version(version);
  }

  template <typename T>
  void decode_value(T& value) {
    if constexpr (std::same_as<T, bool>) {
      value = read_byte(1) != 0;
    } else if constexpr (codec_internal::SingleByte<T>) {
      value = static_cast<T>(read_byte(static_cast<uint8_t>(T::kLast)));
    } else if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(read_varint(static_cast<uint64_t>(T::kLast)));
    } else if constexpr (std::unsigned_integral<T>) {
      value = static_cast<T>(read_varint(std::numeric_limits<T>::max()));
    } else if constexpr (std::signed_integral<T>) {
      const uint64_t zigzag = read_varint(std::numeric_limits<std::make_unsigned_t<T>>::max());
      value = static_cast<T>((zigzag >> 1) ^ -(zigzag & 1));
    } else if constexpr (codec_internal::Text<T>) {
      const size_t size = read_count();
      value = std::string_view(cursor_, size);
      cursor_ += size;
    } else if constexpr (codec_internal::Sequence<T>) {
      value.clear();
      for (size_t count = read_count(); count > 0 && is_valid_; --count) decode_value(value.emplace_back());
    } else {
      value.visit_fields(*this);
    }
  }

  uint64_t read_byte(uint8_t max_value) {
    if (cursor_ == end_ || static_cast<uint8_t>(*cursor_) > max_value) [[unlikely]]
      return mark_invalid();
    return static_cast<uint8_t>(*cursor_++);
  }

  // `max_value` is at least 0x7F.
  uint64_t read_varint(uint64_t max_value) {
    if (cursor_ != end_ && static_cast<uint8_t>(*cursor_) < 0x80) [[likely]]
      return static_cast<uint8_t>(*cursor_++);
    const ParsedVarint varint = parse_varint(cursor_, end_);
    if (varint.end == nullptr || varint.value > max_value) [[unlikely]]
      return mark_invalid();
    cursor_ = varint.end;
    return varint.value;
  }

  // Every element takes at least one byte, so the remaining input bounds a count.
  size_t read_count() {
    const uint64_t count = read_varint(std::numeric_limits<uint64_t>::max());
    if (count > static_cast<size_t>(end_ - cursor_)) [[unlikely]]
      return mark_invalid();
    return count;
  }

  uint64_t mark_invalid() {
    is_valid_ = false;
    cursor_ = end_;
    return 0;
  }

  const char* cursor_;
  const char* end_;
  bool is_valid_ = true;
};

[[nodiscard]] bool decode(std::string_view input, auto&... values) {
  return Decoder(input).read_all(values...);
}

}  // namespace tideline
