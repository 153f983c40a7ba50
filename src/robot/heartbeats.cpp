#include "robot/heartbeats.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "robot/attachment.h"

namespace leash::robot {
namespace {

constexpr Duration kInTurnPeriod = 50ms;
constexpr Duration kIdlePeriod = 250ms;
constexpr Duration kStandbyPeriod = 500ms;
// While the primary is overdue. After kProbingLasts the fault is plainly not a blink.
constexpr Duration kProbePeriod = 21ms;
constexpr Duration kIdleProbePeriod = 100ms;
constexpr Duration kProbingLasts = 600ms;
constexpr int kHeartbeatsInRadioLoss = 32;
constexpr double kGoodRadioLoss = 0.01;

// A lossy radio can silence the primary three times in a row. Each further echo that the robot
// waits for makes a real failover a probe longer, so up to 2% of packets lost it waits for none.
int echoes_to_fail_over(double radio_loss) {
  return std::clamp(static_cast<int>(70 * radio_loss), 3, 7);
}

// Probes must not be what keeps a slow relay slow. And unless three of them span the patience, each
// echo of a witness puts off the verdict of has_failed() again.
Duration least_probe_gap(const RelayLink& primary) { return primary.path().patience() / 2 + 1ms; }

}  // namespace

bool has_lapsed(Instant now, const RelayLink& relay) {
  return relay.path().echoed()[0] < now - 2 * (kStandbyPeriod + relay.throttle) - 100ms;
}

void Heartbeats::send(Instant now, std::span<RelayLink> links, RelayLink* primary,
                      const std::function<void(RelayLink&)>& send) {
  const auto due = [&](const RelayLink& relay) { return now >= next(relay, primary); };
  // A relay that throttles is spared the race, and turns robots away by itself.
  const bool with_primary =
      primary != nullptr &&
      (due(*primary) || (primary->throttle == 0s && std::ranges::any_of(links, due)));
  // Sending the primary's changes when the others' are due.
  boost::container::small_vector<RelayLink*, 4> others;
  for (RelayLink& relay : links) {
    if (&relay != primary && due(relay)) others.push_back(&relay);
  }
  const bool suspected =
      with_primary && now >= primary->path().overdue_at() && radio_loss_ < kGoodRadioLoss;
  if (with_primary) send(*primary);
  for (RelayLink* other : others) {
    measure_radio(now, *other);
    if (with_primary && now >= primary->filled_until) other->race.start_round(now, suspected);
    send(*other);
  }
}

// A late echo is not a lost one, so heartbeats that may yet be answered are carried over. An outage
// is not counted beyond its first.
void Heartbeats::measure_radio(Instant now, RelayLink& standby) {
  RelayLink::Count& count = standby.count;
  const bool settled = now - kIdlePeriod >= standby.path().last_sent();
  if (count.sent >= (settled ? 1 : kHeartbeatsInRadioLoss / 2)) {
    const int missing = std::max(0, count.sent - count.echoed);
    const auto under_way = static_cast<int>(1 + standby.path().patience() / kProbePeriod);
    const int pending = settled ? 0 : std::min(missing, under_way);
    const bool silent = count.echoed == 0;
    if (!silent || !count.was_silent) {
      const int sent = silent ? 1 : count.sent - pending;
      const int lost = silent ? 1 : missing - pending;
      radio_loss_ += (lost - sent * radio_loss_) / kHeartbeatsInRadioLoss;
    }
    count = {.sent = pending, .was_silent = silent};
  }
  ++count.sent;
}

Instant Heartbeats::next(const RelayLink& relay, const RelayLink* primary) const {
  const Instant sent = relay.path().last_sent();
  Duration period = in_turn_ ? kInTurnPeriod : kIdlePeriod;
  if (&relay != primary) period = primary == nullptr ? kIdlePeriod : kStandbyPeriod;
  if (relay.race.in_doubt() && primary != nullptr && primary->throttle == 0s) {
    period = std::clamp(least_probe_gap(*primary), kInTurnPeriod, period);
  }
  if (relay.better_since != kNever || (primary != nullptr && primary->loses_frames))
    period = std::min(period, kIdlePeriod);
  period += relay.throttle;
  const Instant overdue = primary != nullptr ? primary->path().overdue_at() : kNever;
  if (overdue == kNever || sent > overdue + kProbingLasts + 2 * primary->throttle)
    return sent + period;
  const Duration probe =
      std::max(in_turn_ ? kProbePeriod : kIdleProbePeriod, least_probe_gap(*primary)) +
      primary->throttle / 2;
  return std::min(sent + period, std::max(overdue, sent + probe));
}

bool Heartbeats::has_failed(Instant now, const RelayLink& primary, const RelayLink& witness) const {
  if (now < primary.filled_until) return false;
  const wire::Path& own = primary.path();
  // The primary was probed beside each of the witness's last three, and has had time to answer
  // all of those probes but the last.
  if (witness.echoes_alone < echoes_to_fail_over(radio_loss_)) return false;
  const auto& [newest, middle, oldest] = witness.path().echoed();
  return oldest > own.echoed()[0] && oldest >= own.overdue_at() - own.patience() &&
         now >= middle + own.patience() && !has_lapsed(now, witness);
}

}  // namespace leash::robot
