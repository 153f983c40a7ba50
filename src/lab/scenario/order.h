// A scenario's [[orders]] tables. See docs/scenarios.md.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "lab/scenario/fault.h"

namespace leash::lab {

struct Order {
  enum class Verb : std::uint8_t { kHold, kLimit, kModel };
  static constexpr std::array<std::string_view, 3> kVerbNames = {"hold", "limit", "model"};

  NodeIndex giver =
      0;  // Each order has an operator's computer of its own, which starts to give it.
  Verb verb = Verb::kHold;
  std::optional<Duration> lasts;  // Then its operator begins to lift it.
  NodeRange target;
  std::string target_name;
  std::string site;  // If set, the operator has that customer's key, and `target` is there.
  std::optional<double> percent;
  std::vector<double> area;  // The x and y of each corner.
  std::int32_t to_um_s = 0;
  std::string model_version;
  std::string fallback_version;
};

}  // namespace leash::lab
