#include "ops/node/odometer.h"

#include <algorithm>
#include <utility>

#include "ops/names.h"
#include "orders/order.h"
#include "orders/vendors.h"

namespace leash::ops {
namespace {

constexpr Duration kVersionKeptFor = 7 * 24h;
constexpr std::size_t kMostVersionsKept = 64;

}  // namespace

void Odometer::see(Instant at, RelayState& relay) {
  auto before = std::exchange(boots_, {});
  for (const RobotState& robot : relay.robots()) {
    if (!robot.has_telemetry()) continue;
    const wire::Telemetry& now = robot.telemetry();
    const std::pair key(robot.name(), robot.boot());
    boots_.insert(before.extract(key));
    Boot& boot = boots_[key];
    const bool known = std::exchange(boot.epoch, robot.epoch()) == robot.epoch();

    const auto advance = [&](std::uint64_t& total, std::uint64_t& counted, std::uint64_t count) {
      if (known && count > counted) total += count - counted;
      counted = std::max(counted, count);
    };
    advance(total_.driven_mm, boot.counts.driven_mm, millimetres_in(now));
    advance(total_.wanting_ticks, boot.counts.wanting_ticks, now.wanting_ticks());
    advance(total_.fresh_ticks, boot.counts.fresh_ticks, now.fresh_ticks());
    for (int i = 0; i < std::min<int>(now.spent().ticks_size(), wire::Spent::Use_ARRAYSIZE); ++i) {
      advance(total_.spent_ticks[i], boot.counts.spent_ticks[i], now.spent().ticks(i));
    }
    for (int i = 0; i < std::min<int>(now.refusals_size(), guard::kRefusalCount); ++i) {
      advance(total_.refusals[i], boot.counts.refusals[i], now.refusals(i));
    }
    count_work(at, now, known, boot);
  }
  follow_rollouts(relay);
  list_versions(at, relay);
}

// Versions are comparable only over the same time. One customer's order begins nobody else's anew.
void Odometer::follow_rollouts(RelayState& relay) {
  const std::set<std::string> known = std::exchange(rollouts_, {});
  const wire::Order* newest = nullptr;
  for (std::uint32_t place = 0; const wire::Order& order : relay.orders()) {
    const bool is_customers = !relay.zone().empty() && place++ >= relay.orders_of_zone() &&
                              !orders::is_vendors(order.id().series());
    if (order.kind() != wire::Order::MODEL || is_customers) continue;
    if (known.contains(*rollouts_.insert(orders::id_text(order)).first)) continue;
    if (newest == nullptr || orders::overrides(order, *newest)) newest = &order;
  }
  if (newest != nullptr) {
    rollout_ = orders::id_text(*newest);
    for (auto& [name, version] : versions_) version.before_order = version.counts;
  }
  relay.set_rollout(rollout_);
}

void Odometer::count_work(Instant now, const wire::Telemetry& telemetry, bool known, Boot& boot) {
  if (telemetry.ticks() < boot.ticks) return;
  const auto before = std::exchange(boot.work, {});
  for (const wire::VersionWork& work : telemetry.versions()) {
    WorkCounts& counts = boot.work[work.since_ticks()];
    std::copy_n(work.counts().begin(),
                std::min(work.counts_size(), wire::VersionWork::Count_ARRAYSIZE), counts.begin());
    const auto last = before.find(work.since_ticks());
    if (!known || (last == before.end() && work.since_ticks() < boot.ticks)) continue;
    const WorkCounts counted = last == before.end() ? WorkCounts{} : last->second;
    Version& version = versions_[work.version()];
    version.seen = now;
    for (std::size_t i = 0; i < counts.size(); ++i) {
      version.counts[i] += counts[i] - std::min(counts[i], counted[i]);
    }
  }
  boot.ticks = telemetry.ticks();
}

void Odometer::list_versions(Instant now, RelayState& relay) {
  std::erase_if(versions_, [&](auto& entry) { return now - entry.second.seen > kVersionKeptFor; });
  while (versions_.size() > kMostVersionsKept) {
    versions_.erase(
        std::ranges::min_element(versions_, {}, [](auto& one) { return one.second.seen; }));
  }
  std::map<std::string_view, std::uint32_t> robots;
  for (const RobotState& robot : relay.robots()) {
    const auto& versions = robot.telemetry().versions();
    if (wants_to_move(robot) && !versions.empty()) ++robots[versions[0].version()];
  }
  for (const auto& [name, version] : versions_) {
    VersionTotals& totals = *relay.add_versions();
    totals.set_version(name);
    totals.mutable_counts()->Add(version.counts.begin(), version.counts.end());
    totals.mutable_before_order()->Add(version.before_order.begin(), version.before_order.end());
    totals.set_robots(robots[name]);
  }
}

}  // namespace leash::ops
