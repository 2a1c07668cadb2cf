// Decodes the epochs of one shard, in the order of its log. It can start at a checkpoint that has its state,
// or at an epoch with kFirstPackingNumber, such as the first packed epoch of a term.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/records/epoch_format.h"
#include "protocol/records/record_template.h"
#include "protocol/records/unpacked_epoch.h"

namespace tideline {

class EpochDecoder {
 public:
  // Returns the length-prefixed records of `payload`, which are valid until the thread's next call. Returns
  // none if it is malformed or does not follow the previous one; the state is then unusable. Unless the
  // records are the end of `payload`, kRecordPaddingBytes of readable memory follow them.
  std::optional<std::string_view> decode_epoch(std::string_view payload);
  // Like decode_epoch, for the bytes after an EpochHeader with these fields.
  std::optional<std::string_view> decode_body(std::string_view bytes, uint32_t expanded_size,
                                              uint8_t packing_number);
  // Like decode_epoch for the payload that `epoch` was made with. The records are valid as long as `epoch`.
  std::optional<std::string_view> adopt_epoch(const UnpackedEpoch& epoch);

  // The initial state is the empty string.
  std::string encode_state() const;
  [[nodiscard]] bool decode_state(std::string_view bytes);

 private:
  bool unpack_records(std::string_view body, ByteBuffer& records);
  // Consumes a definition or a plain record.
  bool read_unpacked_entry(std::string_view& body, ByteBuffer& records);
  bool read_template(Decoder& decoder, size_t index);

  // That of the last packed epoch, or 0.
  uint8_t packing_number_ = 0;
  RecentUsage usage_;
  std::vector<uint64_t> counters_;
  std::vector<std::optional<RecordTemplate>> templates_;
};

}  // namespace tideline
