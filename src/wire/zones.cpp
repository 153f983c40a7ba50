#include "wire/zones.h"

#include <algorithm>
#include <utility>

#include "base/random.h"

namespace leash::wire {
namespace {

// Well over the error of a least round trip, and a third of a tick.
constexpr Duration kAsNear = 7ms;
constexpr int kEchoesToTime = 8;
// And up to as long again, so that robots which started together do not dial together.
constexpr Duration kUnheardZoneKept = 10min;

}  // namespace

bool Zones::Zone::has(const std::string& hub) const {
  return std::ranges::count(directory.relays(), hub, &RelayAddress::name) > 0;
}

bool Zones::Zone::is_timed() const { return echoes >= kEchoesToTime; }

Zones::Zones(const std::string& robot)
    : site_(stable_hash(robot.substr(0, robot.find('/')))),
      kept_for_(kUnheardZoneKept + Duration(stable_hash(robot) % kUnheardZoneKept.count())) {}

void Zones::on_directory(const Directory& directory) {
  if (directory.relays().empty()) return;
  Zone fresh{directory, std::ranges::min(directory.relays(), {}, &RelayAddress::name).name()};
  std::erase_if(zones_, [&](const Zone& old) {
    const auto had = [&](const RelayAddress& hub) { return old.has(hub.name()); };
    if (std::ranges::none_of(directory.relays(), had)) return false;
    fresh.name = std::min(fresh.name, old.name);
    fresh.round_trip = std::min(fresh.round_trip, old.round_trip);
    fresh.echoes = std::max(fresh.echoes, old.echoes);
    fresh.heard = std::min(fresh.heard, old.heard);
    return true;
  });
  if (zones_.size() == kMaxZones) zones_.pop_back();
  zones_.push_back(std::move(fresh));
  sort();
}

bool Zones::on_echo(Instant now, const std::string& hub, Duration round_trip) {
  const auto zone = std::ranges::find_if(zones_, [&](const Zone& z) { return z.has(hub); });
  if (zone == zones_.end()) return false;
  zone->heard = now;
  zone->echoes = std::min(zone->echoes + 1, kEchoesToTime);
  if (round_trip >= zone->round_trip) return false;
  zone->round_trip = round_trip;
  return sort();
}

bool Zones::forget_unheard(Instant now) {
  for (Zone& zone : zones_) zone.heard = std::min(zone.heard, now);
  return std::erase_if(zones_, [&](const Zone& zone) { return now - zone.heard > kept_for_; }) > 0;
}

bool Zones::sort() {
  bool changed = false;
  for (auto next = zones_.begin(); next != zones_.end(); ++next) {
    const Duration least =
        std::ranges::min_element(next, zones_.end(), {}, &Zone::round_trip)->round_trip;
    const auto best = std::ranges::max_element(next, zones_.end(), {}, [&](const Zone& zone) {
      return std::pair(zone.round_trip - least <= kAsNear, stable_hash(zone.name, site_));
    });
    changed |= best != next;
    if (best != next) std::iter_swap(next, best);
  }
  return changed;
}

}  // namespace leash::wire
