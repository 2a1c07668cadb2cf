#include "storage/store/page_prefetch.h"

namespace tideline {

void prefetch_pages(std::span<const UpcomingRead> reads) {
  std::vector<std::pair<const Table*, std::string_view>> lookups;
  for (const auto& [version, probe] : reads) {
    for (const Run& run : version->runs[probe.family]) {
      if (!run.may_contain_key(probe)) continue;
      const RunTable& entry = *run.find_table(probe.key);
      lookups.emplace_back(entry.table.get(), probe.key);
      // A whole filter is rarely wrong, so the read will end here.
      if (entry.filter && entry.filter->get_word_count() == BloomFilter::kWordCount) break;
    }
  }
  if (lookups.size() < 2) return;
  std::vector<std::shared_ptr<const TableFile>> files;
  for (const auto& [table, key] : lookups) {
    const auto& file = files.emplace_back(table->open_file(/*should_keep_open=*/true));
    file->prefetch_index_block(key);
  }
  for (size_t index = 0; index < lookups.size(); ++index) files[index]->prefetch_page(lookups[index].second);
}

}  // namespace tideline
