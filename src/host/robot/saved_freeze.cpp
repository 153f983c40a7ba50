#include "host/robot/saved_freeze.h"

#include <fmt/format.h>

#include <sstream>
#include <string>
#include <utility>

namespace leash::host {
namespace {

constexpr const char* kFreezeFile = "frozen_position";
constexpr const char* kNotFrozen = "no\n";
constexpr double kAnywhereM = 1e6;

std::optional<robot::Freeze> parse_freeze(const std::string& text) {
  if (text == kNotFrozen) return {};
  robot::Freeze freeze;
  std::istringstream words(text);
  words >> freeze.place.emplace() >> freeze.spread_m >> freeze.at >> freeze.radius_m;
  return words ? freeze : robot::Freeze{.radius_m = kAnywhereM};
}

}  // namespace

std::optional<robot::Freeze> load_freeze(Restraints& restraints, const io::Warn& warn) {
  const Result<std::string> text = restraints.open_note(kFreezeFile);
  if (text == "") return {};
  const std::optional<robot::Freeze> freeze = parse_freeze(text.value_or(""));
  save_freeze(restraints, freeze);
  if (!freeze) return {};
  warn(fmt::format(
      "{}, so {} binds the robot until its position has moved; if its localiser is sound, move it "
      "by a metre, or delete {} from both its folders, with the robot off",
      freeze->place ? "its position was frozen before the restart"
                    : "nothing shows whether its position was frozen before the restart",
      freeze->place ? fmt::format("any area's order within {:.1f} m", freeze->radius_m)
                    : "any area's order",
      kFreezeFile));
  return freeze;
}

void save_freeze(Restraints& restraints, const std::optional<robot::Freeze>& freeze) {
  std::string text = freeze ? "not known\n" : kNotFrozen;
  if (freeze && freeze->place) {
    text = fmt::format("({},{}) {} ({},{}) {}\n", freeze->place->real(), freeze->place->imag(),
                       freeze->spread_m, freeze->at.real(), freeze->at.imag(), freeze->radius_m);
  }
  restraints.set_note(kFreezeFile, std::move(text));
}

}  // namespace leash::host
