// What is remembered of a topic's publishers.
#pragma once

#include <algorithm>
#include <cstddef>
#include <map>

#include "ros/dds/origin.h"

namespace leash::ros {

// Those that have left are kept too, since a node that is only paused or cut off leaves as well.
template <typename Publisher>
using Publishers = std::map<PublisherId, Publisher>;

inline constexpr std::size_t kMaxPublishers = 256;

// Room for a new one is made by forgetting the one with the least `worth`.
template <typename Publisher>
Publisher& find_or_add(Publishers<Publisher>& all, PublisherId id, auto worth,
                       std::size_t most = kMaxPublishers) {
  if (all.size() >= most && !all.contains(id)) {
    all.erase(std::ranges::min_element(all, {}, [&](auto& entry) { return worth(entry.second); }));
  }
  return all[id];
}

}  // namespace leash::ros
