#include "robot/pilot/waits.h"

#include <algorithm>

#include "log/hindrance.h"

namespace leash::robot {

void Waits::on_frame(FrameNumber frame, Duration age, Duration gap) {
  last_frame_ = frame;
  camera_lag_ = age > accept_within_ / 2 ? age : 0s;
  if (gap > log::kLongestFrameGap) last_gap_ = {frame, gap};
}

void Waits::on_sent(Instant now, FrameNumber frame) {
  constexpr std::size_t kMostUnanswered = 256;  // More than any lease sees.
  if (unanswered_.size() == kMostUnanswered) unanswered_.pop_front();
  unanswered_.emplace_back(frame, now);
  last_sent_ = frame;
}

void Waits::on_answer(FrameNumber frame) {
  while (!unanswered_.empty() && unanswered_.front().first <= frame) unanswered_.pop_front();
}

std::optional<log::Lapse> Waits::on_report(Instant now, const guard::Report& report,
                                           Duration silence, bool has_plan, bool syncs) {
  if (report.started) synced_for_ = 0s;
  if (has_plan && syncs) synced_for_ += kTickPeriod;
  const std::optional<FrameNumber> leased = std::exchange(leased_, std::nullopt);
  if (report.command && report.command->source == guard::Source::kPlan)
    leased_ = report.command->frame;
  if (!leased || leased_ || report.cut != guard::Cut::kNone || report.froze()) return std::nullopt;

  log::Lapse lapse;
  const Duration gap = std::max(silence, last_gap_.first > *leased ? last_gap_.second : 0us);
  if (gap > log::kLongestFrameGap) {
    oversized_after_ >= *leased ? lapse.set_oversized_ms(gap / 1ms)
                                : lapse.set_camera_gap_ms(gap / 1ms);
  }
  lapse.set_camera_lag_ms(camera_lag_ / 1ms);
  // The briefest sync may happen to span the start of one tick.
  if (synced_for_ > kTickPeriod) lapse.set_sync_ms(synced_for_ / 1ms);
  if (has_plan) {
    lapse.set_awaited(log::Lapse::START);
  } else if (!unanswered_.empty()) {
    lapse.set_awaited(log::Lapse::ANSWER);
    lapse.set_answer_ms((now - unanswered_.front().second) / 1ms);
  } else if (last_sent_ <= *leased) {
    lapse.set_awaited(log::Lapse::FRAME);
  }
  return lapse;
}

}  // namespace leash::robot
