#include "server/borrowers.h"

#include <algorithm>

#include "base/build.h"
#include "server/lending.h"
#include "server/sharing.h"
#include "wire/stamp.h"
#include "wire/tasks.h"
#include "wire/throttle.h"

namespace leash::server {
namespace {

constexpr Duration kBuildPeriod = 2s;

}  // namespace

Borrowers::Borrowers(Instant now, const Options& options, wire::Network& network,
                     const Terms& terms, Sensors sensors, int gpus, std::uint64_t seed)
    : network_(network),
      terms_(terms),
      sites_(options.name, options.home, network, gpus),
      orders_(options.orders),
      boot_(seed),
      shadow_(options.shadow),
      wants_running_(options.wants_running),
      tasks_(options.tasks),
      sensors_(std::move(sensors)),
      asks_verdict_(options.asks_verdict),
      next_lending_(now) {
  set_sites(now, options.sites.empty() ? std::vector<wire::Site>{{.relays = options.relays}}
                                       : options.sites);
}

void Borrowers::set_sites(Instant now, const std::vector<wire::Site>& sites) {
  for (const LinkId closed : sites_.set(now, sites)) forget(closed);
}

void Borrowers::on_link_up(Instant now, LinkId link, const wire::Identity& peer) {
  LinkedSite* site = sites_.on_link_up(now, link, peer);
  if (site == nullptr) return;
  had_relay_ = true;
  borrowers_.push_back({.channel = wire::Channel(network_, link), .name = peer.name, .site = site});
  send_offer(now, borrowers_.back());
}

void Borrowers::on_link_down(LinkId link) {
  sites_.on_link_down(link);
  forget(link);
}

Borrower* Borrowers::find(LinkId link) {
  const auto borrower = std::ranges::find(borrowers_, link, &Borrower::link);
  return borrower == borrowers_.end() ? nullptr : &*borrower;
}

void Borrowers::forget(LinkId link) {
  std::erase_if(borrowers_, [&](const Borrower& borrower) { return borrower.link() == link; });
}

bool Borrowers::on_need(Instant now, Borrower& from, const wire::Need& need) {
  if (!from.on_need(now, need)) return false;
  farewell_.on_echo(wire::to_instant(need.offer_sent_us()));
  from.site->roster->on_echo(now, from.link(), wire::to_instant(need.offer_sent_us()),
                             !need.closed(), wire::throttle_in(need));
  return true;
}

void Borrowers::on_order_news(Instant now, Borrower& from, const wire::OrderNews& news) {
  wire::Envelope answer;
  *answer.mutable_order_news() = orders_.take(from.site->name, news);
  wire::send_repeatable(now, from.channel, from.courier, answer);
}

void Borrowers::bring_missed_orders(Instant now, Borrower& to) {
  if (to.reminder.changes != orders_.changes()) to.reminder = {orders_.changes()};
  if (now < to.reminder.next) return;
  to.reminder.next = now + to.reminder.gap.lengthen();
  const std::vector<wire::Order> missed = orders_.missed_at(to.site->name);
  if (missed.empty()) return;
  wire::Envelope message;
  wire::OrderNews& news = *message.mutable_order_news();
  orders_.fill(to.site->name, *news.mutable_mark());
  news.mutable_missed()->Add(missed.begin(), missed.end());
  wire::send_repeatable(now, to.channel, to.courier, message);
}

void Borrowers::set_version(const std::string& version) {
  version_ = version;
  sites_.set_version(version);
}

void Borrowers::on_model_ready(Instant now) {
  has_model_ = true;
  offer_to_all(now);
}

void Borrowers::on_model_lost(Instant now) {
  has_model_ = false;
  offer_to_all(now);
}

void Borrowers::drain(Instant now) {
  farewell_.on_said(now);
  offer_to_all(now);
}

bool Borrowers::all_know_of_drain() const {
  return leaving() && std::ranges::all_of(borrowers_, [&](const Borrower& relay) {
           return wire::to_instant(relay.need.offer_sent_us()) >= drain_began();
         });
}

void Borrowers::maintain(Instant now, LinkId in_use) {
  next_lending_ = now + kLendingPeriod;
  if (leaving()) farewell_.pass(now);
  // A new cell takes slots only as fast as it gets robots.
  for (const LinkId closed : sites_.maintain(now, borrowers_, in_use)) forget(closed);
  for (Borrower& relay : borrowers_) {
    if (relay.courier.busy()) relay.courier.on_timer(now, relay.channel);
    bring_missed_orders(now, relay);
  }
}

void Borrowers::send_due_offers(Instant now) {
  for (Borrower& borrower : borrowers_) {
    // A relay that throttles sends no receipts.
    if (borrower.need.throttle_ms() > 0) borrower.repeater.drop_all();
    borrower.repeater.on_timer(now, borrower.channel);
    // Offers that are nearly due go now, to share this wake-up.
    if (now + kRepeatOffer / 4 >= next_offer(borrower)) send_offer(now, borrower);
  }
}

Instant Borrowers::next_timer() const {
  Instant next = next_lending_;
  for (const Borrower& borrower : borrowers_)
    next = std::min({next, next_offer(borrower), borrower.repeater.next_timer()});
  return next;
}

Instant Borrowers::next_offer(const Borrower& borrower) const {
  return borrower.next_offer(terms_.lends_to(borrower) || leaving());
}

void Borrowers::fill_offer(Instant now, Borrower& to, wire::Offer& offer) {
  offer.set_sent_us(wire::to_wire(now));
  offer.set_sequence(++offers_);
  orders_.fill(to.site->name, *offer.mutable_orders());
  offer.set_directory_digest(to.directory.digest());
  offer.set_last_request(to.requests.back());
  offer.set_model_version(version_);
  offer.set_serving(serving() && !shadow_);
  offer.set_leaving(leaving() || shadow_);
  offer.set_wants_running(wants_running_);
  offer.set_tasks(tasks_);
  offer.set_sensors(2 * sensors_.digest() + (wants_running_ ? 1 : 0));
  offer.set_asks_verdict(asks_verdict_);
  if (sites_.shared()) {
    offer.set_worth(static_cast<float>(worth_to(to)));
    offer.set_round_trip_us(wire::to_wire(to.round_trip));
  }
  Duration detour{};
  for (const Borrower& other : borrowers_) {
    if (other.site == to.site && other.can_borrow(now))
      detour = std::max(detour, to.detour_beyond(other));
  }
  offer.set_detour_us(wire::to_wire(detour));
  to.channel.describe(now, *offer.mutable_intake());
  offer.set_path_us(wire::to_wire(to.path.get()));
  terms_.describe(now, to, offer);
  if (shadow_) offer.set_shadow_slots(serving() ? offer.slots() : 0);
}

bool Borrowers::offers_to_take(const wire::Observation& frame) const {
  return (!wants_running_ || frame.has_running()) && sensors_.are_in(frame) &&
         wire::includes(tasks_, !frame.goal().empty());
}

void Borrowers::send_offer(Instant now, Borrower& to) {
  wire::Envelope message;
  fill_offer(now, to, *message.mutable_offer());
  const bool is_build_due = now >= to.told_build + kBuildPeriod;
  if (is_build_due || !to.echoed)
    *message.mutable_offer()->mutable_orders()->mutable_listing() = to.site->roster->listing();
  if (is_build_due) {
    to.told_build = now;
    message.mutable_offer()->set_build(std::string(build()));
    message.mutable_offer()->set_slots_configured(terms_.slots_configured());
  }
  if (!to.echoed) message.mutable_offer()->set_boot(boot_);
  to.on_offered(now);
  to.channel.send(message);
}

void Borrowers::offer_to_all(Instant now, LinkId but) {
  for (Borrower& borrower : borrowers_) {
    if (borrower.link() != but) send_offer(now, borrower);
  }
}

void Borrowers::offer_to_holder(Instant now, LinkId holder, LinkId but) {
  if (Borrower* to = find(holder); to != nullptr && holder != but) send_offer(now, *to);
}

void Borrowers::send_copy(Instant now, LinkId asker, const std::string& standby,
                          wire::Envelope& message) {
  // With no asker, the answer's site is unknown, and no other site may be given it.
  const Borrower* asked = find(asker);
  if (shadow_ || (asked == nullptr && sites_.shared())) return;
  Borrower* courier = nullptr;
  for (Borrower& borrower : borrowers_) {
    if (borrower.link() == asker || !borrower.can_borrow(now)) continue;
    if (asked != nullptr && borrower.site != asked->site) continue;
    if (courier == nullptr || borrower.name == standby) courier = &borrower;
  }
  if (courier == nullptr || standby.empty()) return;
  wire::Answer& copy = *message.mutable_answer();
  copy.clear_request();
  copy.clear_offer();
  copy.set_copy_for(standby);
  courier->channel.send(message);
}

}  // namespace leash::server
