#include "control_room/replies.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>

#include "base/quotes.h"

namespace leash::control_room {
namespace {

using Json = nlohmann::ordered_json;
using Holder = orders::Findings::Holder;
using Answering = orders::Findings::Robot;

constexpr std::size_t kMostSitesNamed = 10;

std::string dump(const Json& json) {
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + '\n';
}

std::string time_of(const wire::Signature& signature) {
  constexpr std::int64_t kYear9999 = 253'402'300'799;
  const std::time_t unix_s = std::clamp<std::int64_t>(signature.unix_ms() / 1000, 0, kYear9999);
  return fmt::format("{:%FT%TZ}", fmt::gmtime(unix_s));
}

Json json_of(const wire::Signature& signature) {
  return {{"by", signature.by()},
          {"why", signature.why()},
          {"at", orders::unix_ms_of(signature) ? Json(time_of(signature)) : Json()}};
}

wire::Signature first_signature_of(const wire::Order& order) {
  wire::Signature signature = order.given();
  signature.set_by(orders::giver_of(order));
  return signature;
}

Json json_of(const wire::Order& order) {
  Json json = {{"id", orders::id_text(order)}};
  // A lift was forced, so nothing else is known.
  if (!order.has_given()) return json;
  const wire::Selection& robots = order.robots();
  json["verb"] = orders::verb_of(order);
  if (orders::limits(order)) json["m_s"] = order.limit_um_s() / 1e6;
  if (orders::records(order)) json["mb"] = order.record_mb();
  if (order.kind() == wire::Order::MODEL) json["version"] = order.version();
  if (!order.fallback().empty()) json["fallback"] = order.fallback();
  if (!robots.site().empty()) json["site"] = robots.site();
  if (!robots.names().empty()) json["robots"] = robots.names();
  if (robots.has_hundredths()) json["percent"] = robots.hundredths() / 100.0;
  if (orders::has_area(order)) json["area"] = robots.area();
  json.update(json_of(first_signature_of(order)));
  if (order.first_by().empty()) return json;
  json["first_by"] = order.first_by();
  json["copied_by"] = order.given().by();
  return json;
}

std::string words_of(const wire::Order& order) {
  if (!order.has_given()) return orders::id_text(order);
  return fmt::format("{}  {}: {}", orders::id_text(order), orders::describe_action(order),
                     orders::describe_robots(order));
}

std::string words_of(std::string_view deed, const wire::Signature& signature) {
  return fmt::format("  {} by {}{}{}{}\n", deed, signature.by(),
                     orders::unix_ms_of(signature) ? " at " + time_of(signature) : "",
                     signature.why().empty() ? "" : ": ", signature.why());
}

// Names need differ only within a site.
std::string name_at(const orders::Findings& site, const std::string& node) {
  return site.site.empty() ? node : site.site + '/' + node;
}

// Gathers one site's problems.
struct Complaints {
  Reply& reply;
  const orders::Findings& site;

  void add(Reply::Outcome outcome, const std::string& sentence) const {
    reply.outcome = std::max(reply.outcome, outcome);
    reply.problems.push_back(site.site.empty() ? sentence : "at " + site.site + ", " + sentence);
  }
  void name(const std::vector<std::string>& relays, std::string_view trouble) const {
    if (!relays.empty()) add({}, fmt::format("{}: {}", trouble, fmt::join(relays, ", ")));
  }
  // One that names no site's address is given once, for all.
  void add_warning(const Round& round, const std::string& warning) const {
    const auto is_of = [&](const orders::Findings& one) {
      return std::ranges::any_of(one.silent_seeds, [&](const std::string& address) {
        return warning.find(address) != warning.npos;
      });
    };
    if (is_of(site)) return add({}, warning);
    if (std::ranges::none_of(round.sites, is_of) &&
        std::ranges::count(reply.problems, warning) == 0)
      reply.problems.push_back(warning);
  }
  // False if no relay has answered.
  [[nodiscard]] bool check_reach(const Round& round) const {
    if (site.relays.empty()) {
      add(Reply::Outcome::kFailed,
          "no relay answered. Check the address, that the key is not revoked, and that the relays "
          "run 0.5.0 or later");
      for (const std::string& warning : round.warnings) add_warning(round, warning);
    }
    for (const std::string& trouble : site.troubles) add({}, trouble);
    return !site.relays.empty();
  }
};

void check_key(const Round& round, Reply& reply) {
  if (round.beyond_key.empty()) return;
  reply.outcome = Reply::Outcome::kFailed;
  std::map<Round::Miss, std::vector<std::string>> sites;
  for (const auto& [site, miss] : round.beyond_key) sites[miss].push_back(site);
  for (const auto& [miss, names] : sites) {
    reply.problems.push_back(fmt::format(
        "this key {}. Use a key that was issued for all sites since that site joined. If it has "
        "left the region or begun anew, install each other site's keyring",
        miss == Round::Miss::kLacked
            ? fmt::format("does NOT reach {}", fmt::join(names, ", "))
            : fmt::format("may NOT reach {}, since two sites have had that name",
                          fmt::join(names, ", "))));
  }
}

void check_reading(const Round& reading, Reply& reply) {
  check_key(reading, reply);
  for (const orders::Findings& site : reading.sites) {
    const Complaints complaints{reply, site};
    if (!complaints.check_reach(reading)) continue;
    if (!site.caught_up) {
      complaints.add(Reply::Outcome::kFailed,
                     "no relay has caught up, so the orders are not known");
    }
    complaints.name(site.relays_that_are(Holder::UNHEARD),
                    "these relays are not heard, and may know of other orders");
  }
}

void check_durable(const Complaints& complaints) {
  const orders::Findings& site = complaints.site;
  const std::vector<std::string> saved = site.relays_that_are(Holder::SAVED);
  if (site.refused) return complaints.add(Reply::Outcome::kFailed, "the relays refused it");
  if (!site.durable()) {
    const std::string cause = saved.empty()       ? "no relay has saved it"
                              : saved.size() == 1 ? "only " + saved.front() + " has saved it"
                                                  : "too few that have saved it hear each other";
    complaints.add(Reply::Outcome::kFailed,
                   fmt::format("it is NOT durable, since {}. It takes effect where it has reached, "
                               "and spreads as relays return",
                               cause));
  }
  complaints.name(site.relays_that_are(Holder::UNSAVED), "these relays have not saved it");
  complaints.name(site.relays_that_are(Holder::UNHEARD),
                  "these relays are not heard, so a robot that reaches only them may not have it");
  complaints.name(site.relays_that_are(Holder::TOO_OLD),
                  "these relays are older than 0.5.0, and may miss orders until they are upgraded");
}

std::string excuse_of(const Answering& robot, const orders::Errand& errand) {
  if (errand.clears() && robot.state() == Answering::TOO_OLD) {
    return "it is older than 0.5.0, so clear any fault on the robot itself";
  }
  if (robot.has_lift()) {
    return "it has this order's lift from another site, and gets no plans; give the order anew";
  }
  if (errand.clears() && robot.state() == Answering::SLOWING) {
    if (robot.fault_age_us() == 0)
      return "its base's fault may be later than this command, and stands";
    return fmt::format(
        "its base's fault is not seen to be cleared{}",
        orders::has_area(*errand.give) ? ". An area clears no robot that has no position" : "");
  }
  if (robot.state() == Answering::TOO_OLD) {
    return "it is older than 0.5.0, and gets no plans until it is upgraded";
  }
  if (robot.state() == Answering::SLOWING) return "it has the order, and is not yet seen to slow";
  if (robot.from_file())
    return "it has not confirmed the order, and was last heard before the relays started";
  return fmt::format("it has not confirmed the order, and was last heard {:.1f} s ago",
                     robot.silent_ms() / 1e3);
}

std::string uncounted_at(const orders::Findings& site) {
  std::vector<std::string> names;
  for (const std::string& relay : site.relays_not_counted()) names.push_back(name_at(site, relay));
  if (!site.caught_up) {
    names = {site.relays.empty() && !site.site.empty() ? site.site
                                                       : "relays that have not caught up"};
  }
  if (names.empty()) return {};
  return fmt::format("Robots of {} are not counted, and MAY NOT OBEY.\n", fmt::join(names, ", "));
}

// Such a robot may be off, so the order stands all the same.
void check_names(const Round& round, Reply& reply) {
  const wire::Selection& robots = round.errand.give->robots();
  std::vector<std::string> patterns(robots.names().begin(), robots.names().end());
  if (round.errand.doubts_site) patterns.push_back(robots.site() + "/*");
  for (const std::string& pattern : patterns) {
    const auto fits = [&](const std::string& robot) { return orders::fits(pattern, robot); };
    const auto has_one = [&](const orders::Findings& site) {
      return std::ranges::any_of(std::views::keys(site.robots), fits) ||
             std::ranges::any_of(site.elsewhere, fits);
    };
    if (std::ranges::any_of(round.sites, has_one)) continue;
    if (round.errand.wait) reply.outcome = std::max(reply.outcome, Reply::Outcome::kNotObeyed);
    // The relays name no robot that a share leaves out.
    reply.problems.push_back(fmt::format("{} fits none of the robots{} that the relays hear now",
                                         in_quotes(pattern),
                                         robots.has_hundredths() ? " within --percent" : ""));
  }
}

// At the sites where it is in force.
std::set<std::string> overriders_of(const wire::Order& order, const Round& reading) {
  std::set<std::string> ids;
  for (const orders::Findings& site : reading.sites) {
    if (site.book.find(orders::id_of(order)) == nullptr) continue;
    for (const wire::Order& other : site.book.orders()) {
      if (orders::overrides(other, order)) ids.insert(orders::id_text(other));
    }
  }
  return ids;
}

// The roll call does not say who is in another order's area, so such an order may override it.
std::optional<std::string> override_at(const orders::Findings& site, const wire::Order& order,
                                       const std::string& robot) {
  for (const wire::Order& other : site.book.orders()) {
    if (!orders::overrides(other, order) || !orders::selects(other, robot)) continue;
    return fmt::format("order {} overrides it{}", orders::id_text(other),
                       orders::has_area(other) ? " within an area" : "");
  }
  return {};
}

void add_roll_call(const Round& round, Reply& reply, Json& json) {
  Json obeying = Json::array();
  Json others = Json::array();
  std::string named;
  bool any_overridden = false;
  for (const orders::Findings& site : round.sites) {
    for (const auto& [own_name, robot] : site.robots) {
      const std::string name = name_at(site, own_name);
      const auto overridden = override_at(site, *round.errand.give, own_name);
      if (robot.state() == Answering::OBEYS && !overridden) {
        obeying.push_back(name);
        continue;
      }
      const std::string excuse = overridden.value_or(excuse_of(robot, round.errand));
      any_overridden |= overridden.has_value();
      others.push_back({{"robot", name}, {"why", excuse}});
      named += fmt::format("  {}: {}\n", name, excuse);
      if (!round.errand.wait && robot.state() == Answering::TOO_OLD) {
        reply.problems.push_back(fmt::format("{}: {}", name, excuse));
      }
    }
    if (!round.errand.wait || site.all_obey()) continue;
    named += uncounted_at(site);
    const Complaints complaints{reply, site};
    complaints.add(Reply::Outcome::kNotObeyed, "not every robot is known to obey");
    complaints.name(site.unreached, "these relays cannot be asked from here about their robots");
  }
  const std::size_t all = obeying.size() + others.size();
  if (round.errand.skips.empty()) check_names(round, reply);
  if (all == 0 && reply.problems.empty()) {
    reply.problems.emplace_back("the order is for none of the robots that the relays hear now");
  }
  if (any_overridden) {
    reply.problems.emplace_back("a later order for a model overrides this one");
    if (round.errand.wait) reply.outcome = std::max(reply.outcome, Reply::Outcome::kNotObeyed);
  }
  if (!round.errand.wait) return;
  reply.text += fmt::format("{} of {} robots obey.\n{}", obeying.size(), all, named);
  json["obeying"] = std::move(obeying);
  json["not_obeying"] = std::move(others);
}

std::string how_to_reach_a_missed_site(const orders::Errand& errand) {
  if (!errand.give || errand.clears()) return "Repeat the command when the site is back";
  return fmt::format("Run `leash order repeat {}` when the site is back",
                     orders::id_text(*errand.give));
}

// `reply` has the problems so far.
Reply add_change(const Round& round, Reply reply) {
  const orders::Errand& errand = round.errand;
  const wire::Order& order = errand.give ? *errand.give : errand.lift->order();
  std::vector<std::string> saved;
  for (const orders::Findings& site : round.sites) {
    const Complaints complaints{reply, site};
    if (complaints.check_reach(round) && (!errand.clears() || site.refused))
      check_durable(complaints);
    if (round.sites.size() > 1 && (site.relays.empty() || site.refused)) {
      // A silent site may have it all the same.
      complaints.add({},
                     fmt::format("it {}. {}",
                                 site.refused ? "has NOT arrived" : "is NOT known to have arrived",
                                 how_to_reach_a_missed_site(errand)));
    }
    if (const std::string& needed = round.needed_version;
        !needed.empty() && site.durable() && std::ranges::count(site.versions, needed) == 0) {
      complaints.add(
          Reply::Outcome::kNotObeyed,
          fmt::format("no server has the version {}, so robots may stand", in_quotes(needed)));
    }
    if (errand.clears()) continue;
    for (const std::string& relay : site.relays_that_are(Holder::SAVED)) {
      saved.push_back(name_at(site, relay));
    }
  }
  const bool durable = reply.outcome != Reply::Outcome::kFailed;
  Json json = json_of(order);
  if (errand.lift) json["lifted"] = json_of(errand.lift->lifted());
  json["durable"] = durable;
  json["saved_by"] = saved;
  reply.text = fmt::format("{}\n", words_of(order));
  if (durable && !saved.empty()) {
    reply.text +=
        fmt::format("The {} is saved by {}.\n", errand.lift ? "lift" : "order",
                    round.sites.size() > kMostSitesNamed
                        ? fmt::format("{} relays at {} sites", saved.size(), round.sites.size())
                        : fmt::to_string(fmt::join(saved, ", ")));
  }
  if (errand.roll_call) add_roll_call(round, reply, json);
  json["problems"] = reply.problems;
  reply.json = dump(json);
  return reply;
}

}  // namespace

Reply reply_to_change(const Round& round) {
  const bool may_have_changed =
      round.errand.clears() ? round.errand.give->has_id()
                            : std::ranges::any_of(round.sites, &orders::Findings::may_have_changed);
  if (!may_have_changed) return reply_to_no_change(round);
  Reply reply;
  check_key(round, reply);
  return add_change(round, reply);
}

Reply reply_to_repeat(const wire::Order& order, const Round& reading,
                      const std::optional<Round>& copied) {
  Reply reply;
  check_reading(reading, reply);
  reply = add_change(copied.value_or(Round{{.give = order}}), reply);
  if (reply.outcome != Reply::Outcome::kFailed)
    reply.text += "It is in force at every site of this key.\n";
  return reply;
}

Reply reply_to_no_change(const Round& reading) {
  Reply reply{.outcome = Reply::Outcome::kFailed};
  check_reading(reading, reply);
  reply.problems.emplace_back("nothing was changed");
  reply.json = dump({{"id", nullptr}, {"durable", false}, {"problems", reply.problems}});
  return reply;
}

Reply reply_to_list(const Round& reading) {
  struct Listed {
    wire::History::Entry entry;
    std::vector<std::string> sites;  // At which it is in force.
  };
  std::map<orders::Id, Listed> by_id;
  const auto place = [&](const wire::Order& order) -> Listed& {
    return by_id[orders::id_of(order)];
  };
  for (const orders::Findings& site : reading.sites) {
    // A site that never had an order knows only its id.
    for (const auto& entry : site.history.message().entries()) {
      wire::History::Entry& known = place(entry.order()).entry;
      if (entry.order().has_given() || !known.order().has_given())
        *known.mutable_order() = entry.order();
      if (!known.has_lifted() || entry.lifted().unix_ms() < known.lifted().unix_ms())
        *known.mutable_lifted() = entry.lifted();
    }
    for (const wire::Order& order : site.book.orders()) {
      auto& [entry, sites] = place(order);
      if (sites.empty() || order.first_by().empty()) *entry.mutable_order() = order;
      if (sites.empty() || sites.back() != site.site) sites.push_back(site.site);
    }
  }
  std::multimap<std::int64_t, Listed> all;  // The oldest first.
  for (const Listed& one : std::views::values(by_id))
    all.emplace(one.entry.order().given().unix_ms(), one);
  Reply reply;
  check_reading(reading, reply);
  Json list = Json::array();
  for (const auto& [entry, sites] : std::views::values(all)) {
    Json& json = list.emplace_back(json_of(entry.order()));
    reply.text += words_of(entry.order()) + '\n';
    if (entry.order().has_given())
      reply.text += words_of("given", first_signature_of(entry.order()));
    if (entry.has_lifted()) {
      json[sites.empty() ? "lifted" : "lifted_in_part"] = json_of(entry.lifted());
      reply.text += words_of(sites.empty() ? "lifted" : "lifted ONLY IN PART", entry.lifted());
    }
    if (const auto later = overriders_of(entry.order(), reading); !later.empty()) {
      json["overridden_by"] = later;
      reply.text += fmt::format("  overridden by {}, for the robots that both are for\n",
                                fmt::join(later, ", "));
    }
    if (sites.empty() || sites.front().empty()) continue;
    json["in_force_at"] = sites;
    for (const orders::Findings& site : reading.sites) {
      if (!entry.order().robots().site().empty() || std::ranges::count(sites, site.site) > 0)
        continue;
      reply.text +=
          fmt::format("  {} at {}\n", site.caught_up ? "NOT in force" : "not known", site.site);
    }
  }
  if (all.empty() && reply.outcome == Reply::Outcome::kWell) reply.text = "No order is in force.\n";
  reply.json = dump(list);
  return reply;
}

}  // namespace leash::control_room
