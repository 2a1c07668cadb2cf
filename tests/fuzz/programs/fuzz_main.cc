// The program tideline-fuzz: tideline-fuzz --target=NAME CORPUS_DIRECTORY [LIBFUZZER_OPTION...]
// It creates a missing corpus directory with the target's own corpus. A file instead of it is replayed.
#include <fmt/core.h>

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <fstream>

#include "base/hash.h"
#include "fuzz/targets/fuzz_target.h"

namespace {

using tideline::fuzz::FuzzTarget;

FuzzTarget selected_target;

void write_corpus(const std::filesystem::path& directory) {
  std::filesystem::create_directories(directory);
  for (const std::string& input : selected_target.make_corpus()) {
    std::ofstream(directory / fmt::format("{:016x}", tideline::hash_bytes(input)), std::ios::binary) << input;
  }
}

}  // namespace

extern "C" int LLVMFuzzerInitialize(int* argument_count, char*** arguments) {
  const std::vector<FuzzTarget> targets = tideline::fuzz::list_fuzz_targets();
  const std::vector<std::string_view> words(*arguments, *arguments + *argument_count);
  const auto target = std::find_if(targets.begin(), targets.end(), [&](const FuzzTarget& candidate) {
    return words.size() > 2 && words[1] == fmt::format("--target={}", candidate.name);
  });
  if (target == targets.end()) {
    fmt::print(stderr,
               "usage: tideline-fuzz --target=NAME CORPUS_DIRECTORY [LIBFUZZER_OPTION...]\ntargets:\n");
    for (const FuzzTarget& candidate : targets) fmt::print(stderr, "  {}\n", candidate.name);
    std::exit(2);
  }
  selected_target = *target;
  if (!words[2].starts_with('-') && !std::filesystem::exists(words[2])) write_corpus(words[2]);
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  selected_target.run_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
