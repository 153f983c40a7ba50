// The zones of an estate as one customer's robot knows them, nearest first. A zone is the hubs that
// one directory lists, and its distance is the least round trip to any of them.
//
// The robots of a site must agree on the order without talking. So a few milliseconds do not count,
// and a hash of the site's name chooses among zones that are as near.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "units/units.h"
#include "wire/mesh.pb.h"

namespace leash::wire {

inline constexpr std::size_t kMaxZones = 15;

class Zones {
 public:
  struct Zone {
    Directory directory;
    std::string name;  // The first by alphabet of all hubs that it has had.
    Duration round_trip = Duration::max();
    int echoes = 0;
    Instant heard = kNever;

    [[nodiscard]] bool has(const std::string& hub) const;
    // A few echoes may all have waited in one queue.
    [[nodiscard]] bool is_timed() const;
  };

  // `robot` is SITE/NAME.
  explicit Zones(const std::string& robot);

  // It replaces each directory that shares a hub with it.
  void on_directory(const Directory& directory);
  // These two are true if the list has changed.
  bool on_echo(Instant now, const std::string& hub, Duration round_trip);
  // The robot then finds the zone through its seeds again, and times it anew.
  bool forget_unheard(Instant now);

  [[nodiscard]] std::span<const Zone> all() const { return zones_; }

 private:
  bool sort();

  std::uint64_t site_;
  Duration kept_for_;
  std::vector<Zone> zones_;
};

}  // namespace leash::wire
