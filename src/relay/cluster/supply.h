// Whether the servers serve this relay clearly worse than another. Robots cannot see that from
// their own links, so such a relay gives up its place, and tells them what its path adds to a call.
#pragma once

#include <cstdint>

#include "units/units.h"
#include "wire/messages.pb.h"

namespace leash::relay {

class Supply {
 public:
  // `detour`: by how much its server reaches another relay better, if that is clearly so.
  // `backed_up`: this relay's requests wait for that path.
  void on_offer(Duration detour, bool backed_up);

  // Some relay hears `most_slots`. One that is `busy` answers late by its own doing, which has
  // other cures.
  void review(Instant now, const wire::Census& own, std::uint32_t most_slots, bool busy);

  [[nodiscard]] bool poor() const { return few_slots_ || poor_path_; }
  // Zero if its own requests fill the path, as they might another relay's.
  [[nodiscard]] Duration detour() const { return detour_; }

 private:
  void judge_path(Instant now, bool poor, std::uint32_t robots);

  Instant counted_at_ = Instant::min();
  Instant few_since_ = kNever;
  bool few_slots_ = false;
  bool poor_path_ = false;
  Duration detour_{};
  int sound_offers_ = 0;  // Since that was measured.

  struct Offers {
    int all = 0;
    int poor = 0;
    int backed_up = 0;
    Duration detours{};
  } offers_;

  // The last spell in which its path was poor.
  struct Spell {
    std::uint32_t most_robots = 0;
    bool filled = false;
    Instant loaded = Instant::min();  // When it last had most of those robots.
  } spell_;
};

}  // namespace leash::relay
