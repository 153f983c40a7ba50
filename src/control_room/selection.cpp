#include "control_room/selection.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <ranges>
#include <set>

#include "base/quotes.h"
#include "base/try.h"
#include "keys/estate.h"

namespace leash::control_room {
namespace {

// A name may have its site in front, as the command prints it.
Result<> add_names(const std::vector<std::string>& names, const orders::Seeds& sites,
                   wire::Selection& selection) {
  // With an empty list, the order would be for all.
  if (names.empty()) return fail("the list of robots' names is empty");
  std::set<std::string> places;
  for (const std::string& name : names) {
    const std::string head = name.substr(0, name.find('/'));
    const bool has_site = !head.empty() && head != name && sites.contains(head);
    places.insert(has_site ? head : selection.site());
    selection.add_names(has_site ? name.substr(head.size() + 1) : name);
  }
  if (!selection.site().empty()) places.insert(selection.site());
  if (places.size() > 1) {
    return fail(
        "a name like SITE/ROBOT makes the order one for that site alone; give an order for each "
        "site");
  }
  selection.set_site(*places.begin());
  return {};
}

}  // namespace

std::uint32_t whole(double value) {
  return value > 0 ? static_cast<std::uint32_t>(std::min<double>(std::round(value), UINT32_MAX))
                   : 0;
}

Result<wire::Selection> select(const Robots& robots, const orders::Seeds& sites) {
  const bool narrower = robots.names || robots.percent || robots.area;
  if (robots.all ? narrower : !narrower && !robots.site) {
    return fail(
        "choose the robots: either --all, or any of --site, --robots, --percent and --area");
  }
  wire::Selection selection;
  if (robots.site) {
    if (robots.site->empty() || !sites.contains(*robots.site)) {
      return fail("this key is for no site {}; its sites are [{}]", in_quotes(*robots.site),
                  fmt::join(std::views::keys(sites), ", "));
    }
    selection.set_site(*robots.site);
  }
  if (robots.area && robots.area->empty()) return fail("the area has no corners");
  if (robots.names) TRY(add_names(*robots.names, sites, selection));
  if (robots.percent) selection.set_hundredths(whole(100 * *robots.percent));
  std::vector<double> at = robots.area.value_or(std::vector<double>());
  if (at.size() == 4) at = {at[0], at[1], at[2], at[1], at[2], at[3], at[0], at[3]};
  for (const double value : at) {
    selection.add_area(std::abs(value) < 1e9 ? static_cast<float>(value) : NAN);
  }
  return selection;
}

Result<wire::Selection> select_in_estate(const Robots& robots, const std::string& own_site) {
  const bool is_vendor = own_site == wire::kEstate;
  std::set<std::string> named;
  if (robots.site) named.insert(*robots.site);
  for (const std::string& name : robots.names.value_or(std::vector<std::string>())) {
    if (name.find('/') != name.npos) named.insert(name.substr(0, name.find('/')));
  }
  orders::Seeds sites;
  for (const std::string& site : named) {
    TRY(io::check_site_name(site));
    if (!is_vendor && site != own_site)
      return fail("this key is for {} alone, and not for {}", own_site, in_quotes(site));
    sites.try_emplace(site);
  }
  Robots own = robots;
  if (!is_vendor && robots.names) sites.try_emplace(own.site.emplace(own_site));
  wire::Selection selection = TRY(select(own, sites));
  if (!is_vendor) selection.set_site(own_site);
  for (std::string& name : *selection.mutable_names())
    name = fmt::format("{}/{}", selection.site().empty() ? "*" : selection.site(), name);
  return selection;
}

}  // namespace leash::control_room
