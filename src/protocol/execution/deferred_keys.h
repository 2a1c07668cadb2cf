// Locks and writes that stay in their transaction's encoded effects, and have no keys in the overlay.
//
// A partition with deferred keys has no other keys. It has one such user, or a few peers whose effects
// commute. Any other use of the partition creates the keys of them all.
#pragma once

#include <absl/container/inlined_vector.h>

#include "base/pointer_table.h"
#include "protocol/records/records.h"

namespace tideline {

class DeferredKeyTable;

// A piece writes only one partition, which has no keys, so its locks and writes can be deferred.
struct KeyDeferral {
  // PartitionName::table_hash.
  uint64_t table_hash = 0;
  // For each add, the value that all resolved writes of its item and this add give together.
  DeltaResults delta_results;
  // The piece has only stamped puts, a request row, and adds to existing items that no stamped put could
  // create.
  bool allows_peers = false;
  // It has or had a peer.
  bool has_peers = false;
};

class DeferredKeys {
 public:
  enum class State : uint8_t { kLocked, kUnresolved, kResolved };
  struct Contents {
    State state = State::kLocked;
    EffectList effects;
  };

  DeferredKeys() = default;
  DeferredKeys(const DeferredKeys&) = delete;
  DeferredKeys& operator=(const DeferredKeys&) = delete;
  virtual ~DeferredKeys();

  bool is_deferred() const { return table_ != nullptr; }
  // Requires is_deferred().
  virtual Contents get_contents() const = 0;
  // Starts to fetch what the destructor will touch.
  void prefetch_entry() const;

  // It is current while the keys are deferred.
  KeyDeferral deferral;

 private:
  friend class DeferredKeyTable;

  // Called at most once.
  virtual void create_keys() = 0;

  DeferredKeyTable* table_ = nullptr;
  uint64_t sequence_ = 0;
};

// Partitions are identified by their table hashes, so the users of several may be listed together.
class DeferredKeyTable {
 public:
  using UserList = absl::InlinedVector<DeferredKeys*, 8>;

  void prefetch_entry(uint64_t table_hash) const { users_.prefetch_entry(table_hash); }
  // Starts to fetch the users themselves, after prefetch_entry.
  void prefetch_users(uint64_t table_hash) const;
  UserList find_users(uint64_t table_hash) const {
    UserList users;
    users_.find_object(table_hash, [&](DeferredKeys& user) {
      users.push_back(&user);
      return false;
    });
    return users;
  }

  // Any keys of the partition must be released before it is used again. So must a LockSet that `user`
  // succeeds.
  void add_user(DeferredKeys& user, const KeyDeferral& deferral);
  // Updates the delta results of the peers of `user`, whose writes have just been resolved.
  void record_resolution(const DeferredKeys& user) const {
    if (user.deferral.has_peers) update_peers(user);
  }
  // Removes the users, and creates their keys in the order of add_user.
  void create_keys(uint64_t table_hash);

 private:
  friend class DeferredKeys;

  void update_peers(const DeferredKeys& user) const;

  PointerTable<DeferredKeys*> users_;
  uint64_t last_sequence_ = 0;
};

inline DeferredKeys::~DeferredKeys() {
  if (is_deferred()) table_->users_.extract_object(deferral.table_hash, *this);
}

inline void DeferredKeys::prefetch_entry() const {
  if (is_deferred()) table_->prefetch_entry(deferral.table_hash);
}

}  // namespace tideline
