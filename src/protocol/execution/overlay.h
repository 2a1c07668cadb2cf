// The keys of one shard that are in use at its leader: their unresolved writes, locks and waiters, above the
// value in the store. A key exists while a KeyRef refers to it, and a partition while it has a key.
//
// Most partitions are used by one transaction at a time. That transaction's locks and writes stay in its own
// encoded effects, and get their keys only if another transaction arrives (DeferredKeys).
#pragma once

#include <absl/container/flat_hash_map.h>

#include <bit>
#include <boost/intrusive/set.hpp>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/object_memory.h"
#include "base/pointer_table.h"
#include "base/prefetch.h"
#include "base/small_bytes.h"
#include "protocol/context.h"
#include "protocol/intrusive_list.h"
#include "protocol/records/records.h"

namespace tideline {

__extension__ using Int128 = __int128;

struct Key;
struct Partition;
struct WriteSet;
class LockSet;
class Overlay;

enum class KeySpace : uint8_t {
  // Holds no value: it is what stamped puts with the prefix `item` lock, and it lists their unindexed rows.
  kPrefix,
  // Holds no value: a partition's one key for range locks.
  kRanges,
  kItem,
  kRequest,
};

// Keeps a key in the overlay.
class KeyRef {
 public:
  KeyRef() = default;
  explicit KeyRef(Key& key);
  KeyRef(KeyRef&& other) noexcept : key_(std::exchange(other.key_, nullptr)) {}
  KeyRef& operator=(KeyRef&& other) noexcept {
    std::swap(key_, other.key_);
    return *this;
  }
  ~KeyRef();

  Key* get() const { return key_; }
  Key& operator*() const { return *key_; }
  Key* operator->() const { return key_; }

 private:
  Key* key_ = nullptr;
};

struct Write : ListHook<Write> {
  KeyRef key;
  WriteSet* set = nullptr;
  Value value;
  bool is_delta = false;
  bool is_resolved = false;
  // A stamped row is rarely read soon, so it stays in the writes of its prefix until its item is needed.
  bool is_unindexed = false;
  std::array<char, kStampSuffixBytes> stamp_suffix{};
};

enum class LockMode : uint8_t { kRead, kWrite, kDelta };

struct Lock : ListHook<Lock> {
  KeyRef key;
  const LockSet* set = nullptr;
  LockMode mode = LockMode::kRead;
  // For a delta: its amount, and the limits that its bounds put on the interval of the key's values.
  int64_t amount = 0;
  Int128 floor = INT64_MIN;
  Int128 ceiling = INT64_MAX;
  // For a range lock.
  std::string_view begin_item;
  std::string_view end_item;
};

// The sums of the positive and of the negative amounts of some deltas.
struct DeltaSums {
  Int128 positive = 0;
  Int128 negative = 0;

  void add_amount(int64_t amount) { (amount > 0 ? positive : negative) += amount; }
  void remove_amount(int64_t amount) { (amount > 0 ? positive : negative) -= amount; }
};

struct Waiter : ListHook<Waiter> {};
using WaiterList = IntrusiveList<Waiter, Waiter>;

// The part of a key that only cross-shard and blocked pieces need.
struct LockState final : Recycled<LockState> {
  uint32_t get_count(LockMode mode) const { return counts[static_cast<size_t>(mode)]; }

  // In order of acquisition.
  IntrusiveList<Lock, Lock> holders;
  std::array<uint32_t, 3> counts{};
  DeltaSums undecided;
  // At least as strict as the floor and the ceiling of every holder.
  Int128 floor = INT64_MIN;
  Int128 ceiling = INT64_MAX;
  // Amounts that were answered provisionally before their pieces ran. They only delay provisional answers.
  DeltaSums reserved;
  // Pieces that cannot run before all delta and write locks are released, and all other blocked pieces.
  WaiterList exact_waiters;
  WaiterList waiters;
  bool is_notified = false;
};

// The merged dependencies of a key's deltas, up to the write set `last_record`.
struct DeltaSummary {
  DependencyVector dependencies;
  uint64_t last_record = 0;
};

struct Key final
    : Recycled<Key>,
      boost::intrusive::set_base_hook<boost::intrusive::optimize_size<true>,
                                      boost::intrusive::link_mode<boost::intrusive::normal_link>> {
  std::string_view get_item() const { return item.get_view(); }
  // True if get_value needs nothing from the store.
  bool has_value() const { return is_loaded || last_exact_write != nullptr; }
  // Returns the value before the trailing deltas, and after them.
  const Value& get_exact_value() const {
    return last_exact_write != nullptr ? last_exact_write->value : base;
  }
  Value get_value() const {
    if (delta_count == 0) return get_exact_value();
    // Deltas resolve in any order, so `base` may have wrapped around. The total has not.
    return Value::make_integer(
        static_cast<int64_t>(get_exact_value().integer + deltas.positive + deltas.negative));
  }
  LockState& get_lock_state() {
    if (lock_state == nullptr) lock_state = std::make_unique<LockState>();
    return *lock_state;
  }
  // True if a lock of `mode` conflicts with a holder.
  bool is_locked_against(LockMode mode) const {
    if (lock_state == nullptr) return false;
    return lock_state->get_count(LockMode::kWrite) > 0 ||
           (mode != LockMode::kRead && lock_state->get_count(LockMode::kRead) > 0) ||
           (mode != LockMode::kDelta && lock_state->get_count(LockMode::kDelta) > 0);
  }
  void set_owned_base(const Value& value);
  // Accounts for `write`, which is the last in `writes`.
  void count_write(const Write& write);

  Partition* partition = nullptr;
  KeySpace space = KeySpace::kItem;
  bool is_loaded = false;
  bool is_loading = false;
  uint32_t reference_count = 0;
  SmallBytes<28> item;

  // If is_loaded, the value after all resolved writes. Its bytes belong to base_write or to base_bytes.
  Value base;
  const Write* base_write = nullptr;
  // The unresolved writes in log order, and the deltas among them that follow the last other write.
  IntrusiveList<Write, Write> writes;
  const Write* last_exact_write = nullptr;
  uint32_t delta_count = 0;
  // Scratch space for the evaluation in progress.
  uint32_t access_index = 0;
  DeltaSums deltas;

  std::unique_ptr<LockState> lock_state;
  std::unique_ptr<DeltaSummary> delta_summary;
  std::unique_ptr<std::string> base_bytes;
};

// While a blocked piece drains a partition, new pieces that would hold locks there are postponed.
struct Drain {
  uint32_t waiter_count = 0;
  // When the holders that block the waiters should be decided.
  Time expected_end;
  WaiterList postponed;
};

struct Partition final : Recycled<Partition> {
  using KeyName = std::pair<KeySpace, std::string_view>;
  struct GetKeyName {
    using type = KeyName;  // NOLINT(readability-identifier-naming)
    KeyName operator()(const Key& key) const { return {key.space, key.get_item()}; }
  };
  using KeySet = boost::intrusive::set<Key, boost::intrusive::key_of_value<GetKeyName>,
                                       boost::intrusive::constant_time_size<false>>;

  std::string_view get_name() const { return name.get_view(); }

  Overlay* overlay = nullptr;
  uint64_t hash = 0;
  SmallBytes<28> name;
  KeySet keys;
  // The key in KeySpace::kRanges, if it exists.
  Key* range_key = nullptr;
  Drain drain;
};

// Locks or writes in a partition that nothing else uses. They have no keys until something does.
class DeferredKeys {
 public:
  DeferredKeys() = default;
  DeferredKeys(const DeferredKeys&) = delete;
  DeferredKeys& operator=(const DeferredKeys&) = delete;
  virtual ~DeferredKeys();

  bool is_deferred() const { return overlay_ != nullptr; }
  // Starts to fetch what the destructor will touch.
  void prefetch_entry() const;

 private:
  friend class Overlay;

  // Called at most once, when the partition is used again.
  virtual void create_keys() = 0;

  Overlay* overlay_ = nullptr;
  uint64_t partition_hash_ = 0;
};

// A piece that writes is alone in its only partition, so its locks and writes can be deferred.
struct SoleUse {
  uint64_t partition_hash = 0;
  // They hold as long as the keys stay deferred.
  DeltaResults delta_results;
};

class Overlay {
 public:
  Overlay(Context& context, ShardStore& store) : context_(context), store_(store) {}
  Overlay(const Overlay&) = delete;
  Overlay& operator=(const Overlay&) = delete;

  // Starts to fetch what get_key and load will read for `key`.
  void prefetch_key(const RowKey& key, bool will_load);
  // The caller must get a key of the partition before anything else.
  Partition& get_partition(std::string_view name, uint64_t hash);
  static KeyRef get_key(Partition& partition, KeySpace space, std::string_view item);
  // Makes `write` the last write of the row `key`, or its base if write.is_resolved.
  void add_write(const RowKey& key, Write& write);
  // Moves the stamped rows of a key in KeySpace::kPrefix to the keys of their items.
  static void index_stamped_rows(Key& prefix_key);

  // Makes `keys` stand for the partition, in place of any other DeferredKeys. The partition's present keys,
  // if any, must be released before it is used again.
  void defer_keys(DeferredKeys& keys, uint64_t partition_hash);

  // Returns true if the key is loaded, and otherwise makes sure that a read is in progress.
  bool load_key(Key& key);
  // Returns the key that `read` has loaded, or an empty reference if the read is not one of these.
  KeyRef finish_load(const ReadCompleted& read);

  // Records that the waiters of `key` should look at it again.
  void notify_waiters(Key& key);
  std::vector<KeyRef> take_notified_keys();
  bool has_notified_keys() const { return !notified_keys_.empty(); }

  static void erase_key(Key& key);

 private:
  friend class DeferredKeys;

  // Returns the entry of deferred_keys_ with `partition_hash`, after removing it, or null.
  DeferredKeys* take_deferred_keys(uint64_t partition_hash);

  Context& context_;
  ShardStore& store_;
  PointerTable<std::unique_ptr<Partition>> partitions_;
  // By the hash of a partition that is not in partitions_.
  PointerTable<DeferredKeys*> deferred_keys_;
  // Consecutive look-ups mostly name one partition.
  Partition* last_partition_ = nullptr;
  absl::flat_hash_map<ReadId, KeyRef> loads_;
  std::vector<KeyRef> notified_keys_;
};

inline DeferredKeys::~DeferredKeys() {
  if (is_deferred()) overlay_->deferred_keys_.extract_object(partition_hash_, *this);
}

inline void DeferredKeys::prefetch_entry() const {
  if (is_deferred()) overlay_->deferred_keys_.prefetch_entry(partition_hash_);
}

inline KeyRef::KeyRef(Key& key) : key_(&key) { ++key.reference_count; }

inline KeyRef::~KeyRef() {
  if (key_ != nullptr && --key_->reference_count == 0) Overlay::erase_key(*key_);
}

}  // namespace tideline
