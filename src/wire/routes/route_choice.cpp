#include "wire/routes/route_choice.h"

#include <algorithm>

namespace leash::wire {
namespace {

// The second radio is often metered or narrow, so it must be clearly the quicker.
constexpr double kClearlyQuicker = 0.75;
constexpr Duration kLeastGain = 2ms;
constexpr int kMessagesForACopy = 16;
// Of a later route than the one in use. With 24 kB frames that is 50 MB in eight hours.
constexpr Duration kMeteredCopyGap = 15s;
constexpr Duration kUntimedPatience = 100ms;

}  // namespace

void RouteChoice::begin_message(std::size_t bytes) {
  bytes_ = bytes;
  chosen_ = best();
  for (Known& route : routes_) {
    route.passed_over = std::min(route.passed_over + 1, kMessagesForACopy);
  }
}

std::size_t RouteChoice::chosen() const { return routes_[chosen_].usable ? chosen_ : best(); }

bool RouteChoice::wants_copy(Instant now, std::size_t route) const {
  const Known& known = routes_[route];
  if (!known.usable || route == chosen()) return false;
  if (!known.has_missed()) {
    if (known.sent == Instant::min()) return true;
    return known.passed_over == kMessagesForACopy &&
           (route < chosen() || now >= known.sent + kMeteredCopyGap);
  }
  // A route that has missed gets only copies, once it is heard again.
  return known.heard > known.missed_at && now >= known.sent + known.copy_gap.wait();
}

void RouteChoice::on_sent(Instant now, std::size_t route) {
  Known& known = routes_[route];
  known.sent = undelivered_ = now;
  known.passed_over = 0;
  known.overdue = std::min(known.overdue, now + patience(known));
}

void RouteChoice::on_delivered(Instant now, std::size_t route, Instant sent,
                               std::optional<std::size_t> bytes) {
  Known& known = routes_[route];
  if (sent > known.sent) return;
  if (bytes) known.path.on_delivered(now, sent, *bytes);
  known.copy_gap.clear();
  known.overdue = sent == known.sent ? kNever : known.sent + patience(known);
  if (sent >= undelivered_) undelivered_ = kNever;
}

bool RouteChoice::on_timer(Instant now) {
  const bool fails = now >= routes_[chosen()].overdue;
  for (Known& route : routes_) {
    if (now < route.overdue) continue;
    route.overdue = kNever;
    route.missed_at = now;
    route.copy_gap.lengthen();
  }
  if (!fails) return false;
  chosen_ = best();
  const Known& next = routes_[chosen_];
  return undelivered_ != kNever && !next.has_missed() && next.sent < undelivered_;
}

Instant RouteChoice::next_timer() const {
  return std::ranges::min_element(routes_, {}, &Known::overdue)->overdue;
}

std::size_t RouteChoice::best() const {
  std::size_t best = 0;
  for (std::size_t route = 1; route < routes_.size(); ++route) {
    if (outdoes(routes_[route], routes_[best])) best = route;
  }
  return best;
}

bool RouteChoice::outdoes(const Known& later, const Known& earlier) const {
  if (!later.usable || !earlier.usable) return later.usable;
  if (later.has_missed() && earlier.has_missed()) return later.heard > earlier.heard;
  if (later.has_missed() || earlier.has_missed()) return !later.has_missed();
  return later.path.delivered() != Instant::min() &&
         later.path.time_to_deliver(bytes_) + kLeastGain <
             kClearlyQuicker * earlier.path.time_to_deliver(bytes_);
}

Duration RouteChoice::patience(const Known& route) const {
  return route.path.delivered() == Instant::min() ? kUntimedPatience
                                                  : route.path.patience_for(bytes_);
}

}  // namespace leash::wire
