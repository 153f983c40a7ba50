#include "relay/scheduler/media/resource.h"

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace leash::relay {
namespace {

// A turn starts if this much of it fits, and ends only if the resource is this far overbooked.
constexpr double kMustFit = 0.6;
constexpr double kMostBooked = 1.25;
constexpr double kOnlyAloneAt = 2;  // So the load can be cut no further.
// Retries and trials are not booked. No turn starts while the real load is this much of the room.
constexpr double kMostUsed = 1.3;
constexpr double kLatelyS = 0.7;
constexpr double kLeastRoom = 0.25;  // Of the capacity, however much the standing load takes.
// The more frames a span has, the sooner it is judged.
constexpr Duration kShortestSpan = 200ms;
constexpr Duration kUsualSpan = 800ms;
constexpr Duration kLongestSpan = 3s;
constexpr std::size_t kFramesInSpan = 12;
constexpr std::size_t kFewestFrames = 3;
// The most by which the capacity moves in a second, but for a jam.
constexpr double kGainEachS = 0.12;
// While frames hardly queue, it grows by this much too. A limit that was learnt may be of a dip.
constexpr double kQuickGainEachS = 0.3;
constexpr double kQuickGainOfLearntEachS = 1.5;
// Staggered frames hardly queue until they jam, which costs seconds. So a forecast grows by only
// this much at that pace. Its ceiling then creeps up, and each jam lowers it.
constexpr double kFirstCeiling = 1.16;
constexpr double kLowestCeiling = 0.6;
constexpr double kCeilingGainEachS = 0.002;
constexpr double kCeilingAfterJam = 0.95;
// The forecast is plainly too low if frames are quicker than it by this share of the bearable.
constexpr double kQuickerBy = 0.5;
// A jam is a queue of so many times the bearable. What crosses in one is all that can, and this
// share of that is booked, so that the queue drains.
constexpr double kJam = 2;
constexpr double kBookedInJam = 0.75;
constexpr double kJamLasts = 0.96;      // Times that, for each further span of it.
constexpr double kDeepestCut = 0.8;     // In a span that is slow, and no jam.
constexpr double kHasteEachSpan = 0.1;  // So that a delay which is no queue is soon found out.
// A relay with less of a cell sees only a robot or two, whose own links may be slow. Only a jam
// takes its capacity below the forecast.
constexpr double kTellingShare = 0.25;
constexpr double kLeastCapacity = 1e-3;
// If the load has fallen to this share, and the delay not to that, the delay is no queue.
constexpr double kLoadFallen = 0.65;
constexpr double kDelayFallen = 0.8;
// Unless so many times more is booked than crosses.
constexpr double kOverflowsAt = 1.6;
// A limit that was learnt is forgotten once it is so many times the load.
constexpr double kForgottenAt = 4;
// A limit under this share of what lately crossed with ease is taken for a dip, such as a spell of
// loss. That load is tried again as soon as frames are quick.
constexpr double kDipUnder = 0.5;
constexpr double kEasedS = 2;
// A jam that ends so soon after the cut may have been cured by it. The next try is then smaller.
constexpr double kDrainsS = 1.5;
constexpr double kDipRetried = 0.6;
// So is one far under this share of the rate at which frames now cross.
constexpr double kTriedOfRate = 0.6;
constexpr double kQuickestCrossingS = 0.001;
// A delay that is no queue may be jitter, and then varies by this share of itself.
constexpr double kFloorVaries = 0.5;
// Leisure grows while frames queue less than this, up to this share of a known capacity.
constexpr double kLeisurelyS = 0.01;
constexpr double kLeisureEachS = 0.5;
constexpr double kMostLeisure = 8;
constexpr double kLeisurelyLoad = 0.4;
// The capacity settles at about seven eighths of the true rate, and frames leave at that rate.
constexpr double kPace = 1.15;
constexpr double kPaceOfForecast = 1.18;  // At most. Offers and receipts cross the line too.
constexpr Duration kLongestBacklog = 5ms;

}  // namespace

Resource::Resource(double forecast)
    : forecast_(forecast), capacity_(forecast), ceiling_(kFirstCeiling * forecast) {}

void Resource::reset(double standing) {
  standing_ = standing;
  booked_ = 0;
  full_ = false;
}

double Resource::room() const {
  return std::max(share_ * capacity_ - standing_, kLeastRoom * share_ * capacity_);
}

bool Resource::admits(double need) {
  if (need == 0) return true;
  full_ |= booked_ > 0 && (kMustFit * need > left() || lately_ > kMostUsed * room());
  lacked_ |= full_;
  return !full_;
}

bool Resource::keeps(double need) const {
  return booked_ == 0 || booked_ + kMustFit * need <= (jammed() ? 1 : kMostBooked) * room();
}

double Resource::at_leisure() const {
  return std::clamp(kLeisurelyLoad * room() - booked_, 0.0, leisure_ * std::max(booked_, 0.0));
}

void Resource::on_sent(Instant now, double cost) {
  clear_at_ =
      std::max(clear_at_, now) +
      from_seconds(std::min(1.0, cost / std::min(kPace * capacity_, kPaceOfForecast * forecast_)));
}

bool Resource::backed_up(Instant now) const { return clear_at_ > now + kLongestBacklog; }

void Resource::on_timed(double cost, double took_s) {
  rates_ = {cost / std::max(took_s, kQuickestCrossingS), rates_[0]};
}

void Resource::on_carried(double cost) {
  carried_ += cost;
  lately_ += cost / kLatelyS;
}

void Resource::on_delay(double queued_s, double bearable_s) {
  queues_s_.push_back(queued_s);
  bearable_s_ += bearable_s;
}

void Resource::correct(Instant now) {
  since_ = std::min(since_, now);
  lately_ *=
      std::exp(-to_seconds(now - std::max(std::exchange(corrected_, now), now - 1min)) / kLatelyS);
  const std::size_t frames = queues_s_.size();
  const Duration least = frames >= (is_in_dip() ? 1 : kFramesInSpan) ? kShortestSpan
                         : frames >= kFewestFrames                   ? kUsualSpan
                                                                     : kLongestSpan;
  if (now - since_ < least) return;
  const double span_s = to_seconds(now - std::exchange(since_, now));
  const double used = (carried_ / span_s + standing_) / share_;
  const double step_s = std::min(span_s, to_seconds(kUsualSpan));
  dipped_s_ = is_in_dip() ? dipped_s_ + span_s : 0;
  if (frames > 0) {
    // The median, so that a few robots with bad links of their own hold nobody back.
    const auto middle = queues_s_.begin() + (std::ssize(queues_s_) - 1) / 2;
    std::ranges::nth_element(queues_s_, middle);
    floor_s_ = std::clamp(*middle, 0.0, floor_s_);
    // Each cut stands robots, so the further it has gone, the longer a queue is borne.
    const double cut = has_forecast() ? std::max(1.0, forecast_ / capacity_) : 1;
    const double bearable_s = cut * bearable_s_ / static_cast<double>(frames);
    judge(used, std::max(0.0, *middle - floor_s_), bearable_s + kFloorVaries * floor_s_, step_s);
    move_ceiling(*middle < -kQuickerBy * bearable_s, step_s);
  } else {
    slow_ = jams_ = 0;
  }
  queues_s_.clear();
  carried_ = bearable_s_ = 0;
  lacked_ = false;
}

double Resource::worth_a_try() const {
  const double by_rate = std::min(forecast_, kTriedOfRate * std::ranges::min(rates_));
  // Where frames must be paced, a wrong try would drop most of them. So it takes a measured rate.
  return std::max(clear_at_ == Instant::min() ? eased_ : 0, rate_misled_ ? 0 : by_rate);
}

bool Resource::is_in_dip() const { return capacity_ < kDipUnder * worth_a_try(); }

void Resource::move_ceiling(bool quicker_than_forecast, double span_s) {
  if (jams_ == 2) ceiling_ = std::max(kCeilingAfterJam * ceiling_, kLowestCeiling * forecast_);
  if (capacity_ <= ceiling_) return;
  if (!quicker_than_forecast)
    capacity_ = std::min(capacity_, ceiling_ * (1 + span_s * kCeilingGainEachS));
  ceiling_ = capacity_;
}

void Resource::judge(double used, double queued_s, double bearable_s, double span_s) {
  const double before_s = std::exchange(queued_s_, queued_s);
  const double strain = queued_s_ / bearable_s;
  leisure_ = queued_s_ + floor_s_ < kLeisurelyS
                 ? std::min(kMostLeisure, leisure_ + kLeisureEachS * span_s)
                 : leisure_ / 2;
  const bool overflows =
      booked_ >= telling_load_ && (booked_ + standing_) / share_ >
                                      kOverflowsAt * std::max(used, (lately_ + standing_) / share_);
  if (overflows) floor_s_ /= 2;
  jams_ = strain > kJam ? jams_ + 1 : 0;
  slow_ = strain > 1 ? slow_ + 1 : 0;
  if (slow_ == 0) {
    jam_used_ = 0;
    const double ease = 1 - strain;
    if (is_in_dip()) {
      capacity_ = worth_a_try();
      rate_tried_ = true;
      if (dipped_s_ < kDrainsS) eased_ *= kDipRetried;
      return;
    }
    if (!overflows) eased_ += (used - eased_) * span_s / kEasedS;
    rate_tried_ &= lacked_;
    rate_misled_ &= lacked_;
    if (lacked_) {
      // Paced frames hardly queue until they jam, so they give no warning of the last limit.
      const bool is_near = has_forecast()
                               ? capacity_ < 2 * forecast_
                               : clear_at_ > Instant::min() && capacity_ < kPace * last_limit_;
      const double quick = is_near ? kQuickGainEachS : kQuickGainOfLearntEachS;
      capacity_ *= 1 + span_s * (kGainEachS * ease + quick * std::pow(ease, 8));
    } else if (capacity_ < forecast_) {
      capacity_ = std::min(forecast_, capacity_ * (1 + span_s * kGainEachS * ease));
      if (capacity_ > kForgottenAt * used) capacity_ = forecast_;
    }
    return;
  }
  leisure_ = 0;
  rate_misled_ |= rate_tried_;
  // One slow span may be a stall of this relay.
  if (slow_ == 1) slow_capacity_ = capacity_;
  if (slow_ == 1 && !limits()) return;
  if (slow_ <= 2 || overflows || used > slow_used_) {
    slow_used_ = used;
    slow_queued_s_ = queued_s_;
  }
  const bool is_least =
      alone_ || (jams_ == 0 && booked_ > kOnlyAloneAt * room() && lately_ < kOnlyAloneAt * booked_);
  if ((is_least || used <= kLoadFallen * slow_used_) && used < kLeisurelyLoad * forecast_ &&
      queued_s_ > kDelayFallen * slow_queued_s_) {
    floor_s_ += std::exchange(queued_s_, 0);
    capacity_ = slow_capacity_;
    slow_ = jams_ = 0;
  } else if (jams_ > 1) {
    jam_used_ = jams_ == 2 ? used : (jam_used_ + used) / 2;
    capacity_ = std::min(slow_capacity_, kBookedInJam * jam_used_) *
                std::pow(kJamLasts, std::min(jams_ - 2, 20));
  } else if (jam_used_ == 0 || queued_s_ > kDelayFallen * before_s) {
    // After a jam, a queue that is draining is left to.
    const double before = capacity_;
    const double load = std::max(used, (booked_ + standing_) / share_);
    if (slow_ > 1) capacity_ = std::clamp(load, limits() ? kDeepestCut * capacity_ : 0, capacity_);
    capacity_ *= 1 - span_s * kGainEachS * std::min(strain - 1 + kHasteEachSpan * slow_, kJam);
    if (has_forecast() && share_ < kTellingShare)
      capacity_ = std::max(capacity_, std::min(before, forecast_));
  }
  last_limit_ = std::min(slow_capacity_, capacity_ / kDipUnder);
  // It could never grow again from nothing.
  capacity_ = std::max(capacity_, kLeastCapacity);
}

}  // namespace leash::relay
