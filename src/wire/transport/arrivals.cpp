#include "wire/transport/arrivals.h"

#include <algorithm>

namespace leash::wire {
namespace {

// A datagram counts as lost once between one and two times this many later ones have come in order.
constexpr std::uint16_t kPatience = 24;
constexpr std::uint16_t kLongestCountedGap = 8;
constexpr float kMemory = 1000;

bool before(Sequence a, Sequence b) { return static_cast<std::int32_t>(a - b) < 0; }

}  // namespace

Arrivals::Order Arrivals::note(Sequence sequence) {
  if (ahead(sequence)) {
    advance_to(sequence + 1);
    seen_[sequence % kWindow] = true;
    if (++newest_since_judging_ == kPatience) {
      judge_until(next_judged_end_);
      next_judged_end_ = end_;
      newest_since_judging_ = 0;
    }
    return Order::kNewest;
  }
  if (forgotten(sequence) || seen_[sequence % kWindow]) return Order::kRepeatedOrForgotten;
  seen_[sequence % kWindow] = true;
  if (before(sequence, judged_end_) && counted_[sequence % kWindow])
    lost_ = std::max(0.0F, lost_ - 1);
  return Order::kOvertaken;
}

bool Arrivals::none_of(Sequence first, Sequence count) const {
  if (forgotten(first)) return false;
  for (Sequence sequence = first; sequence != first + count && !ahead(sequence); ++sequence) {
    if (seen_[sequence % kWindow]) return false;
  }
  return true;
}

bool Arrivals::has(Sequence sequence) const {
  return !ahead(sequence) && !forgotten(sequence) && seen_[sequence % kWindow];
}

bool Arrivals::ahead(Sequence sequence) const { return !before(sequence, end_); }

bool Arrivals::forgotten(Sequence sequence) const {
  return !ahead(sequence) && end_ - sequence > kWindow;
}

void Arrivals::advance_to(Sequence end) {
  if (end - end_ >= kWindow) {
    seen_.reset();
    counted_.reset();
    end_ = judged_end_ = next_judged_end_ = end;
    return;
  }
  judge_until(end - kWindow);
  if (before(next_judged_end_, judged_end_)) next_judged_end_ = judged_end_;
  for (; end_ != end; ++end_) seen_[end_ % kWindow] = false;
}

void Arrivals::judge_until(Sequence end) {
  for (; before(judged_end_, end); ++judged_end_) {
    if (!seen_[judged_end_ % kWindow]) {
      if (gap_ <= kLongestCountedGap) ++gap_;
      counted_[judged_end_ % kWindow] = false;
      continue;
    }
    if (gap_ > kLongestCountedGap) gap_ = 0;
    lost_ += static_cast<float>(gap_);
    judged_ += static_cast<float>(gap_ + 1);
    for (; gap_ > 0; --gap_) counted_[(judged_end_ - gap_) % kWindow] = true;
  }
  if (judged_ > kMemory) {
    constexpr float kNegligible = 0.01F;
    lost_ = lost_ < kNegligible ? 0 : lost_ * kMemory / judged_;
    judged_ = kMemory;
  }
}

}  // namespace leash::wire
