#include "relay/cluster/supply.h"

#include <algorithm>

namespace leash::relay {
namespace {

// Longer than relays differ in hearing of a server that comes or goes.
constexpr Duration kProof = 1500ms;
constexpr double kMostOffers = 0.75;
// A lossy link is often dialled anew, and then seems sound for its first few.
constexpr int kOffersToClear = 16;
constexpr Duration kLongestDetour = 10s;
constexpr Duration kFilledVerdictLasts = 60s;

}  // namespace

void Supply::on_offer(Duration detour, bool backed_up) {
  ++offers_.all;
  offers_.poor += detour > 0s ? 1 : 0;
  offers_.backed_up += backed_up ? 1 : 0;
  offers_.detours += std::min(detour, kLongestDetour);
}

void Supply::review(Instant now, const wire::Census& own, std::uint32_t most_slots, bool busy) {
  few_since_ = 2 * own.slots() < most_slots ? std::min(few_since_, now) : kNever;
  few_slots_ = now - kProof >= few_since_;
  if (now < counted_at_ + kProof) return;
  const bool poor = !busy && offers_.poor > kMostOffers * offers_.all;
  const bool filled = 2 * offers_.backed_up > offers_.all;
  spell_.filled |= poor && filled;
  sound_offers_ = poor ? 0 : std::min(sound_offers_ + offers_.all - offers_.poor, kOffersToClear);
  if (poor) detour_ = offers_.detours / offers_.poor;
  if (busy || filled || sound_offers_ == kOffersToClear) detour_ = 0s;
  judge_path(now, poor, own.robots());
  offers_ = {};
  counted_at_ = now;
}

// A path that its robots' requests filled mends when they leave, and would be full again. So the
// relay keeps its low place for a while, or they would move back and forth.
void Supply::judge_path(Instant now, bool poor, std::uint32_t robots) {
  if (poor) spell_.most_robots = std::max(spell_.most_robots, robots);
  const bool loaded = 2 * robots > spell_.most_robots;
  if (loaded) spell_.loaded = now;
  poor_path_ = poor || (spell_.filled && !loaded && now < spell_.loaded + kFilledVerdictLasts);
  if (!poor_path_) spell_ = {};
}

}  // namespace leash::relay
