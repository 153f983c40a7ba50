#include "relay/scheduler/resource.h"

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace leash::relay {
namespace {

// A turn starts if this much of it fits, and ends only if the resource is this far overbooked.
constexpr double kMustFit = 0.6;
constexpr double kMostBooked = 1.25;
constexpr double kLeastRoom = 0.25;  // Of the capacity, however much the standing load takes.
// A span is judged once it is so long and has so many frames, or else after the longest.
constexpr Duration kShortestSpan = 200ms;
constexpr Duration kLongestSpan = 1s;
constexpr std::size_t kFramesInSpan = 12;
constexpr std::size_t kFewestFrames = 3;
// The most by which the capacity moves in a second, but for a jam.
constexpr double kGainEachS = 0.12;
constexpr double kQuickGainEachS = 0.5;
// A jam is a queue of so many times the bearable. What crosses in one is all that can, and this
// share of that is booked, so that the queue drains.
constexpr double kJam = 2.5;
constexpr double kBookedInJam = 0.75;
// If the load has fallen to this share, and the delay not to that, the delay is no queue.
constexpr double kLoadFallen = 0.65;
constexpr double kDelayFallen = 0.8;
// A limit that was learnt is forgotten once it is so many times the load.
constexpr double kForgottenAt = 4;
// Leisure grows while frames queue less than this, up to this share of a known capacity.
constexpr double kLeisurelyS = 0.01;
constexpr double kLeisureEachS = 0.5;
constexpr double kMostLeisure = 8;
constexpr double kLeisurelyLoad = 0.4;

}  // namespace

void Resource::reset(double standing) {
  standing_ = standing;
  booked_ = 0;
  full_ = false;
}

double Resource::room() const {
  return std::max(share_ * capacity_ - standing_, kLeastRoom * share_ * capacity_);
}

bool Resource::admits(double need) {
  full_ |= booked_ > 0 && kMustFit * need > left();
  lacked_ |= full_;
  return !full_;
}

bool Resource::keeps(double need) const {
  return booked_ == 0 || booked_ + kMustFit * need <= (jammed() ? 1 : kMostBooked) * room();
}

double Resource::at_leisure() const {
  return std::clamp(kLeisurelyLoad * room() - booked_, 0.0, leisure_ * std::max(booked_, 0.0));
}

void Resource::on_frame(double cost_s, double queued_s, double bearable_s) {
  queues_s_.push_back(queued_s);
  cost_s_ += cost_s;
  bearable_s_ += bearable_s;
}

void Resource::correct(Instant now) {
  since_ = std::min(since_, now);
  const std::size_t frames = queues_s_.size();
  if (now - since_ < (frames < kFramesInSpan ? kLongestSpan : kShortestSpan)) return;
  const double span_s = to_seconds(now - std::exchange(since_, now));
  const double used = (cost_s_ / span_s + standing_) / share_;
  const double step_s = std::min(span_s, to_seconds(kLongestSpan));
  if (frames >= kFewestFrames) {
    // The median, so that a few robots with bad links of their own hold nobody back.
    const auto middle = queues_s_.begin() + std::ssize(queues_s_) / 2;
    std::ranges::nth_element(queues_s_, middle);
    floor_s_ = std::clamp(*middle, 0.0, floor_s_);
    queued_s_ = std::max(0.0, *middle - floor_s_);
    judge(used, bearable_s_ / static_cast<double>(frames), step_s);
  } else {
    queued_s_ = 0;
    judge(used, 1, step_s);
  }
  queues_s_.clear();
  cost_s_ = bearable_s_ = 0;
  lacked_ = false;
}

void Resource::judge(double used, double bearable_s, double span_s) {
  const double strain = queued_s_ / bearable_s;
  leisure_ = queued_s_ < kLeisurelyS ? std::min(kMostLeisure, leisure_ + kLeisureEachS * span_s)
                                     : leisure_ / 2;
  jams_ = strain > kJam ? jams_ + 1 : 0;
  slow_ = strain > 1 ? slow_ + 1 : 0;
  if (slow_ == 0) {
    const double ease = 1 - strain;
    if (lacked_) {
      capacity_ *= 1 + span_s * (kGainEachS * ease + kQuickGainEachS * std::pow(ease, 8));
    } else if (capacity_ < forecast_) {
      capacity_ = std::min(forecast_, capacity_ * (1 + span_s * kGainEachS * ease));
      if (capacity_ > kForgottenAt * used) capacity_ = forecast_;
    }
    return;
  }
  leisure_ = 0;
  // One slow span may be a stall of this relay.
  if (slow_ == 1) slow_capacity_ = capacity_;
  if (slow_ == 1 && !limits()) return;
  if (slow_ <= 2) {
    slow_used_ = used;
    slow_queued_s_ = queued_s_;
  }
  if (used < std::min(kLoadFallen * slow_used_, kLeisurelyLoad * forecast_) &&
      queued_s_ > kDelayFallen * slow_queued_s_) {
    floor_s_ += std::exchange(queued_s_, 0);
    capacity_ = slow_capacity_;
    slow_ = jams_ = 0;
  } else if (jams_ > 1) {
    capacity_ = std::min(capacity_, kBookedInJam * used);
  } else {
    capacity_ = std::min(capacity_, std::max(used, (booked_ + standing_) / share_) *
                                        (slow_ > 1 ? 1 : INFINITY)) *
                (1 - span_s * kGainEachS * std::min(strain - 1, kJam));
  }
}

}  // namespace leash::relay
