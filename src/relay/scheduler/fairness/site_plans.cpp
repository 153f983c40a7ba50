#include "relay/scheduler/fairness/site_plans.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <vector>

#include "relay/scheduler/media/customer.h"
#include "relay/scheduler/media/ration.h"

namespace leash::relay {
namespace {

// Turns beyond a plan may fill so much of the slots, or of a pod's credit, which is up to a fifth
// more than the pod has. The rest gives the other robots short queues and denser strides.
constexpr double kSlotsOpenToAll = 0.75;
constexpr double kCreditOpenToAll = 0.55;
// Short turns start from rest, which takes calls that are not booked: up to this share of them all.
constexpr double kCostOfStarts = 0.2;
// Slow cameras or long paths make robots dearer than most. A plan pays for so many more of those.
constexpr double kRobotsForDearness = 2;
constexpr double kMostDearness = 2;
constexpr double kFewestOthers = 0.5;

struct SiteWants {
  CustomerSite* site = nullptr;
  int heavy = 0;  // Keys of a weight over 1.
  int light = 0;
  double part = 1;  // Of a robot, that each light key brings to the plan.
  std::vector<Want> wants;
  double robots = 0;  // That would drive at once, with the air that they have.
  double slots = 0;   // That those take.
  double weight = 0;
  double allowed = 0;

  [[nodiscard]] double plan() const { return heavy + light * part; }
  [[nodiscard]] double lack_by_plan() const { return (slots - allowed) / plan(); }
};

// The sites divide the `spare` slots by their plans.
void allow_beyond_plans(std::vector<SiteWants*> sites, double spare) {
  double plans = 0;
  for (const SiteWants* site : sites) plans += site->plan();
  std::ranges::stable_sort(sites, {}, &SiteWants::lack_by_plan);
  for (SiteWants* site : sites) {
    const double slots = site->allowed + std::max(0.0, spare) * site->plan() / plans;
    spare -= std::min(slots, site->slots) - site->allowed;
    plans -= site->plan();
    for (const Want& want : site->wants) want.robot->air.over_plan = true;
    if (slots >= site->slots) continue;
    const double for_turns = slots * (1 - kCostOfStarts * (1 - slots / site->slots));
    site->site->slots = Resource(for_turns);
    ration(site->wants, for_turns);
  }
}

}  // namespace

void keep_sites_to_plans(Instant now, Fleet& fleet, const Pool& pool) {
  std::map<std::string_view, SiteWants> sites;
  double all_slots = 0;
  double all_robots = 0;
  for (RobotLink& robot : fleet.robots()) {
    if (!robot.attached()) continue;
    const bool wants = robot.wanting(now) && robot.servable();
    const double slots = wants ? robot.prospect.need * robot.air.duty : 0;
    all_slots += slots;
    all_robots += wants ? robot.air.duty : 0;
    if (robot.air.site == nullptr) continue;
    robot.air.over_plan = false;
    SiteWants& site = sites[robot.site];
    site.site = robot.air.site.get();
    if (!robot.is_heard(now)) continue;
    ++(robot.key_weight() > 1 ? site.heavy : site.light);
    site.part = std::min(site.part, robot.key_weight());
    if (!wants) continue;
    const double calls = sparest_calls(robot);
    site.wants.push_back({&robot, robot.prospect.need / calls, calls * robot.air.duty});
    site.slots += slots;
    site.robots += robot.air.duty;
    site.weight += robot.weight();
  }

  double spare = -all_slots;
  for (const Tier& tier : pool.tiers())
    spare += (tier.pods ? kCreditOpenToAll : kSlotsOpenToAll) * tier.lent();
  std::vector<SiteWants*> beyond;
  for (SiteWants& site : std::views::values(sites)) {
    site.site->slots = Resource();
    // Weights count only within a site. A dear robot weighs more, or it alone would stand in a pool
    // that is a little short.
    const double weight = std::min(site.plan(), static_cast<double>(site.wants.size()));
    for (const Want& want : site.wants) {
      const double dearness = want.robot->prospect.need * all_robots / all_slots;
      want.robot->air.heft =
          std::clamp(dearness, 1 / kMostDearness, kMostDearness) * weight / site.weight;
    }
    site.allowed = site.plan() < site.robots ? site.slots * site.plan() / site.robots : site.slots;
    // A customer's own robots must not set the price of its plan.
    if (const double others = all_robots - site.robots; others > kFewestOthers) {
      const double robots = site.plan() + std::min(site.plan(), kRobotsForDearness);
      site.allowed = std::min(site.allowed, robots * (all_slots - site.slots) / others);
    }
    spare += site.slots - site.allowed;
    if (site.allowed < site.slots) beyond.push_back(&site);
  }
  allow_beyond_plans(std::move(beyond), spare);
}

}  // namespace leash::relay
