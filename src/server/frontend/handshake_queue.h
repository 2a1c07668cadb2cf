// Connections that wait for their handshake. Source addresses take turns, so one cannot lock out the others.
#pragma once

#include <boost/asio/ip/address.hpp>
#include <deque>
#include <map>

#include "base/time.h"

namespace tideline {

template <typename Connection>
class HandshakeQueue {
 public:
  using Source = boost::asio::ip::address;

  size_t get_size() const { return size_; }

  void push_connection(const Source& source, Connection connection, Time now) {
    queues_[source].push_back({now, std::move(connection)});
    ++size_;
  }

  // Returns the oldest connection of the next source. The queue must not be empty.
  Connection pop_connection() {
    auto entry = queues_.upper_bound(last_source_);
    if (entry == queues_.end()) entry = queues_.begin();
    last_source_ = entry->first;
    Connection connection = std::move(entry->second.front().connection);
    entry->second.pop_front();
    if (entry->second.empty()) queues_.erase(entry);
    --size_;
    return connection;
  }

  // Destroys the connections that were pushed before `time`, and returns their count.
  size_t erase_connections_before(Time time) {
    const size_t previous_size = size_;
    for (auto& [source, queue] : queues_) {
      for (; !queue.empty() && queue.front().push_time < time; --size_) queue.pop_front();
    }
    std::erase_if(queues_, [](const auto& entry) { return entry.second.empty(); });
    return previous_size - size_;
  }

 private:
  struct Entry {
    Time push_time;
    Connection connection;
  };

  std::map<Source, std::deque<Entry>> queues_;
  Source last_source_;
  size_t size_ = 0;
};

}  // namespace tideline
