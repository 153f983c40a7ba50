#include "control_room/operator.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "base/quotes.h"
#include "base/time.h"
#include "base/try.h"
#include "control_room/access.h"
#include "control_room/replies.h"
#include "control_room/selection.h"
#include "io/net/secure_network.h"
#include "keys/key_files.h"
#include "keys/region.h"
#include "keys/warrants.h"

namespace leash::control_room {
namespace {

using orders::Errand;
using orders::Findings;

// One command's links to the relays.
class Call {
 public:
  static Result<std::unique_ptr<Call>> open(const Operator& caller, const Manner& manner);

  Call(io::NodeKey key, orders::Seeds seeds, Manner manner, std::function<bool()> is_interrupted)
      : key_(std::move(key)),
        seeds_(std::move(seeds)),
        manner_(std::move(manner)),
        is_interrupted_(std::move(is_interrupted)) {
    network_.drive(messenger_);
  }
  ~Call() { messenger_.hang_up(); }

  Round run(Errand errand) {
    errand.patience = is_interrupted_() ? 0s : from_seconds(manner_.timeout_s);
    errand.warrant = std::bind_front(io::add_warrants, key_);
    // All sites of an estate have the same hubs.
    if (!key_.claim.identity.site.empty()) errand.site.clear();
    messenger_.begin(loop_.clock().now(), std::move(errand));
    network_.reschedule();
    stop_once_done();
    loop_.run();
    Round round{messenger_.errand(), messenger_.findings(), warnings_};
    const bool lifts_regions = round.errand.lift && round.errand.lift->order().regional();
    if (!is_for_region(round.errand.site) && !lifts_regions) return round;
    const auto regions = messenger_.regions();
    std::set<const orders::Region*> distinct;
    for (const auto& own : std::views::values(regions)) distinct.insert(own.begin(), own.end());
    orders::Region all;
    for (const orders::Region* region : distinct) all.insert(region->begin(), region->end());
    for (const std::string& listed : all) {
      const std::string name = io::name_of_site(listed);
      if (!seeds_.contains(name)) round.beyond_key[name] = Round::Miss::kLacked;
      // The key may lead to a site that has left, and whose name another has taken.
      const auto lists_it = [&](const orders::Region* own) { return own->contains(listed); };
      if (regions.contains(name) && std::ranges::none_of(regions.at(name), lists_it))
        round.beyond_key[name] = Round::Miss::kNamesake;
    }
    return round;
  }

  [[nodiscard]] wire::Signature sign() const {
    wire::Signature signature;
    signature.set_by(key_.claim.identity.name);
    signature.set_why(manner_.why);
    signature.set_unix_ms(loop_.clock().wall().time_since_epoch() / 1ms);
    return signature;
  }

  // Adds the robots and the signature, and checks the whole.
  [[nodiscard]] Result<wire::Order> complete(wire::Order order, const Robots& robots) const;

  // Only a roll call can show that a name is misspelt.
  Round give(const wire::Order& order, bool wait) {
    const wire::Selection& robots = order.robots();
    const bool doubts_site = key_.claim.identity.site == wire::kEstate && !robots.site().empty() &&
                             robots.names().empty();
    const bool calls_roll = wait || doubts_site || !robots.names().empty();
    return run({.give = order,
                .roll_call = calls_roll ? std::optional(order) : std::nullopt,
                .site = robots.site(),
                .wait = wait,
                .doubts_site = doubts_site});
  }

  Round lift(const wire::Order& order) {
    const std::string& site = order.robots().site();
    return run(
        {.lift = lift_of(order), .site = seeds_.contains(site) && !manner_.force ? site : ""});
  }

  Round lift_only_at(const std::string& site, const wire::Order& order) {
    std::set<std::string> skips;
    for (const auto& [other, relays] : seeds_) {
      if (other != site) skips.insert(other);
    }
    return run({.lift = lift_of(order), .skips = skips});
  }

  // To each site that has caught up, since one that has the order may have it on too few disks. A
  // copy that is `unasked` goes only to those that lack it. A relay takes only what the caller has
  // signed.
  std::optional<Round> copy(wire::Order order, const Round& reading, bool unasked) {
    std::set<std::string> skips;
    for (const Findings& site : reading.sites) {
      if (!site.caught_up || (unasked && site.checked.find(orders::id_of(order)) != nullptr))
        skips.insert(site.site);
    }
    if (skips.size() == reading.sites.size()) return {};
    if (order.first_by().empty()) order.set_first_by(order.given().by());
    order.mutable_given()->set_by(key_.claim.identity.name);
    return run({.give = order,
                .roll_call = manner_.wait ? std::optional(order) : std::nullopt,
                .skips = skips,
                .wait = manner_.wait,
                .unasked = unasked});
  }

  [[nodiscard]] bool is_for_region(const std::string& site) const {
    return site.empty() && !key_.passes.empty() && !key_.only_these_sites;
  }

  [[nodiscard]] bool is_customers() const {
    const std::string& site = key_.claim.identity.site;
    return !site.empty() && site != wire::kEstate;
  }

 private:
  [[nodiscard]] wire::History::Entry lift_of(const wire::Order& order) const {
    wire::History::Entry entry;
    *entry.mutable_order() = order;
    *entry.mutable_lifted() = sign();
    return entry;
  }

  void stop_once_done() {
    messenger_.done() || is_interrupted_() ? loop_.stop() : timer_.set(loop_.clock().now() + 2ms);
  }

  const io::NodeKey key_;
  const orders::Seeds seeds_;
  const Manner manner_;
  const std::function<bool()> is_interrupted_;
  std::vector<std::string> warnings_;
  io::Loop loop_;
  const std::unique_ptr<io::Socket> socket_ = or_throw(io::open_udp(loop_, "[::]:0"));
  io::SecureNetwork network_{loop_, *socket_, key_,
                             [this](const std::string& warning) { warnings_.push_back(warning); }};
  orders::Messenger messenger_{seeds_, network_};
  io::Timer timer_{loop_, [this] { stop_once_done(); }};
};

Result<std::unique_ptr<Call>> Call::open(const Operator& caller, const Manner& manner) {
  if (!(manner.timeout_s >= 0.1 && manner.timeout_s <= 3600)) {
    return fail("a timeout must be from 0.1 to 3600 s");
  }
  const auto [key, seeds] = TRY(access_of(caller));
  return std::make_unique<Call>(key, seeds, manner, caller.is_interrupted);
}

Result<wire::Order> Call::complete(wire::Order order, const Robots& robots) const {
  const std::string& site = key_.claim.identity.site;
  *order.mutable_robots() =
      TRY(site.empty() ? select(robots, seeds_) : select_in_estate(robots, site));
  order.set_regional(is_for_region(order.robots().site()));
  *order.mutable_given() = sign();
  wire::Order at_its_largest = order;
  if (order.regional()) io::add_warrants(key_, at_its_largest);
  TRY(orders::check(at_its_largest));
  return order;
}

Result<Reply> give(const Operator& caller, const wire::Order& order, const Robots& robots,
                   const Manner& manner) {
  const auto call = TRY(Call::open(caller, manner));
  return reply_to_change(call->give(TRY(call->complete(order, robots)), manner.wait));
}

Result<Reply> fail_for_lack_of(const std::string& version, const std::string& site,
                               const std::set<std::string>& served) {
  return fail("no server{} has the version {}, only [{}]; start one, or add --force",
              site.empty() ? "" : " at " + site, in_quotes(version), each_in_quotes(served));
}

// A site's robots stand unless its own relays hear a server of this version. Empty: any will do.
const std::string& last_resort_of(const wire::Order& order) {
  return order.fallback().empty() ? order.version() : order.fallback();
}

bool all_caught_up(const Round& round) {
  return std::ranges::all_of(round.sites, &Findings::caught_up);
}

// Otherwise some relay may have an order that was never confirmed.
bool all_have_answered(const Round& round) {
  return std::ranges::all_of(
      round.sites, [](const Findings& site) { return site.caught_up && site.unheard.empty(); });
}

bool is_lifted_anywhere(const Round& reading, orders::Id id) {
  return std::ranges::any_of(reading.sites,
                             [&](const Findings& site) { return site.checked.is_lifted(id); });
}

std::map<orders::Id, wire::Order> in_force_anywhere(
    const Round& reading, orders::Book Findings::*book = &Findings::checked) {
  std::map<orders::Id, wire::Order> all;
  for (const Findings& site : reading.sites) {
    for (const wire::Order& order : (site.*book).orders()) {
      wire::Order& known = all.try_emplace(orders::id_of(order), order).first->second;
      if (order.first_by().empty()) known = order;
    }
  }
  return all;
}

bool has_regions_orders(const Findings& site, const Round& reading) {
  return reading.beyond_key.empty() && all_caught_up(reading) &&
         std::ranges::all_of(in_force_anywhere(reading), [&](const auto& entry) {
           const wire::Order& order = entry.second;
           const bool may_be_regional =
               order.has_regional() ? order.regional() : order.robots().site().empty();
           return !may_be_regional || site.checked.find(entry.first) != nullptr;
         });
}

}  // namespace

Result<Reply> Operator::hold(const Robots& robots, const Manner& manner) const {
  return give(*this, {}, robots, manner);
}

Result<Reply> Operator::limit(double m_s, const Robots& robots, const Manner& manner) const {
  wire::Order order;
  order.set_kind(wire::Order::LIMIT);
  order.set_limit_um_s(whole(m_s * 1e6));
  return give(*this, order, robots, manner);
}

Result<Reply> Operator::record(double mb, const Robots& robots, const Manner& manner) const {
  if (!(mb >= 1 && mb <= orders::kMostRecordedMb))
    return fail("a budget must be from 1 to {} MB for each robot", orders::kMostRecordedMb);
  if (manner.wait) return fail("a recording cannot be waited for; status says which robots record");
  wire::Order order;
  order.set_kind(wire::Order::LIMIT);
  order.set_limit_um_s(orders::kRecordingUmS);
  order.set_record_mb(static_cast<std::uint32_t>(mb));
  return give(*this, order, robots, manner);
}

Result<Reply> Operator::model(const std::string& version, const std::string& fallback,
                              const Robots& robots, const Manner& manner) const {
  wire::Order order;
  order.set_kind(wire::Order::MODEL);
  order.set_version(version);
  order.set_fallback(fallback);
  const auto call = TRY(Call::open(*this, manner));
  order = TRY(call->complete(order, robots));
  // It must outrank every model that is in force. A site that is out of reach must not keep the
  // others on a bad one.
  Errand reading{.site = order.robots().site(), .spares_the_silent = true};
  // A customer is told only of the versions that it names.
  if (call->is_customers()) reading.roll_call = order;
  Round before = call->run(reading);
  if (std::ranges::none_of(before.sites, &Findings::caught_up)) return reply_to_no_change(before);
  std::erase_if(before.sites, [](const Findings& site) { return !site.caught_up; });
  // The clock ranks it above those that only a robot from elsewhere, or a relay or site that is
  // cut off, has.
  order.set_rank(std::max<std::int64_t>(0, order.given().unix_ms()));
  std::set<std::string> served;
  for (const Findings& site : before.sites) {
    served.insert(site.versions.begin(), site.versions.end());
    for (const wire::Order& other : site.book.orders()) {
      order.set_rank(std::max(order.rank(), other.rank() + 1));
    }
  }
  const std::string& needed = last_resort_of(order);
  for (const std::string& named : {version, needed}) {
    if (call->is_customers() && !served.contains(named) && !manner.force)
      return fail("no server has the version {}; add --force to order it", in_quotes(named));
  }
  if (!served.contains(version) && !manner.force) return fail_for_lack_of(version, "", served);
  for (const Findings& site : before.sites) {
    if (std::ranges::count(site.versions, needed) == 0 && !manner.force)
      return fail_for_lack_of(needed, site.site, {site.versions.begin(), site.versions.end()});
  }
  Round round = call->give(order, manner.wait);
  if (!manner.force) round.needed_version = needed;
  return reply_to_change(round);
}

Result<Reply> Operator::clear(const Robots& robots, const Manner& manner) const {
  wire::Order order;
  order.set_kind(wire::Order::CLEAR);
  const auto call = TRY(Call::open(*this, manner));
  order = TRY(call->complete(order, robots));
  const Round round = call->give(order, true);
  const auto is_sound = [](const Findings& site) { return site.robots.empty() && site.all_obey(); };
  if (round.beyond_key.empty() && std::ranges::all_of(round.sites, is_sound)) {
    return fail("of those robots, none that the relays hear has a fault of its base");
  }
  return reply_to_change(round);
}

Result<Reply> Operator::lift(const std::string& id, const Manner& manner) const {
  wire::Order order;
  *order.mutable_id() = TRY(orders::parse_id(id));
  const auto call = TRY(Call::open(*this, manner));
  TRY(orders::check(call->sign()));
  const Round before = call->run({.seeks = orders::id_of(order)});
  const auto in_force = in_force_anywhere(before, &Findings::book);
  if (const auto found = in_force.find(orders::id_of(order)); found != in_force.end()) {
    return reply_to_change(call->lift(found->second));
  }
  if (manner.force || is_lifted_anywhere(before, orders::id_of(order))) {
    return reply_to_change(call->lift(order));
  }
  if (!all_have_answered(before)) return reply_to_no_change(before);
  return fail(
      "no relay knows the order {}; see `leash order list`. If a robot obeys it, add --force", id);
}

Result<Reply> Operator::repeat(const std::string& id, const Manner& manner) const {
  const wire::OrderId parsed = TRY(orders::parse_id(id));
  const orders::Id sought = orders::id_of(parsed.series(), parsed.number());
  const auto call = TRY(Call::open(*this, manner));
  const Round reading = call->run({});
  if (is_lifted_anywhere(reading, sought)) {
    return fail("{0} has been lifted; to end it at every site, run `leash order lift {0}`", id);
  }
  const auto in_force = in_force_anywhere(reading);
  if (!in_force.contains(sought)) {
    if (!all_have_answered(reading)) return reply_to_no_change(reading);
    return fail("no relay knows the order {}; see `leash order list`", id);
  }
  const wire::Order& order = in_force.at(sought);
  if (!order.robots().site().empty()) return fail("{} is for {} alone", id, order.robots().site());
  if (order.regional() && !call->is_for_region(""))
    return fail("{} is for the whole region, and this key is not; use one for all sites", id);
  std::optional<Round> copied = call->copy(order, reading, false);
  if (copied && !manner.force) copied->needed_version = last_resort_of(order);
  return reply_to_repeat(order, reading, copied);
}

Result<std::vector<Reply>> Operator::repeat_restraints(const Manner& manner) const {
  if (const io::NodeKey key = TRY(io::read_key(key_file));
      key.passes.empty() || key.only_these_sites) {
    return fail("{} is not for a whole region; issue it from the region's folder, with --all-sites",
                key_file.string());
  }
  const auto call = TRY(Call::open(*this, manner));
  const Round reading = call->run({});
  std::vector<Reply> replies;
  const auto in_force = in_force_anywhere(reading);
  for (const bool holds : {true, false}) {
    for (const auto& [id, order] : in_force) {
      if (!order.regional() || !orders::restrains(order) || orders::holds(order) != holds ||
          is_lifted_anywhere(reading, id))
        continue;
      if (const auto copied = call->copy(order, reading, true))
        replies.push_back(reply_to_change(*copied));
    }
  }
  for (const Findings& site : reading.sites) {
    for (const wire::Order& order : site.book.orders()) {
      if (orders::is_joining_hold(order) && has_regions_orders(site, reading)) {
        replies.push_back(reply_to_change(call->lift_only_at(site.site, order)));
      }
    }
  }
  replies.push_back({.problems = reply_to_list(reading).problems});
  return replies;
}

Result<Reply> Operator::list(bool history, const Manner& manner) const {
  return reply_to_list(TRY(Call::open(*this, manner))->run({.history = history}));
}

Result<Accounts> Operator::accounts() const {
  const std::string site = TRY(access_of(*this)).key.claim.identity.site;
  if (site.empty() || site == wire::kEstate)
    return fail("{} is no customer's key; leave --key out, and give an `http` address",
                key_file.string());
  const Round round = TRY(Call::open(*this, {.timeout_s = 5}))->run({.account = true});
  const Findings& found = round.sites.front();
  if (found.accounts.empty()) {
    return fail("no hub that has caught up answered{}{}", round.warnings.empty() ? "" : ": ",
                round.warnings.empty() ? "" : round.warnings.front());
  }
  Accounts all{.site = site,
               .orders = {found.checked.orders().begin(), found.checked.orders().end()}};
  all.is_lifted = [book = found.checked](const std::string& text) {
    const Result<wire::OrderId> id = orders::parse_id(text);
    return id && book.is_lifted(orders::id_of(id->series(), id->number()));
  };
  std::ranges::copy(std::views::values(found.accounts), std::back_inserter(all.given));
  for (const std::string& hub : std::views::keys(found.relays)) {
    if (!found.accounts.contains(hub)) all.silent_hubs.push_back(hub);
  }
  return all;
}

}  // namespace leash::control_room
