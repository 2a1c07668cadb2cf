// The program tideline-fuzz: tideline-fuzz --target=NAME CORPUS_DIRECTORY [LIBFUZZER_OPTION...]
// It creates a missing corpus directory with the target's own corpus. A file instead of it is replayed.
// A target that runs a cluster logs the inputs of the current one to CORPUS_DIRECTORY.inputs.
#include <fmt/core.h>

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <fstream>

#include "base/codec.h"
#include "base/hash.h"
#include "fuzz/targets/fuzz_target.h"
#include "fuzz/targets/shared_cluster.h"

namespace {

using tideline::fuzz::FuzzTarget;

constexpr char kInputLogExtension[] = ".inputs";

FuzzTarget selected_target;

void write_corpus(const std::filesystem::path& directory) {
  std::filesystem::create_directories(directory);
  for (const std::string& input : selected_target.make_corpus()) {
    std::ofstream(directory / fmt::format("{:016x}", tideline::hash_bytes(input)), std::ios::binary) << input;
  }
}

void replay_input_log(const std::filesystem::path& file) {
  std::ifstream stream(file, std::ios::binary);
  const std::string bytes(std::istreambuf_iterator<char>(stream), {});
  tideline::Decoder decoder(bytes);
  int input_count = 0;
  for (std::string_view input; decoder.read(input); ++input_count) selected_target.run_input(input);
  fmt::print("replayed {} inputs\n", input_count);
}

// Options on the command line override these. The entropic schedule spends 70% of the time on the many
// features of a cluster, and the search for leaks would run most inputs of a shared cluster twice.
void insert_default_options(int& argument_count, char**& arguments) {
  static std::string defaults[] = {"-entropic=0", "-detect_leaks=0"};
  static std::vector<char*> new_arguments(arguments, arguments + argument_count + 1);
  for (std::string& option : defaults) new_arguments.insert(new_arguments.begin() + 1, option.data());
  argument_count = static_cast<int>(new_arguments.size()) - 1;
  arguments = new_arguments.data();
}

}  // namespace

extern "C" int LLVMFuzzerInitialize(int* argument_count, char*** arguments) {
  const std::vector<FuzzTarget> targets = tideline::fuzz::list_fuzz_targets();
  const std::vector<std::string_view> words(*arguments, *arguments + *argument_count);
  const auto target = std::find_if(targets.begin(), targets.end(), [&](const FuzzTarget& candidate) {
    return words.size() > 2 && !words[2].starts_with('-') &&
           words[1] == fmt::format("--target={}", candidate.name);
  });
  if (target == targets.end()) {
    fmt::print(stderr,
               "usage: tideline-fuzz --target=NAME CORPUS_DIRECTORY [LIBFUZZER_OPTION...]\ntargets:\n");
    for (const FuzzTarget& candidate : targets) fmt::print(stderr, "  {}\n", candidate.name);
    std::exit(2);
  }
  selected_target = *target;
  const std::filesystem::path path(words[2]);
  if (path.extension() == kInputLogExtension) {
    replay_input_log(path);
    std::exit(0);
  }
  if (!std::filesystem::exists(path)) write_corpus(path);
  tideline::fuzz::log_shared_cluster_inputs(std::filesystem::canonical(path) += kInputLogExtension);
  insert_default_options(*argument_count, *arguments);
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  selected_target.run_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
