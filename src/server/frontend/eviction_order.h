// Decides which unauthenticated connection a new one replaces at the connection limit. It is one of the
// source address that has most of them, so a flood replaces its own connections.
#pragma once

#include <boost/asio/ip/address.hpp>
#include <map>
#include <set>

namespace tideline {

class EvictionOrder {
 public:
  using Source = boost::asio::ip::address;
  struct Entry {
    Source source;
    // Grows with the time of the connection's arrival.
    uint64_t connection_id = 0;
    bool has_input = false;
  };

  void add_entry(const Entry& entry) {
    std::set<Rank>& ranks = ranks_by_source_[entry.source];
    if (!ranks.empty()) source_ranks_.erase(get_source_rank(ranks));
    ranks.emplace(entry.has_input, entry.connection_id);
    ++size_;
    source_ranks_.insert(get_source_rank(ranks));
  }

  void erase_entry(const Entry& entry) {
    std::set<Rank>& ranks = ranks_by_source_.at(entry.source);
    source_ranks_.erase(get_source_rank(ranks));
    size_ -= ranks.erase({entry.has_input, entry.connection_id});
    if (ranks.empty()) {
      ranks_by_source_.erase(entry.source);
    } else {
      source_ranks_.insert(get_source_rank(ranks));
    }
  }

  size_t get_size() const { return size_; }
  // Returns that source's oldest connection without input, or else its oldest. There must be an entry.
  uint64_t get_first_connection_id() const { return source_ranks_.begin()->second.second; }

 private:
  // has_input and connection_id.
  using Rank = std::pair<bool, uint64_t>;
  using SourceRank = std::pair<ptrdiff_t, Rank>;

  static SourceRank get_source_rank(const std::set<Rank>& ranks) {
    return {-std::ssize(ranks), *ranks.begin()};
  }

  std::map<Source, std::set<Rank>> ranks_by_source_;
  std::set<SourceRank> source_ranks_;
  size_t size_ = 0;
};

}  // namespace tideline
