#include "server/sites.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>
#include <utility>

#include "base/random.h"
#include "server/lending.h"

namespace leash::server {
namespace {

// Of sites, for each GPU.
constexpr std::size_t kUsualBreadth = 6;
constexpr std::size_t kMostBreadth = 48;
// Two cells and their standby. A larger site's cells are drawn by hash.
constexpr std::size_t kRelaysAtOneOfManySites = 3;
// Added to each site's planned slots in the draw, so that chance leaves no small one with too few.
constexpr double kSlotsForLuck = 5;
// A pool is too small to cover its sites by chance if one hears fewer servers than this.
constexpr std::uint32_t kFewServers = 6;
constexpr Duration kBroadenAfter = 3s;

void follow_directory(Instant now, LinkedSite& site, std::span<const Borrower> borrowers) {
  const Borrower* leader = largest(now, borrowers, &site);
  const auto first = std::ranges::find(borrowers, &site, &Borrower::site);
  if (leader == nullptr && first != borrowers.end()) leader = &*first;
  if (leader == nullptr || leader->directory.relays().empty()) return;
  if (leader->directory.digest() != site.roster->directory_digest()) {
    site.roster->on_directory(leader->directory);
  }
}

void count_parts(Instant now, LinkedSite& site, std::span<const Borrower> borrowers) {
  site.parts.clear();
  for (const Borrower& relay : borrowers) {
    const wire::SiteNeed& need = relay.need.site();
    if (relay.site != &site || !relay.can_borrow(now) || need.part() == 0) continue;
    LinkedSite::Part& part = site.parts[need.part()];
    if (need.borrowed() > part.borrowed) part = {need.borrowed(), need.useless(), part.wants};
    part.wants |= need.wanted() > 0;
  }
}

}  // namespace

Sites::Sites(std::string own_name, std::string home, wire::Network& network, int gpus)
    : own_name_(std::move(own_name)),
      home_(std::move(home)),
      network_(network),
      gpus_(static_cast<std::size_t>(gpus)),
      breadth_(kUsualBreadth * gpus_) {}

std::vector<LinkId> Sites::set(Instant now, const std::vector<wire::Site>& sites) {
  std::list<LinkedSite> old = std::exchange(sites_, {});
  old.splice(old.end(), others_);
  for (const wire::Site& site : sites) {
    if (const auto known = std::ranges::find(old, site.name, &wire::Site::name);
        known != old.end()) {
      sites_.splice(sites_.end(), old, known);
      static_cast<wire::Site&>(sites_.back()) = site;
      if (known->roster) known->roster->set_seeds(site.relays);
    } else {
      sites_.push_back({site});
    }
  }
  choose();

  std::vector<LinkId> closed;
  for (LinkedSite& gone : old) {
    if (!gone.roster) continue;
    gone.roster->set_wanted(0);
    std::ranges::copy(gone.roster->maintain(now), std::back_inserter(closed));
  }
  return closed;
}

void Sites::choose() {
  sites_.splice(sites_.end(), others_);
  const auto draw = [&](const wire::Site& site) {
    const double luck = Random(stable_hash(site.name, stable_hash(own_name_))).uniform();
    const double slots = std::max<double>(site.planned_slots, site.reserved_slots);
    return site.name == home_ ? -1 : -std::log1p(-luck) / (slots + kSlotsForLuck);
  };
  sites_.sort([&](const wire::Site& a, const wire::Site& b) { return draw(a) < draw(b); });
  for (auto next = std::ranges::next(sites_.begin(), static_cast<int>(breadth_), sites_.end());
       next != sites_.end();) {
    if (const auto site = next++; !site->roster) others_.splice(others_.end(), sites_, site);
  }
}

void Sites::set_version(const std::string& version) {
  version_ = version;
  for (LinkedSite& site : sites_) {
    if (site.roster) site.roster->set_version(version);
  }
}

LinkedSite* Sites::on_link_up(Instant now, LinkId link, const wire::Identity& peer) {
  for (LinkedSite& site : sites_) {
    if (site.roster && site.roster->on_link_up(now, link, peer)) return &site;
  }
  return nullptr;
}

void Sites::on_link_down(LinkId link) {
  for (LinkedSite& site : sites_) {
    if (site.roster) site.roster->on_link_down(link);
  }
}

std::vector<LinkId> Sites::maintain(Instant now, std::span<const Borrower> borrowers,
                                    LinkId in_use) {
  if (!others_.empty()) review_breadth(now, borrowers);
  const std::size_t relays =
      sites_.size() < kUsualBreadth ? wire::kRelaysOfAServer : kRelaysAtOneOfManySites;
  std::vector<LinkId> closed;
  for (LinkedSite& site : sites_) {
    if (!site.roster) {
      site.roster.emplace(own_name_, site.relays, relays, network_, wire::Role::kServer, site.name);
      site.roster->set_version(version_);
    }
    if (!site.roster) continue;
    follow_directory(now, site, borrowers);
    if (shared()) count_parts(now, site, borrowers);
    std::ranges::copy(site.roster->maintain(now, site.roster->dialled(in_use) ? in_use : LinkId{}),
                      std::back_inserter(closed));
  }
  return closed;
}

// A site that no server has drawn can tell nobody. But then the others hear few servers too.
void Sites::review_breadth(Instant now, std::span<const Borrower> borrowers) {
  std::map<const LinkedSite*, std::uint32_t> heard;
  for (const Borrower& borrower : borrowers) {
    if (!borrower.can_borrow(now)) continue;
    heard[borrower.site] = std::max(heard[borrower.site], borrower.need.site().servers());
  }
  const bool few = !heard.empty() && std::ranges::min(std::views::values(heard)) < kFewServers;
  too_narrow_since_ = few ? std::min(too_narrow_since_, now) : kNever;
  if (now - kBroadenAfter < too_narrow_since_) return;
  breadth_ = std::min(2 * breadth_, kMostBreadth * gpus_);
  choose();
  too_narrow_since_ = kNever;
}

}  // namespace leash::server
