// FUZZ_TARGET names the target, and FUZZ_SEEDS a folder to write its seeds to. With no target, the
// program lists them all.
#include "target.h"

#include <fmt/core.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <map>

#include "base/random.h"

namespace leash::fuzz {
namespace {

std::map<std::string, const Target*>& targets() {
  static std::map<std::string, const Target*> all;
  return all;
}

const Target* chosen = nullptr;

}  // namespace

Inputs noise() {
  Random random(1);
  Inputs seeds(20, std::string(200, '\0'));
  for (std::string& seed : seeds) {
    for (char& byte : seed) byte = static_cast<char>(random.uniform(-128, 128));
  }
  return seeds;
}

Target::Target(const std::string& name, int run_count, std::function<Inputs()> make_seeds,
               std::function<void(std::string_view)> take_input)
    : runs(run_count), seeds(std::move(make_seeds)), take(std::move(take_input)) {
  targets()[name] = this;
}

extern "C" int LLVMFuzzerInitialize(int* /*argc*/, char*** /*argv*/) {
  const char* name = std::getenv("FUZZ_TARGET");
  if (name == nullptr) {
    for (const auto& [each, target] : targets()) fmt::print("{} {}\n", each, target->runs);
    std::exit(0);
  }
  chosen = targets().at(name);
  if (const char* folder = std::getenv("FUZZ_SEEDS")) {
    int count = 0;
    for (const std::string& seed : chosen->seeds()) {
      std::ofstream(std::filesystem::path(folder) / fmt::format("seed-{}", ++count)) << seed;
    }
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const char* bytes, std::size_t size) {
  chosen->take({bytes, size});
  return 0;
}

}  // namespace leash::fuzz
