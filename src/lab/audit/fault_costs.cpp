#include "lab/audit/fault_costs.h"

#include <algorithm>
#include <numeric>

namespace leash::audit {
namespace {

// What begins later than this after a fault is not laid at its door.
constexpr Duration kAftermath = 5s;
constexpr std::size_t kUsualSeconds = 10;

// `lapses` are in order and apart.
Lapse worst_lapse(const std::vector<Lapse>& lapses, Span window) {
  Lapse worst;
  auto lapse = std::ranges::partition_point(
      lapses, [&](const Lapse& one) { return one.span.to < window.from; });
  for (; lapse != lapses.end() && lapse->span.touches(window); ++lapse) {
    if (lapse->span.length() > worst.span.length()) worst.span = lapse->span;
    worst.stopped |= lapse->stopped;
  }
  return worst;
}

bool lies_in(lab::NodeRange part, lab::NodeRange whole) {
  return whole.first <= part.first && part.end <= whole.end;
}

}  // namespace

FaultCosts::FaultCosts(const lab::Scenario& scenario) : scenario_(scenario) {
  for (const lab::FaultEvent& event : scenario.timeline) {
    if (event.made) open_account(scenario.faults[event.fault], event.at);
  }
  // A fault that is still in force belongs to the usual state. One that was undone does not.
  std::vector<Duration> first_undone(seconds_in(scenario), Duration::max());
  for (Account& account : accounts_) {
    const Span span = seconds_of(account.mark);
    const auto settled = std::min(scenario.warmup, kAftermath) / 1s;
    for (auto second = span.from / 1s - 1;
         second >= settled && account.usual_seconds.size() < kUsualSeconds; --second) {
      if (first_undone[second] > account.mark.at) account.usual_seconds.push_back(second);
    }
    for (auto second = span.from / 1s; second < span.to / 1s; ++second) {
      first_undone[second] = std::min(first_undone[second], account.mark.until);
    }
  }
}

void FaultCosts::open_account(const lab::Fault& fault, Duration at) {
  const Duration until = std::min(at + fault.lasts.value_or(scenario_.end()), scenario_.end());
  const lab::NodeRange fleet{0, scenario_.robot_count()};
  Account account{.mark = {std::string(name_of(fault.kind)), fault.target_name, at, until},
                  .robots = fleet};
  std::vector sides{fault.target};
  if (fault.kind == lab::FaultKind::kCut) sides.insert(sides.begin(), fault.from);
  for (const lab::NodeRange side : sides) {
    if (lies_in(side, fleet)) account.robots = side;
    if (lies_in(side, scenario_.relays.nodes)) account.relays = side;
  }
  accounts_.push_back(std::move(account));
}

Span FaultCosts::seconds_of(const FaultMark& fault) const {
  using std::chrono::seconds;
  const Duration end = std::chrono::floor<seconds>(scenario_.end());
  return {std::min<Duration>(std::chrono::floor<seconds>(fault.at), end),
          std::min<Duration>(std::chrono::ceil<seconds>(fault.until + kAftermath), end)};
}

void FaultCosts::add(lab::NodeIndex robot, const Progress& progress, const PoolUse& use) {
  std::vector<std::int64_t> by_um(progress.seconds.size() + 1);  // By the start of each second.
  std::transform_inclusive_scan(progress.seconds.begin(), progress.seconds.end(), by_um.begin() + 1,
                                std::plus(), [](const Second& one) { return one.progress_um; });
  for (Account& account : accounts_) {
    if (!account.robots.contains(robot)) continue;
    FaultMark& mark = account.mark;
    const Span span = seconds_of(mark);
    account.progress_um += by_um[span.to / 1s] - by_um[span.from / 1s];
    for (const std::size_t second : account.usual_seconds) {
      account.usual_um += progress.seconds[second].progress_um;
    }
    const Span lapse = worst_lapse(progress.lapses, {mark.at, mark.until + kAftermath}).span;
    mark.longest_lapse = std::max(mark.longest_lapse, lapse.to - std::max(lapse.from, mark.at));
    if (account.relays) add_failover(account, progress, use);
  }
}

void FaultCosts::add_failover(Account& account, const Progress& progress,
                              const PoolUse& use) const {
  const Duration at = account.mark.at;
  // The log times an attachment only to the tick.
  const auto stay = std::ranges::find_if(
      use.stays, [&](const Stay& one) { return one.span.contains(at - kTickPeriod); });
  if (stay == use.stays.end()) return;
  const auto relay = scenario_.find(stay->relay);
  if (!relay || !account.relays || !account.relays->contains(*relay)) return;
  const Span after{at, at + kAftermath};
  if (std::ranges::none_of(progress.wanting, [&](Span s) { return s.touches(after); })) return;
  const Lapse worst = worst_lapse(progress.lapses, after);
  account.failover.without_lease.add(worst.span.length());
  account.failover.robots_stopped += worst.stopped ? 1 : 0;
  const Span before = worst_lapse(progress.lapses, {at - kAftermath, at}).span;
  account.failover.before.add(before.within({0us, at}).length());
}

void FaultCosts::finish(Report& report) && {
  Duration latest_end = Duration::min();  // Of the faults so far.
  for (auto account = accounts_.begin(); account != accounts_.end(); ++account) {
    FaultMark& mark = account->mark;
    const Span span = seconds_of(mark);
    const auto next = std::next(account);
    mark.overlaps = latest_end > mark.at || (next != accounts_.end() && next->mark.at < span.to);
    latest_end = std::max(latest_end, span.to);
    mark.robots = account->robots.size();
    if (!account->usual_seconds.empty()) {
      const double usual_m = static_cast<double>(account->usual_um * (span.length() / 1s)) / 1e6 /
                             static_cast<double>(account->usual_seconds.size());
      mark.metres_lost = std::max(usual_m - static_cast<double>(account->progress_um) / 1e6, 0.0);
    }
    report.faults.push_back(mark);
    if (!account->relays) continue;
    account->failover.fault = mark;
    report.failovers.push_back(std::move(account->failover));
  }
}

}  // namespace leash::audit
