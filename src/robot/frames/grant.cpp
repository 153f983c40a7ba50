#include "robot/frames/grant.h"

#include "wire/stamp.h"

namespace leash::robot {

bool Grant::allows(Instant now, Instant captured, bool deaf) const {
  if (captured < from_) return false;
  if (unanswered_.empty() || captured >= unanswered_.back().captured + apart_) return true;
  // Beyond the granted frames, a heartbeat must have got through since the last was overdue.
  return !deaf && (unanswered_.size() < frames_ ? now : echoed_) >= unanswered_.back().overdue;
}

void Grant::on_sent(Instant now, FrameNumber frame, Instant captured, std::size_t bytes,
                    const wire::Path& path) {
  // A grant with no bound, as the peers of bench/ give, waits for no answer.
  if (frames_ == 0) return;
  unanswered_.push_back({frame, captured, now, now + path.patience_for(bytes), bytes});
}

bool Grant::on_echo(Instant now, const wire::Echo& echo, wire::Path& path) {
  from_ = echo.has_send_from_us() ? wire::to_instant(echo.send_from_us()) : kNever;
  echoed_ = wire::to_instant(echo.heartbeat_sent_us());
  frames_ = echo.frames();
  apart_ = echo.apart_ms() * 1ms;
  const std::size_t before = unanswered_.size();
  const FrameNumber arrived{echo.frame()};
  for (; !unanswered_.empty() && unanswered_.front().frame <= arrived; unanswered_.pop_front()) {
    const Sent& sent = unanswered_.front();
    if (sent.frame == arrived && sent.bytes > 0) path.on_delivered(now, sent.at, sent.bytes);
  }
  return unanswered_.size() < before;
}

Instant Grant::overdue_after(Instant since) const {
  for (const Sent& sent : unanswered_) {
    if (sent.overdue > since) return sent.overdue;
  }
  return kNever;
}

void Grant::hasten() {
  if (from_ == kNever) return;
  from_ = Instant::min();
  if (!unanswered_.empty()) unanswered_.back().captured = Instant::min();
}

}  // namespace leash::robot
