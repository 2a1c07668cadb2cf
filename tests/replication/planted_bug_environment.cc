// Switches on the bug that the environment variable TIDELINE_PLANTED_BUG names.
#include <gtest/gtest.h>

#include <cstdlib>
#include <map>
#include <string_view>

#include "protocol/planted_bug.h"

namespace tideline {
namespace {

class PlantedBugEnvironment : public testing::Environment {
  void SetUp() override {
    const char* name = secure_getenv("TIDELINE_PLANTED_BUG");
    if (name == nullptr) return;
#define TIDELINE_NAME_BUG(name) {#name, PlantedBug::name},
    const std::map<std::string_view, PlantedBug> bugs = {TIDELINE_SCRIPTED_BUGS(TIDELINE_NAME_BUG)};
#undef TIDELINE_NAME_BUG
    planted_bug = bugs.at(name);
  }
};

const testing::Environment* const kEnvironment = testing::AddGlobalTestEnvironment(new PlantedBugEnvironment);

}  // namespace
}  // namespace tideline
