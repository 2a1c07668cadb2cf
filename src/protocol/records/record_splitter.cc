#include "protocol/records/record_splitter.h"

#include "protocol/records/records.h"

namespace tideline {
namespace {

constexpr size_t kMaxFieldCount = 160;
// A shorter request id may occur in a value by chance, which would only multiply the shapes.
constexpr size_t kMinCopiedIdBytes = 8;
constexpr uint16_t kDecisionMark = 0;
constexpr uint16_t kRequestIdMark = 1;
// The weight of a structure's second selector, such as the worker after a node.
constexpr uint16_t kSecondSelectorWeight = 16;

// A participant's stamps come from other shards, and would disturb the counter of its own.
constexpr uint16_t kRemoteStampCounter = 1;

template <typename Owner>
constexpr uint16_t get_first_counter() {
  if constexpr (requires { Owner::kKind; }) return 2 + static_cast<uint16_t>(Owner::kKind);
  if (std::same_as<Owner, Position>) return 1 * kCountersPerField;
  if (std::same_as<Owner, AttemptId>) return 2 * kCountersPerField;
  if (std::same_as<Owner, SendAddress>) return 3 * kCountersPerField;
  if (std::same_as<Owner, Attempt>) return 4 * kCountersPerField;
  return 0;
}

constexpr RecordField make_copy_field(uint16_t mark, std::string_view bytes) {
  return {StepKind::kCopy, static_cast<uint16_t>(bytes.size() * kMarkCount + mark), bytes};
}

}  // namespace

// Decodes like a Decoder, and notes the bytes and the role of each field.
class RecordSplitter::Visitor {
 public:
  // `marked_bytes` are those from kDecisionMark up to `record`.
  Visitor(RecordSplitter& splitter, std::string_view record, std::string_view marked_bytes)
      : splitter_(splitter), decoder_(record), marked_bytes_(marked_bytes) {}

  bool split_record() {
    uint64_t size = 0;
    RecordKind kind{};
    read_value(size);
    visit_value(kind);
    switch (kind) {
      case RecordKind::kPrepare:
        return split_fields<PrepareRecord>();
      case RecordKind::kWrites:
        return split_fields<WritesRecord>();
      case RecordKind::kCommit:
        return split_fields<CommitRecord>();
      case RecordKind::kResolve:
        return split_fields<ResolveRecord>();
      case RecordKind::kClose:
        return split_fields<CloseRecord>();
      case RecordKind::kClock:
        return split_fields<ClockRecord>();
      case RecordKind::kResolvedWrites:
        return split_fields<ResolvedWritesRecord>();
      default:
        return false;
    }
  }

 private:
  // Receives the fields of one structure.
  template <typename Owner>
  struct FieldVisitor {
    void operator()(auto&... values) { (visit_field(values), ...); }
    ClusterVersion get_version() const { return parent.decoder_.get_version(); }
    bool has_trailing_field(bool /*is_set*/) const { return !parent.decoder_.is_empty(); }
    bool has_marker(uint8_t marker, bool /*is_set*/) {
      if (!parent.decoder_.get_remainder().starts_with(static_cast<char>(marker))) return false;
      parent.append_field(StepKind::kConstant, marker, parent.read_value(marker));
      return true;
    }

    template <typename T>
    void visit_field(T& value) {
      if constexpr (std::same_as<T, uint16_t>) {
        parent.append_field(StepKind::kSelector, std::exchange(selector_weight, kSecondSelectorWeight),
                            parent.read_value(value));
      } else if constexpr (std::same_as<T, uint64_t> && std::same_as<Owner, RequestDigest>) {
        parent.append_field(StepKind::kWord, 0, parent.read_value(value));
      } else if constexpr (std::same_as<T, uint64_t>) {
        const std::string_view bytes = parent.read_value(value);
        if (value == 0) {
          // An id or a clock of 0 means none.
          parent.append_field(StepKind::kConstant, 0, bytes);
        } else {
          parent.append_field(bytes.size() > sizeof value ? StepKind::kWord : StepKind::kCounter, counter,
                              bytes);
        }
        counter += kCountersPerField;
        selector_weight = 1;
      } else if constexpr (std::same_as<T, DependencyVector> && std::same_as<Owner, WritesRecord>) {
        if (owner.prepare != 0) parent.stamp_counter_ = kRemoteStampCounter;
        parent.append_field(StepKind::kMark, kDecisionMark, {});
        parent.visit_value(value);
      } else if constexpr (std::same_as<T, DependencyVector> && std::same_as<Owner, CommitRecord>) {
        parent.copy_decision();
        parent.visit_value(value);
      } else {
        parent.visit_value(value);
      }
    }

    Visitor& parent;
    const Owner& owner;
    uint16_t counter = std::same_as<Owner, Stamp> ? parent.stamp_counter_ : get_first_counter<Owner>();
    uint16_t selector_weight = 1;
  };

  template <typename Record>
  bool split_fields() {
    Record record;
    visit_value(record);
    append_field(StepKind::kRecordEnd, 0, {});
    splitter_.shape_hash_ = shape_hash_;
    return can_continue() && decoder_.is_empty();
  }

  template <typename T>
  void visit_value(T& value) {
    if constexpr (std::is_enum_v<T> || std::same_as<T, bool>) {
      const std::string_view bytes = read_value(value);
      append_field(StepKind::kConstant, static_cast<uint16_t>(value), bytes);
    } else if constexpr (std::signed_integral<T>) {
      // Debits and credits get separate templates, since they tend to differ in other fields too.
      const std::string_view bytes = read_value(value);
      append_field(StepKind::kVarint, value < 0 ? 1 : 0, bytes);
    } else if constexpr (std::integral<T>) {
      append_field(StepKind::kVarint, 0, read_value(value));
    } else if constexpr (codec_internal::Text<T>) {
      const std::string_view bytes = read_value(value);
      append_field(value.empty() ? StepKind::kConstant : StepKind::kString, 0, bytes);
    } else if constexpr (codec_internal::Sequence<T>) {
      for (uint16_t count = visit_count(); count > 0 && can_continue(); --count) {
        typename T::value_type element{};
        visit_value(element);
      }
    } else if constexpr (std::same_as<T, EffectList>) {
      visit_effects();
    } else {
      FieldVisitor<T> visitor{*this, value};
      value.visit_fields(visitor);
    }
  }

  uint16_t visit_count() {
    uint16_t count = 0;
    const std::string_view bytes = read_value(count);
    append_field(StepKind::kConstant, count, bytes);
    return count;
  }

  void visit_effects() {
    uint16_t count = visit_count();
    if (count == 0) return static_cast<void>(visit_count());
    uint64_t size = 0;
    append_field(StepKind::kBegin, 0, read_value(size));
    for (; count > 0 && can_continue(); --count) {
      const size_t first_index = splitter_.fields_.size();
      Effect effect;
      visit_value(effect);
      if (effect.kind == EffectKind::kRequest && is_valid_) copy_request_id(effect.item, first_index);
    }
    append_field(StepKind::kEnd, 0, {});
  }

  // A decider's CommitRecord follows its WritesRecord, and has the same dependency vector and verdict.
  void copy_decision() {
    Decoder decoder = decoder_;
    DependencyVector dependencies;
    Verdict verdict;
    if (!decoder.read(dependencies, verdict)) return;
    const std::string_view decision(get_cursor(), decoder.get_remainder().data());
    splitter_.is_fallback_shape_ = decision.size() > kMaxRunBytes || !marked_bytes_.starts_with(decision);
    if (splitter_.is_fallback_shape_) return;
    const RecordField field = make_copy_field(kDecisionMark, decision);
    append_field(field.kind, field.argument, field.bytes);
    copied_end_ = field.bytes.end();
  }

  // Applications often put the request id into the rows that they write. Marks its first occurrence, and
  // copies the others. The request's own fields start at `request_index`.
  void copy_request_id(std::string_view id, size_t request_index) {
    if (id.size() < kMinCopiedIdBytes) return;
    std::vector<RecordField>& fields = splitter_.fields_;
    bool has_mark = false;
    for (size_t index = 0; index < (has_mark ? fields.size() : request_index); ++index) {
      const std::string_view bytes = fields[index].bytes;
      if (bytes.size() <= id.size() || bytes.size() > kMaxRunBytes || fields[index].kind != StepKind::kString)
        continue;
      const size_t offset = bytes.find(id);
      if (offset == std::string_view::npos) continue;
      const auto make_run = [](std::string_view run) {
        return RecordField{StepKind::kBytes, static_cast<uint16_t>(run.size()), run};
      };
      fields[index] = make_run(bytes.substr(0, offset));
      const auto next = fields.begin() + static_cast<ptrdiff_t>(index + 1);
      if (std::exchange(has_mark, true)) {
        fields.insert(next,
                      {make_copy_field(kRequestIdMark, id), make_run(bytes.substr(offset + id.size()))});
      } else {
        fields.insert(next, {{StepKind::kMark, kRequestIdMark}, make_run(bytes.substr(offset))});
      }
      for (const size_t value : {index, offset, id.size(), bytes.size()}) extend_hash(value);
    }
  }

  // Returns the bytes of `value`.
  std::string_view read_value(auto& value) {
    const char* start = get_cursor();
    is_valid_ = decoder_.read(value);
    return {start, get_cursor()};
  }

  void append_field(StepKind kind, uint16_t argument, std::string_view bytes) {
    if (!bytes.empty() && bytes.data() < copied_end_) return;
    splitter_.fields_.push_back({kind, argument, bytes});
    extend_hash(uint64_t{argument} << 4 | static_cast<uint64_t>(kind));
  }

  // A collision only leaves the records of one shape unpacked.
  void extend_hash(uint64_t value) { shape_hash_ = (shape_hash_ + value) * 0x9E37'79B9'7F4A'7C15 + 1; }
  bool can_continue() const { return is_valid_ && splitter_.fields_.size() <= kMaxFieldCount; }
  const char* get_cursor() const { return decoder_.get_remainder().data(); }

  RecordSplitter& splitter_;
  Decoder decoder_;
  const std::string_view marked_bytes_;
  bool is_valid_ = true;
  uint64_t shape_hash_ = 0;
  uint16_t stamp_counter_ = 0;
  // The fields before this address are covered by a kCopy.
  const char* copied_end_ = get_cursor();
};

bool RecordSplitter::split_record(const char* records, std::string_view record,
                                  const PackingContext& context) {
  fields_.clear();
  is_fallback_shape_ = false;
  return Visitor(*this, record, {records + context.marks[kDecisionMark], record.data()}).split_record();
}

}  // namespace tideline
