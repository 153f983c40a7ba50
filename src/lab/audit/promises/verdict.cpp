#include "lab/audit/promises/verdict.h"

#include <algorithm>
#include <tuple>

namespace leash::audit {

void Breaches::keep(Finding finding) {
  constexpr std::size_t kKept = 5;
  const auto order = [](const Finding& one) { return std::tie(one.at, one.sentence); };
  const auto place = std::ranges::upper_bound(first, order(finding), {}, order);
  first.insert(place, std::move(finding));
  if (first.size() > kKept) first.pop_back();
}

void Verdict::breach(Promise promise, Duration at, std::string sentence, std::int64_t count) {
  broken[promise].count += count;
  broken[promise].keep({at, std::move(sentence)});
}

Verdict& Verdict::operator+=(const Verdict& other) {
  for (std::size_t promise = 0; promise < broken.size(); ++promise) {
    broken[promise].count += other.broken[promise].count;
    for (const Finding& finding : other.broken[promise].first) broken[promise].keep(finding);
  }
  commands += other.commands;
  plans += other.plans;
  discarded_commands += other.discarded_commands;
  unconfirmed_commands += other.unconfirmed_commands;
  oldest_at_start = std::max(oldest_at_start, other.oldest_at_start);
  oldest_at_end = std::max(oldest_at_end, other.oldest_at_end);
  ticks_past_500ms += other.ticks_past_500ms;
  um_past_500ms += other.um_past_500ms;
  stopping += other.stopping;
  top_speed_um_s = std::max(top_speed_um_s, other.top_speed_um_s);
  lateness += other.lateness;
  missed_ticks += other.missed_ticks;
  frozen_ticks += other.frozen_ticks;
  held_up_ticks += other.held_up_ticks;
  doubtful_ticks += other.doubtful_ticks;
  for (const auto& [reason, count] : other.refusals) refusals[reason] += count;
  return *this;
}

}  // namespace leash::audit
