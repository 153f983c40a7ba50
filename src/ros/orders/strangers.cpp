#include "ros/orders/strangers.h"

#include <algorithm>
#include <utility>

namespace leash::ros {

void Strangers::on_restraint(Instant now, PublisherId id, std::uint64_t number, bool found) {
  const bool known = known_.contains(id);
  if (known && number <= known_.at(id).number) return;
  Message& unheard = find_or_add(unheard_, id, [](const Message& one) { return one.at; });
  unheard.imposed &= number <= unheard.number;
  unheard.number = std::max(unheard.number, number);
  unheard.at = std::min(unheard.at, found || known ? now + kPatience : now);
}

bool Strangers::on_known(Instant now, PublisherId id, std::uint64_t number) {
  constexpr std::size_t kMostKnown = 4096;
  constexpr Duration kTakesEffect = 500ms;
  Message& known = find_or_add(
      known_, id, [](const Message& one) { return one.at; }, kMostKnown);
  if (number <= known.number) return false;
  known = {number, now};
  const auto unheard = unheard_.find(id);
  if (unheard == unheard_.end()) return false;
  const bool restrained = unheard->second.at <= now;
  if (number < unheard->second.number) {
    if (!restrained) unheard->second.at = now + kPatience;
    return false;
  }
  unheard_.erase(unheard);
  if (!restrained) return false;
  heard_at_last_.push_back(id);
  awaited_until_ = now + kTakesEffect;
  return true;
}

bool Strangers::review(Instant now, orders::Set& set) {
  for (const PublisherId id : std::exchange(heard_at_last_, {})) set.withdraw(key_of(id));
  std::erase_if(unheard_, [&](const auto& entry) {
    return entry.second.imposed && set.find(key_of(entry.first)) == nullptr;
  });
  for (auto& [id, unheard] : unheard_) {
    if (unheard.at > now || std::exchange(unheard.imposed, true)) continue;
    set.impose(key_of(id), {.serial = unheard.number, .about = "since DDS did not hand it over"});
  }
  return now < awaited_until_;
}

}  // namespace leash::ros
