#include "robot/attachment.h"

#include <algorithm>
#include <tuple>

#include "wire/respite.h"
#include "wire/stamp.h"

namespace leash::robot {
namespace {

constexpr std::size_t kRelaysWanted = 2;
constexpr Duration kInTurnPeriod = 50ms;
constexpr Duration kIdlePeriod = 250ms;
constexpr Duration kStandbyPeriod = 500ms;
// While the primary is overdue. After kProbingLasts the fault is plainly not a blink.
constexpr Duration kProbePeriod = 25ms;
constexpr Duration kIdleProbePeriod = 100ms;
constexpr Duration kProbingLasts = 600ms;
constexpr Duration kMaintenancePeriod = 250ms;
// Slots follow robots, so a relay that has none gets this long to attract some.
constexpr Duration kEmptyPatience = 1s;
constexpr Duration kFirstChoice = 100ms;

// A standby that has missed two heartbeats is no refuge.
bool has_lapsed(Instant now, const RelayLink& relay) {
  return relay.echoes.echoed()[0] < now - 2 * (kStandbyPeriod + relay.respite) - 100ms;
}

}  // namespace

Attachment::Attachment(Instant now, const std::string& robot,
                       const std::vector<std::string>& relays, wire::Network& network,
                       std::uint64_t seed)
    : network_(network),
      roster_(robot, relays, kRelaysWanted, network),
      // Robots come back to a returning relay one by one, no faster than slots can follow.
      settle_(1s + Duration(Random(seed)() % Duration(4s).count())),
      next_maintenance_(now) {}

RelayLink* Attachment::on_link_up(Instant now, LinkId link, const wire::Identity& peer) {
  if (!roster_.on_link_up(now, link, peer)) return nullptr;
  return &links_.emplace_back(
      RelayLink{wire::Channel(network_, link), peer.name, roster_.rank(peer.name)});
}

void Attachment::on_link_down(LinkId link) {
  roster_.on_link_down(link);
  forget(link);
}

bool Attachment::on_echo(Instant now, RelayLink& from, const wire::Echo& echo) {
  const Instant sent = wire::to_instant(echo.heartbeat_sent_us());
  if (sent > now || echo.sequence() <= from.echo_sequence) return false;
  from.echo_sequence = echo.sequence();
  const bool had_lapsed = has_lapsed(sent, from);
  from.echoes.on_echo(now, sent);
  if (echo.welcome() != from.welcome || had_lapsed) from.welcome_since = now;
  from.welcome = echo.welcome();
  from.respite = wire::respite_in(echo);
  roster_.on_echo(now, from.link(), sent, echo.welcome() >= wire::SCANT, from.respite);
  return true;
}

void Attachment::on_directory(RelayLink& from, const wire::Directory& directory) {
  from.directory_digest = directory.digest();
  roster_.on_directory(directory);
}

void Attachment::maintain(Instant now) {
  if (now < next_maintenance_) return;
  next_maintenance_ = now + kMaintenancePeriod;
  for (const LinkId closed : roster_.maintain(now, primary_)) forget(closed);
}

RelayLink* Attachment::choose(Instant now, bool wants_plans) {
  const RelayLink* current = primary();
  if (current != nullptr && now >= current->echoes.overdue_at()) {
    RelayLink* refuge = nullptr;
    for (RelayLink& other : links_) {
      if (other.welcome == wire::CLOSED || !primary_has_failed(now, other)) continue;
      if (refuge == nullptr || &other == standby(now)) refuge = &other;
    }
    return refuge;
  }
  RelayLink* other = standby(now);
  if (other == nullptr || current == nullptr) return other;
  if (now >= other->echoes.overdue_at()) return nullptr;
  if (current->welcome == wire::CLOSED) return other->welcome != wire::CLOSED ? other : nullptr;
  // The first relay to answer is taken, but a better one that is only just behind it still wins.
  if (now - kFirstChoice < found_one_ && other->rank > current->rank &&
      other->welcome >= current->welcome) {
    return other;
  }
  const bool starved = current->welcome < other->welcome && wants_plans &&
                       now - current->welcome_since > kEmptyPatience;
  const bool preferred = other->welcome == wire::OPEN && other->rank > current->rank &&
                         now - other->welcome_since > settle_;
  return starved || preferred ? other : nullptr;
}

void Attachment::attach(Instant now, RelayLink& relay) {
  if (primary_ == LinkId{}) found_one_ = now;
  if (RelayLink* last = primary()) last->welcome_since = now;
  relay.welcome_since = now;
  relay.respite = 0s;  // That was asked of a standby.
  primary_ = relay.link();
}

Instant Attachment::next_heartbeat(const RelayLink& relay) const {
  const Instant sent = relay.echoes.last_sent();
  Duration period = in_turn_ ? kInTurnPeriod : kIdlePeriod;
  if (relay.link() != primary_) period = primary_ == LinkId{} ? kIdlePeriod : kStandbyPeriod;
  period += relay.respite;
  const RelayLink* current = primary();
  const Instant overdue = current != nullptr ? current->echoes.overdue_at() : kNever;
  if (overdue == kNever || sent > overdue + kProbingLasts + 2 * current->respite)
    return sent + period;
  // Probes must not be what keeps a slow relay slow. And unless three of them span the patience,
  // each echo of a witness puts off the verdict of primary_has_failed() again.
  const Duration probe =
      std::max(in_turn_ ? kProbePeriod : kIdleProbePeriod, current->echoes.patience() / 2 + 1ms) +
      current->respite / 2;
  return std::min(sent + period, std::max(overdue, sent + probe));
}

Instant Attachment::next_timer() const {
  // Heartbeats wake the robot often enough for maintenance, once it has any to send.
  if (links_.empty()) return next_maintenance_;
  Instant next = next_maintenance_ + kMaintenancePeriod / 2;
  for (const RelayLink& relay : links_) next = std::min(next, next_heartbeat(relay));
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
  RelayLink* best = nullptr;
  for (RelayLink& relay : links_) {
    if (relay.link() == primary_ || has_lapsed(now, relay)) continue;
    if (best == nullptr ||
        std::tie(relay.welcome, relay.rank) > std::tie(best->welcome, best->rank)) {
      best = &relay;
    }
  }
  return best;
}

bool Attachment::primary_has_failed(Instant now, const RelayLink& witness) const {
  const Echoes& own = primary()->echoes;
  // The primary was probed beside each of the witness's last three, and has had time to answer
  // all of those probes but the last.
  const auto& [newest, middle, oldest] = witness.echoes.echoed();
  return oldest > own.echoed()[0] && oldest >= own.overdue_at() - own.patience() &&
         now >= middle + own.patience() && !has_lapsed(now, witness);
}

void Attachment::forget(LinkId link) {
  std::erase_if(links_, [&](const RelayLink& relay) { return relay.link() == link; });
  if (link == primary_) primary_ = {};
}

}  // namespace leash::robot
