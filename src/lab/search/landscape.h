// The radios and places of a trial, and their faults.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "lab/search/drawing.h"

namespace leash::search {

class Landscape {
 public:
  Landscape(std::uint64_t seed, int relays);

  // Its tables.
  [[nodiscard]] const std::string& text() const { return text_; }
  [[nodiscard]] bool has_places() const { return !places_.empty(); }
  // Each adds to a group's table.
  void settle_robots(Table& group, bool can_look_back);
  void settle_servers(Table& group);
  // It has yet to be given a time.
  Table draw_fault();
  Dice& dice() { return dice_; }

 private:
  struct Radio {
    std::string name;
    int cells = 0;
  };

  void draw_places(int relays);
  void draw_radio(const std::string& place);

  Dice dice_;
  std::string text_;
  std::vector<std::string> places_;
  std::vector<Radio> radios_;
};

}  // namespace leash::search
