// The keys of one shard that are in use at its leader, above the values in the store. A key exists while a
// KeyRef refers to it, and a partition while it has a key.
//
// Most partitions have few transactions in flight, and need no keys for them (deferred_keys.h).
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <utility>
#include <vector>

#include "base/byte_comparison.h"
#include "base/hash.h"
#include "base/pointer_table.h"
#include "base/small_bytes.h"
#include "protocol/execution/deferred_keys.h"
#include "protocol/execution/key_locks.h"
#include "protocol/execution/load_budget.h"
#include "protocol/execution/version_chain.h"
#include "protocol/store_reader.h"

namespace tideline {

struct Key;
struct Partition;
class Overlay;

enum class KeySpace : uint8_t {
  // Holds no value: it is what stamped puts with the prefix `item` lock, and it lists their unindexed rows.
  kPrefix,
  // Holds no value: a partition's one key for range locks.
  kRanges,
  kItem,
  kRequest,
  kShadowRequest,
  // Holds no value and is never locked: the key of checks that only test an expression.
  kConditions,
  // Holds no value and is never locked: it keeps the partition of unindexed request rows in the overlay.
  kUnindexedRequests,
};
constexpr size_t kKeySpaceCount = static_cast<size_t>(KeySpace::kUnindexedRequests) + 1;

// Returns the item of the stamped puts that could create `item`, which has at least kStampSuffixBytes.
inline std::string_view get_stamp_prefix(std::string_view item) {
  return item.substr(0, item.size() - kStampSuffixBytes);
}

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

// A version together with the key that lists it.
struct Write : KeyVersion {
  Write() {}  // NOLINT(modernize-use-equals-default): a member of the union has a constructor.

  KeyRef key;
  bool is_resolved = false;
  // Stamped rows and request rows are rarely read soon, so they get keys of their own only when those are
  // needed. Until then, `key` is in KeySpace::kPrefix or KeySpace::kUnindexedRequests.
  bool is_unindexed = false;
  bool is_unindexed_request = false;
  union {
    std::array<char, kStampSuffixBytes> stamp_suffix{};
    // If is_unindexed_request. The owner of the write keeps the bytes.
    std::string_view request_id;
  };
  // If is_unindexed_request: that of its entry in the overlay's table.
  uint64_t request_hash = 0;
};

struct Key final
    : Recycled<Key>,
      boost::intrusive::set_base_hook<boost::intrusive::optimize_size<true>,
                                      boost::intrusive::link_mode<boost::intrusive::normal_link>> {
  std::string_view get_item() const { return item.get_view(); }
  KeyLocks& find_or_create_locks();
  bool is_locked_against(LockMode mode) const { return locks != nullptr && locks->is_locked_against(mode); }

  // The overlay maintains these.
  Partition* partition = nullptr;
  KeySpace space = KeySpace::kItem;
  bool is_loading = false;
  // The piece with the overdraft permit has loaded the key, or is loading it.
  bool is_overdraft = false;
  // stored_byte_count counts in the LoadBudget.
  bool is_charged = false;
  uint32_t reference_count = 0;
  SmallBytes<28> item;
  VersionChain::VersionList unindexed_rows;

  // Where AccessTable last put this key.
  uint32_t access_index = 0;
  // The size of the value that was last read from the store.
  uint32_t stored_byte_count = 0;
  VersionChain versions;
  // Null until a cross-shard or a blocked piece needs it.
  std::unique_ptr<KeyLocks> locks;
};

// A partition's name with its hashes. It does not own the name.
struct PartitionName {
  PartitionName() = default;
  explicit PartitionName(std::string_view name) : PartitionName(name, hash_bytes(name)) {}
  PartitionName(std::string_view name, uint64_t stored_hash)
      : name(name), stored_hash(stored_hash), table_hash(hash_keyed(name)) {}

  bool operator==(const PartitionName& other) const {
    return table_hash == other.table_hash && are_equal_bytes(name, other.name);
  }

  std::string_view name;
  // For placement and the store.
  uint64_t stored_hash = 0;
  // For the overlay's tables, which chosen names must not be able to degrade.
  uint64_t table_hash = 0;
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
  bool has_keys() const { return !keys.empty() || request_key_count > 0; }
  Key*& get_recent_key(KeySpace space) { return recent_keys[static_cast<size_t>(space)]; }

  Overlay* overlay = nullptr;
  uint64_t stored_hash = 0;
  uint64_t table_hash = 0;
  SmallBytes<28> name;
  // Without those in KeySpace::kRequest, which need no order.
  KeySet keys;
  // The key in KeySpace::kRanges, if it exists.
  Key* range_key = nullptr;
  // For each KeySpace, the key that was used last, or null. The transactions of a hot partition repeat their
  // keys.
  std::array<Key*, kKeySpaceCount> recent_keys{};
  // The number of keys in KeySpace::kRequest.
  uint32_t request_key_count = 0;
  // The number of keys in KeySpace::kItem that a stamped put could create.
  uint32_t long_item_count = 0;
};

class Overlay {
 public:
  Overlay(StoreReader& reader, LoadBudget& budget) : reader_(reader), budget_(budget) {}
  Overlay(const Overlay&) = delete;
  Overlay& operator=(const Overlay&) = delete;

  // Starts to fetch what find_or_create_partition will read.
  void prefetch_partition(const PartitionName& name) const {
    partitions_.prefetch_entry(name.table_hash);
    deferred_keys_.prefetch_entry(name.table_hash);
  }
  // Starts to fetch what is_request_absent will read.
  void prefetch_request(const PartitionName& name, std::string_view request_id) const;
  // Starts to fetch the partition or its deferred keys, after prefetch_partition.
  void prefetch_users(const PartitionName& name) const {
    prefetch_object(find_partition_candidate(name));
    deferred_keys_.prefetch_users(name.table_hash);
  }
  // False only if the partition has no keys, apart from deferred ones.
  bool may_have_keys(const PartitionName& name) const { return find_partition_candidate(name) != nullptr; }
  DeferredKeyTable& get_deferred_keys() { return deferred_keys_; }
  // True only if the store has no row of `request_id`, not even a shadow row. It creates no key.
  bool is_request_absent_in_store(std::string_view partition, uint64_t stored_hash,
                                  std::string_view request_id) const;
  // The same, but the row has no key and no write in `partition` either.
  bool is_request_absent(const Partition& partition, std::string_view request_id) const;
  // The caller must create a key of the partition before it calls anything else.
  Partition& find_or_create_partition(const PartitionName& name);
  Partition& find_or_create_partition(std::string_view name, uint64_t stored_hash);
  static KeyRef find_or_create_key(Partition& partition, KeySpace space, std::string_view item);
  // Makes `write` the last write of the row `key`, or its base if write.is_resolved.
  void add_write(const RowKey& key, Write& write);
  // Like add_write, but a request row may become unindexed. The caller must then keep write.request_id valid.
  void add_write_lazily(const RowKey& key, Write& write);
  // Starts to fetch what remove_write will touch.
  void prefetch_write(const Write& write) const {
    if (write.is_unindexed_request) {
      unindexed_requests_.prefetch_entry(write.request_hash);
    } else {
      prefetch_object(write.key.get());
    }
  }
  // Must precede the destruction of `write`.
  void remove_write(Write& write);
  // Moves the stamped rows of a key in KeySpace::kPrefix to the keys of their items.
  static void index_stamped_rows(Key& prefix_key);

  // False unless the store, or a record of an earlier term, has a row of RowKind::kShadowRequest.
  bool may_have_shadow_rows() const { return has_created_shadow_key_ || reader_.has_shadow_rows(); }
  // Returns true if the key has its base. Otherwise a read is in progress, or the LoadBudget has refused it.
  bool load_key(Key& key);
  // Returns the key that `read` has loaded, or an empty reference if the read is not one of these.
  KeyRef finish_load(const ReadCompleted& read);
  // Frees the base of `key` if it is a bytes value from the store. A piece that needs it loads it again.
  static void unload_key(Key& key);
  // Frees the bytes values that were loaded with the overdraft permit.
  void release_overdraft();

  // Records that the locks or the value of `key` have changed.
  void notify_waiters(Key& key);
  bool has_notified_keys() const { return !notified_keys_.empty(); }
  // Moves the waiters of the changed keys to `ready`, if their condition holds.
  void take_waiters(WaiterList& ready);

  static void create_locks(Key& key);
  static void erase_key(Key& key);
  // Estimates the memory of the partitions and keys, with one write and one lock for each key that can have
  // them.
  size_t get_object_bytes() const { return object_bytes_; }

 private:
  struct Load {
    KeyRef key;
    size_t guaranteed_bytes = 0;
  };

  const Partition* find_partition_candidate(const PartitionName& name) const {
    return partitions_.find_object(name.table_hash, [](const Partition& /*partition*/) { return true; });
  }
  // The key's references own it.
  Key& create_key(Partition& partition, KeySpace space, std::string_view item);
  KeyRef find_or_create_request_key(Partition& partition, std::string_view request_id);
  // These return null if the row has no key, or no unindexed write.
  Key* find_request_key(const Partition& partition, std::string_view request_id, uint64_t request_hash) const;
  Write* find_unindexed_request(const Partition& partition, std::string_view request_id,
                                uint64_t request_hash) const;
  void remove_unindexed_request(Write& write);
  // Makes `value` the base of `key` if `is_admitted`, and records its size in any case.
  void store_loaded_value(Key& key, const Value& value, bool is_admitted);

  StoreReader& reader_;
  LoadBudget& budget_;
  size_t object_bytes_ = 0;
  bool has_created_shadow_key_ = false;
  PointerTable<std::unique_ptr<Partition>> partitions_;
  DeferredKeyTable deferred_keys_;
  // A hot partition has thousands of request ids in flight. Each is in at most one of these tables.
  PointerTable<Key*> request_keys_;
  PointerTable<Write*> unindexed_requests_;
  // Consecutive look-ups mostly name one partition.
  Partition* last_partition_ = nullptr;
  absl::flat_hash_map<ReadId, Load> loads_;
  std::vector<KeyRef> overdraft_keys_;
  std::vector<KeyRef> notified_keys_;
};

inline KeyLocks& Key::find_or_create_locks() {
  if (locks == nullptr) Overlay::create_locks(*this);
  return *locks;
}

inline KeyRef::KeyRef(Key& key) : key_(&key) { ++key.reference_count; }

inline KeyRef::~KeyRef() {
  if (key_ != nullptr && --key_->reference_count == 0) Overlay::erase_key(*key_);
}

}  // namespace tideline
