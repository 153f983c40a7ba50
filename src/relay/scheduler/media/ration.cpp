#include "relay/scheduler/media/ration.h"

#include <algorithm>

namespace leash::relay {

double ration(std::span<Want> wants, double room) {
  double wanted = 0;
  double weight = 0;
  for (const Want& want : wants) {
    wanted += want.load();
    weight += want.weight;
  }
  if (wanted <= room) return wanted;
  std::ranges::stable_sort(wants, {}, &Want::level);
  for (const Want& want : wants.first(wants.size() - 1)) {
    if (want.level() > room / weight) break;
    room -= want.load();
    weight -= want.weight;
  }
  for (const Want& want : wants) {
    OnAir& air = want.robot->air;
    air.calls_each_s = std::min(air.calls_each_s, room * want.weight / weight / want.cost);
    air.duty = std::min(1.0, air.calls_each_s / sparest_calls(*want.robot));
  }
  return wanted;
}

}  // namespace leash::relay
