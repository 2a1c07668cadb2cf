// The pages of one shard of a pinned snapshot, in order.
#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>

#include "client/snapshot_pin.h"

namespace tideline::client {

// It fetches pages ahead of its one consumer, up to a bound on their bytes. Destroying it ends the fetching.
class ShardPages {
 public:
  // Requests the first page of `query`.
  ShardPages(std::shared_ptr<const SnapshotPin> pin, v1::PageQuery query);

  // Waits for the next serialized v1::Page. Returns false after the last, and throws SnapshotError on a
  // failure.
  bool take_page(std::string& page);

 private:
  // A callback may run after the ShardPages is destroyed.
  struct State {
    std::shared_ptr<const SnapshotPin> pin;
    std::mutex mutex;
    std::condition_variable has_changed;
    // Its cursor is that of the next request.
    v1::PageQuery query;
    std::deque<std::string> pages;
    size_t page_bytes = 0;
    bool is_fetching = false;
    bool is_complete = false;
    std::optional<Result> failure;
  };

  // Requests the next page if one is due. It releases `lock`, which holds State::mutex.
  static void continue_fetching(const std::shared_ptr<State>& state, std::unique_lock<std::mutex> lock);
  static void store_result(const std::shared_ptr<State>& state, const Result& result);

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace tideline::client
