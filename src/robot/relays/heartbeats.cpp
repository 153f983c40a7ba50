#include "robot/relays/heartbeats.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "wire/stamp.h"
#include "wire/throttle.h"

namespace leash::robot {
namespace {

constexpr Duration kInTurnPeriod = 50ms;
constexpr Duration kIdlePeriod = 250ms;
constexpr Duration kStandbyPeriod = 500ms;
// A round trip that is off by this much is measured again soon.
constexpr Duration kUnsettledBy = 25ms;
// While the primary is overdue. After kProbingLasts the fault is plainly not a blink.
constexpr Duration kProbePeriod = 21ms;
// On a slower radio probes are as much further apart, or they would keep its cell jammed.
constexpr int kQuickProbesKbitS = 26'000;
constexpr Duration kIdleProbePeriod = 100ms;
constexpr Duration kProbingLasts = 600ms;
constexpr int kHeartbeatsInRadioLoss = 32;
constexpr double kGoodRadioLoss = 0.01;

// A lossy radio can silence the primary three times in a row. Each further echo that the robot
// waits for makes a real failover a probe longer, so up to 2% of packets lost it waits for none.
int echoes_to_fail_over(double loss) { return std::clamp(static_cast<int>(90 * loss), 3, 8); }

// Probes must not be what keeps a slow relay slow. Slowness that all paths have is the radio's.
Duration least_probe_gap(std::span<const RelayLink> links, const RelayLink& primary) {
  const Duration own = primary.path().patience();
  Duration shared = links.size() > 1 ? own : 0s;
  for (const RelayLink& relay : links) shared = std::min(shared, relay.path().patience());
  return (own - shared) / 2 + shared / 8 + 1ms;
}

}  // namespace

bool has_lapsed(Instant now, const RelayLink& relay) {
  return relay.path().echoed()[0] <
         now - 2 * (kStandbyPeriod + relay.throttle) - relay.slack - 100ms;
}

bool has_failed(Instant now, const RelayLink& primary, const RelayLink& witness) {
  return now >= std::max(witness.witness.proves_death, primary.filled_until) &&
         !has_lapsed(now, witness);
}

void Heartbeats::set_radio_rate(std::uint32_t kbit_s) {
  radio_gap_ = kbit_s == 0 ? 0s : std::min(kIdlePeriod, kProbePeriod * kQuickProbesKbitS / kbit_s);
}

void Heartbeats::on_echo(Instant now, RelayLink& from, const wire::Echo& echo,
                         const RelayLink* primary) {
  deaf_ = false;
  from.beat = std::min<Duration>(echo.beat_ms() * 1ms, wire::kLongestBeat);
  // A relay that throttles is late, not dead, and more heartbeats would make it later.
  if (echo.alarm() && primary != nullptr && primary->throttle == 0s) alarmed_ = now;
  const Instant sent = wire::to_instant(echo.heartbeat_sent_us());
  if (&from != primary || sent <= from.path().echoed()[0]) return;
  unsettled_ = echo.throttle_ms() == 0 &&
               std::chrono::abs(now - sent - from.path().round_trip()) > kUnsettledBy;
}

void Heartbeats::send(Instant now, std::span<RelayLink> links, RelayLink* primary,
                      const std::function<void(RelayLink&)>& send) {
  doubts_ = primary != nullptr && (now >= primary->path().overdue_at() || now >= answer_due_);
  deaf_ = links.size() > 1 && std::ranges::all_of(links, [&](const RelayLink& relay) {
            return now - kProbePeriod >= relay.path().overdue_at();
          });
  if (primary != nullptr) probe_gap_ = std::max(radio_gap_, least_probe_gap(links, *primary));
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
  if (with_primary) {
    primary->slack = 0s;
    send(*primary);
  }
  for (RelayLink* other : others) {
    measure_radio(now, *other);
    if (with_primary && now >= primary->filled_until) other->race.start_round(now, suspected);
    other->slack = slack(primary);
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

Duration Heartbeats::slack(const RelayLink* primary) const {
  return primary != nullptr ? std::max<Duration>(0s, 2 * primary->beat - kStandbyPeriod) : 0s;
}

Instant Heartbeats::next_usual(const RelayLink& relay, const RelayLink* primary) const {
  const Instant sent = relay.path().last_sent();
  if (primary == nullptr) return sent + kIdlePeriod;
  const Instant latest = sent + kStandbyPeriod + slack(primary);
  if (&relay != primary) {
    if (relay.race.in_doubt() && primary->throttle == 0s) {
      return sent + std::clamp(primary->path().patience() / 2 + 1ms, kInTurnPeriod, kStandbyPeriod);
    }
    const bool missed = relay.slack > 0s && relay.path().overdue_at() != kNever;
    return missed || relay.better_since != kNever || primary->loses_frames ? sent + kIdlePeriod
                                                                           : latest;
  }
  const Duration alone = in_turn_ ? kInTurnPeriod : kIdlePeriod;
  if (relay.beat <= alone) return sent + alone;
  if (unsettled_) return sent + std::max(alone, relay.beat / 4);
  if (relay.loses_frames) return sent + std::min(relay.beat, kIdlePeriod);
  return std::min(latest, std::max(sent, heard_) + relay.beat);
}

Instant Heartbeats::next_check(const RelayLink& primary) const {
  if (alarmed_ > primary.path().last_sent()) return alarmed_;
  return answer_due_ == kNever ? kNever : answer_due_ + primary.throttle;
}

Instant Heartbeats::next(const RelayLink& relay, const RelayLink* primary) const {
  const Instant usual = next_usual(relay, primary) + relay.throttle;
  if (primary == nullptr) return usual;
  const Instant next = std::min(usual, next_check(*primary));
  const Instant sent = relay.path().last_sent();
  const Instant overdue = primary->path().overdue_at();
  if (overdue == kNever || sent > overdue + kProbingLasts + 2 * primary->throttle) return next;
  // A deaf robot can learn nothing of its relays, but its frames wait for the primary's first echo.
  const bool hurried = in_turn_ && (!deaf_ || &relay == primary);
  const Duration probe =
      std::max(hurried ? kProbePeriod : kIdleProbePeriod, probe_gap_) + primary->throttle / 2;
  // Other robots have done the first wait.
  const bool warned = alarmed_ > primary->path().echoed()[0];
  return std::min(next, std::max(warned ? alarmed_ : overdue, sent + probe));
}

void Heartbeats::on_witness(const RelayLink& primary, RelayLink& other) const {
  if (++other.witness.echoes < echoes_to_fail_over(std::max(radio_loss_, primary.loss()))) return;
  // The primary was probed beside each of the witness's last three. It gets time to answer all of
  // those probes but the last, though less than for a lone one: jitter seldom holds up them all.
  const wire::Path& own = primary.path();
  const auto& [newest, middle, oldest] = other.path().echoed();
  if (oldest <= own.echoed()[0] || oldest < own.overdue_at() - own.patience()) return;
  other.witness.proves_death = std::min(other.witness.proves_death,
                                        middle + own.patience() - 2 * radio_jitter(primary, other));
}

}  // namespace leash::robot
