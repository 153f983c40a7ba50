#include "relay/cluster/supply.h"

#include <algorithm>

namespace leash::relay {
namespace {

// Longer than relays differ in hearing of a server that comes or goes.
constexpr Duration kProof = 1500ms;
constexpr double kMostOffers = 0.75;
constexpr Duration kLongestDetour = 10s;
// Servers take up to this long to see that a path has mended.
constexpr Duration kMendShowsWithin = 10s;
constexpr Duration kLoadedVerdictLasts = 60s;

}  // namespace

void Supply::on_offer(Duration detour) {
  ++offers_;
  poor_offers_ += detour > 0s ? 1 : 0;
  detours_ += std::min(detour, kLongestDetour);
}

void Supply::review(Instant now, const wire::Census& own, std::uint32_t most_slots, bool busy) {
  few_since_ = 2 * own.slots() < most_slots ? std::min(few_since_, now) : kNever;
  few_slots_ = now - kProof >= few_since_;
  if (now < counted_at_ + kProof) return;
  const bool poor_path = !busy && poor_offers_ > kMostOffers * offers_;
  judge_path(now, poor_path ? detours_ / poor_offers_ : 0s, own.robots());
  offers_ = poor_offers_ = 0;
  detours_ = 0s;
  counted_at_ = now;
}

// A path that mends as soon as the robots have left was likely full of their requests, and would be
// again. So its verdict stands for a while, or they would move back and forth.
void Supply::judge_path(Instant now, Duration detour, std::uint32_t robots) {
  if (detour > 0s) {
    spell_.most_robots = std::max(spell_.most_robots, robots);
    spell_.worst = std::max(spell_.worst, detour);
    spell_.poor = now;
  }
  const bool loaded = 2 * robots > spell_.most_robots;
  if (loaded) spell_.loaded = now;
  const bool stands = !loaded && spell_.poor < spell_.loaded + kMendShowsWithin &&
                      now < spell_.loaded + kLoadedVerdictLasts;
  detour_ = stands ? spell_.worst : detour;
  if (detour_ == 0s) spell_ = {};
}

}  // namespace leash::relay
