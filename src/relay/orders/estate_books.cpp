#include "relay/orders/estate_books.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/try.h"
#include "orders/vendors.h"
#include "wire/network.h"

namespace leash::relay {
namespace {

// Each of 16 voters may fill a site's book at once, and all of that must fit in one message.
constexpr std::size_t kSitesBytesInForce = 8 << 10;
constexpr std::size_t kSitesBytesOfLiftedIds = 64 << 10;
constexpr std::size_t kSitesBytesOfHistory = 16 << 10;
// Each change costs every hub a sync.
constexpr Duration kChangeCosts = 500ms;
constexpr Duration kChangesSavedUp = 25s;

const std::string& site_of(const wire::Order& order) {
  return orders::is_vendors(order.id().series()) ? wire::kEstate : order.robots().site();
}

Result<> check_owner(const std::string& site, const wire::Order& order) {
  if ((site == wire::kEstate) == orders::is_vendors(order.id().series())) return {};
  if (site == wire::kEstate) return fail("that order is a customer's; use its site's key");
  return fail("that order is the vendor's; use the vendor's key");
}

// So that one site's copy cannot pass for another's. No site's name has a space.
std::string with_site(const std::string& site, const std::string& edition) {
  return "of site " + site + " " + edition;
}

orders::History latest_of(const orders::History& history) {
  wire::History kept;
  std::size_t bytes = 0;
  for (const wire::History::Entry& entry : history.message().entries()) {
    bytes += entry.ByteSizeLong();
    if (bytes <= kSitesBytesOfHistory) *kept.add_entries() = entry;
  }
  orders::History latest;
  latest.merge(kept);
  return latest;
}

std::size_t bytes_in_force(const orders::Book& book) {
  std::size_t bytes = 0;
  for (const wire::Order& order : book.orders()) bytes += order.ByteSizeLong();
  return bytes;
}

Result<> check_room_for_ids(const std::string& site, const orders::Book& book) {
  const std::size_t bytes = book.message().ByteSizeLong() - bytes_in_force(book);
  if (site == wire::kEstate || bytes < kSitesBytesOfLiftedIds) return {};
  return fail("this site's book has no room for more ids of lifted orders; ask for a new site");
}

}  // namespace

EstateBooks::EstateBooks(const EstateOrderOptions& options) : options_(options) {
  merge(options.kept);
}

const EstateBooks::Shelf& EstateBooks::find(const std::string& site) const {
  const auto found = shelves_.find(site);
  return found == shelves_.end() ? empty_ : found->second;
}

Result<> EstateBooks::pay_for_change(Instant now, const std::string& site, bool is_hold) {
  if (site == wire::kEstate) return {};
  // The book's room bounds holds, and the lifts that would make more room wait for their price.
  if (changes_[site].is_spent(now) && !is_hold)
    return fail("this site changes its orders too often; wait a second");
  changes_[site].pay(now, kChangeCosts, kChangesSavedUp);
  return {};
}

Result<> EstateBooks::check(const std::string& site, const wire::Order& order) const {
  TRY(check_owner(site, order));
  // It would bind no other customer's robot, but status would take it for one that does.
  const auto is_own = [&](const std::string& name) { return name.starts_with(site + '/'); };
  if (site != wire::kEstate && !std::ranges::all_of(order.robots().names(), is_own))
    return fail("each robot's name must begin with {}/", site);
  const orders::Book& book = find(site).book;
  if (book.is_lifted(orders::id_of(order))) return fail("that order has been lifted");
  if (has(site, order)) return {};
  const std::size_t limit = site == wire::kEstate ? kMostBytesInForce : kSitesBytesInForce;
  // Some room is left for holds alone.
  if (bytes_in_force(book) + order.ByteSizeLong() > limit + (orders::holds(order) ? limit / 3 : 0))
    return fail("{} orders are in force, which leaves no room; lift some", book.orders().size());
  return check_room_for_ids(site, book);
}

Result<> EstateBooks::admit(Instant now, const std::string& site, const wire::Order& order) {
  TRY(check(site, order));
  return has(site, order) ? Result<>() : pay_for_change(now, site, orders::holds(order));
}

Result<> EstateBooks::admit(Instant now, const std::string& site,
                            const wire::History::Entry& lift) {
  const orders::Book& book = find(site_of(lift.order())).book;
  const orders::Id id = orders::id_of(lift.order());
  if (book.is_lifted(id)) return {};
  // Whoever may take a robot over may take it from the other side's desk.
  const wire::Order* known = book.find(id);
  const bool is_shared = known != nullptr && known->takeover_um_s() > 0 &&
                         (site == wire::kEstate || known->robots().site() == site);
  if (!is_shared) TRY(check_owner(site, lift.order()));
  if (known == nullptr) TRY(check_room_for_ids(site, book));
  return pay_for_change(now, site, false);
}

void EstateBooks::give(const wire::Order& order) {
  if (has(site_of(order), order)) return;
  wire::Book news;
  *news.add_orders() = order;
  merge(site_of(order), news);
}

void EstateBooks::lift(const wire::History::Entry& entry) {
  const std::string& site = site_of(entry.order());
  orders::Book book = find(site).book;
  wire::History history;
  *history.add_entries() = entry;
  // The operator may know only the id.
  if (const wire::Order* known = book.find(orders::id_of(entry.order())))
    *history.mutable_entries(0)->mutable_order() = *known;
  if (book.lift(entry.order().id())) merge(site, book.message(), history);
}

void EstateBooks::merge(const std::string& site, const wire::Book& book,
                        const wire::History& history) {
  Shelf& shelf = shelves_[site];
  // Each change comes back from every other hub, so most of what comes is no news.
  std::set<orders::Id> told;
  for (const wire::History::Entry& entry : shelf.history.message().entries())
    told.insert(orders::id_of(entry.order()));
  wire::History news;
  for (const wire::History::Entry& entry : history.entries()) {
    if (!told.contains(orders::id_of(entry.order()))) *news.add_entries() = entry;
  }
  const std::uint64_t was = shelf.history.digest();
  if (!news.entries().empty() && shelf.history.merge(news) && site != wire::kEstate)
    shelf.history = latest_of(shelf.history);
  const bool differs = book.SerializeAsString() != shelf.book.message().SerializeAsString();
  if (!(differs && shelf.book.merge(book)) && shelf.history.digest() == was) return;
  by_change_.erase(shelf.changed);
  by_change_[shelf.changed = ++version_] = site;
}

void EstateBooks::merge(const wire::Kept& books) {
  std::map<std::string, wire::History> histories;
  for (const wire::History::Entry& entry : books.history().entries())
    *histories[site_of(entry.order())].add_entries() = entry;
  for (const wire::Kept::Site& site : books.sites())
    merge(site.name(), site.edition().book(), histories[site.name()]);
}

BookVersion EstateBooks::pack(BookVersion after, std::size_t bytes, wire::Kept& books) const {
  std::size_t packed = 0;
  for (auto next = by_change_.upper_bound(after); next != by_change_.end(); ++next) {
    const Shelf& shelf = shelves_.at(next->second);
    wire::Kept::Site& site = *books.add_sites();
    site.set_name(next->second);
    *site.mutable_edition()->mutable_book() = shelf.book.message();
    books.mutable_history()->MergeFrom(shelf.history.message());
    packed += site.ByteSizeLong() + shelf.history.message().ByteSizeLong();
    if (packed >= bytes) return next->first;
  }
  return version_;
}

void EstateBooks::on_news(const std::string& site, OrderParty& robot, const wire::OrderNews& news) {
  const auto is_genuine = [&](wire::SealedEdition sealed) {
    sealed.set_edition(with_site(site, sealed.edition()));
    return options_.is_genuine(sealed);
  };
  const auto editions = Gazette::open(robot, news, is_genuine);
  if (!editions) return;
  for (const wire::Edition& edition : *editions) {
    wire::Book own;
    wire::Book vendors;
    for (const wire::Order& order : edition.book().orders())
      *(orders::is_vendors(order.id().series()) ? vendors : own).add_orders() = order;
    for (const wire::Book::Lifted& lifted : edition.book().lifted())
      *(orders::is_vendors(lifted.series()) ? vendors : own).add_lifted() = lifted;
    merge(site, own);
    merge(wire::kEstate, vendors);
  }
}

void EstateBooks::reseal() {
  for (SiteGazette& gazette : std::views::values(gazettes_)) gazette.composed.reset();
}

void EstateBooks::SiteGazette::compose(Instant now, const std::string& site,
                                       const EstateBooks& books) {
  const orders::Book& vendors = books.find(wire::kEstate).book;
  wire::Book whole = books.find(site).book.message();
  whole.mutable_lifted()->MergeFrom(vendors.message().lifted());
  for (const wire::Order& order : vendors.orders()) {
    if (order.robots().site().empty() || order.robots().site() == site) *whole.add_orders() = order;
  }
  if (book_.merge(whole)) count_change(now);
  wire::Edition edition;
  *edition.mutable_book() = book_.message();
  set_edition(edition, [&](const std::string& bytes) {
    return books.options_.seal(with_site(site, bytes));
  });
}

const Gazette& EstateBooks::gazette(Instant now, const std::string& site) {
  SiteGazette& gazette = gazettes_[site];
  if (gazette.composed == version_) return gazette;
  if (gazette.composed < std::max(find(site).changed, find(wire::kEstate).changed))
    gazette.compose(now, site, *this);
  gazette.composed = version_;
  return gazette;
}

void EstateBooks::describe(std::vector<wire::Order>& all) const {
  for (const Shelf& shelf : std::views::values(shelves_)) {
    for (const wire::Order& order : shelf.book.orders()) {
      wire::Selection& robots = *all.emplace_back(order).mutable_robots();
      if (!robots.site().empty() && robots.names().empty()) robots.add_names(robots.site() + "/*");
    }
  }
}

}  // namespace leash::relay
