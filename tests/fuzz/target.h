// A fuzz target. Making one, at namespace scope, adds it to the program.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

namespace leash::fuzz {

using Inputs = std::vector<std::string>;

struct Target {
  // `runs` is how many inputs tools/checks/fuzz tries. `seeds` gives valid ones to start from.
  Target(const std::string& name, int runs, std::function<Inputs()> seeds,
         std::function<void(std::string_view)> take);

  int runs;
  std::function<Inputs()> seeds;
  std::function<void(std::string_view)> take;
};

inline Inputs no_seeds() { return {}; }
// For a slow target, whose runs would end before its inputs had grown.
Inputs noise();

// Gives zeros once the input is spent.
class Bytes {
 public:
  explicit Bytes(std::string_view input) : rest_(input) {}

  std::string_view take(std::size_t count) {
    const std::string_view taken = rest_.substr(0, count);
    rest_.remove_prefix(taken.size());
    return taken;
  }

  std::uint64_t number(std::size_t bytes = 1) {
    std::uint64_t value = 0;
    take(bytes).copy(reinterpret_cast<char*>(&value), bytes);
    return value;
  }

  [[nodiscard]] bool spent() const { return rest_.empty(); }

 private:
  std::string_view rest_;
};

}  // namespace leash::fuzz
