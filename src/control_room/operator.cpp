#include "control_room/operator.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <ranges>
#include <set>

#include "base/quotes.h"
#include "base/time.h"
#include "base/try.h"
#include "control_room/replies.h"
#include "guard/limits.h"
#include "io/net/secure_network.h"
#include "keys/key_files.h"

namespace leash::control_room {
namespace {

using orders::Errand;
using orders::Findings;

// One command's links to the relays.
class Call {
 public:
  static Result<std::unique_ptr<Call>> open(const Operator& caller, const Manner& manner);

  Call(io::NodeKey key, orders::Seeds seeds, Manner manner)
      : key_(std::move(key)), seeds_(std::move(seeds)), manner_(std::move(manner)) {
    network_.drive(messenger_);
  }
  ~Call() { messenger_.hang_up(); }

  Round run(Errand errand) {
    errand.patience = from_seconds(manner_.timeout_s);
    messenger_.begin(loop_.clock().now(), std::move(errand));
    network_.reschedule();
    stop_once_done();
    loop_.run();
    return {messenger_.errand(), messenger_.findings(), warnings_};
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
    const bool calls_roll = wait || !order.robots().names().empty();
    return run({.give = order,
                .roll_call = calls_roll ? std::optional(order) : std::nullopt,
                .site = order.robots().site(),
                .wait = wait});
  }

  Round lift(const wire::Order& order) {
    wire::History::Entry entry;
    *entry.mutable_order() = order;
    *entry.mutable_lifted() = sign();
    return run({.lift = entry, .site = order.robots().site()});
  }

 private:
  void stop_once_done() {
    messenger_.done() ? loop_.stop() : timer_.set(loop_.clock().now() + 2ms);
  }

  const io::NodeKey key_;
  const orders::Seeds seeds_;
  const Manner manner_;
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
  const io::NodeKey key = TRY(io::read_key(caller.key_file));
  if (key.claim.identity.role != wire::Role::kOperator) {
    return fail("{} is a {}'s key; issue one with --role operator", caller.key_file.string(),
                io::to_string(key.claim.identity.role));
  }
  for (const std::string& relay : caller.relays) TRY(io::split_address(relay));
  orders::Seeds seeds;
  for (const wire::Site& site : key.sites()) seeds[site.name] = site.relays;
  if (seeds.empty() && caller.relays.empty()) {
    return fail("give the address of a relay, such as --relay 10.0.0.7:7300");
  }
  if (seeds.empty()) seeds[""] = caller.relays;
  return std::make_unique<Call>(key, seeds, manner);
}

// What is out of range, or no number, becomes a value that orders::check() refuses.
std::uint32_t whole(double value) {
  return value > 0 ? static_cast<std::uint32_t>(std::min<double>(std::round(value), UINT32_MAX))
                   : 0;
}

Result<wire::Order> Call::complete(wire::Order order, const Robots& robots) const {
  const bool narrower = robots.names || robots.percent || robots.area;
  if (robots.all ? narrower : !narrower && !robots.site) {
    return fail(
        "choose the robots: either --all, or any of --site, --robots, --percent and --area");
  }
  wire::Selection& selection = *order.mutable_robots();
  if (robots.site) {
    if (robots.site->empty() || !seeds_.contains(*robots.site)) {
      return fail("this key is for no site {}; its sites are [{}]", in_quotes(*robots.site),
                  fmt::join(std::views::keys(seeds_), ", "));
    }
    selection.set_site(*robots.site);
  }
  // With an empty list, the order would be for all.
  if (robots.names && robots.names->empty()) return fail("the list of robots' names is empty");
  if (robots.area && robots.area->empty()) return fail("the area has no corners");
  if (robots.names) *selection.mutable_names() = {robots.names->begin(), robots.names->end()};
  if (robots.percent) selection.set_hundredths(whole(100 * *robots.percent));
  std::vector<double> at = robots.area.value_or(std::vector<double>());
  if (at.size() == 4) at = {at[0], at[1], at[2], at[1], at[2], at[3], at[0], at[3]};
  for (const double value : at) {
    selection.add_area(std::abs(value) < 1e9 ? static_cast<float>(value) : NAN);
  }
  *order.mutable_given() = sign();
  TRY(orders::check(order));
  return order;
}

Result<Reply> give(const Operator& caller, const wire::Order& order, const Robots& robots,
                   const Manner& manner) {
  const auto call = TRY(Call::open(caller, manner));
  return reply_to_change(call->give(TRY(call->complete(order, robots)), manner.wait));
}

bool all_caught_up(const Round& round) {
  return std::ranges::all_of(round.sites, &Findings::caught_up);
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

Result<Reply> Operator::model(const std::string& version, const std::string& fallback,
                              const Robots& robots, const Manner& manner) const {
  wire::Order order;
  order.set_kind(wire::Order::MODEL);
  order.set_version(version);
  order.set_fallback(fallback);
  const auto call = TRY(Call::open(*this, manner));
  order = TRY(call->complete(order, robots));
  // It must outrank every model that is in force.
  const Round before = call->run({.site = order.robots().site()});
  if (!all_caught_up(before)) return reply_to_no_change(before);
  // The clock ranks it above those that only a robot from elsewhere, or a relay that is cut off,
  // has.
  order.set_rank(std::max<std::int64_t>(0, order.given().unix_ms()));
  std::set<std::string> served;
  for (const Findings& site : before.sites) {
    served.insert(site.versions.begin(), site.versions.end());
    for (const wire::Order& other : site.book.orders()) {
      order.set_rank(std::max(order.rank(), other.rank() + 1));
    }
  }
  if (!served.contains(version) && !manner.force) {
    return fail("no server has the version {}, only [{}]; start one, or add --force",
                in_quotes(version), each_in_quotes(served));
  }
  return reply_to_change(call->give(order, manner.wait));
}

Result<Reply> Operator::clear(const Robots& robots, const Manner& manner) const {
  wire::Order order;
  order.set_kind(wire::Order::CLEAR);
  const auto call = TRY(Call::open(*this, manner));
  order = TRY(call->complete(order, robots));
  const Round before = call->run({.roll_call = order, .site = order.robots().site()});
  order.mutable_robots()->clear_names();
  order.mutable_robots()->clear_hundredths();
  for (const Findings& site : before.sites) {
    for (const auto& [name, robot] : site.robots) {
      if (robot.fault() == 0) continue;
      order.mutable_robots()->add_names(name);
      order.add_faults(robot.fault());
    }
  }
  if (order.faults().empty()) {
    if (!all_caught_up(before)) return reply_to_no_change(before);
    return fail("of those robots, none that the relays hear has a fault of its base");
  }
  if (!orders::check(order))
    return fail("{} faults are too many to clear at once", order.faults_size());
  const Round given = call->give(order, true);
  if (given.errand.give->has_id()) call->lift(*given.errand.give);
  return reply_to_change(given);
}

Result<Reply> Operator::lift(const std::string& id, const Manner& manner) const {
  wire::Order order;
  *order.mutable_id() = TRY(orders::parse_id(id));
  const auto call = TRY(Call::open(*this, manner));
  TRY(orders::check(call->sign()));
  const Round before = call->run({.seeks = orders::id_of(order)});
  bool known = manner.force;
  for (const Findings& site : before.sites) {
    const wire::Order* found = site.book.find(orders::id_of(order));
    if (found != nullptr) order = *found;
    known |= found != nullptr || site.book.is_lifted(orders::id_of(order));
  }
  if (known) return reply_to_change(call->lift(order));
  if (!all_caught_up(before)) return reply_to_no_change(before);
  return fail(
      "no relay knows the order {}; see `leash order list`. If a robot obeys it, add --force", id);
}

Result<Reply> Operator::list(bool history, const Manner& manner) const {
  return reply_to_list(TRY(Call::open(*this, manner))->run({.history = history}));
}

}  // namespace leash::control_room
