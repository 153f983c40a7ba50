#include "robot/relays/attachment.h"

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>

#include "wire/stamp.h"
#include "wire/throttle.h"

namespace leash::robot {
namespace {

constexpr std::size_t kRelaysWanted = 2;
constexpr Duration kMaintenancePeriod = 250ms;
// A relay that answers this soon after it was left for dead is slow or lossy.
constexpr Duration kFlakyWithin = 1s;
constexpr Duration kFirstChoice = 100ms;
// With a slower path to every relay, late answers are the radio's doing.
constexpr Duration kBlamelessRoundTrip = 50ms;
// A standby's reach over the primary's, at which it is clearly better, and good enough to go home
// to.
struct ReachBounds {
  float better;
  float as_good;
};
constexpr ReachBounds kAllHearAll{1.04F, 0.98F};
// Once hashing deals the servers out, the luckiest of a hundred relays hears over twice as many as
// the unluckiest. Robots that followed those deals would pile up.
constexpr ReachBounds kDealtByHash{4, 0.3F};
// A standby misses a lost server up to this much later than the primary does.
constexpr Duration kReachPatience = 800ms;
// Time enough to get a directory, and to move to the relay that it names.
constexpr Duration kNewcomerFor = 2s;
// A reserve has few slots or none, so a robot leaves it this many times sooner than another cell.
constexpr int kSoonerHome = 5;
// A zone that returns has one cell and no credit, so its sites come back one by one. A robot that
// has only just left it is not one of that crowd.
constexpr Duration kSitesReturnOver = 10s;
constexpr Duration kGuestAfter = 5s;
// A relay may go on saying that answers are too late for this long after late frames.
constexpr Duration kLateFramesAreFeltFor = 5s;

void note_since(Instant now, bool holds, Instant& since) {
  since = holds ? std::min(since, now) : kNever;
}

bool is_nearer(const RelayLink& relay, const RelayLink& primary) {
  return (relay.race.primary_has_lost() && relay.welcome >= primary.welcome) ||
         (relay.frame_race.primary_has_lost() && relay.welcome >= wire::SCANT);
}

bool has_offered_more(const RelayLink& relay) {
  return relay.path().echoed()[0] - kReachPatience - 2 * relay.throttle > relay.better_since;
}

// A relay that was slow or lossy is still better than one with no servers in time. It is better
// than one with few, too, once it seems well again.
bool is_shunned(Instant now, const RelayLink& relay, const RelayLink& primary) {
  const Avoidance& avoidance = relay.race.avoidance;
  if (now >= avoidance.ends() || primary.welcome < wire::SCANT || primary.too_late) return false;
  return relay.reach < 2 * primary.reach || !avoidance.is_stale(now);
}

bool is_poor(Instant now, const RelayLink& standby) {
  return standby.frame_race.is_barred() || standby.race.avoidance.at_longest(now);
}

}  // namespace

Attachment::Attachment(Instant now, const std::string& robot,
                       const std::vector<std::string>& relays, wire::Network& network,
                       std::uint64_t seed)
    : network_(network),
      roster_(robot, relays, kRelaysWanted, network),
      // Robots come back to a returning relay one by one, no faster than slots can follow.
      settle_(1s + Duration(Random(seed)() % Duration(4s).count())),
      sites_turn_(stable_hash(robot.substr(0, robot.find('/'))) % kSitesReturnOver.count()),
      next_maintenance_(now) {}

RelayLink* Attachment::on_link_up(Instant now, LinkId link, const wire::Identity& peer) {
  if (!roster_.on_link_up(now, link, peer)) return nullptr;
  return &links_.emplace_back(RelayLink{wire::Channel(network_, link), peer.name,
                                        roster_.rank(peer.name), Race(avoidances_[peer.name])});
}

void Attachment::on_link_down(LinkId link) {
  roster_.on_link_down(link);
  forget(link);
}

bool Attachment::on_echo(Instant now, RelayLink& from, const wire::Echo& echo) {
  const Instant sent = wire::to_instant(echo.heartbeat_sent_us());
  if (sent > now) return false;
  // The race is to the servers and back.
  const Instant finish = now + Duration(echo.detour_us());
  if (from.link() == primary_) {
    for (RelayLink& relay : links_) {
      relay.race.on_echo(finish, Race::Side::kPrimary, sent);
      relay.witness = {};
    }
  } else {
    from.race.on_echo(finish, Race::Side::kOther, sent);
    ++from.count.echoed;
  }
  if (echo.sequence() <= from.echo_sequence) return false;
  from.echo_sequence = echo.sequence();
  if (has_lapsed(sent, from)) from.better_since = from.as_good_since = kNever;
  from.path().on_echo(now, sent);
  if (const RelayLink* current = primary(); current != nullptr && current != &from)
    heartbeats_.on_witness(*current, from);
  if (now - kFlakyWithin < std::exchange(from.left_for_dead, Instant::min())) {
    // A reserve is no place to stay for what may have been the robot's own radio.
    const bool astray = primary() != nullptr && is_astray(*primary(), from);
    astray ? from.race.avoidance.on_flaky(now) : from.race.avoidance.set_longest(now);
  }
  from.welcome = echo.welcome();
  from.reach = echo.broken() ? 0 : echo.reach();
  from.wants_sample = echo.wants_sample();
  from.servers = echo.servers();
  from.too_late = echo.cause() == wire::TOO_LATE;
  from.throttle = wire::throttle_in(echo);
  if (echo.large_site()) roster_.leave_site_behind();
  roster_.on_echo(now, from.link(), sent, echo.welcome() >= wire::SCANT,
                  from.throttle + from.slack / 2);
  rank_links();
  for (RelayLink& relay : links_) compare(now, relay);
  return true;
}

void Attachment::on_receipt(Instant now, RelayLink& from) {
  if (from.link() != primary_) return;
  from.path().on_progress(now);
  roster_.on_sign_of_life(now, primary_);
  for (RelayLink& relay : links_) {
    relay.witness = {};
    if (now < from.burst_until) relay.race.excuse_primary();
  }
}

// What the other relay offers the robot, over what the primary does.
float Attachment::offer_ratio(Instant now, const RelayLink& other) const {
  const RelayLink& current = *primary();
  if (other.welcome != current.welcome) return other.welcome > current.welcome ? INFINITY : 0;
  // Whatever either says of the same servers, a move would only lose what is known of them.
  if (other.servers != 0 && other.servers == current.servers) return 1;
  // Both judge by the round trip that the robot tells them, and the standby's is slower to rise.
  if (other.path().round_trip() + kRaceMargin / 2 < current.path().round_trip()) return 1;
  if (current.too_late) {
    const bool is_blameless = current.path().round_trip() < kBlamelessRoundTrip &&
                              stand_ins_.suffered() < now - kLateFramesAreFeltFor;
    return !other.too_late && is_blameless ? INFINITY : 1;
  }
  if (other.too_late) return 0;
  if (current.reach == 0) return other.reach > 0 ? INFINITY : 1;
  return static_cast<float>(other.reach) / static_cast<float>(current.reach);
}

void Attachment::compare(Instant now, RelayLink& other) {
  const RelayLink* current = primary();
  if (current == nullptr || current == &other) return;
  other.race.judge(now, race_margin(other, *current), heartbeats_.radio_loss(*current, other));
  const float ratio = is_shunned(now, other, *current) ? 0 : offer_ratio(now, other);
  const bool hear_alike = roster_.cells() <= wire::kRelaysOfAServer && !is_abroad(other);
  const ReachBounds bounds = hear_alike ? kAllHearAll : kDealtByHash;
  note_since(now, ratio > bounds.better, other.better_since);
  note_since(now,
             ratio > bounds.as_good && other.welcome == wire::OPEN && other.rank > current->rank,
             other.as_good_since);
}

void Attachment::on_directory(const wire::Directory& directory) {
  roster_.on_directory(directory);
  rank_links();
}

void Attachment::rank_links() {
  for (RelayLink& relay : links_) relay.rank = roster_.rank(relay.name);
}

std::uint64_t Attachment::directory_digest(const RelayLink& relay) const {
  return roster_.digest_for(relay.name, primary() != nullptr ? primary()->name : "");
}

wire::Heartbeat::Placing Attachment::placing(Instant now) const {
  return now - kNewcomerFor < first_attached_ ? wire::Heartbeat::NEWCOMER
                                              : wire::Heartbeat::BY_PLACE;
}

void Attachment::maintain(Instant now, const std::string& version) {
  for (RelayLink& relay : links_) {  // A sample may be on its way to a standby.
    if (relay.link() != primary_ && relay.courier.busy())
      relay.courier.on_timer(now, relay.channel);
  }
  if (now < next_maintenance_) return;
  next_maintenance_ = now + kMaintenancePeriod;
  roster_.set_version(version);
  rank_links();
  std::erase_if(avoidances_, [&](const auto& relay) { return relay.second.forgotten(now); });
  // A poor relay stays linked, so that its recovery is seen, but it is no standby.
  const bool one_is_poor = std::ranges::any_of(links_, [&](const RelayLink& relay) {
    return relay.link() == primary_ ? relay.too_late : is_poor(now, relay);
  });
  roster_.set_wanted(kRelaysWanted + (one_is_poor ? 1 : 0));
  for (const LinkId closed : roster_.maintain(now, primary_)) forget(closed);
}

RelayLink* Attachment::choose(Instant now, bool wants_plans) {
  const RelayLink* current = primary();
  if (current == nullptr) return roster_.awaits_best(now) ? nullptr : standby(now);
  if (now >= current->path().overdue_at()) return refuge(now);
  RelayLink* other = standby(now);
  if (other == nullptr || is_preferred(now, *other, wants_plans)) return other;
  // What ails a hub may ail its whole zone, and then the standby is no better.
  const auto abroad = std::ranges::find_if(links_, [&](const RelayLink& relay) {
    return is_abroad(relay) && !has_lapsed(now, relay) && is_preferred(now, relay, wants_plans);
  });
  return abroad == links_.end() ? nullptr : &*abroad;
}

bool Attachment::is_preferred(Instant now, const RelayLink& other, bool wants_plans) const {
  const RelayLink& current = *primary();
  if (now >= other.path().overdue_at()) return false;
  if (current.welcome == wire::CLOSED) return other.welcome != wire::CLOSED;
  // Quick echoes and many slots are of no use where no frame arrives.
  if (other.frame_race.is_barred() || awaits_sites_turn(now, other)) return false;
  return is_nearer(other, current) || (wants_plans && has_offered_more(other)) ||
         is_home(now, other);
}

bool Attachment::awaits_sites_turn(Instant now, const RelayLink& other) const {
  const RelayLink& current = *primary();
  return is_abroad(other) && other.rank > current.rank && current.welcome == wire::OPEN &&
         !current.too_late && other.as_good_since > attached_ + kGuestAfter &&
         other.as_good_since > now - sites_turn_;
}

// From a primary that is silent.
RelayLink* Attachment::refuge(Instant now) {
  const RelayLink& current = *primary();
  // One hub's death is no reason to leave its zone.
  const bool zone_answers = std::ranges::any_of(links_, [&](const RelayLink& other) {
    return !is_abroad(other) && other.witness.echoes > 1 && other.welcome == wire::OPEN &&
           !has_lapsed(now, other);
  });
  RelayLink* found = nullptr;
  for (RelayLink& other : links_) {
    if (other.welcome == wire::CLOSED || (zone_answers && is_abroad(other))) continue;
    if (!has_failed(now, current, other) && !is_nearer(other, current)) continue;
    if (found == nullptr || &other == standby(now)) found = &other;
  }
  return found;
}

bool Attachment::is_home(Instant now, const RelayLink& other) const {
  const RelayLink& current = *primary();
  if (other.rank <= current.rank) return false;
  // The first relay to answer is taken, but a better one that is only just behind it still wins.
  if (now - kFirstChoice < found_one_ && other.welcome >= current.welcome) return true;
  // Between two turns a move costs nothing.
  const int haste = is_astray(current, other) ? kSoonerHome : in_turn() ? 1 : 2;
  return now - settle_ / haste > other.as_good_since;
}

void Attachment::attach(Instant now, RelayLink& relay) {
  if (primary_ == LinkId{}) found_one_ = now;
  first_attached_ = std::min(first_attached_, now);
  attached_ = now;
  if (RelayLink* last = primary()) {
    if (now >= last->path().overdue_at()) last->left_for_dead = now;
    if (relay.race.primary_has_lost()) last->race.avoidance.set_longest(now);
    if (relay.frame_race.primary_has_lost()) last->frame_race.bar();
    last->loses_frames = false;
  }
  for (RelayLink& link : links_) {
    link.race = Race(link.race.avoidance);
    link.frame_race.start_afresh();
    link.count = {};
    link.witness = {};
    link.better_since = link.as_good_since = kNever;
  }
  relay.frame_race = {};
  relay.throttle = 0s;  // That was asked of a standby.
  primary_ = relay.link();
}

void Attachment::review_frames(Instant now, const FrameNews& news) {
  stand_ins_.review(now, news, *primary());
}

bool Attachment::holds_frames(Instant now) const {
  return stand_ins_.hold_frames(now, links_, *primary());
}

void Attachment::race_frames(Instant now) {
  if (RelayLink* current = primary()) stand_ins_.send(now, links_, *current);
}

void Attachment::on_stand_in(Instant now, RelayLink& from, const wire::StandIn& answer) {
  if (const RelayLink* current = primary())
    StandIns::on_answer(now, links_, *current, from, answer);
}

Instant Attachment::next_timer() const {
  // Heartbeats wake the robot often enough for maintenance, once it has any to send.
  if (links_.empty()) return next_maintenance_;
  Instant next = next_maintenance_ + kMaintenancePeriod / 2;
  const RelayLink* current = primary();
  for (const RelayLink& relay : links_) {
    next = std::min({next, heartbeats_.next(relay, current), relay.courier.next_timer()});
    if (current != nullptr) next = std::min(next, stand_ins_.next(relay, *current));
  }
  return next;
}

RelayLink* Attachment::find(LinkId link) {
  const auto relay = std::ranges::find(links_, link, &RelayLink::link);
  return relay == links_.end() ? nullptr : &*relay;
}

const RelayLink* Attachment::primary() const {
  const auto relay = std::ranges::find(links_, primary_, &RelayLink::link);
  return relay == links_.end() ? nullptr : &*relay;
}

RelayLink* Attachment::standby(Instant now) {
  const auto merit = [&](const RelayLink& relay) {
    return std::tuple(relay.welcome, !is_poor(now, relay), relay.rank);
  };
  RelayLink* best = nullptr;
  for (RelayLink& relay : links_) {
    if (relay.link() == primary_ || has_lapsed(now, relay)) continue;
    if (best == nullptr || merit(relay) > merit(*best)) best = &relay;
  }
  return best;
}

bool Attachment::is_astray(const RelayLink& from, const RelayLink& other) const {
  return roster_.place(other.name) < roster_.place(from.name);
}

// In another zone than the primary.
bool Attachment::is_abroad(const RelayLink& other) const {
  return roster_.zone(other.name) != roster_.zone(primary()->name);
}

void Attachment::forget(LinkId link) {
  if (const RelayLink* relay = find(link)) avoidances_[relay->name] = relay->race.avoidance;
  std::erase_if(links_, [&](const RelayLink& relay) { return relay.link() == link; });
  if (link == primary_) primary_ = {};
}

}  // namespace leash::robot
