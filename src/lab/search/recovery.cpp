#include <algorithm>
#include <cmath>
#include <numeric>
#include <regex>
#include <span>

#include "base/time.h"
#include "base/try.h"
#include "lab/audit/run.h"
#include "lab/search/order_judge.h"
#include "lab/search/verdict.h"
#include "lab/world/conditions.h"

namespace leash::search {
namespace {

constexpr Duration kFleetRecoversWithin = 2s;
constexpr Duration kEachRecoversWithin = 5s;
// A desk that has restarted must find its robot, take it again, and hand it back.
constexpr Duration kHandedBackWithin = 8s;
constexpr Duration kLastCommandIsOverAfter = 500ms;
constexpr std::size_t kFinalSeconds = 5;
constexpr double kLeastOfHealthyPace = 0.6;

// A fault goes on for as long as what it held up is still on its way.
Duration aftermath(const lab::Scenario& scenario, const lab::Fault& fault) {
  if (fault.kind == lab::FaultKind::kSlow) {
    // A call is slowed by all that are in force as it starts, and so is its cancelling.
    Duration longest{};
    for (lab::NodeIndex server = fault.target.first; server < fault.target.end; ++server) {
      const double factor =
          lab::slow_factor(scenario, server, fault.at + fault.lasts.value_or(0s) - 1us);
      const lab::ServerGroup& group = scenario.server_group(server);
      const Duration step = group.cancel_step > 0s ? group.cancel_step : group.median;
      longest = std::max({longest, from_seconds(fault.factor * to_seconds(group.median)),
                          from_seconds(factor * to_seconds(step))});
    }
    return longest;
  }
  // A robot's card looks for another cell for that long, even if its own is soon back.
  if (fault.kind == lab::FaultKind::kRadioDown)
    return std::max(0us, scenario.radios[fault.medium].rejoin - fault.lasts.value_or(0s));
  if (fault.kind == lab::FaultKind::kLineRate) return scenario.places[fault.medium].line_queue;
  return fault.delay.value_or(0s) + fault.jitter.value_or(0s);
}

Duration last_fault_ends(const lab::Scenario& scenario, const records::HostRecords& host) {
  Duration last{};
  for (const lab::Fault& fault : scenario.faults) {
    last = std::max(last, fault.at + fault.lasts.value_or(0s) + aftermath(scenario, fault));
  }
  for (const auto& [fault, step, hold] : scenario.ambushes) {
    last = std::max(last, fault.at + fault.lasts.value_or(0s) + hold);
  }
  for (const lab::Order& order : scenario.orders) {
    last = std::max(last, scenario.nodes[order.giver].start_at + order.lasts.value_or(0s));
  }
  for (const lab::PersonGroup& group : scenario.persons) {
    last = std::max(last, scenario.nodes[group.nodes.first].start_at + group.lasts.value_or(0s));
  }
  // A node that was drained starts again only once it has exited.
  for (const records::Life& life : host.lives) {
    if (life.event == records::Life::Event::kStarted) last = std::max(last, life.at);
  }
  return last;
}

// How many robots the pool can keep going at once, if each needs a new plan whenever the least that
// a plan can be counted on to drive has passed.
double robots_sustained(const lab::Scenario& scenario) {
  Duration left = Duration::max();  // Of a lease, for the model and for driving.
  for (const lab::RobotGroup& group : scenario.robots) {
    const Duration delays = group.camera_delay + 2 * (group.radio.delay + group.radio.jitter) +
                            group.sync_delay + group.views_lead +
                            from_seconds(1 / group.camera_fps) + group.limits.base.timeout +
                            2 * group.base.link;
    left = std::min(left, group.limits.expire_after - delays);
  }
  double robots = 0;
  for (const lab::ServerGroup& group : scenario.servers) {
    const auto refuses = [&](const lab::RobotGroup& pinned) {
      return !pinned.model_version.empty() && pinned.model_version != group.model_version;
    };
    if (std::ranges::any_of(scenario.robots, refuses)) continue;
    const double work_s = to_seconds(group.median) * std::exp(2 * group.sigma);
    const double drives_s = to_seconds(left) - work_s;
    robots += group.slots * group.nodes.size() / std::ceil(work_s / std::max(drives_s, 0.06));
  }
  return robots;
}

// A desk whose relays have restarted needs a handshake before its lift.
Duration wait_for_person(const lab::Scenario& scenario, const records::RobotRecords& records,
                         Duration calm_from) {
  constexpr int kRoundTrips = 4;
  if (records.takeovers.empty()) return 0s;
  const Duration delay = std::ranges::max(scenario.persons, {}, &lab::PersonGroup::delay).delay;
  const Duration over = std::max(calm_from, records.takeovers.back().at + kLastCommandIsOverAfter);
  return std::min(over - calm_from + kRoundTrips * 2 * delay, kHandedBackWithin);
}

// From the end of the last fault on. The times leave out any wait for a person to hand it back.
struct Robot {
  Duration first_driven = Duration::max();
  Duration wants_until{};
  // After some plan, at any time in the run, the next was kEachRecoversWithin in coming.
  bool took_turns = false;

  [[nodiscard]] bool stood_until(Duration time) const {
    return wants_until >= time && first_driven > time;
  }

  Robot(const records::RobotRecords& records, Duration calm_from, Duration excused) {
    calm_from += excused;
    std::optional<Duration> waits_from;
    for (const records::Motor& motor : records.motors) {
      const bool driven = motor.source == records::Source::kPlan && !motor.discarded;
      if (driven && motor.at >= calm_from)
        first_driven = std::min(first_driven, motor.at - excused);
      took_turns |= waits_from && motor.at > *waits_from + kEachRecoversWithin;
      if (driven || (waits_from && motor.trip == 0)) waits_from = motor.at;
    }
    for (const records::Trip& trip : records.trips) {
      // The next trip may begin at the instant at which the last one ends.
      if (!trip.ended && trip.at <= std::max(calm_from, wants_until)) wants_until = Duration::max();
      if (trip.ended) wants_until = std::min(wants_until, trip.at);
    }
    wants_until -= excused;
  }
};

bool may_stay_held(const lab::Scenario& scenario, lab::NodeIndex robot) {
  return std::ranges::any_of(scenario.orders, [&](const lab::Order& order) {
    return order.verb == lab::Order::Verb::kHold && !order.lasts && order.target.contains(robot);
  });
}

// How the robots of one run fared from `calm_from` on.
struct Fared {
  Duration calm_from;
  std::vector<Robot> robots;

  static Result<Fared> in(const audit::Run& run, Duration calm_from) {
    const lab::Scenario& scenario = run.scenario();
    Fared fared{calm_from};
    for (lab::NodeIndex robot = 0; robot < scenario.robot_count(); ++robot) {
      const records::RobotRecords records = TRY(run.reader().read(scenario.nodes[robot].name));
      fared.robots.emplace_back(records, calm_from, wait_for_person(scenario, records, calm_from));
      if (!may_stay_held(scenario, robot)) continue;
      fared.robots.back().wants_until = {};
      fared.robots.back().took_turns = false;
    }
    return fared;
  }

  [[nodiscard]] Duration soon() const { return calm_from + kFleetRecoversWithin; }
  [[nodiscard]] auto wanting() const {
    return std::ranges::count_if(robots, [&](auto& robot) { return robot.wants_until >= soon(); });
  }
  [[nodiscard]] auto driven() const {
    return std::ranges::count_if(robots, [&](auto& robot) { return robot.first_driven <= soon(); });
  }
};

// Empty if both of these hold. Within kFleetRecoversWithin, plans drive at least half as many
// robots as want to move and the pool can keep going. If the pool can keep all going, then within
// kEachRecoversWithin plans drive every robot that wants to move.
//
// Given a `healthy` run, it asks for no more than that run did.
std::string shortfall(const lab::Scenario& scenario, const Fared& fared,
                      const Fared* healthy = nullptr) {
  const auto& [calm_from, robots] = fared;
  const double by_pool = robots_sustained(scenario);
  const double sustained =
      healthy != nullptr ? std::min(by_pool, static_cast<double>(healthy->driven())) : by_pool;
  if (2 * static_cast<double>(fared.driven()) <
      std::min(static_cast<double>(fared.wanting()), sustained)) {
    return fmt::format(
        "slow recovery: the last fault ended at {:.3f} s, and within {} s plans drove {} robots; "
        "{} wanted to move, and the pool can keep {:.1f} going",
        to_seconds(calm_from), to_seconds(kFleetRecoversWithin), fared.driven(), fared.wanting(),
        sustained);
  }
  if (by_pool < static_cast<double>(robots.size())) return "";
  if (healthy != nullptr && std::ranges::any_of(healthy->robots, &Robot::took_turns)) return "";
  const Duration later = calm_from + kEachRecoversWithin;
  for (lab::NodeIndex robot = 0; robot < robots.size(); ++robot) {
    if (robots[robot].stood_until(later) &&
        (healthy == nullptr || !healthy->robots[robot].stood_until(later))) {
      return fmt::format(
          "left behind: the last fault ended at {:.3f} s, and no plan drove {} within {} s",
          to_seconds(calm_from), scenario.nodes[robot].name, to_seconds(kEachRecoversWithin));
    }
  }
  return "";
}

// Empty if there is none.
Result<std::string> broken_rule(const audit::Run& run) {
  const lab::Scenario& scenario = run.scenario();
  const records::HostRecords& host = run.reader().hosts().front();
  if (std::string failure = TRY(judge_orders(run)); !failure.empty()) return failure;
  for (lab::NodeIndex robot = 0; robot < scenario.robot_count(); ++robot) {
    const records::RobotRecords records = TRY(run.reader().read(scenario.nodes[robot].name));
    if (auto failure = misconduct(scenario, robot, records, host)) return *failure;
  }
  return "";
}

Trial lasting(Trial trial, Duration duration) {
  trial.fleet = std::regex_replace(trial.fleet, std::regex("duration_s = [0-9.]+"),
                                   fmt::format("duration_s = {}", duration / 1s));
  return trial;
}

// It leaves out robots that may stay held. Chance decides which of them end in a hold's area.
Result<double> final_fresh_share(const audit::Report& report, const audit::Run& run) {
  const lab::Scenario& scenario = run.scenario();
  if (scenario.orders.empty()) {
    const auto last = std::span(report.fresh_share_by_second).last(kFinalSeconds);
    return std::accumulate(last.begin(), last.end(), 0.0) / kFinalSeconds;
  }
  const audit::Span last{scenario.end() - from_seconds(kFinalSeconds), scenario.end()};
  double ticks = 0;
  double driven = 0;
  for (lab::NodeIndex robot = 0; robot < scenario.robot_count(); ++robot) {
    if (may_stay_held(scenario, robot)) continue;
    const records::RobotRecords records = TRY(run.reader().read(scenario.nodes[robot].name));
    for (const records::Motor& row : records.motors) {
      if (!last.contains(row.at) || row.between_ticks || row.trip == 0) continue;
      ++ticks;
      if (row.source == records::Source::kPlan && !row.discarded) ++driven;
    }
  }
  return driven / std::max(1.0, ticks);
}

}  // namespace

Result<Verdict> judge_recovery(const Trial& drawn, const std::filesystem::path& dir) {
  const lab::Scenario scenario = TRY(lab::parse_scenario(drawn.text()));
  const Duration calm =
      last_fault_ends(scenario, {}) + (scenario.persons.empty() ? 0s : kHandedBackWithin);
  const bool ends_too_soon = calm + kEachRecoversWithin > scenario.end();
  const Trial trial = ends_too_soon ? lasting(drawn, calm + 2 * kEachRecoversWithin) : drawn;
  Verdict verdict;
  const audit::Report report = TRY(verdict.run(trial.text(), dir));
  if (!verdict.failure.empty()) return verdict;
  const audit::Run run = TRY(audit::Run::open({dir}));
  verdict.failure = TRY(broken_rule(run));
  if (!verdict.failure.empty()) return verdict;
  const Fared fared = TRY(Fared::in(run, last_fault_ends(scenario, run.reader().hosts().front())));
  verdict.failure = shortfall(scenario, fared);
  const double fresh_share = TRY(final_fresh_share(report, run));
  // Radios, distance and orders can hold a fleet below what its pool could keep going.
  const bool only_pool_limits = !scenario.has_media() && scenario.orders.empty();
  if (verdict.failure.empty() ? fresh_share >= kLeastOfHealthyPace : only_pool_limits)
    return verdict;

  const std::filesystem::path healthy_dir = dir / "healthy";
  const audit::Report usual = TRY(Verdict().run(trial.without_faults().text(), healthy_dir));
  const audit::Run healthy_run = TRY(audit::Run::open({healthy_dir}));
  const double healthy = TRY(final_fresh_share(usual, healthy_run));
  if (!verdict.failure.empty()) {
    const Fared unharmed = TRY(Fared::in(healthy_run, fared.calm_from));
    verdict.failure = shortfall(scenario, fared, &unharmed);
  }
  if (!verdict.failure.empty() || fresh_share >= kLeastOfHealthyPace * healthy) return verdict;
  verdict.failure = fmt::format(
      "lasting slowness: in the last {} s plans drove {:.0f}% of the ticks, and {:.0f}% with no "
      "faults",
      kFinalSeconds, 100 * fresh_share, 100 * healthy);
  return verdict;
}

}  // namespace leash::search
