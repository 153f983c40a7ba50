#include "server/pod/credit.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace leash::server {
namespace {

struct Portion {
  double has = 0;
  double limit = 0;
  double weight = 0;
};

// Raises the portions toward their limits, to one level for each unit of weight, until they have
// the `total`. None falls.
void raise(std::span<Portion> portions, double total) {
  const auto at = [](const Portion& one, double level) {
    return std::max(one.has, std::min(one.limit, level * one.weight));
  };
  double low = 1e-12;
  double high = 1e12;
  while (high > 1.0001 * low) {
    const double level = std::sqrt(low * high);
    double sum = 0;
    for (const Portion& one : portions) sum += at(one, level);
    (sum > total ? high : low) = level;
  }
  for (Portion& one : portions) one.has = at(one, low);
}

struct SiteClaim {
  const wire::Site* site = nullptr;
  std::vector<Claim*> relays;
  double slots = 0;
  double wants = 0;

  // Of its plan, its reserve and its cap, so much counts at this pod.
  [[nodiscard]] double part() const { return slots / std::max(slots, wants); }
  [[nodiscard]] double plan() const {
    return std::max<double>(site->planned_slots, site->reserved_slots);
  }
  [[nodiscard]] double within_plan() const { return std::min(slots, part() * plan()); }
  [[nodiscard]] double cap() const { return part() * site->max_slots; }
};

std::vector<SiteClaim> by_site(std::span<Claim> claims) {
  std::vector<SiteClaim> sites;
  for (Claim& claim : claims) {
    auto site = std::ranges::find(sites, claim.site, &SiteClaim::site);
    if (site == sites.end()) site = sites.insert(site, {claim.site});
    site->relays.push_back(&claim);
    site->slots += claim.slots;
    site->wants = std::max(site->wants, claim.site_wants);
  }
  std::erase_if(sites, [](const SiteClaim& site) { return site.slots == 0; });
  return sites;
}

void divide_within(const SiteClaim& site, double slots) {
  std::vector<Portion> portions;
  portions.reserve(site.relays.size());
  for (const Claim* relay : site.relays) portions.push_back({0, relay->slots, relay->weight});
  raise(portions, slots);
  for (Portion& one : portions) one = {one.has, slots, one.limit};
  raise(portions, slots);
  for (std::size_t i = 0; i < portions.size(); ++i) {
    site.relays[i]->credit = portions[i].has;
    site.relays[i]->site_credit = slots;
    site.relays[i]->capped = slots >= site.cap();
  }
}

}  // namespace

void divide(double slots, std::span<Claim> claims) {
  for (Claim& claim : claims) {
    claim.credit = claim.site_credit = 0;
    claim.capped = claim.site->max_slots < wire::kMostSiteSlots;
  }
  const std::vector<SiteClaim> sites = by_site(claims);
  std::vector<Portion> portions(sites.size());
  const auto round = [&](auto limit, auto weight) {
    for (std::size_t i = 0; i < sites.size(); ++i) {
      portions[i] = {portions[i].has, std::min(limit(sites[i]), sites[i].cap()), weight(sites[i])};
    }
    raise(portions, slots);
  };
  using Site = const SiteClaim&;
  const auto plan = [](Site site) { return site.plan(); };
  const auto within_plan = [](Site site) { return site.within_plan(); };
  round([](Site site) { return std::min(site.slots, site.part() * site.site->reserved_slots); },
        plan);
  round([](Site site) { return site.within_plan() / 2; }, plan);
  round([](Site site) { return site.slots; }, within_plan);
  round([&](Site) { return slots; }, within_plan);
  for (std::size_t i = 0; i < sites.size(); ++i) divide_within(sites[i], portions[i].has);
}

}  // namespace leash::server
