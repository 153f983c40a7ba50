#include "relay/scheduler/fairness/demand.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace leash::relay {
namespace {

// So that a relay with no robots has a level too, and a standby is first heir to a lost one's
// slots.
constexpr double kStandbyWeight = 1e-5;
// A robot that is failing, or waits for servers to be timed, still attracts a few slots.
constexpr double kLeastUseful = 0.01;
// What a robot weighs toward slots beyond its use: less than the lightest, more than a standby's.
constexpr double kSurplusWeight = 0.003;
// A robot's need is a forecast, and turns never fill their slots wholly.
constexpr double kHeadroom = 1.25;
// Of a slot, if it has no other in its tier. A site that has another tier counts that as held when
// it pleads for the slot. So a small site comes to have slots at one distance, which share batches.
constexpr double kLostAlone = 0.8;
constexpr int kEnoughToChoose = 2;  // Other slots. A site with fewer takes one at any distance.
// Forecasts err by a few percent, which would leave one site's robots standing and not another's.
// So a site counts its slots for less while robots are in line, up to this share of them.
constexpr double kMostInLine = 0.08;
constexpr int kSweepsInMean = 20;
// A slot moves only if its asker would still be the needier. So in a pool of a few, a relay's first
// counts for this much, or one with fewer robots than the holder would never get any.
constexpr float kFirstSlot = 0.25;
constexpr int kSlotsOfASmallPool = 8;
constexpr Duration kWrongFor = 2s;
constexpr Duration kTriedAgainAfter = 4s;
constexpr Duration kTurnOfAPin = 4s;
constexpr int kServersOfAPod = 2;    // As servers count whether a site hears enough of them.
constexpr double kNearlyAll = 0.95;  // Like slots differ a little in worth.

std::uint32_t whole(double slots) {
  return static_cast<std::uint32_t>(std::lround(std::max(0.0, slots)));
}

// A robot that no tier can serve may be at fault itself. It must not make its site plead for ever
// more slots, so all tiers of its version count as useful.
std::uint64_t tiers_for(const RobotLink& robot, const Pool& pool) {
  if (robot.servable()) return robot.prospect.tiers;
  std::uint64_t tiers = 0;
  for (const Tier& tier : pool.tiers()) {
    if (robot.takes(tier.version)) tiers |= tier.bit();
  }
  return tiers;
}

bool could_use(const RobotLink& robot, const std::string& version, Inputs inputs) {
  const wire::Profile& pins = robot.profile();
  return robot.has(inputs) && (pins.model_version().empty() || pins.model_version() == version ||
                               pins.fallback_version() == version);
}

// A further slot would tell the robot nothing new of that version.
bool has_tried(const RobotLink& robot, const std::string& version, const Pool& pool) {
  return robot.standing.versions.of(version).breaker.was_wrong() ||
         std::ranges::count(pool.tiers(), version, &Tier::version) > 0;
}

// The site would give a slot for this one. So it goes one over its cap, and another server recalls.
void offer_trade(wire::SiteNeed& need) {
  need.set_borrowed(need.borrowed() - 1);
  need.set_useless(std::max(1U, need.useless()) - 1);
}

// A rough ride takes fewer slots. A site that asked only for those would never be smooth again.
double need_of(const RobotLink& robot, const Pool& pool) {
  const Prospect& prospect = robot.prospect;
  if (prospect.smooth || prospect.options.empty()) return prospect.need;
  const Tier* best = pool.tier(prospect.options.front().tier);
  return std::max(prospect.need, best != nullptr ? best->batch_plan.smooth_need.get() : 0);
}

bool borrows_other_than(const std::string& version, Instant now, const Pool& pool) {
  return std::ranges::any_of(pool.servers(), [&](const ServerLink& server) {
    return server.shared() && server.serving(now) && server.lent() > 0 &&
           server.model_version() != version;
  });
}

// It has a model but does not serve yet, and about half of the pool or more is out of use.
bool is_awaited(const Pool& pool, const ServerLink& server) {
  return !server.serving(server.heard()) && !server.model_version().empty() &&
         pool.slots({}) <= std::ssize(pool.servers()) * server.slots() / 2;
}

std::map<std::string, double> wanted_by(const auto& counts, Instant now, const Fleet& fleet,
                                        const Pool& pool) {
  std::map<std::string, double> wanted;
  for (const RobotLink& robot : fleet.robots()) {
    if (!robot.attached() || !counts(robot)) continue;
    const std::string& pin = robot.profile().model_version();
    double& of_pin = wanted[pin];
    if (!robot.wanting(now)) continue;
    if (robot.servable())
      wanted[robot.prospect.version] += kHeadroom * robot.prospect.need * robot.air.claimed();
    if (!robot.servable() || pool.slots(pin) == 0) of_pin = std::max(of_pin, 1.0);
  }
  for (auto& [version, slots] : wanted) slots = std::ceil(slots);  // They are lent whole.
  return wanted;
}

}  // namespace

std::map<std::string, double> slots_wanted(Instant now, const Fleet& fleet, const Pool& pool) {
  return wanted_by([](const RobotLink&) { return true; }, now, fleet, pool);
}

std::map<std::string, double> replica_slots_wanted(Instant now, const Fleet& fleet,
                                                   const Pool& pool) {
  // While no robot can be served, only another server can show whether these are at fault.
  std::vector<Inputs> fixed;
  for (const ServerLink& server : pool.servers()) {
    if (server.pool.empty() && server.serving(now) && !pool.probes.stranded() &&
        std::ranges::count(fixed, server.inputs()) == 0)
      fixed.push_back(server.inputs());
  }
  const auto suits_none = [&](const RobotLink& robot) {
    return std::ranges::none_of(fixed, [&](Inputs inputs) { return robot.has(inputs); });
  };
  return wanted_by(suits_none, now, fleet, pool);
}

double Demand::Claim::wanted() const { return slots / kHeadroom; }

void Demand::Claim::add(const RobotLink& robot, double need, double rate) {
  const double own = std::max(robot.servable() ? robot.useful_weight() : 0,
                              kLeastUseful * robot.air.heft * robot.weight());
  const double use = robot.servable() ? kHeadroom * robot.prospect.need * robot.air.claimed() : 1;
  weight += own;
  pull += own * rate > use ? use / rate : own;
  slots += use;
  for_site += robot.servable() ? need * robot.air.claimed() : use / kHeadroom;
  ++robots;
}

// A slot that would idle for over half of its time is surplus, even if it is the only one. Whoever
// gets it offers that time as spare.
double Demand::Claim::level(double held, double nth, double least_weight) const {
  if (robots == 0 || nth - 0.5 < slots) return held / (pull + least_weight);
  return std::max<double>(held, 0.5) / (std::min(weight, kSurplusWeight * robots) + least_weight);
}

void Demand::weigh(Instant now, const Fleet& fleet, const Pool& pool) {
  // Each sweep brings it nearer to the rate at which the robots' parts add up to the slots.
  const double rate =
      all_.pull > 0 ? std::min<double>(pool.lent(), kNearlyAll * all_.slots) / all_.pull : 0;
  loans_.clear();
  all_ = {};
  asks_ = {};
  standing_by_ = kStandbyWeight;
  pinned_.clear();
  by_version_.clear();
  const bool has_pods = std::ranges::any_of(pool.tiers(), &Tier::pods);
  double in_line = 0;
  std::uint64_t useful = 0;
  unsuited_.clear();
  for (const ServerLink& server : pool.servers()) {
    if (!is_unsuited(server)) unsuited_.emplace_back(server.model_version(), server.inputs());
  }
  for (const RobotLink& robot : fleet.robots()) {
    standing_by_ += kStandbyWeight;
    if (!robot.wanting(now)) continue;
    const double need = need_of(robot, pool);
    if (!robot.turn && robot.servable() && robot.air.duty == 1) ++in_line;
    all_.add(robot, need, rate);
    if (has_pods) asks_.add(robot, need * robot.air.claimed(), pool);
    useful |= tiers_for(robot, pool);
    std::erase_if(unsuited_,
                  [&](const auto& kind) { return could_use(robot, kind.first, kind.second); });
    by_version_[robot.prospect.version].add(robot, need);
    const std::string& pin = robot.profile().model_version();
    if (!pin.empty()) pinned_[pin].add(robot, need);
    if (robot.prospect.version != pin) pinned_[robot.prospect.version].add(robot, need);
    // It cannot move to a fallback that has never been timed, and that takes a slot.
    const std::string& fallback = robot.profile().fallback_version();
    if (!fallback.empty() && !robot.on_fallback() && (!robot.servable() || robot.would_crawl())) {
      pinned_[fallback].add(robot, need);
      pinned_[fallback].tried += has_tried(robot, fallback, pool) ? 1 : 0;
    }
  }
  stranded_ = pool.probes.stranded();
  choose_next_pin(now, pool);
  useless_tiers_ = 0;
  for (const Tier& tier : pool.tiers())
    useless_tiers_ |= all_.robots > 0 ? tier.bit() & ~useful : 0;
  in_line_.add(std::min(kMostInLine, in_line / std::max(1.0, all_.robots)), kSweepsInMean);
}

void Demand::choose_next_pin(Instant now, const Pool& pool) {
  // Unlike Pool::lent(), this counts the slots of servers that have not been timed.
  const auto has_slot = [&](const std::string& version) {
    return std::ranges::any_of(pool.servers(), [&](const ServerLink& server) {
      return server.serving(now) && server.model_version() == version && server.lent() > 0 &&
             (server.tier != nullptr || !is_useless(now, server));
    });
  };
  if (!next_pin_.empty() && has_slot(next_pin_)) turn_ends_ = now + kTurnOfAPin;
  next_pin_.clear();
  std::erase_if(pin_served_, [&](const auto& pin) { return !pinned_.contains(pin.first); });
  Instant longest = now;
  for (const auto& [pin, claim] : pinned_) {
    Instant& served = pin_served_.try_emplace(pin, Instant::min()).first->second;
    const auto could_serve = [&, &version = pin](const ServerLink& server) {
      return server.shared() && server.serving(now) && server.model_version() == version &&
             is_worth_a_try(server);
    };
    if (has_slot(pin) || !claim.is_worth_a_trade() ||
        std::ranges::none_of(pool.servers(), could_serve))
      served = now;
    if (now < turn_ends_ || served >= longest) continue;
    longest = served;
    next_pin_ = pin;
  }
}

double Demand::share_of(const RobotLink& robot, const Pool& pool) const {
  const auto pinned = pinned_.find(robot.prospect.version);
  const Claim& claim = pinned == pinned_.end() ? all_ : pinned->second;
  const double slots = pool.lent(robot.prospect.version);
  const double weight = robot.useful_weight();
  return std::max(slots * weight / std::max(claim.weight, weight), (slots - claim.slots) / 2);
}

void Demand::describe(const Pool& pool, const ServerLink& server, wire::Need& need) const {
  const double lent = pool.lent();
  const double lent_of_version = pool.lent(server.model_version());
  const auto pinned = pinned_.find(server.model_version());
  const auto level = [&](int more) {
    const int nth = std::max(more, 0);
    const double of_all = all_.level(lent + more, lent + nth, standing_by_);
    if (pinned == pinned_.end()) return static_cast<float>(of_all);
    return static_cast<float>(
        std::min(of_all, pinned->second.level(lent_of_version + more, lent_of_version + nth, 0)));
  };
  need.set_slots(whole(lent));
  const bool is_first = lent == 0 && server.tier != nullptr && all_.slots > 0.5 &&
                        pool.slots({}) <= kSlotsOfASmallPool;
  need.set_level_with_one_more(level(1) * (is_first ? kFirstSlot : 1));
  // With no robots it has no use even for its last slot, nor for one whose server is out of use,
  // which `lent` leaves out and only a robot's frame can clear.
  need.set_level_with_one_less(level(all_.robots > 0 ? -1 : lent == 0 ? 1 : 0));
  // A level below zero, as of a relay with no slot, asks a server to join before its proofs end.
  if (lent < wanted() && is_awaited(pool, server)) need.set_level_with_one_less(-1);
  if (server.is_pod()) *need.mutable_ask() = asks_.of(server);
  if (!server.shared()) return;
  if (server.is_pod()) {
    *need.mutable_site() = site_need(server.heard(), pool);
    return;
  }
  *need.mutable_site() = plea_to(pool, server);
  // One slot is enough to show a mend. Other sites may be able to use the rest.
  if (site_need(server.heard(), pool).useless() > 1 && is_useless(server.heard(), server))
    need.mutable_site()->set_wanted(0);
  need.mutable_site()->set_servers(
      need_for(0, server.heard(), pool, server.model_version()).servers());
}

void Demand::on_offer(ServerLink& server) {
  if (std::exchange(server.counted_lent, server.lent()) != server.lent()) loans_.clear();
}

bool Demand::is_unsuited(const ServerLink& server) const {
  return std::ranges::any_of(unsuited_, [&](const auto& kind) {
    return kind.second == server.inputs() && kind.first == server.model_version();
  });
}

bool Demand::is_useless(Instant now, const ServerLink& server) const {
  if (drives_nobody(server)) return true;
  if (all_.robots > 0 && is_unsuited(server)) return true;
  if (server.tier == nullptr) return false;  // It has yet to be timed.
  // Only another server's answer can show whether one that fails is at fault.
  return (useless_tiers_ & server.tier->bit()) != 0 ||
         ((!server.shared() || stranded_) && server.bad_since < now - kWrongFor);
}

// Only a call shows a mend, and that takes a slot.
bool Demand::is_worth_a_try(const ServerLink& server) const {
  return !is_useless(server.heard(), server) ||
         (server.lent() == 0 && server.called() < server.heard() - kTriedAgainAfter);
}

wire::SiteNeed Demand::count_loans(Instant now, const Pool& pool,
                                   const std::string& version) const {
  wire::SiteNeed loans;
  loans.set_pinned(!version.empty());
  double borrowed = 0;
  for (const ServerLink& server : pool.servers()) {
    const bool counts = version.empty() || server.model_version() == version;
    if (counts && server.shared() && !server.is_shadow())
      loans.set_servers(loans.servers() + (server.is_pod() ? kServersOfAPod : 1));
    if (!server.serving(now)) continue;
    const bool useless = is_useless(now, server);
    const auto worth = static_cast<float>(
        counts && server.tier != nullptr && !useless ? server.lent() * server.worth() : 0);
    loans.set_held(loans.held() + worth);
    if (!server.shared()) {
      loans.set_own(loans.own() + worth);
      continue;
    }
    borrowed += server.lent();
    if (server.is_pod()) continue;
    if (useless) loans.set_useless(loans.useless() + whole(server.lent()));
    if (counts) loans.set_elsewhere(loans.elsewhere() + whole(server.slots() - server.lent()));
  }
  loans.set_borrowed(whole(borrowed));
  return loans;
}

wire::SiteNeed Demand::need_for(double wanted, Instant now, const Pool& pool,
                                const std::string& version) const {
  const auto [counted, is_new] = loans_.try_emplace(version);
  if (is_new) counted->second = count_loans(now, pool, version);
  wire::SiteNeed need = counted->second;
  need.set_wanted(static_cast<float>(wanted));
  need.set_cells(wanted >= 1 ? 1 : 0);
  if (wanted <= 0) need.clear_elsewhere();
  return need;
}

wire::SiteNeed Demand::plea_to(const Pool& pool, const ServerLink& server) const {
  const std::string& version = server.model_version();
  wire::SiteNeed site = site_need(server.heard(), pool);
  const bool trades_useless = site.useless() > 0 && is_worth_a_try(server);
  const auto pinned = pinned_.find(version);
  if (pinned != pinned_.end()) {
    // The robots that are pinned to its version plead instead, if they are the worse off.
    wire::SiteNeed own = need_for(pinned->second.for_site, server.heard(), pool, version);
    const auto is_worse_off = [&](double more) {
      return (own.held() + more) * site.wanted() < site.held() * own.wanted();
    };
    if (version == next_pin_ || is_worse_off(0)) {
      // They would give a slot of another version for it.
      const bool trades = pinned->second.is_worth_a_trade() &&
                          borrows_other_than(version, server.heard(), pool) &&
                          (version == next_pin_ || is_worse_off(kNearlyAll * server.worth()));
      if (trades || trades_useless) offer_trade(own);
      return own;
    }
  }
  // Its slots would do nothing for what robots of other versions lack.
  double wanted = site.wanted();
  bool is_of_use = pinned != pinned_.end();
  for (const auto& [other, claim] : by_version_) {
    if (other.empty() || other == version) {
      is_of_use = true;
    } else {
      wanted -= std::max(0.0, claim.for_site - need_for(0, server.heard(), pool, other).held());
    }
  }
  if (server.tier != nullptr && pool.lent(version) > server.tier->lent() &&
      pool.lent(version) - server.lent() >= kEnoughToChoose) {
    const double beside = std::max(0.0, server.tier->lent() - server.lent());
    site.set_held(site.held() + static_cast<float>(kLostAlone / (1 + beside)));
  }
  site.set_held(site.held() * static_cast<float>(1 - in_line_.get()));
  site.set_wanted(is_of_use ? static_cast<float>(wanted) : 0);
  if (trades_useless) offer_trade(site);
  return site;
}

wire::SiteNeed Demand::site_need(Instant now, const Pool& pool) const {
  return need_for(all_.for_site, now, pool, {});
}

}  // namespace leash::relay
