#include "lab/sim/agenda.h"

#include <algorithm>

namespace leash::sim {
namespace {

// How many events ahead each stage of fetching runs.
constexpr std::size_t kFetchEvent = 4;
constexpr std::size_t kForesee = 2;
constexpr std::size_t kEventBytes = 128;

}  // namespace

void Agenda::add(Duration at, Event& event) {
  at = std::max(at, now_);
  const std::int64_t page = at / kPage;
  if (page <= page_) return insert({at, &event});
  if (page < page_ + kPages) return pages_[page % kPages].push_back({at, &event});
  distant_.emplace(at, &event);
}

void Agenda::run_until(Duration end) {
  while (next_ < open_.size() ? open_[next_].at < end : (page_ + 1) * kPage < end) {
    if (next_ == open_.size()) {
      turn_page();
      continue;
    }
    if (next_ + kFetchEvent < open_.size()) fetch(open_[next_ + kFetchEvent].event, kEventBytes);
    if (next_ + kForesee < open_.size()) open_[next_ + kForesee].event->foresee();
    const Entry entry = open_[next_++];
    now_ = entry.at;
    entry.event->happen();
  }
  now_ = std::max(now_, end);
}

void Agenda::turn_page() {
  std::vector<Entry>& page = pages_[++page_ % kPages];
  open_.clear();
  next_ = 0;
  for (const Entry entry : page) insert(entry);
  page.clear();
  while (!distant_.empty() && distant_.begin()->first / kPage < page_ + kPages) {
    const auto entry = distant_.extract(distant_.begin());
    add(entry.key(), *entry.mapped());
  }
}

void Agenda::insert(Entry entry) {
  open_.push_back(entry);
  std::size_t place = open_.size() - 1;
  for (; place > next_ && open_[place - 1].at > entry.at; --place) open_[place] = open_[place - 1];
  open_[place] = entry;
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
  ring();
}

}  // namespace leash::sim
