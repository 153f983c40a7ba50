#include "lab/audit/fault_costs.h"

#include <algorithm>
#include <numeric>

#include "base/time.h"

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
  for (auto account = accounts_.begin(); account != accounts_.end(); ++account) {
    const Span span = seconds_of(account->mark);
    const Duration settled = std::min(scenario.warmup, kAftermath);
    for (auto second = span.from / 1s - 1;
         second >= settled / 1s && account->usual_seconds.size() < kUsualSeconds; --second) {
      if (second < account->usual_from / 1s && !account->usual_seconds.empty()) break;
      if (first_undone[second] > account->mark.at) account->usual_seconds.push_back(second);
    }
    for (auto second = span.from / 1s; second < span.to / 1s; ++second) {
      first_undone[second] = std::min(first_undone[second], account->mark.until);
    }
    for (auto later = account + 1; later != accounts_.end() && later->mark.at < span.to; ++later) {
      account->mark.overlaps = later->mark.overlaps = true;
      if (later->mark.at < account->mark.at + kAftermath || later->mark.at >= account->mark.until ||
          !lies_in(later->robots, account->robots)) {
        continue;
      }
      account->inner.push_back(later - accounts_.begin());
      later->usual_from = span.from + 1s;
    }
  }
}

void FaultCosts::open_account(const lab::Fault& fault, Duration at) {
  const Duration until = std::min(at + fault.lasts.value_or(scenario_.end()), scenario_.end());
  const lab::NodeRange fleet{0, scenario_.robot_count()};
  Account account{.mark = {std::string(name_of(fault.kind)), fault.target_name, at, until},
                  .robots = fleet,
                  .fault = &fault};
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
    Span own{mark.at, mark.until + kAftermath};
    for (const std::size_t inner : account.inner) {
      const Account& other = accounts_[inner];
      if (other.robots.contains(robot)) own.to = std::min(own.to, other.mark.at);
    }
    const Span lapse = worst_lapse(progress.lapses, own).span;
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
  if (account.fault->steering && !account.fault->strikes(*relay)) return;
  const Span after{at, at + kAftermath};
  if (std::ranges::none_of(progress.wanting, [&](Span s) { return s.touches(after); })) return;
  const Lapse worst = worst_lapse(progress.lapses, after);
  account.failover.without_lease.add(worst.span.length());
  account.failover.robots_stopped += worst.stopped ? 1 : 0;
  const Span before = worst_lapse(progress.lapses, {at - kAftermath, at}).span;
  account.failover.before.add(before.within({0us, at}).length());
}

std::optional<double> FaultCosts::metres_lost(const Account& account) const {
  if (account.usual_seconds.empty()) return std::nullopt;
  const Span span = seconds_of(account.mark);
  const double usual_um = static_cast<double>(account.usual_um * (span.length() / 1s)) /
                          static_cast<double>(account.usual_seconds.size());
  double lost = (usual_um - static_cast<double>(account.progress_um)) / 1e6;
  for (const std::size_t inner : account.inner) {
    const FaultMark& other = accounts_[inner].mark;
    const Span its = seconds_of(other);
    lost -= other.metres_lost.value_or(0) * to_seconds(its.within(span).length()) /
            to_seconds(std::max<Duration>(its.length(), 1s));
  }
  return std::max(lost, 0.0);
}

void FaultCosts::finish(Report& report) && {
  for (std::size_t i = accounts_.size(); i-- > 0;) {
    accounts_[i].mark.metres_lost = metres_lost(accounts_[i]);
  }
  for (Account& account : accounts_) {
    account.mark.robots = account.robots.size();
    report.faults.push_back(account.mark);
    if (!account.relays) continue;
    account.failover.fault = account.mark;
    report.failovers.push_back(std::move(account.failover));
  }
}

}  // namespace leash::audit
