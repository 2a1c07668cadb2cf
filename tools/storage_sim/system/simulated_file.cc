#include "storage_sim/system/simulated_file.h"

#include <algorithm>

namespace tideline::storage_sim {
namespace {

// Copies `size` bytes at `offset` of `source`, and zeros for those past its end.
void copy_padded(std::string_view source, size_t offset, size_t size, char* destination) {
  const size_t copied_size = source.copy(destination, size, std::min(offset, source.size()));
  std::fill(destination + copied_size, destination + size, '\0');
}

}  // namespace

size_t SimulatedFile::read_bytes(char* buffer, size_t size, size_t offset, bool is_direct) const {
  size = contents_.copy(buffer, size, std::min(offset, contents_.size()));
  for (size_t position = 0; is_direct && position < size; position += kSectorBytes) {
    if (sectors_[(offset + position) / kSectorBytes] != SectorState::kLostInPageCache) continue;
    copy_padded(durable_contents_, offset + position, std::min(kSectorBytes, size - position),
                buffer + position);
  }
  return size;
}

void SimulatedFile::write_bytes(std::string_view bytes, size_t offset, bool is_direct) {
  if (offset + bytes.size() > contents_.size()) set_size(offset + bytes.size());
  contents_.replace(offset, bytes.size(), bytes);
  mark_sectors(offset, offset + bytes.size(),
               is_direct ? SectorState::kInDeviceCache : SectorState::kInPageCache);
}

void SimulatedFile::set_size(size_t size) {
  mark_sectors(std::min(size, contents_.size()), std::max(size, contents_.size()), SectorState::kInPageCache);
  contents_.resize(size);
}

void SimulatedFile::sync_data() {
  durable_contents_.resize(contents_.size());
  for (size_t index = 0; index < sectors_.size(); ++index) {
    if (sectors_[index] == SectorState::kInPageCache || sectors_[index] == SectorState::kInDeviceCache) {
      persist_sector(index);
    }
  }
}

void SimulatedFile::fail_sync(Random& random) {
  const int lost_percent = random.draw_element({0, 10, 100});
  for (SectorState& state : sectors_) {
    if (state == SectorState::kDurable || !random.draw_chance(lost_percent)) continue;
    if (state == SectorState::kInPageCache) state = SectorState::kLostInPageCache;
    if (state == SectorState::kInDeviceCache) state = SectorState::kLostInDeviceCache;
  }
  sync_data();
}

bool SimulatedFile::lose_power(Random& random, int keep_percent) {
  if (random.draw_chance(keep_percent)) {
    // An append can also be cut short.
    const size_t min_size = std::min(durable_contents_.size(), contents_.size());
    const size_t lost_size = random.draw_chance(25) ? random.draw_index(contents_.size() - min_size + 1) : 0;
    durable_contents_.resize(contents_.size() - lost_size);
  }
  bool has_kept_sector = false;
  bool has_lost_sector = false;
  for (size_t index = 0; index < sectors_.size(); ++index) {
    if (sectors_[index] == SectorState::kDurable) continue;
    const bool is_kept = sectors_[index] <= SectorState::kInDeviceCache && random.draw_chance(keep_percent);
    if (is_kept) persist_sector(index);
    (is_kept ? has_kept_sector : has_lost_sector) = true;
    sectors_[index] = SectorState::kDurable;
  }
  contents_ = durable_contents_;
  return has_kept_sector && has_lost_sector;
}

void SimulatedFile::flip_bit(size_t bit_index) {
  for (std::string* bytes : {&contents_, &durable_contents_}) {
    if (bit_index / 8 < bytes->size()) (*bytes)[bit_index / 8] ^= static_cast<char>(1 << bit_index % 8);
  }
}

void SimulatedFile::truncate_durably(size_t size) {
  contents_.resize(std::min(size, contents_.size()));
  durable_contents_.resize(std::min(size, durable_contents_.size()));
}

void SimulatedFile::mark_sectors(size_t begin_offset, size_t end_offset, SectorState state) {
  if (begin_offset == end_offset) return;
  const size_t end_index = (end_offset + kSectorBytes - 1) / kSectorBytes;
  sectors_.resize(std::max(sectors_.size(), end_index));
  std::fill(sectors_.data() + begin_offset / kSectorBytes, sectors_.data() + end_index, state);
}

void SimulatedFile::persist_sector(size_t sector_index) {
  sectors_[sector_index] = SectorState::kDurable;
  const size_t offset = sector_index * kSectorBytes;
  if (offset >= durable_contents_.size()) return;
  copy_padded(contents_, offset, std::min(kSectorBytes, durable_contents_.size() - offset),
              durable_contents_.data() + offset);
}

}  // namespace tideline::storage_sim
