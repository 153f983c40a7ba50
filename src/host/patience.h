// A limit on a wait that no pause of the whole process uses up.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace leash::host {

// `wait` takes a time, and waits up to that long to return true. False if it never did. The waits
// are counted, and not the time, since whatever they wait for was paused too.
template <typename Wait>
bool wait_patiently(Duration patience, const Wait& wait) {
  constexpr Duration kOneWait = 100ms;
  for (; patience > 0ms; patience -= kOneWait) {
    if (wait(std::min(patience, kOneWait))) return true;
  }
  return false;
}

}  // namespace leash::host
