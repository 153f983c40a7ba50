// A relay's peers of one kind, which it finds by their links, and walks many times a second.
#pragma once

#include <memory_resource>
#include <ranges>
#include <unordered_map>
#include <utility>
#include <vector>

#include "units/units.h"

namespace leash::relay {

template <typename Peer>
class LinkTable {
 public:
  // It stays where it is until it is erased.
  template <typename... Arguments>
  Peer& add(LinkId link, Arguments&&... arguments) {
    const auto [entry, is_new] = by_link_.try_emplace(link, std::forward<Arguments>(arguments)...);
    if (is_new) all_.push_back(&entry->second);
    return entry->second;
  }

  void erase(LinkId link) {
    std::erase(all_, find(link));
    by_link_.erase(link);
  }

  [[nodiscard]] Peer* find(LinkId link) {
    const auto found = by_link_.find(link);
    return found == by_link_.end() ? nullptr : &found->second;
  }

  // Oldest first.
  [[nodiscard]] auto all() {
    return all_ | std::views::transform([](Peer* peer) -> Peer& { return *peer; });
  }
  [[nodiscard]] auto all() const {
    return all_ | std::views::transform([](const Peer* peer) -> const Peer& { return *peer; });
  }

 private:
  // From the common heap, each would lie on a page of its own.
  std::pmr::unsynchronized_pool_resource side_by_side_;
  std::pmr::unordered_map<LinkId, Peer> by_link_{&side_by_side_};
  // A walk of the map would wait for each peer's memory before it could ask for the next.
  std::vector<Peer*> all_;
};

}  // namespace leash::relay
