// What a model's replies must name, unless the operator says that the model cannot.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

namespace leash {

// A set of kRequest, kVersion and kLoad. Messages and logs hold these bits.
struct Unnamed {
  static constexpr std::uint32_t kRequest = 1;
  static constexpr std::uint32_t kVersion = 2;
  static constexpr std::uint32_t kLoad = 4;
  // As configs and logs spell them, from the lowest bit.
  static constexpr std::array<std::string_view, 3> kWords{"request", "version", "load"};

  std::uint32_t bits = 0;

  [[nodiscard]] bool has(std::uint32_t bit) const { return (bits & bit) != 0; }
  [[nodiscard]] std::vector<std::string_view> words() const {
    std::vector<std::string_view> chosen;
    for (std::size_t i = 0; i < kWords.size(); ++i) {
      if (has(1U << i)) chosen.push_back(kWords.at(i));
    }
    return chosen;
  }
};

}  // namespace leash
