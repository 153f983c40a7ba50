#include "lab/sim/agenda.h"

#include <algorithm>

namespace leash::sim {

void Agenda::add(Duration at, Event& event) {
  entries_.push({std::max(at, now_), added_++, &event});
}

void Agenda::run_until(Duration end) {
  while (!entries_.empty() && entries_.top().at < end) {
    const Entry next = entries_.top();
    entries_.pop();
    now_ = next.at;
    next.event->happen();
  }
  now_ = std::max(now_, end);
}

void Alarm::set(Duration at) {
  due_ = std::max(at, agenda_.now());
  if (due_ >= queued_) return;
  queued_ = due_;
  agenda_.add(due_, *this);
}

void Alarm::happen() {
  if (queued_ != agenda_.now()) return;
  queued_ = kNoTime;
  if (due_ > agenda_.now()) return set(due_);
  due_ = kNoTime;
  ring_();
}

}  // namespace leash::sim
