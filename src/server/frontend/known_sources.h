// The source addresses from which a client has authenticated. Only the owner of a certificate can add one.
#pragma once

#include <boost/asio/ip/address.hpp>
#include <list>
#include <map>

namespace tideline {

class KnownSources {
 public:
  using Source = boost::asio::ip::address;

  explicit KnownSources(size_t max_count) : max_count_(max_count) {}

  bool contains_source(const Source& source) const { return positions_.contains(source); }
  // Beyond `max_count`, it forgets the source whose last authentication is the oldest.
  void add_source(const Source& source) {
    const auto [entry, is_new] = positions_.try_emplace(source);
    if (!is_new) sources_.erase(entry->second);
    entry->second = sources_.insert(sources_.end(), source);
    if (sources_.size() <= max_count_) return;
    positions_.erase(sources_.front());
    sources_.pop_front();
  }

 private:
  const size_t max_count_;
  std::list<Source> sources_;
  std::map<Source, std::list<Source>::iterator> positions_;
};

}  // namespace tideline
