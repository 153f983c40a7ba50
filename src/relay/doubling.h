// Whether two running processes use one name. A boot that a restart ended is never heard again.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "units/units.h"

namespace leash::relay {

class Doubling {
 public:
  // Zero: the message does not say.
  void on_heard(Instant now, std::uint64_t boot) {
    stated_ |= boot != 0;
    if (boot == 0 || boot == boot_) return;
    const auto back = std::ranges::find(ended_, boot, &Ended::boot);
    if (back != ended_.end() && now - back->at > kLongestTravel) doubled_ = now;
    if (boot_ != 0 && std::ranges::count(ended_, boot_, &Ended::boot) == 0) {
      if (ended_.size() == kRemembered) ended_.erase(ended_.begin());
      ended_.push_back({boot_, now});
    }
    boot_ = boot;
  }

  // The process on a new link has yet to say.
  void on_new_link() { stated_ = false; }

  [[nodiscard]] BootId boot() const { return BootId{stated_ ? boot_ : 0}; }  // The last heard.
  [[nodiscard]] bool doubled(Instant now) const { return doubled_ > now - kLasts; }

 private:
  struct Ended {
    std::uint64_t boot = 0;
    Instant at;
  };

  static constexpr Duration kLongestTravel = 1s;
  static constexpr Duration kLasts = 30s;
  // A cloned disk image may have put one key on a whole rack.
  static constexpr std::size_t kRemembered = 256;

  std::uint64_t boot_ = 0;
  bool stated_ = false;
  std::vector<Ended> ended_;
  Instant doubled_ = Instant::min();
};

}  // namespace leash::relay
