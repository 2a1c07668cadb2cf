// Encodes the epochs of one leader. Every payload must reach the log, in order, because its templates and
// counters carry over to the next. The first depends on no earlier epoch.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "protocol/records/epoch_format.h"
#include "protocol/records/template_learner.h"
#include "protocol/records/unpacked_epoch.h"

namespace tideline {

class EpochEncoder {
 public:
  // Templates only widen, so they are learned anew after this many bytes of records.
  static constexpr size_t kRestartBytes = size_t{16} << 20;

  // `records` is length-prefixed records. Only its capacity may change. Unless `unpacked` is null, it is set
  // for an epoch that packs well and changes no template.
  std::string encode_epoch(EpochHeader header, ByteBuffer& records,
                           std::optional<UnpackedEpoch>* unpacked = nullptr);
  // Makes the next packed epoch replace the templates of all decoders.
  void discard_templates() { bytes_since_restart_ = kRestartBytes; }

 private:
  struct Shape {
    // None until the second example, and if the steps exceed a limit.
    std::optional<RecordTemplate> record_template;
    bool is_too_complex = false;
    TemplateLearner learner;
  };

  void restart_learning();
  // Appends the packed form of `records` to `body`. Returns false if they are not length-prefixed.
  bool pack_records(std::string_view records, PackingContext& context, ByteBuffer& body);
  // Returns false, and leaves no more than a definition in `body`, if `record` has to stay plain.
  bool pack_record(const char* records, std::string_view record, PackingContext& context, ByteBuffer& body);
  bool try_template(size_t index, const char* records, std::string_view record, PackingContext& context,
                    ByteBuffer& body);
  // Widens the template of `index` for the record that was split last, and appends its definition to `body`.
  bool redefine_template(size_t index, ByteBuffer& body);
  std::string make_payload(EpochHeader header, std::string_view body);

  std::vector<Shape> shapes_;
  absl::flat_hash_map<uint64_t, size_t> shape_indexes_;
  // Splitting a record costs more than packing it. So the templates of the last records of a similar size and
  // kind are tried first. Each entry holds their indexes.
  std::array<std::array<uint8_t, 4>, 256> candidates_{};
  std::vector<uint64_t> counters_;
  RecentUsage usage_;
  uint8_t packing_number_ = 0;
  // In the last epoch.
  bool has_changed_templates_ = false;
  size_t bytes_since_restart_ = kRestartBytes;
  // The bytes of bodies to pass before LZ4 is tried again.
  size_t compression_pause_bytes_ = 0;
};

}  // namespace tideline
