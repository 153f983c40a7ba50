#include "orders/messenger.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

#include "base/random.h"
#include "wire/roster.h"

namespace leash::orders {
namespace {

constexpr Duration kRoundPeriod = 50ms;
// A large region is asked less often, or its reports would come faster than they can be read.
constexpr Duration kRoundTakesASite = 1ms;
constexpr Duration kLongestRound = 400ms;
constexpr Duration kRedialAfter = 1s;
constexpr int kTripsInAHandshake = 3;
// For which a site's other relays are waited for, once one has answered.
constexpr Duration kStragglersWait = 1500ms;
constexpr Duration kUnaskedWait = 300ms;

// Of two relays' words on one robot.
bool outranks(const Findings::Robot& word, const Findings::Robot& known) {
  // A relay names no boot before it has the robot's first heartbeat.
  const bool one_boot = word.boot() == known.boot() || word.boot() == 0 || known.boot() == 0;
  const bool undated = word.from_file() || known.from_file();
  const auto rank = [&](const Findings::Robot& robot) {
    const bool has_answered = robot.state() != Findings::Robot::UNHEARD || robot.elsewhere();
    return std::tuple(word.boot() == known.boot() && robot.signed_off(), one_boot && has_answered,
                      undated && !robot.signed_off(), !robot.from_file(),
                      robot.from_file() ? 0 : -std::int64_t{robot.silent_ms()}, !robot.elsewhere());
  };
  return rank(word) > rank(known);
}

}  // namespace

std::vector<std::string> Findings::relays_that_are(Holder::State state) const {
  std::vector<std::string> names;
  for (const auto& [name, own] : relays) {
    if (own == state) names.push_back(name);
  }
  return names;
}

// Two relays' words do not add up, since the first may have been wiped before the second spoke.
bool Findings::durable() const { return most_confirmed >= (relays.size() == 1 ? 1 : 2); }

// A relay that nobody hears may be dead, or cut off with robots and servers of its own.
std::vector<std::string> Findings::relays_not_counted() const {
  std::vector<std::string> names = unreached;
  for (const auto& [name, state] : relays) {
    if (state < Holder::UNSAVED) names.push_back(name);
  }
  // The operator may know of a relay that the others have forgotten.
  return names.empty() ? silent_seeds : names;
}

bool Findings::all_obey() const {
  return !relays.empty() && caught_up && relays_not_counted().empty() &&
         std::ranges::all_of(std::views::values(robots),
                             [](const Robot& robot) { return robot.state() == Robot::OBEYS; });
}

Messenger::Messenger(const Seeds& seeds, wire::Network& network) : network_(network) {
  for (const auto& [name, addresses] : seeds) {
    Site& site = sites_[name];
    for (const std::string& address : addresses) site.lines[address].is_seed = true;
  }
}

void Messenger::begin(Instant now, Errand errand) {
  errand_ = std::move(errand);
  began_ = now;
  // A relay that missed the last order would deal its id again. It keeps none for a new link.
  for (Site& site : std::views::values(sites_)) {
    for (Line& line : std::views::values(site.lines)) {
      if (line.keeps_used_id) drop(line);
    }
  }
  if (errand_.give) use_spare_id();
  start_afresh(now);
}

void Messenger::use_spare_id() {
  for (auto& [name, site] : sites_) {
    for (Line& line : std::views::values(site.lines)) {
      const auto spare = std::exchange(line.spare, std::nullopt);
      if (spare && lacks_id() && name == errand_.site) use_id(line, *spare);
    }
  }
}

void Messenger::use_id(Line& dealer, const wire::OrderId& id) {
  *errand_.give->mutable_id() = id;
  dealer.keeps_used_id = true;
}

void Messenger::start_afresh(Instant now) {
  first_request_ = requests_ + 1;
  unsettled_ = sites_.size();
  last_settled_ = kNever;
  for (Site& site : std::views::values(sites_)) {
    site.first_report = kNever;
    site.clearing = {};
    site.settled = false;
    for (Line& line : std::views::values(site.lines)) {
      line.report.reset();
      line.account.clear();
      line.was_told = line.has_taken = false;
      line.gap = 0s;
      line.next_request = now;
    }
  }
  next_round_ = now;
  on_timer(now);
}

void Messenger::hang_up() {
  wire::Envelope message;
  message.mutable_order_request()->set_done(true);
  for (Site& site : std::views::values(sites_)) {
    for (Line& line : std::views::values(site.lines)) {
      message.mutable_order_request()->set_audience(line.spare ? 1 : 0);
      if (line.channel) line.channel->send(message);
      drop(line);
    }
  }
}

void Messenger::drop(Line& line) {
  line.channel.reset();
  line.spare.reset();
  line.keeps_used_id = false;
  places_.erase(line.link);
  network_.close(std::exchange(line.link, {}));
}

void Messenger::for_each_link(
    const std::string& site, const std::function<void(const std::string&, wire::Channel&)>& visit) {
  for (Line& line : std::views::values(sites_.at(site).lines)) {
    if (line.channel) visit(line.name, *line.channel);
  }
}

bool Messenger::concerns(const std::string& site) const {
  return (errand_.site.empty() || errand_.site == site) && !errand_.skips.contains(site);
}

Messenger::Place Messenger::find(LinkId link) {
  const auto found = places_.find(link);
  return found == places_.end() ? Place{} : found->second;
}

void Messenger::on_link_up(Instant now, LinkId link, const wire::Identity& peer) {
  const auto [site, line] = find(link);
  if (line == nullptr) return;
  line->name = peer.name;
  line->slowness = std::min<Duration>((now - line->heard) / kTripsInAHandshake, 2s);
  line->heard = now;
  line->channel.emplace(network_, link);
  if (!done() && visits(*site)) ask(now, sites_.at(*site), *line);
}

void Messenger::on_link_down(Instant /*now*/, LinkId link) {
  if (Line* line = find(link).line) drop(*line);
}

void Messenger::on_datagram(Instant now, LinkId link, std::string_view datagram) {
  const auto [site, line] = find(link);
  wire::Envelope message;
  if (line == nullptr || !line->channel ||
      line->channel->receive(now, datagram, message) != wire::Channel::Received::kMessage) {
    return;
  }
  line->heard = now;
  if (on_other && !message.has_order_report()) return on_other(now, *site, line->name, message);
  wire::OrderReport& report = *message.mutable_order_report();
  if (report.number() < first_request_) return;
  if (errand_.reserves_at && report.has_id()) {
    line->spare = report.id();
    return;
  }
  if (report.refusal().empty()) line->keeps_used_id = false;
  if (done() || (line->report && report.number() < line->report->number())) return;
  on_report(now, *site, *line, report);
}

void Messenger::on_report(Instant now, const std::string& name, Line& line,
                          wire::OrderReport& report) {
  Site& site = sites_.at(name);
  line.region = report.region_digest();
  if (!report.region().empty()) {
    last_region_ = line.region = digest_of_region(report.region());
    regions_.try_emplace(line.region, report.region().begin(), report.region().end());
  }
  if (report.has_book()) (line.book = {}).merge(report.book());
  if (!report.account().empty()) line.account = std::move(*report.mutable_account());
  if (report.has_history()) (line.history = {}).merge(report.history());
  for (const Findings::Holder& holder : report.holders()) {
    if (holder.address().empty() || site.lines.size() >= wire::kMaxRelays ||
        site.lines.contains(holder.address()) ||
        std::ranges::count(std::views::values(site.lines), holder.name(), &Line::name) > 0) {
      continue;
    }
    dial(now, name, holder.address(), site.lines[holder.address()]);
  }
  if (lacks_id()) {
    if (!report.has_id()) return;
    use_id(line, report.id());
    if (errand_.give->regional() && restrains(*errand_.give)) errand_.warrant(*errand_.give);
    if (errand_.roll_call) errand_.roll_call = errand_.give;
    return start_afresh(now);
  }
  site.first_report = std::min(site.first_report, now);
  if (errand_.clears()) site.clearing.on_report(report, now - began_);
  line.has_taken |= report.refusal().empty();
  line.report = std::move(report);
  review(now, name, site);
  const std::optional<Id> sought = errand_.seeks;
  if (sought && (line.book.find(*sought) != nullptr ||
                 (line.book.is_lifted(*sought) && !line.report->catching_up()))) {
    next_round_ = kNever;
  }
}

void Messenger::review(Instant now, const std::string& name, Site& site) {
  if (site.settled == is_settled(now, name)) return;
  site.settled = !site.settled;
  site.settled ? --unsettled_ : ++unsettled_;
  if (site.settled && visits(name)) last_settled_ = now;
  if (unsettled_ == 0) next_round_ = kNever;
}

void Messenger::on_timer(Instant now) {
  if (now < next_round_) return;
  for (auto& [name, site] : sites_) {
    if (!site.settled) review(now, name, site);
  }
  const bool rest_are_silent = errand_.spares_the_silent && last_settled_ < now - kStragglersWait;
  if (unsettled_ == 0 || rest_are_silent || now >= began_ + errand_.patience) {
    next_round_ = kNever;
    return;
  }
  next_round_ = now + kRoundPeriod;
  for (auto& [name, site] : sites_) {
    if (site.settled) continue;
    for (auto& [address, line] : site.lines) {
      // A relay that has restarted no longer knows the link.
      if (line.link == LinkId{} ||
          (line.channel && now - line.heard > kRedialAfter + line.slowness)) {
        dial(now, name, address, line);
      }
      if (line.channel && now >= line.next_request) ask(now, site, line);
    }
  }
}

void Messenger::dial(Instant now, const std::string& site, const std::string& address, Line& line) {
  drop(line);
  line.link = network_.dial_at(site, address);
  places_[line.link] = {&sites_.find(site)->first, &line};
  line.heard = now;
}

void Messenger::ask(Instant now, const Site& site, Line& line) {
  const Duration longest = std::clamp<Duration>(static_cast<int>(unsettled_) * kRoundTakesASite,
                                                kRoundPeriod, kLongestRound);
  line.gap = std::clamp(2 * line.gap, kRoundPeriod, longest);
  line.next_request = now + line.gap - kRoundPeriod;  // It then waits for a round.
  wire::Envelope message;
  wire::OrderRequest& request = *message.mutable_order_request();
  request.set_digest(line.book.digest());
  request.set_region(line.region != 0 ? line.region : last_region_);
  // By itself, since a relay answers it as the start of an order, and not as a reading.
  if (errand_.reserves_at && !line.spare && &site == &sites_.at(*errand_.reserves_at)) {
    request.set_number(++requests_);
    request.set_audience(stable_hash(*errand_.reserves_at, 0) | 1);
    line.channel->send(message);
    request.clear_audience();
  }
  request.set_number(++requests_);
  if (errand_.history) request.set_history(line.history.digest());
  request.set_account(errand_.account && line.account.empty());
  if (errand_.lift) *request.mutable_lift() = *errand_.lift;
  if (errand_.roll_call && !lacks_id()) {
    *request.mutable_roll_call() = *errand_.roll_call;
    request.mutable_roll_call()->clear_warrants();
  }
  if (lacks_id()) {
    std::uint64_t audience = 0;
    for (const std::string& name : std::views::keys(sites_)) {
      if (concerns(name)) audience = stable_hash(name, audience);
    }
    request.set_audience(audience | 1);
  } else if (errand_.clears()) {
    if (line.report) site.clearing.add_clearances(*line.report, request);
    if (!request.clearances().empty()) {
      *request.mutable_lift()->mutable_order() = *errand_.give;
      *request.mutable_lift()->mutable_lifted() = errand_.give->given();
    }
  } else if (errand_.give) {
    *request.mutable_give() = *errand_.give;
    request.set_unasked(errand_.unasked);
  }
  line.was_told |= request.has_give() || request.has_lift();
  line.channel->send(message);
}

Findings Messenger::findings_at(const std::string& name) const {
  Findings found{.site = name};
  std::set<std::string> answered;
  std::size_t refusals = 0;
  for (const auto& [address, line] : sites_.at(name).lines) {
    if (line.is_seed && !line.report) found.silent_seeds.push_back(address);
    found.may_have_changed |= line.was_told && (line.has_taken || !line.report);
    if (!line.report || !answered.insert(line.name).second) continue;
    const wire::OrderReport& report = *line.report;
    if (!line.account.empty()) found.accounts[line.name] = line.account;
    found.book.merge(line.book.message());
    if (!report.catching_up()) found.checked.merge(line.book.message());
    found.history.merge(line.history.message());
    found.caught_up |= !report.catching_up();
    found.versions.insert(found.versions.end(), report.versions().begin(), report.versions().end());
    refusals += report.refusal().empty() ? 0 : 1;
    for (const std::string& trouble : {report.refusal(), report.disk_trouble()}) {
      if (!trouble.empty()) found.troubles.push_back(fmt::format("{}: {}", line.name, trouble));
    }
    for (const Findings::Holder& holder : report.holders()) {
      Findings::Holder::State& known = found.relays[holder.name()];
      known = holder.on_disk() ? Findings::Holder::SAVED : std::max(known, holder.state());
    }
    found.most_confirmed = std::max<std::size_t>(
        found.most_confirmed,
        std::ranges::count(report.holders(), Findings::Holder::SAVED, &Findings::Holder::state));
    for (const Findings::Robot& robot : report.robots()) {
      Findings::Robot& known = found.robots.try_emplace(robot.name(), robot).first->second;
      if (outranks(robot, known)) known = robot;
    }
  }
  for (Findings::Robot& robot : std::views::values(found.robots)) {
    if (errand_.clears()) robot = sites_.at(name).clearing.outcome(robot);
    if (robot.elsewhere()) found.elsewhere.push_back(robot.name());
  }
  for (const std::string& robot : found.elsewhere) found.robots.erase(robot);
  for (const auto& [relay, state] : found.relays) {
    if (answered.contains(relay)) continue;
    if (state >= Findings::Holder::UNSAVED) found.unreached.push_back(relay);
    if (state == Findings::Holder::UNHEARD) found.unheard.push_back(relay);
  }
  found.refused = refusals > 0 && refusals == answered.size();
  return found;
}

std::vector<Findings> Messenger::findings() const {
  std::vector<Findings> all;
  for (const std::string& site : std::views::keys(sites_)) {
    if (concerns(site)) all.push_back(findings_at(site));
  }
  return all;
}

std::map<std::string, std::set<const Region*>> Messenger::regions() const {
  std::map<std::string, std::set<const Region*>> all;
  for (const auto& [name, site] : sites_) {
    for (const Line& line : std::views::values(site.lines)) {
      const auto region = regions_.find(line.region);
      if (line.report && concerns(name) && region != regions_.end())
        all[name].insert(&region->second);
    }
  }
  return all;
}

bool Messenger::is_settled(Instant now, const std::string& site) const {
  if (!visits(site) || (!concerns(site) && now - began_ > kStragglersWait)) return true;
  const Instant first_report = sites_.at(site).first_report;
  if (first_report == kNever) return false;
  const Findings found = findings_at(site);
  const bool waited = now - first_report > kStragglersWait;
  const bool all_heard =
      waited || (found.unreached.empty() && (found.unheard.empty() || found.silent_seeds.empty()));
  if (errand_.unasked)
    return found.durable() || found.refused || now - first_report > kUnaskedWait ||
           !found.unheard.empty();
  if (found.refused || !(errand_.give || errand_.lift)) return all_heard && found.caught_up;
  if (errand_.clears()) return found.all_obey();
  const bool has_its_answer = errand_.doubts_site && !errand_.wait && !found.robots.empty();
  if (errand_.roll_call && !all_heard && !has_its_answer) return false;
  return found.durable() && (waited || found.relays_that_are(Findings::Holder::UNSAVED).empty()) &&
         (!errand_.wait || found.all_obey());
}

}  // namespace leash::orders
