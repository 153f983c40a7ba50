#include "desk/desk.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>
#include <utility>

#include "base/quotes.h"
#include "base/try.h"
#include "wire/stamp.h"

namespace leash::desk {
namespace {

constexpr Duration kGazePeriod = 200ms;
constexpr Duration kEagerGazePeriod = 50ms;
constexpr Duration kAttentionLasts = 3s;
// Readings keep the links up, find new relays, and show a lift by somebody else.
constexpr Duration kBetweenReadings = 1s;
constexpr Duration kErrandPatience = 2s;
// From its picture's capture, even where a model's lease has been made longer.
constexpr Duration kCommandLasts = 500ms;
constexpr double kLeastTopMS = 0.01;
constexpr double kMostTopMS = 100;

// Toward zero, so that a speed which is at a limit stays within it.
std::int32_t in_millionths(double value) { return static_cast<std::int32_t>(value * 1e6); }

}  // namespace

Result<> check(const Taking& taking) {
  if (!(taking.top_m_s >= kLeastTopMS && taking.top_m_s <= kMostTopMS))
    return fail("a top speed must be from {} to {} m/s", kLeastTopMS, kMostTopMS);
  wire::Order order;
  order.mutable_given()->set_why(taking.why);
  return orders::check(order);
}

std::string_view name_of(Phase phase) {
  constexpr std::array kNames{"seeking", "looking",   "taking",      "driving",
                              "cut_off", "contested", "handing_back"};
  return kNames.at(static_cast<std::size_t>(phase));
}

Desk::Desk(std::string name, const orders::Seeds& seeds, wire::Network& network, std::uint64_t seed,
           std::function<WallTime()> wall_clock)
    : name_(std::move(name)),
      sites_(std::views::keys(seeds).begin(), std::views::keys(seeds).end()),
      messenger_(seeds, network),
      random_(seed),
      wall_clock_(std::move(wall_clock)) {
  for (const std::string& site : sites_) relays_[site];
  messenger_.on_other = std::bind_front(&Desk::on_message, this);
}

Result<> Desk::watch(Instant now, const std::string& robot) {
  const std::string head = robot.substr(0, robot.find('/'));
  const bool has_site = !head.empty() && head != robot && sites_.contains(head);
  if (!has_site && sites_.size() > 1) {
    return fail("this key has several sites, so name the robot as SITE/ROBOT, such as {}/{}",
                *sites_.begin(), robot.substr(robot.find('/') + 1));
  }
  const std::string name = has_site ? robot.substr(head.size() + 1) : robot;
  if (name.empty() || name.size() > wire::kMaxNameBytes ||
      !std::ranges::all_of(name, [](char c) { return c > ' ' && c <= '~'; })) {
    return fail("{} is no robot's name", in_quotes(name.substr(0, 200)));
  }
  const std::string site = has_site ? head : *sites_.begin();
  if (!sighting_ || site != site_ || name != sighting_->robot()) {
    if (own_ && own_->is_returned) return fail("{} is still being handed back", shown_name_);
    end_takeover(own_ ? shown_name_ + " stands until somebody hands it back" : "");
    site_ = site;
    shown_name_ = robot;
    sighting_.emplace(name, random_());
    next_gaze_ = now;
    begin(now, Errand::kRead);
  }
  attend(now);
  return {};
}

void Desk::follow_queue(Instant now) {
  if (next_queue_ == kNever) next_queue_ = now;
}

void Desk::attend(Instant now) {
  if (std::exchange(attended_, now) >= now - kAttentionLasts || !sighting_) return;
  sighting_->forget_picture();
  next_gaze_ = now;
}

Result<> Desk::take(Instant now, const Taking& taking) {
  if (!sighting_) return fail("choose a robot first");
  TRY(check(taking));
  attend(now);
  const View before = view(now);
  if (before.phase == Phase::kHandingBack) return fail("it is still being handed back");
  const bool is_same =
      own_ && std::cmp_equal(own_->order.takeover_um_s(), in_millionths(taking.top_m_s));
  if (is_same && before.phase != Phase::kContested) return {};
  if (before.phase == Phase::kTaking) return fail("it is still being taken, at another top speed");
  // So no order is given for a robot that is too old to be driven, or is no robot.
  if (!sighting_->is_heard(now)) return fail("{}", before.obstacle);
  if (!before.others.empty() && !taking.from_others) {
    return fail("{} has been taken over by {}; to have it all the same, take it from them",
                shown_name_, fmt::join(before.others, " and "));
  }
  Takeover takeover;
  takeover.order.set_takeover_um_s(in_millionths(taking.top_m_s));
  takeover.order.set_regional(false);
  takeover.order.mutable_robots()->set_site(site_);
  takeover.order.mutable_robots()->add_names(sighting_->robot());
  *takeover.order.mutable_given() = sign(taking.why);
  for (const auto& other : sighting_->word().takeovers()) takeover.displaces.push_back(other.id());
  own_ = std::move(takeover);
  news_.clear();
  begin(now, Errand::kGive);
  next_gaze_ = now;
  return {};
}

Result<> Desk::hand_back(Instant now) {
  if (!own_) return fail("this desk has taken no robot; take it over first");
  // If each gave way to the other, the model would get the robot.
  if (phase(now) == Phase::kContested)
    return fail("someone else has taken it too; leave it to them, or take it from them first");
  attend(now);
  own_->is_returned = true;
  // With no id, its order has gone nowhere.
  if (!own_->order.has_id()) end_takeover("");
  begin(now, own_ ? Errand::kReturn : Errand::kRead);
  return {};
}

bool Desk::drive(Instant now, std::uint64_t picture, double m_s, double rad_s) {
  attend(now);
  const Sighting::Label* label = sighting_ ? sighting_->label(picture) : nullptr;
  if (label == nullptr || !own_ || own_->is_returned || label->picture.takeover() != own_->id() ||
      !std::isfinite(m_s) || !std::isfinite(rad_s)) {
    return false;
  }
  // A stop is repeated until the last push has lapsed anyway. After that it would only fill the
  // log.
  if (m_s != 0 || rad_s != 0) pushed_ = now;
  if (pushed_ < now - kCommandLasts) return true;

  const wire::Profile& profile = sighting_->word().profile();
  m_s = std::clamp(m_s, -top_m_s(), top_m_s());
  double top_rad_s = profile.max_turn_rate_urad_s() / 1e6;
  if (profile.min_radius_um() > 0)
    top_rad_s = std::min(top_rad_s, std::abs(m_s) * 1e6 / profile.min_radius_um());
  wire::Envelope message;
  wire::Plan& plan = *message.mutable_plan();
  plan.set_robot(sighting_->robot());
  *plan.mutable_frame() = label->picture.frame();
  plan.set_epoch(label->picture.epoch());
  plan.set_checksum(label->picture.checksum());
  plan.set_takeover(own_->id());
  plan.set_step_us(wire::to_wire(kCommandLasts));
  plan.add_linear_um_s(in_millionths(m_s));
  plan.add_angular_urad_s(in_millionths(std::clamp(rad_s, -top_rad_s, top_rad_s)));
  on_plan(plan);
  messenger_.for_each_link(site_, [&](const std::string& relay, wire::Channel& channel) {
    if (relay == label->relay) channel.send(message);
  });
  return true;
}

View Desk::view(Instant now) const {
  View view{.robot = shown_name_, .phase = phase(now), .news = news_};
  if (!sighting_) return view;
  const wire::Sight& word = sighting_->word();
  const bool heard = sighting_->is_heard(now);
  view.is_heard = heard;
  if (!heard && sighting_->is_unknown_to(now, relays_.at(site_)))
    view.mistake = "no relay hears a robot named " + shown_name_;
  view.confirmed = view.phase == Phase::kDriving && own_->durable;
  for (const auto& takeover : word.takeovers()) {
    if (!own_ || takeover.id() != own_->id()) view.others.push_back(takeover.by());
  }
  view.obstacle = heard ? sighting_->obstacle(now) : sighting_->why_unheard(now, relays_.at(site_));
  if (heard && view.phase == Phase::kContested)
    view.obstacle = "one of you must take it from the other";
  view.task = word.task();
  view.moves = heard && (word.motion() == wire::DRIVING || word.motion() == wire::BRAKING);
  view.top_m_s = top_m_s();
  view.top_rad_s = word.profile().max_turn_rate_urad_s() / 1e6;
  return view;
}

const Picture* Desk::picture() const {
  return sighting_ && sighting_->picture() ? &*sighting_->picture() : nullptr;
}

double Desk::top_m_s() const {
  const wire::Profile& profile = sighting_->word().profile();
  std::uint32_t top = profile.max_speed_um_s();
  if (profile.has_speed_limit_um_s()) top = std::min(top, profile.speed_limit_um_s());
  return (own_ ? std::min(top, own_->order.takeover_um_s()) : top) / 1e6;
}

bool Desk::robot_has(std::uint64_t takeover) const {
  return std::ranges::count(sighting_->word().takeovers(), takeover, &wire::Sight::Takeover::id) >
         0;
}

Phase Desk::phase(Instant now) const {
  if (!own_) return sighting_ && sighting_->is_heard(now) ? Phase::kLooking : Phase::kSeeking;
  if (own_->is_returned) return Phase::kHandingBack;
  const wire::Sight& word = sighting_->word();
  if (word.drivable() && robot_has(own_->id()))
    return sighting_->is_heard(now) ? Phase::kDriving : Phase::kCutOff;
  const bool has_rival = std::ranges::any_of(word.takeovers(), [&](const auto& other) {
    return other.id() != own_->id() && std::ranges::count(own_->displaces, other.id()) == 0;
  });
  return has_rival ? Phase::kContested : Phase::kTaking;
}

void Desk::on_link_up(Instant now, LinkId link, const wire::Identity& peer) {
  messenger_.on_link_up(now, link, peer);
  if (sighting_) next_gaze_ = now;
  if (next_queue_ != kNever) next_queue_ = std::min(next_queue_, now + kEagerGazePeriod);
}

void Desk::on_datagram(Instant now, LinkId link, std::string_view datagram) {
  messenger_.on_datagram(now, link, datagram);
  advance(now);
}

void Desk::on_timer(Instant now) {
  messenger_.on_timer(now);
  advance(now);
  if (now >= next_gaze_) gaze(now);
  if (now >= next_queue_) ask_for_queue(now);
}

Instant Desk::next_timer() const {
  return std::min({messenger_.next_timer(), next_gaze_, next_queue_});
}

void Desk::on_message(Instant now, const std::string& site, const std::string& relay,
                      wire::Envelope& message) {
  if (message.has_gaze_report() && message.gaze_report().desk() == 0)
    return queue_.on_report(now, site, relay, message.gaze_report());
  if (!sighting_ || site != site_) return;
  if (message.has_gaze_report()) sighting_->on_report(now, relay, message.gaze_report());
  if (!message.has_sight()) return;
  const bool had_it = own_ && robot_has(own_->id());
  if (sighting_->on_sight(now, relay, *message.mutable_sight())) return on_picture();
  // Only the relays can tell a lift from a robot that has restarted with an empty disk.
  if (had_it && !robot_has(own_->id())) next_reading_ = now;
}

void Desk::gaze(Instant now) {
  const Phase at = phase(now);
  const bool is_eager = at == Phase::kTaking || at == Phase::kHandingBack;
  next_gaze_ = now + (is_eager ? kEagerGazePeriod : kGazePeriod);
  if (attended_ < now - kAttentionLasts) return;
  wire::Envelope message;
  wire::Gaze& gaze = *message.mutable_gaze();
  sighting_->fill(now, gaze);
  if (own_) gaze.set_takeover(own_->id());
  messenger_.for_each_link(site_, [&](const std::string& /*relay*/, wire::Channel& channel) {
    channel.describe(now, *gaze.mutable_intake());
    channel.send(message);
  });
}

void Desk::ask_for_queue(Instant now) {
  next_queue_ = now + Queue::kAskedEvery;
  wire::Envelope message;
  for (const std::string& site : sites_) {
    queue_.fill(now, site, *message.mutable_gaze());
    messenger_.for_each_link(site, [&](auto&, wire::Channel& channel) { channel.send(message); });
  }
}

void Desk::advance(Instant now) {
  if (errand_ == Errand::kGive) own_->order = *messenger_.errand().give;
  if (errand_ != Errand::kNone && messenger_.done()) conclude(now);
  const Errand next = next_errand(now);
  if (errand_ == Errand::kNone ? next != Errand::kNone
                               : errand_ == Errand::kRead && next == Errand::kDisplace) {
    begin(now, next);
  }
}

Desk::Errand Desk::next_errand(Instant now) const {
  if (own_ && !own_->is_returned && robot_has(own_->id()) &&
      std::ranges::any_of(own_->displaces, std::bind_front(&Desk::robot_has, this)) &&
      now >= next_displacing_) {
    return Errand::kDisplace;
  }
  if (now < next_reading_) return Errand::kNone;
  if (own_ && own_->is_returned) return Errand::kReturn;
  return own_ && !own_->durable ? Errand::kGive : Errand::kRead;
}

void Desk::begin(Instant now, Errand errand) {
  errand_ = errand;
  orders::Errand next{.site = site_, .patience = kErrandPatience};
  if (errand == Errand::kRead && next_queue_ != kNever && !own_) next.site.clear();
  if (errand == Errand::kRead && sighting_) next.reserves_at = site_;
  if (errand == Errand::kGive) next.give = own_->order;
  if (errand == Errand::kReturn || errand == Errand::kDisplace) {
    next.skips = sites_;
    next.skips.erase(site_);
    wire::History::Entry& lift = next.lift.emplace();
    *lift.mutable_order() = own_->order;
    *lift.mutable_lifted() = sign(errand == Errand::kReturn ? "handed back" : "taken over anew");
    if (errand == Errand::kDisplace) {
      const std::uint64_t id =
          *std::ranges::find_if(own_->displaces, std::bind_front(&Desk::robot_has, this));
      lift.clear_order();
      // At hubs, that order may be in the book of the robot's owner.
      const std::string& robot = sighting_->robot();
      if (robot.find('/') != robot.npos)
        lift.mutable_order()->mutable_robots()->set_site(robot.substr(0, robot.find('/')));
      lift.mutable_order()->mutable_id()->set_series(id >> 32);
      lift.mutable_order()->mutable_id()->set_number(static_cast<std::uint32_t>(id));
    }
  }
  messenger_.begin(now, std::move(next));
  if (errand == Errand::kGive) own_->order = *messenger_.errand().give;  // It may have its id now.
}

void Desk::conclude(Instant now) {
  const Errand errand = std::exchange(errand_, Errand::kNone);
  // Relays that have just started refuse a lift, and the robot stands meanwhile.
  next_reading_ = now + (errand == Errand::kReturn ? kGazePeriod : kBetweenReadings);
  const std::vector<orders::Findings> all = messenger_.findings();
  for (const orders::Findings& site : all) {
    const auto names = std::views::keys(site.relays);
    if (!names.empty()) relays_[site.site].assign(names.begin(), names.end());
  }
  if (!sighting_) return;
  const orders::Findings& found = *std::ranges::find(all, site_, &orders::Findings::site);
  if (errand == Errand::kDisplace) next_displacing_ = now + kGazePeriod;
  if (!own_) return;
  const std::string troubles = fmt::to_string(fmt::join(found.troubles, "; "));
  const bool is_lifted = own_->order.has_id() && found.book.is_lifted(orders::id_of(own_->order));
  if (errand == Errand::kReturn) {
    // A robot that is out of reach will hear of it from the relays.
    if (sighting_->is_heard(now) ? is_lifted && !robot_has(own_->id()) : found.durable())
      return end_takeover("it has been handed back");
  } else if (is_lifted) {
    for (const wire::Order& order : found.book.orders()) {
      if (orders::takes_over(order, sighting_->robot()))
        return end_takeover(order.given().by() + " has taken it over");
    }
    // The vendor does not read a customer's book.
    if (const View seen = view(now); !seen.others.empty())
      return end_takeover(seen.others.back() + " has taken it over");
    return end_takeover("an operator has lifted the takeover");
  } else if (errand == Errand::kGive) {
    own_->durable = found.durable();
    if (!std::exchange(own_->was_offered, true) && !found.may_have_changed)
      return end_takeover("it was not taken: " +
                          (troubles.empty() ? "no relay answered" : troubles));
  }
  if (errand != Errand::kRead) news_ = troubles;
}

void Desk::end_takeover(std::string news) {
  own_.reset();
  news_ = std::move(news);
}

wire::Signature Desk::sign(const std::string& why) const {
  wire::Signature signature;
  signature.set_by(name_);
  signature.set_why(why);
  signature.set_unix_ms(wall_clock_().time_since_epoch() / 1ms);
  return signature;
}

}  // namespace leash::desk
