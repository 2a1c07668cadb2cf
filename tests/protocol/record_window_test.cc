#include "protocol/records/record_window.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <map>

namespace tideline {
namespace {

TEST(RecordWindow, BehavesLikeAnOrderedMap) {
  EXPECT_TRUE(rc::check([](const std::vector<uint8_t>& choices) {
    RecordWindow<uint64_t> window;
    std::map<uint64_t, uint64_t> model;
    uint64_t next_id = 1;
    for (const uint8_t choice : choices) {
      // Most ids are erased at once, so those that stay become sparse records.
      next_id += choice % 16 == 0 ? choice : 0;
      for (int count = 0; count <= choice; ++count, ++next_id) {
        window.insert_record(next_id, next_id * 3);
        model.emplace(next_id, next_id * 3);
        if (count > 0) RC_ASSERT(window.erase_record(next_id - 1) == (model.erase(next_id - 1) == 1));
      }
      const uint64_t id = model.lower_bound(next_id * choice / 256)->first;
      RC_ASSERT(*window.find_record(id) == id * 3);
      if (choice % 2 == 0)
        RC_ASSERT(window.erase_record(id) && model.erase(id) == 1 && !window.erase_record(id));
    }
    std::vector<std::pair<const uint64_t, uint64_t>> entries;
    window.visit_all([&](uint64_t id, uint64_t value) { entries.emplace_back(id, value); });
    RC_ASSERT(std::equal(entries.begin(), entries.end(), model.begin(), model.end()));
    RC_ASSERT(window.get_size() == model.size());
  }));
}

}  // namespace
}  // namespace tideline
