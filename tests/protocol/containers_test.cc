#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <deque>
#include <list>
#include <memory>

#include "base/pointer_table.h"
#include "base/ring_queue.h"

namespace tideline {
namespace {

TEST(PointerTable, FindsExactlyItsObjectsThroughCollisionsGrowthAndShrinking) {
  EXPECT_TRUE(rc::check([](const std::vector<uint8_t>& choices) {
    PointerTable<std::unique_ptr<int>> table;
    std::list<const int*> model;
    const auto find_value = [&](int value) {
      return table.find_object(value / 3, [&](int candidate) { return candidate == value; });
    };
    int next_value = 0;
    for (const uint8_t choice : choices) {
      for (int count = 0; count < choice; ++count, ++next_value) {
        auto object = std::make_unique<int>(next_value);
        model.push_back(object.get());
        table.insert_object(next_value / 3, std::move(object));
      }
      model.remove_if([&](const int* object) {
        const int value = *object;
        RC_ASSERT(find_value(value) == object);
        if (value % (choice % 32 + 1) == 1) return false;
        RC_ASSERT(*table.extract_object(value / 3, *object) == value && find_value(value) == nullptr);
        return true;
      });
      RC_ASSERT(table.get_size() == model.size());
    }
  }));
}

TEST(RingQueue, BehavesLikeADeque) {
  EXPECT_TRUE(rc::check([](const std::vector<int8_t>& choices) {
    RingQueue<std::string> queue;
    std::deque<std::string> model;
    for (const int8_t choice : choices) {
      for (int count = 0; count < choice; ++count) {
        model.emplace_back(model.size(), 'x');
        queue.push_back(model.back());
      }
      for (int count = 0; count > choice && !model.empty(); --count) {
        choice % 4 == 0 ? model.pop_back() : model.pop_front();
        choice % 4 == 0 ? queue.pop_back() : queue.pop_front();
      }
      const RingQueue<std::string> copy = queue;
      RC_ASSERT(copy.size() == model.size());
      for (size_t index = 0; index < model.size(); ++index) RC_ASSERT(copy[index] == model[index]);
    }
  }));
}

}  // namespace
}  // namespace tideline
