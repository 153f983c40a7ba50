#include "desk/queue.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "wire/plea.h"

namespace leash::desk {
namespace {

constexpr std::size_t kMostGazeBytes = 800;  // With one more name, it fits in a datagram.

}  // namespace

void Queue::fill(Instant now, const std::string& site, wire::Gaze& gaze) const {
  gaze.Clear();
  if (!reports_.contains(site)) return;
  for (const Report& last : std::views::values(reports_.at(site))) {
    for (const auto& one : last.report.queue()) {
      if (one.has_plea() && last.silence(now, one) > 0s && gaze.ByteSizeLong() < kMostGazeBytes)
        gaze.add_missed(one.robot());
    }
  }
}

Listing Queue::list(Instant now, const RelaysBySite& relays) const {
  Listing listing;
  // The latest word on each robot.
  std::map<std::string, std::pair<Duration, const wire::GazeReport::Waiting*>> words;
  for (const auto& [site, names] : relays) {
    const std::string head = relays.size() > 1 ? site + '/' : "";
    if (names.empty()) listing.mute.push_back(head + "any relay");
    for (const std::string& relay : names) {
      const bool has_spoken = reports_.contains(site) && reports_.at(site).contains(relay);
      const Report* last = has_spoken ? &reports_.at(site).at(relay) : nullptr;
      if (last == nullptr || last->is_old(now)) listing.mute.push_back(head + relay);
      if (last == nullptr) continue;
      for (const auto& one : last->report.queue()) {
        const std::pair word(last->silence(now, one), &one);
        auto& known = words.try_emplace(head + one.robot(), word).first->second;
        if (word.first < known.first) known = word;
      }
    }
  }
  for (const auto& [robot, word] : words) {
    const auto [silence, one] = word;
    if (!one->has_plea()) continue;
    const std::string note = silence > 0s ? fmt::format(" (unheard for {} s)", silence / 1s) : "";
    listing.robots.push_back(
        {robot, describe(one->plea()) + note, one->plea().waited_s() + silence / 1s});
  }
  std::ranges::stable_sort(listing.robots, std::greater(), &Waiting::waited_s);
  return listing;
}

}  // namespace leash::desk
