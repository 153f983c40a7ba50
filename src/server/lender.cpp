#include "server/lender.h"

#include <algorithm>

#include "base/build.h"
#include "base/time.h"
#include "server/lending.h"
#include "server/sharing.h"
#include "wire/stamp.h"
#include "wire/tasks.h"
#include "wire/throttle.h"

namespace leash::server {
namespace {

constexpr Duration kBuildPeriod = 2s;

}  // namespace

Lender::Lender(Instant now, const Options& options, wire::Network& network, Slots& slots,
               const MeasuredModel& model, std::uint64_t seed)
    : network_(network),
      slots_(slots),
      model_(model),
      sites_(options.name, options.home, network),
      orders_(options.orders),
      random_(seed),
      boot_(seed),
      shadow_(options.shadow),
      wants_running_(options.wants_running),
      tasks_(options.tasks),
      sensors_(model.sensors()),
      asks_verdict_(options.asks_verdict),
      next_lending_(now) {
  set_sites(now, options.sites.empty() ? std::vector<wire::Site>{{.relays = options.relays}}
                                       : options.sites);
  // Between sites that gains 3% of the metres, but gives a small site five times the jolts.
  slots_.may_spare = [this](LinkId holder, LinkId relay) {
    const Borrower* one = find(holder);
    const Borrower* other = find(relay);
    return !sites_.shared() || (one != nullptr && other != nullptr && one->site == other->site);
  };
}

void Lender::set_sites(Instant now, const std::vector<wire::Site>& sites) {
  for (const LinkId closed : sites_.set(now, sites)) forget(closed);
}

void Lender::on_link_up(Instant now, LinkId link, const wire::Identity& peer) {
  LinkedSite* site = sites_.on_link_up(now, link, peer);
  if (site == nullptr) return;
  had_relay_ = true;
  borrowers_.push_back({.channel = wire::Channel(network_, link), .name = peer.name, .site = site});
  send_offer(now, borrowers_.back());
}

void Lender::on_link_down(LinkId link) {
  sites_.on_link_down(link);
  forget(link);
}

Borrower* Lender::find(LinkId link) {
  const auto borrower = std::ranges::find(borrowers_, link, &Borrower::link);
  return borrower == borrowers_.end() ? nullptr : &*borrower;
}

void Lender::forget(LinkId link) {
  std::erase_if(borrowers_, [&](const Borrower& borrower) { return borrower.link() == link; });
}

void Lender::on_need(Instant now, Borrower& from, const wire::Need& need) {
  if (!from.on_need(now, need)) return;
  farewell_.on_echo(wire::to_instant(need.offer_sent_us()));
  from.site->roster->on_echo(now, from.link(), wire::to_instant(need.offer_sent_us()),
                             !need.closed(), wire::throttle_in(need));
  lend(now, &from);
}

void Lender::on_order_news(Instant now, Borrower& from, const wire::OrderNews& news) {
  wire::Envelope answer;
  *answer.mutable_order_news() = orders_.take(from.site->name, news);
  wire::send_repeatable(now, from.channel, from.courier, answer);
}

void Lender::bring_missed_orders(Instant now, Borrower& to) {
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

void Lender::set_version(const std::string& version) {
  version_ = version;
  sites_.set_version(version);
}

void Lender::on_model_ready(Instant now) {
  has_model_ = true;
  offer_to_all(now);
}

void Lender::on_model_lost(Instant now) {
  has_model_ = false;
  offer_to_all(now);
}

void Lender::drain(Instant now) {
  farewell_.on_said(now);
  offer_to_all(now);
}

bool Lender::all_know_of_drain() const {
  return leaving() && std::ranges::all_of(borrowers_, [&](const Borrower& relay) {
           return wire::to_instant(relay.need.offer_sent_us()) >= drain_began();
         });
}

bool Lender::maintain(Instant now) {
  if (now < next_lending_) return false;
  next_lending_ = now + kLendingPeriod;
  if (leaving()) farewell_.pass(now);
  note_loans();
  // A new cell takes slots only as fast as it gets robots.
  for (const LinkId closed : sites_.maintain(now, borrowers_, slots_.begin()->lent_to))
    forget(closed);
  for (Borrower& relay : borrowers_) {
    if (relay.courier.busy()) relay.courier.on_timer(now, relay.channel);
    bring_missed_orders(now, relay);
  }
  return true;
}

void Lender::send_due_offers(Instant now) {
  for (Borrower& borrower : borrowers_) {
    // Offers that are nearly due go now, to share this wake-up.
    if (now + kRepeatOffer / 4 >= next_offer(borrower)) send_offer(now, borrower);
  }
}

Instant Lender::next_timer() const {
  Instant next = next_lending_;
  for (const Borrower& borrower : borrowers_) next = std::min(next, next_offer(borrower));
  return next;
}

void Lender::lend(Instant now, const Borrower* asker) {
  if (shadow_) return;
  std::vector<LinkId> changed;
  for (Slot& slot : slots_) {
    if (!slot.open) continue;
    const LinkId next = next_holder(now, slot, asker);
    // A relay's Need speaks only of its last slot, which may be the only one that it can spare.
    const Borrower* holder = find(slot.lent_to);
    if (holder != nullptr && asker != nullptr && asker != holder && holder->site == asker->site &&
        holder->can_borrow(now) &&
        2 * std::ranges::count(changed, slot.lent_to) >= std::max(1U, holder->need.slots())) {
      continue;
    }
    if (next != slot.lent_to) changed.insert(changed.end(), {slot.lent_to, next});
    slot.lent_to = next;
  }
  for (Borrower& borrower : borrowers_) {
    if (std::ranges::count(changed, borrower.link()) == 0) continue;
    borrower.loan_changed = now;
    send_offer(now, borrower);
  }
}

LinkId Lender::next_holder(Instant now, const Slot& slot, const Borrower* asker) {
  const Borrower* holder = find(slot.lent_to);
  if (holder == nullptr && !sites_.shared()) {
    return choose_heir(now, borrowers_, random_, &*sites_.begin());
  }
  if (holder != nullptr && !holder->can_borrow(now)) {
    holder->site->bereaved = now;
    return choose_heir(now, borrowers_, random_, holder->site);
  }
  if (asker == nullptr) return slot.lent_to;
  if (asker == holder) {
    return sites_.shared() && random_.chance(chance_of_recall(*holder)) ? LinkId{} : slot.lent_to;
  }
  const double chance = holder != nullptr && holder->site == asker->site
                            ? chance_of_move(now, borrowers_, *holder, *asker)
                            : chance_between_sites(now, holder, *asker);
  return random_.chance(chance) ? asker->link() : slot.lent_to;
}

void Lender::note_loans() {
  const double fading = to_seconds(kLendingPeriod) / to_seconds(kLoansRememberedFor);
  for (LinkedSite& site : sites_) site.lately_lent *= 1 - fading;
  for (const Slot& slot : slots_) {
    if (const Borrower* holder = find(slot.lent_to)) holder->site->lately_lent += fading;
  }
}

Instant Lender::next_offer(const Borrower& borrower) const {
  return borrower.next_offer(slots_.lends_to(borrower.link()) || leaving());
}

void Lender::fill_offer(Instant now, Borrower& to, wire::Offer& offer) {
  offer.set_sent_us(wire::to_wire(now));
  offer.set_sequence(++offers_);
  orders_.fill(to.site->name, *offer.mutable_orders());
  offer.set_directory_digest(to.directory.digest());
  offer.set_last_request(to.requests.back());
  offer.set_model_version(version_);
  offer.set_serving(serving() && !shadow_);
  if (shadow_) offer.set_shadow_slots(serving() ? model_.capacity().slots : 0);
  offer.set_leaving(leaving() || shadow_);
  for (const Duration time : model_.call_times()) offer.add_call_us(wire::to_wire(time));
  offer.set_slots(model_.capacity().slots);
  offer.set_timed(model_.timed());
  offer.set_wants_running(wants_running_);
  offer.set_tasks(tasks_);
  offer.set_sensors(2 * sensors_.digest() + (wants_running_ ? 1 : 0));
  offer.set_batches_cheapen(model_.call_times().size() > 1 && model_.copies() > 1);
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
  slots_.describe(now, to.link(), offer);
}

bool Lender::offers_to_take(const wire::Observation& frame) const {
  return (!wants_running_ || frame.has_running()) && sensors_.are_in(frame) &&
         wire::includes(tasks_, !frame.goal().empty());
}

void Lender::send_offer(Instant now, Borrower& to) {
  wire::Envelope message;
  fill_offer(now, to, *message.mutable_offer());
  const bool is_build_due = now >= to.told_build + kBuildPeriod;
  if (is_build_due || !to.echoed)
    *message.mutable_offer()->mutable_orders()->mutable_listing() = to.site->roster->listing();
  if (is_build_due) {
    to.told_build = now;
    message.mutable_offer()->set_build(std::string(build()));
    // A server that batches has fewer and fuller calls by design.
    message.mutable_offer()->set_slots_configured(
        model_.capacity().rows > 1 ? model_.capacity().slots : slots_.most());
  }
  if (!to.echoed) message.mutable_offer()->set_boot(boot_);
  to.on_offered(now);
  to.channel.send(message);
}

void Lender::offer_to_all(Instant now, LinkId but) {
  for (Borrower& borrower : borrowers_) {
    if (borrower.link() != but) send_offer(now, borrower);
  }
}

void Lender::offer_to_holder(Instant now, LinkId holder, LinkId but) {
  if (Borrower* to = find(holder); to != nullptr && holder != but) send_offer(now, *to);
}

void Lender::send_copy(Instant now, LinkId asker, const std::string& standby,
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
