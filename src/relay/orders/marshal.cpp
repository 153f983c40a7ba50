#include "relay/orders/marshal.h"

#include <algorithm>
#include <utility>

#include "base/random.h"

namespace leash::relay {
namespace {

using Answering = wire::OrderReport::Robot;

// After that, only a heartbeat that is behind brings the book again.
constexpr Duration kRepeatsFor = 1s;
constexpr Duration kCountPeriod = 1s;
constexpr Duration kTimeToObey = 2s;
constexpr Duration kWordOfFaultLasts = 1s;
constexpr Duration kMissedFor = 10min;  // By a roll call.
// A customer can run no watcher, so its status rests on what hubs remember.
constexpr Duration kHubRemembersFor = 1h;
constexpr std::size_t kEarlierBoots = 4;
constexpr Duration kClearIsAnsweredIn = 5s;

// Only the robot can say so, once it has the order.
bool is_elsewhere(const RobotOrders& robot, const wire::Order& order, Answering::State state) {
  const auto id = static_cast<std::uint64_t>(orders::id_of(order));
  return orders::has_area(order) && state != Answering::UNHEARD && robot.binding &&
         !robot.binding->more_areas() && std::ranges::count(robot.binding->ids(), id) == 0;
}

// Of an order that it has. A robot that does not say what binds it may not know where it is.
bool can_obey(const RobotOrders& robot, bool has_area) { return robot.binding || !has_area; }

// It obeys if its base has no fault.
Answering::State state_under_clear(Instant now, const RobotLink& robot) {
  const RobotOrders& own = robot.orders;
  if (now - robot.heard() > kWordOfFaultLasts || !own.speaks) return Answering::UNHEARD;
  if (own.fault == 0) return Answering::OBEYS;
  return own.outside_of ? Answering::SLOWING : Answering::TOO_OLD;
}

// Only the vendor's order for one site has less reach than its giver.
bool reaches(const std::string& givers_site, const wire::Order& order, const std::string& site) {
  const std::string& chosen = order.robots().site();
  return Marshal::commands(givers_site, site) &&
         (givers_site != wire::kEstate || chosen.empty() || chosen == site);
}

// A takeover matters at once only to its robot. All others hear of it at their usual pace, or a
// hundred people's orders would each send the whole book to every node.
std::uint64_t urgent_orders(const orders::Book& book, const std::string& name) {
  std::uint64_t digest = 0;
  for (const wire::Order& order : book.orders()) {
    if (order.takeover_um_s() == 0 || std::ranges::count(order.robots().names(), name) > 0)
      digest += Random(static_cast<std::uint64_t>(orders::id_of(order)))();
  }
  return digest;
}

}  // namespace

Marshal::Marshal(Replica& replica, EstateBooks& estate, Voting& voting, Fleet& fleet, Pool& pool)
    : replica_(replica), estate_(estate), voting_(voting), fleet_(fleet), pool_(pool) {
  for (const wire::Kept::Robot& robot : replica.kept_robots()) {
    last_heard_[robot.name()] = {replica.started() - robot.silent_min() * 1min, robot.boot(),
                                 robot.signed_off(), true};
  }
}

void Marshal::on_heartbeat(Instant now, RobotLink& robot, const wire::Heartbeat& beat) {
  const bool overtaken = robot.last().boot() != 0 && beat.sent_us() < robot.last().sent_us();
  if (overtaken) return;
  if (beat.has_orders()) on_mark(now, robot, beat.orders());
  review(now, robot);
}

void Marshal::on_news(Instant now, RobotLink& robot, const wire::OrderNews& news) {
  robot.site.empty() ? replica_.on_news(now, robot.orders, news)
                     : estate_.on_news(robot.site, robot.orders, news);
  if (!news.editions().empty()) robot.orders.reviewed = 0;
  follow(now);
  on_mark(now, robot, news.mark());
  review(now, robot);
}

void Marshal::on_mark(Instant now, RobotLink& robot, const wire::OrderMark& mark) {
  const Gazette& own = gazette(now, robot.site);
  if (robot.site.empty() ? replica_.hear(robot.orders, mark) : own.on_mark(robot.orders, mark)) {
    robot.orders.says_held = mark.held();
    robot.orders.slowing = mark.slowing();
    if (mark.fault() != robot.orders.fault) on_fault(now, robot, mark.fault());
    robot.orders.outside_of.reset();
    if (mark.has_outside_of()) robot.orders.outside_of = orders::Id{mark.outside_of()};
    robot.orders.binding = mark.has_binding() ? std::optional(mark.binding()) : std::nullopt;
  }
  own.serve(now, robot.orders, robot.channel, robot.courier);
}

void Marshal::on_fault(Instant now, RobotLink& link, std::uint64_t fault) {
  RobotOrders& robot = link.orders;
  robot.fault = fault;
  robot.fault_heard = now;
  const auto clear = std::exchange(robot.clear, std::nullopt);
  if (clear && now < clear->until && robot.outside_of != orders::id_of(clear->entry.order()))
    link.site.empty() ? replica_.lift(now, clear->entry) : estate_.lift(clear->entry);
}

void Marshal::on_offer(Instant now, ServerLink& server, const wire::Offer& offer) {
  if (offer.has_orders()) replica_.hear(server.orders, offer.orders());
  if (offer.orders().has_listing()) {
    replica_.on_listing(now, offer.orders().listing());
    follow(now);
  }
  replica_.on_server_heard(now, server.orders);
  replica_.serve(now, server.orders, server.channel, server.courier);
}

void Marshal::on_news(Instant now, ServerLink& server, const wire::OrderNews& news) {
  replica_.on_server_news(now, server.orders, news);
  for (const wire::Order& order : news.missed())
    replica_.on_missed(now, server.channel.link(), order);
  follow(now);
}

void Marshal::review(Instant now, RobotLink& robot) const {
  RobotOrders& own = robot.orders;
  const Gazette& its = gazette(now, robot.site);
  if (std::exchange(own.reviewed, its.version()) != its.version()) {
    own.needs = 0;
    own.holds_anywhere = 0;
    own.held_in_areas = own.has_areas = own.has_lifted_one = false;
    for (const wire::Order& order : its.book().orders()) {
      if (!orders::selects(order, robot.name)) continue;
      own.has_areas |= orders::has_area(order);
      own.has_lifted_one |= own.foreign_lifts.is_lifted(orders::id_of(order));
      own.needs = std::max(own.needs, its.arrival(orders::id_of(order)).version);
      if (!orders::holds(order)) continue;
      own.held_in_areas |= orders::has_area(order);
      own.holds_anywhere += orders::has_area(order) ? 0 : 1;
    }
  }
  const bool is_behind = own.has < own.needs;
  const bool is_too_old = own.needs > 0 && !is_behind && !can_obey(own, own.has_areas);
  own.held = own.holds_anywhere > 0 || own.says_held || (is_too_old && own.held_in_areas);
  own.is_informed = steers(robot.site) && !is_behind && !is_too_old && !own.has_lifted_one;
  own.withheld = own.held || !own.is_informed;
}

void Marshal::follow(Instant now) {
  const BookVersion version = replica_.version() + estate_.version();
  const bool has_changed = std::exchange(followed_, version) != version;
  if (has_changed) voting_.review(now);
  const std::pair steers(replica_.steers(), voting_.is_sure());
  if (std::exchange(steered_, steers) == steers && !has_changed) return;
  for (RobotLink& robot : fleet_.robots()) review(now, robot);
  if (!has_changed) return;
  repeats_until_ = now + kRepeatsFor;
  serve_all(now, true);
}

void Marshal::serve_all(Instant now, bool hurry) {
  const auto serve = [&](const Gazette& its, auto& link) {
    if (hurry) {
      const std::uint64_t urgent = urgent_orders(its.book(), link.name);
      if (std::exchange(link.orders.hurried_for, urgent) != urgent) link.orders.feed.hurry();
    }
    its.serve(now, link.orders, link.channel, link.courier);
  };
  for (RobotLink& robot : fleet_.robots()) serve(gazette(now, robot.site), robot);
  for (ServerLink& server : pool_.servers()) serve(replica_, server);
}

void Marshal::maintain(Instant now) {
  replica_.maintain(now);
  voting_.review(now);
  follow(now);
  if (now < repeats_until_) serve_all(now, false);
  if (now < next_count_) return;
  next_count_ = now + kCountPeriod;
  count_robots(now);
}

void Marshal::count_robots(Instant now) {
  const auto note = [&](const std::string& name, Heard heard) {
    Heard& last = last_heard_.try_emplace(name, heard).first->second;
    if (last.at > heard.at) return;
    std::vector<std::uint64_t>& earlier = heard.earlier_boots = std::move(last.earlier_boots);
    // A link names no boot before its first heartbeat.
    if (last.boot != heard.boot && last.boot != 0) earlier.push_back(last.boot);
    std::erase(earlier, heard.boot);
    if (earlier.size() > kEarlierBoots) earlier.erase(earlier.begin());
    last = std::move(heard);
  };
  for (const RobotLink& robot : fleet_.robots())
    note(robot.name, {robot.heard(), robot.last().boot(), robot.last().has_sign_off()});
  for (const SignedOff& gone : fleet_.signed_off())
    note(gone.robot.name, {gone.robot.heard, static_cast<std::uint64_t>(gone.robot.boot), true});
  const Instant since = now - (voting_.is_hub() ? kHubRemembersFor : kMissedFor);
  std::erase_if(last_heard_, [&](const auto& entry) { return entry.second.at < since; });
  std::vector<wire::Kept::Robot> kept;
  for (const auto& [name, heard] : last_heard_) {
    wire::Kept::Robot& robot = kept.emplace_back();
    robot.set_name(name);
    robot.set_boot(heard.boot);
    robot.set_signed_off(heard.signed_off);
    robot.set_silent_min((now - heard.at) / kMissedFor * kMissedFor / 1min);
  }
  replica_.keep_robots(std::move(kept), voting_.is_hub());
}

bool Marshal::holds_most() const {
  int lead = 0;
  for (const RobotLink& robot : fleet_.robots()) {
    if (robot.attached()) lead += robot.orders.held ? 1 : -1;
  }
  return lead > 0;
}

Answering::State Marshal::state_of(Instant now, const RobotLink& robot,
                                   const wire::Order& order) const {
  const orders::Id id = orders::id_of(order);
  const Gazette& its = gazette(now, robot.site);
  if (its.book().find(id) == nullptr) return Answering::UNHEARD;
  const RobotOrders& own = robot.orders;
  if (own.has < its.arrival(id).version) return Answering::UNHEARD;
  if (own.foreign_lifts.is_lifted(id)) return Answering::UNHEARD;
  if (!can_obey(own, orders::has_area(order))) return Answering::TOO_OLD;
  return orders::restrains(order) && own.slowing ? Answering::SLOWING : Answering::OBEYS;
}

void Marshal::pass_on(Instant now, const std::string& site, wire::Clearance clearance,
                      const wire::History::Entry& entry) {
  RobotLink* robot = fleet_.find(clearance.robot());
  if (robot == nullptr || !reaches(site, entry.order(), robot->site)) return;
  if (orders::has_area(entry.order())) robot->orders.clear = {entry, now + kClearIsAnsweredIn};
  *clearance.mutable_order() = entry.order();
  clearance.mutable_order()->mutable_robots()->clear_names();  // They may be many.
  wire::Envelope message;
  *message.mutable_order_news()->mutable_clearance() = std::move(clearance);
  robot->channel.send(message);
}

Answering Marshal::Heard::entry(Instant now, const std::string& name) const {
  Answering entry;
  entry.set_name(name);
  entry.set_silent_ms((now - at) / 1ms);
  entry.set_boot(boot);
  entry.set_signed_off(signed_off);
  entry.set_elsewhere(signed_off);
  entry.set_from_file(from_file);
  return entry;
}

int Marshal::call_roll(Instant now, const std::string& site, const wire::Order& order,
                       wire::OrderReport& report) const {
  Answering unlisted;
  int seen = 0;
  const auto add = [&](const std::string& name, const Heard& heard) -> Answering& {
    ++seen;
    // On a hub, only customers' robots have a slash in their names.
    const std::size_t slash = voting_.is_hub() ? name.find('/') : name.npos;
    const bool is_reached = reaches(site, order, slash == name.npos ? "" : name.substr(0, slash));
    Answering& entry = is_reached && orders::selects(order, name) ? *report.add_robots() : unlisted;
    return entry = heard.entry(now, name);
  };
  const auto add_linked = [&](const RobotLink& robot) {
    if (robot.last().has_sign_off()) return;
    Answering& entry = add(robot.name, {robot.heard(), robot.last().boot()});
    entry.set_fault(robot.orders.fault);
    if (robot.orders.fault != 0) entry.set_fault_age_us((now - robot.orders.fault_heard) / 1us);
    if (order.kind() == wire::Order::CLEAR) {
      entry.set_state(state_under_clear(now, robot));
      entry.set_elsewhere(order.has_id() && robot.orders.outside_of == orders::id_of(order));
      entry.set_heard_us(robot.last().sent_us());
    } else {
      entry.set_state(state_of(now, robot, order));
      entry.set_has_lift(robot.orders.foreign_lifts.is_lifted(orders::id_of(order)));
      entry.set_elsewhere(is_elsewhere(robot.orders, order, entry.state()));
    }
  };
  const std::string& customer = site == wire::kEstate ? order.robots().site() : site;
  if (customer.empty()) {
    std::ranges::for_each(fleet_.robots(), add_linked);
  } else {
    for (const RobotLink* robot : fleet_.robots_of(customer)) add_linked(*robot);
  }
  for (const SignedOff& gone : fleet_.signed_off(customer)) {
    add(gone.robot.name, {gone.robot.heard, static_cast<std::uint64_t>(gone.robot.boot), true});
  }
  for (const auto& [name, heard] : of_customer(customer, last_heard_)) {
    if (now - heard.at <= kMissedFor && fleet_.find(name) == nullptr) add(name, heard);
  }
  return seen;
}

void Marshal::describe(Instant now, View& view) const {
  OrdersView& shown = view.orders;
  shown.disk_trouble = replica_.disk_trouble();
  shown.catching_up = !replica_.steers();
  shown.awaited = replica_.awaited(now);
  shown.gives_orders = replica_.gives_orders();
  shown.unready = replica_.must_hear() == 0;
  shown.in_force.assign(replica_.book().orders().begin(), replica_.book().orders().end());
  if (voting_.is_hub()) {
    if (shown.disk_trouble.empty()) shown.disk_trouble = voting_.disk_trouble();
    if (!voting_.is_sure()) shown.awaited = voting_.awaited(now);
    shown.catching_up |= !voting_.is_sure();
    shown.of_zone = shown.in_force.size();
    estate_.describe(shown.in_force);
    for (const auto& [name, heard] : last_heard_) {
      if (fleet_.find(name) != nullptr) continue;
      shown.unlinked.push_back(heard.entry(now, name));
      for (const std::uint64_t boot : heard.earlier_boots) {
        Answering& ended = shown.unlinked.emplace_back();
        ended.set_name(name);
        ended.set_boot(boot);
        ended.set_elsewhere(true);
      }
    }
  }
  for (RobotView& seen : view.robots) {
    if (const RobotLink* robot = fleet_.find(seen.name)) describe(now, *robot, seen);
  }
}

void Marshal::describe(Instant now, const RobotLink& robot, RobotView& seen) const {
  const RobotOrders& own = robot.orders;
  const Gazette& its = gazette(now, robot.site);
  const orders::Book& book = its.book();
  if (own.binding && !own.slowing) {
    // It may have them from another cluster, or from a relay that is cut off from this one.
    for (const std::uint64_t number : own.binding->ids()) {
      const orders::Id id{number};
      if (book.find(id) == nullptr && !book.is_lifted(id))
        seen.obeys.push_back(orders::id_text(id));
    }
  }
  if (own.needs == 0) return;
  for (const wire::Order& order : book.orders()) {
    if (!orders::selects(order, seen.name)) continue;
    const Answering::State state = state_of(now, robot, order);
    if (is_elsewhere(own, order, state)) continue;
    const Instant arrived = its.arrival(orders::id_of(order)).at;
    if (state == Answering::OBEYS) {
      seen.obeys.push_back(orders::id_text(order));
    } else if (now - arrived > kTimeToObey) {
      seen.disobeys.push_back(orders::id_text(order));
    }
    if (!orders::holds(order) || !own.held) continue;
    seen.held_by = orders::id_text(order);
    // A robot that lacks the order only knows that no plans come. One that a person has wants none.
    const bool is_taken = seen.motion == wire::PARKED && !seen.held && order.takeover_um_s() > 0;
    if (seen.motion != wire::WAITING && !is_taken) continue;
    seen.motion = wire::PARKED;
    seen.held = now - arrived;
  }
}

}  // namespace leash::relay
