// Compares a store with a std::map under random operations.
#include <gtest/gtest.h>
#include <rapidcheck.h>
#include <rapidcheck/gtest.h>

#include "storage/test_node.h"

namespace tideline {
namespace {

using namespace std::string_literals;

// Whether it is a request, the partition and the item. Values are encoded.
using Model = std::map<std::tuple<bool, std::string, std::string>, std::string>;

template <typename Integer>
Integer generate_below(Integer limit) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<Integer>(0, limit));
}

// Few names, so that they collide, with prefixes of each other, zero bytes and 0xFF bytes.
std::string generate_name() {
  static const std::vector<std::string> kParts = {"", "a", "\0"s, "\xFF", "0123456789"};
  return kParts[generate_below(kParts.size())] + kParts[generate_below(kParts.size())];
}

std::string generate_partition() { return *rc::gen::element(""s, "p"s, "p\xFF"s, std::string(200, '\xFF')); }

class ModelChecker {
 public:
  ModelChecker() { restart_node(); }

  void run_random_operation() {
    const int choice = generate_below(100);
    if (choice < 35) return write_row(generate_partition(), generate_name(), generate_kind());
    if (choice < 40) return write_many_rows();
    if (choice < 60) return check_read(generate_partition(), generate_name(), generate_kind());
    if (choice < 80) return check_scan();
    if (choice < 94) return start_checkpoint();
    if (choice < 98) return node_.get_store().set_serving(generate_below(3) > 0);
    restart_node();
  }

  // The digest must equal that of a store that received only the final rows.
  void check_digest() {
    TestNode reference;
    reference.reopen();
    for (const auto& [key, bytes] : model_) {
      const auto& [is_request, partition, item] = key;
      Value value;
      RC_ASSERT(decode(bytes, value));
      reference.get_store().write_row(
          make_key(partition, item, is_request ? RowKind::kRequest : RowKind::kItem), value);
    }
    RC_ASSERT(node_.compute_digest() == reference.compute_digest());
  }

 private:
  static RowKind generate_kind() { return static_cast<RowKind>(generate_below(3)); }

  void write_row(const std::string& partition, const std::string& item, RowKind kind) {
    const std::string bytes = make_random_bytes(*rc::gen::element(0, 5, 60, 700, 20'000), ++write_count_);
    const int choice = generate_below(4);
    const Value value = choice == 0   ? Value{}
                        : choice == 1 ? Value::make_integer(*rc::gen::arbitrary<int64_t>())
                                      : Value::make_bytes(bytes);
    node_.get_store().write_row(make_key(partition, item, kind), value);
    const Model::key_type key{kind == RowKind::kRequest, partition, item};
    value.is_present() ? void(model_[key] = encode(value)) : void(model_.erase(key));
  }

  void write_many_rows() {
    const std::string partition = generate_partition();
    const RowKind kind = generate_kind();
    for (int count = 0; count < 60; ++count) write_row(partition, generate_name() + generate_name(), kind);
  }

  void check_read(const std::string& partition, const std::string& item, RowKind kind) {
    const RowKey key = make_key(partition, item, kind);
    const auto row = model_.find({kind == RowKind::kRequest, partition, item});
    const std::string expected = row == model_.end() ? encode(Value{}) : row->second;
    node_.get_store().prefetch_row(key);
    if (const auto value = node_.get_store().read_cached(key)) RC_ASSERT(encode(*value) == expected);
    RC_ASSERT(node_.read_row(key) == expected);
  }

  void check_scan() {
    const std::string partition = generate_partition();
    const std::string begin_item = generate_below(2) == 0 ? "" : generate_name();
    const std::string end_item = generate_below(2) == 0 ? "" : generate_name();
    const ScanRequest request{partition,
                              begin_item,
                              end_item,
                              generate_below(2) == 0,
                              *rc::gen::element<size_t>(1, 3, 10'000),
                              *rc::gen::element<size_t>(100, SIZE_MAX, SIZE_MAX)};
    std::vector<std::string> entries;
    for (const auto& [key, bytes] : model_) {
      const auto& [is_request, row_partition, item] = key;
      if (!is_request && row_partition == partition && item >= begin_item &&
          (end_item.empty() || item < end_item)) {
        entries.push_back(encode(item) + bytes);
      }
    }
    if (request.is_reverse) std::reverse(entries.begin(), entries.end());
    entries.resize(std::min(entries.size(), request.max_entries));
    std::string expected;
    for (const std::string& entry : entries) {
      if (expected.size() <= request.max_bytes) expected += entry;
    }
    RC_ASSERT(node_.scan_rows(request) == expected);
  }

  // Later operations run during the flush.
  void start_checkpoint() {
    node_.get_store().start_checkpoint({history_.size(), std::to_string(history_.size())});
    history_.push_back(model_);
  }

  // The store must hold exactly the rows of whichever checkpoint it recovers.
  void restart_node() {
    node_.reopen();
    node_.get_store().set_serving(true);
    const Checkpoint& checkpoint = node_.replicas[0].checkpoint;
    RC_ASSERT(!node_.is_rebuilt());
    RC_ASSERT(checkpoint.index == 0U || checkpoint.metadata == std::to_string(checkpoint.index));
    model_ = history_.at(checkpoint.index);
    history_.resize(checkpoint.index + 1);
  }

  TestNode node_;
  Model model_;
  // The rows at each checkpoint index.
  std::vector<Model> history_{1};
  uint64_t write_count_ = 0;
};

RC_GTEST_PROP(StoreModelTest, BehavesLikeAnOrderedMap, ()) {
  ModelChecker checker;
  for (int count = generate_below(300); count > 0; --count) checker.run_random_operation();
  checker.check_digest();
}

}  // namespace
}  // namespace tideline
