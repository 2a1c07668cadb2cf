#include "client/shard_pages.h"

#include "rpc/field_reader.h"
#include "tideline/snapshot.h"

namespace tideline::client {
namespace {

// Each request needs the previous page's cursor, so a distant shard must run ahead while others are consumed.
constexpr size_t kMaxBufferedBytes = size_t{1} << 20;

// A malformed page is reported when its contents are read.
std::string_view find_next_cursor(std::string_view page) {
  for (rpc::FieldReader fields(page); fields.read_field();) {
    if (fields.get_key() == rpc::make_bytes_key(v1::Page::kNextCursorFieldNumber)) return fields.get_bytes();
  }
  return {};
}

}  // namespace

ShardPages::ShardPages(std::shared_ptr<const SnapshotPin> pin, v1::PageQuery query) {
  state_->pin = std::move(pin);
  state_->query = std::move(query);
  continue_fetching(state_, std::unique_lock(state_->mutex));
}

bool ShardPages::take_page(std::string& page) {
  State& state = *state_;
  std::unique_lock lock(state.mutex);
  state.has_changed.wait(lock, [&] { return !state.pages.empty() || state.is_complete || state.failure; });
  if (state.failure) throw SnapshotError(*state.failure);
  if (state.pages.empty()) return false;
  page = std::move(state.pages.front());
  state.pages.pop_front();
  state.page_bytes -= page.size();
  continue_fetching(state_, std::move(lock));
  return true;
}

void ShardPages::continue_fetching(const std::shared_ptr<State>& state, std::unique_lock<std::mutex> lock) {
  if (state->is_fetching || state->is_complete || state->failure || state->page_bytes >= kMaxBufferedBytes)
    return;
  state->is_fetching = true;
  const std::string query = state->query.SerializeAsString();
  lock.unlock();
  state->pin->submit_read(query, {.on_final = [weak_state = std::weak_ptr(state)](const Result& result) {
                            if (const std::shared_ptr<State> live_state = weak_state.lock())
                              store_result(live_state, result);
                          }});
}

void ShardPages::store_result(const std::shared_ptr<State>& state, const Result& result) {
  std::unique_lock lock(state->mutex);
  state->is_fetching = false;
  if (result.is_snapshot()) {
    state->query.set_cursor(std::string(find_next_cursor(result.encoded_page)));
    state->is_complete = state->query.cursor().empty();
    state->page_bytes += state->pages.emplace_back(result.encoded_page).size();
  } else {
    state->failure = result;
  }
  state->has_changed.notify_one();
  continue_fetching(state, std::move(lock));
}

}  // namespace tideline::client
