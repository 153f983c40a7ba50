#include "relay/orders/replica.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "wire/stamp.h"

namespace leash::relay {
namespace {

using Holder = wire::OrderReport::Holder;

constexpr Duration kPeerSilence = 3s;
// Time for the relays, and then for all robots and servers that are running, to speak.
constexpr Duration kWitnessesWait = 2s;
constexpr Duration kTimeToBeFound = 3s;
constexpr Duration kSeedsPeriod = 400ms;

bool enter(const std::vector<wire::Kept::Aside>& aside, orders::Book& book) {
  wire::Book news;
  for (const wire::Kept::Aside& entry : aside) *news.add_orders() = entry.order();
  bool changed = !aside.empty() && book.merge(news);
  for (const wire::Kept::Aside& entry : aside) {
    if (entry.has_lifted()) changed |= book.lift(entry.order().id());
  }
  return changed;
}

}  // namespace

bool Replica::Peer::is_here(Instant now) const { return now - heard < kPeerSilence; }

Replica::Replica(Instant now, std::string name, OrderOptions options, Mesh& mesh,
                 const wire::Network& network)
    : name_(std::move(name)),
      options_(std::move(options)),
      mesh_(mesh),
      network_(network),
      started_(now),
      found_by_(now + kTimeToBeFound),
      has_seeds_(!mesh.seeds().empty()),
      next_look_at_seeds_(now) {
  const wire::Kept kept = std::exchange(options_.kept, {});
  history_.merge(kept.history());
  aside_.assign(kept.aside().begin(), kept.aside().end());
  robots_.assign(kept.robots().begin(), kept.robots().end());
  for (const wire::Kept::Site& site : kept.sites()) take(now, site.edition());
  members_.set_seeds(mesh_.seeds());
  certainty_ = Certainty(gives_orders());
  review(now);
  publish();
}

void Replica::give(Instant now, const wire::Order& order) {
  if (book_.give(order)) on_change(now);
}

void Replica::note_giver(orders::Id id, const std::string& key) {
  if (!network_.has_servers_list()) given_alone_[id] = key;
}

// A server has its list from this site's relays. If this is the only one, and its keyring is older,
// then it has been restored since. So the key was withdrawn before this boot, and had no say in it.
void Replica::lift_void_orders(Instant now) {
  for (const auto& [id, key] : std::exchange(given_alone_, {})) {
    const wire::Order* order = book_.find(id);
    if (order == nullptr || members_.size() > 1 || !is_sure() ||
        !network_.has_forgotten_withdrawal(key))
      continue;
    wire::History::Entry entry;
    *entry.mutable_order() = *order;
    *entry.mutable_lifted() = order->given();
    entry.mutable_lifted()->set_by("relay " + name_);
    entry.mutable_lifted()->set_why("its giver's key had already been withdrawn");
    lift(now, entry);
  }
}

void Replica::on_missed(Instant now, LinkId link, const wire::Order& order) {
  const orders::Id id = orders::id_of(order);
  if (book_.find(id) != nullptr || book_.is_lifted(id) || !network_.is_cleared(link)) return;
  if (!orders::restrains(order) || !orders::check(order)) return;
  const std::string key = options_.warrantor(order);
  if (key.empty() || !network_.admits(key) ||
      book_with_aside().message().ByteSizeLong() + order.ByteSizeLong() > kMostBytesWithCopies) {
    return;
  }
  is_sure() ? give(now, order) : put_aside(order, key);
}

void Replica::put_aside(const wire::Order& order, const std::string& key) {
  if (book_with_aside().find(orders::id_of(order)) != nullptr) return;
  wire::Kept::Aside& entry = aside_.emplace_back();
  *entry.mutable_order() = order;
  entry.set_key(key);
  save();
}

bool Replica::take_back(const wire::History::Entry& lift, const std::string& key) {
  const auto entry = std::ranges::find_if(aside_, [&](const wire::Kept::Aside& one) {
    return orders::id_of(one.order()) == orders::id_of(lift.order()) && one.key() == key;
  });
  if (entry == aside_.end()) return false;
  if (entry->has_lifted()) return true;
  *entry->mutable_lifted() = lift.lifted();
  save();
  return true;
}

void Replica::take_aside(Instant now) {
  std::vector<wire::Kept::Aside> admitted = std::exchange(aside_, {});
  std::erase_if(admitted, [&](const auto& entry) { return !network_.admits(entry.key()); });
  for (const wire::Kept::Aside& entry : admitted) {
    if (entry.has_lifted()) record(entry.order(), entry.lifted());
  }
  enter(admitted, book_) ? on_change(now) : save();
}

orders::Book Replica::book_with_aside() const {
  orders::Book book = book_;
  enter(aside_, book);
  return book;
}

// False if the history has that order, as when another relay has brought the lift first.
bool Replica::record(const wire::Order& order, const wire::Signature& lifted) {
  const auto is_it = [&](const wire::History::Entry& told) {
    return orders::id_of(told.order()) == orders::id_of(order);
  };
  if (std::ranges::any_of(history_.message().entries(), is_it)) return false;
  // The operator may know only the id.
  const wire::Order* known = book_.find(orders::id_of(order));
  wire::History::Entry entry;
  *entry.mutable_order() = order.has_given() || known == nullptr ? order : *known;
  *entry.mutable_lifted() = lifted;
  return history_.add(entry);
}

void Replica::lift(Instant now, const wire::History::Entry& entry) {
  const bool is_news = record(entry.order(), entry.lifted());
  if (book_.lift(entry.order().id())) {
    on_change(now);
  } else if (is_news) {
    save();
  }
}

void Replica::take(Instant now, const wire::Edition& edition) {
  // A robot's copy may be years old, so it is the last resort.
  if (!certainty_.was_sure() && !trusts_) {
    for (const std::string& relay : edition.relays()) members_.add(relay);
  }
  if (book_.merge(edition.book())) on_change(now);
}

void Replica::on_change(Instant now) {
  count_change(now);
  changed_ = now;
  publish();
  save();
  for (Peer& peer : std::views::values(peers_)) {
    peer.feed.hurry();
    serve_peer(now, peer);
  }
}

wire::Edition Replica::edition() const {
  wire::Edition edition;
  *edition.mutable_book() = book_.message();
  // All relays of a site then seal the same bytes, and robots need not save each one's.
  const std::set<std::string> names = members_.names();
  edition.mutable_relays()->Add(names.begin(), names.end());
  edition.set_sure(certainty_.was_sure() || trusts_);
  return edition;
}

wire::OrderMark Replica::mark() const {
  wire::OrderMark mark;
  mark.set_digest(book_.digest());
  mark.set_sure(is_sure());
  // One that only trusts must vouch for no relay that asks for more.
  if (is_sure() || certainty_.was_sure())
    mark.set_was_sure(certainty_.was_sure() && certainty_.sure() == is_sure());
  if (promised_ != kUnbound) mark.set_must_hear(promised_);
  if (gives_orders()) mark.set_members(members_news_.order_news().members().digest());
  if (gives_orders() && is_sure() && certainty_.roll() != kWholeRoll)
    mark.set_roll(certainty_.roll());
  mark.set_saved(settled_);
  mark.set_history(history_.digest());
  return mark;
}

void Replica::publish() {
  mesh_.set_order_mark(mark());
  owes_certainty_ = is_sure();
  set_edition(edition(), options_.seal);
}

void Replica::publish_members() {
  *members_news_.mutable_order_news()->mutable_members() = members_.news(promised_);
  for (Peer& peer : std::views::values(peers_)) peer.members_feed.hurry();
}

void Replica::save() {
  *history_news_.mutable_order_news()->mutable_history() = history_.message();
  mesh_.set_order_mark(mark());
  if (!may_save_) return;
  wire::Kept kept;
  *kept.add_sites()->mutable_edition() = edition();
  *kept.mutable_history() = history_.message();
  *kept.mutable_members() = members_.kept();
  kept.mutable_aside()->Add(aside_.begin(), aside_.end());
  kept.mutable_robots()->Add(robots_.begin(), robots_.end());
  has_file_ |=
      !book_.empty() || !aside_.empty() || !robots_.empty() || !kept.members().members().empty();
  if (!has_file_) return;
  unsaved_since_ = std::min(unsaved_since_, reviewed_);
  options_.save(kept, book_.digest());
}

void Replica::keep_robots(std::vector<wire::Kept::Robot> robots, bool is_hub) {
  const auto is_same = [](const wire::Kept::Robot& a, const wire::Kept::Robot& b) {
    return a.name() == b.name() && a.boot() == b.boot() && a.signed_off() == b.signed_off() &&
           a.silent_min() == b.silent_min();
  };
  if (!(is_hub || gives_orders()) || std::ranges::equal(robots, robots_, is_same)) return;
  robots_ = std::move(robots);
  save();
}

std::string Replica::disk_trouble() const {
  if (!gives_orders()) return "";
  return unsaved_since_ < reviewed_ - kSaveHangsAfter ? "its disk does not answer" : disk_trouble_;
}

void Replica::on_saved(std::uint64_t digest, const Result<>& saved) {
  saved_ = saved ? digest : 0;
  unsaved_since_ = digest == book_.digest() ? kNever : reviewed_;
  disk_trouble_ = saved ? "" : saved.error().message;
  settle(reviewed_);
  if (!book_.empty()) greet_peers();
}

// A member that lacks the book may still steer on an echo from here, even one of the last boot.
// Of two members, each has to save an order anyway. True if there is news for the others.
bool Replica::settle(Instant now) {
  if (settled_ == saved_) return false;
  const auto may_steer_without_it = [&](const auto& member) {
    const auto peer = peers_.find(member.first);
    if (member.second == kUnbound) return false;
    if (peer == peers_.end()) return now < started_ + kEchoIsOver;
    return version_of(peer->second.mark.digest()) < version_of(saved_) &&
           now < std::min(peer->second.heard, changed_) + kEchoIsOver;
  };
  const bool waits = saved_ != 0 && members_.size() > 2 &&
                     std::ranges::any_of(members_.others(), may_steer_without_it);
  if (!waits) settled_ = saved_;
  return !waits;
}

void Replica::greet_peers() {
  mesh_.set_order_mark(mark());
  for (const Peer& peer : std::views::values(peers_)) mesh_.greet(reviewed_, peer.link);
}

Replica::Peer* Replica::on_peer(Instant now, LinkId link, const wire::OrderMark& mark) {
  const std::string& name = mesh_.name_at(link);
  if (name == name_ || (peers_.size() >= wire::kMaxRelays && !peers_.contains(name)))
    return nullptr;
  Peer& peer = peers_[name];
  peer.link = link;
  peer.heard = now;
  peer.mark = mark;
  return &peer;
}

void Replica::on_hello(Instant now, LinkId link, const wire::Hello& hello) {
  Peer* peer = on_peer(now, link, hello.orders());
  if (peer == nullptr) return;
  review(now);
  members_.on_greeting(mesh_.name_at(link), hello.address(),
                       peer->mark.has_must_hear() ? peer->mark.must_hear() : kUnbound);
  if (!is_sure()) members_.set_seeds(mesh_.seeds());
  // Only an echo has a date. A greeting may have lain in the socket while this relay slept.
  const Instant sent = wire::to_instant(hello.sent_us());
  if (std::exchange(peer->boot, hello.boot()) != hello.boot()) peer->echoed = Instant::min();
  peer->saved = peer->mark.saved();
  if (hello.is_echo() && sent <= now) {
    peer->echoed = std::max(peer->echoed, sent);
    if (sent > peer->newest.sent) peer->newest = {sent, link, peer->mark};
  }
  review(now);
  serve_peer(now, *peer);
}

void Replica::on_peer_news(Instant now, LinkId link, const wire::OrderNews& news) {
  for (const wire::SealedEdition& sealed : news.editions()) {
    if (wire::Edition edition; edition.ParseFromString(sealed.edition())) take(now, edition);
  }
  if (news.has_history() && history_.merge(news.history())) save();
  if (const auto peer = peers_.find(mesh_.name_at(link));
      news.has_members() && peer != peers_.end()) {
    members_.merge(news.members());
    peer->second.members_taken = news.members().digest();
  }
  if (Peer* peer = news.has_mark() ? on_peer(now, link, news.mark()) : nullptr)
    serve_peer(now, *peer);
  review(now);
}

void Replica::serve_peer(Instant now, Peer& peer) {
  wire::Channel* channel = mesh_.channel(peer.link);
  if (channel == nullptr || !peer.is_here(now)) return;
  wire::Courier* courier = &mesh_.courier(peer.link);
  peer.feed.serve(now, peer.mark.digest() != book_.digest(), sealed_edition(), *channel, courier);
  // An operator tells each relay of a lift, so the history seldom has to follow the book.
  const bool lacks_history =
      peer.mark.digest() == book_.digest() && peer.mark.history() != history_.digest();
  peer.history_feed.serve(now, lacks_history && history_.digest() != 0, history_news_, *channel,
                          courier);
  const bool has_other_members =
      peer.mark.members() != members_news_.order_news().members().digest();
  peer.members_feed.serve(now, gives_orders() && has_other_members, members_news_, *channel,
                          courier);
}

bool Replica::hear(OrderParty& party, const wire::OrderMark& mark) {
  has_witness_ |= mark.sure() && version_of(mark.digest()) > BookVersion{0};
  return on_mark(party, mark);
}

void Replica::on_server_heard(Instant now, const OrderParty& server) {
  if (server.may_know_more || quiet_since_ == kNever) quiet_since_ = now;
}

void Replica::on_listing(Instant now, const wire::Listing& listing) {
  members_.on_listing(listing);
  if (misses_a_relay() || certainty_.roll() != kWholeRoll) review(now);
}

void Replica::on_news(Instant now, OrderParty& party, const wire::OrderNews& news) {
  const auto editions = open(party, news, options_.is_genuine);
  if (!editions) return;
  for (const wire::Edition& edition : *editions) {
    if (!trusts_ && !book_.covers(edition.book())) {
      for (const std::string& relay : edition.relays()) members_.add_forgotten(relay);
    }
    take(now, edition);
  }
  review(now);
}

void Replica::on_server_news(Instant now, OrderParty& server, const wire::OrderNews& news) {
  on_news(now, server, news);
  hear(server, news.mark());
  has_trace_ |= !news.editions().empty() && !options_.is_genuine(news.editions(0));
  review(now);
}

bool Replica::gives_orders() const {
  return options_.lists_operator || options_.catch_up == CatchUp::kRelays || !book_.empty() ||
         !aside_.empty() || has_trace_;
}

// With no `relays` in its config, it learns of relays that were added later only when they dial it.
bool Replica::may_yet_be_dialled() const {
  return !has_seeds_ && members_.size() == 1 && reviewed_ < found_by_;
}

bool Replica::misses_a_relay() const {
  return !members_.strangers().empty() && gives_orders() && options_.catch_up < CatchUp::kAnyone;
}

std::uint32_t Replica::must_hear() const {
  if (options_.catch_up >= CatchUp::kAnyone) return kUnbound;
  const bool would_wait = options_.lists_operator || options_.catch_up == CatchUp::kRelays;
  return members_.config_tells() && (would_wait || members_.size() == 1) ? certainty_.must_hear()
                                                                         : 0;
}

bool Replica::steers() const {
  if (!std::ranges::all_of(aside_, &wire::Kept::Aside::has_lifted)) return false;
  const bool needs_no_word = certainty_.predates_orders() || options_.catch_up == CatchUp::kAnyone;
  const bool is_alone = members_.size() == 1 && !misses_a_relay();
  return is_sure() || is_alone || (needs_no_word && book_.empty() && !has_trace_);
}

bool Replica::may_free_robots() const {
  return is_sure() && (has_peers_list_ || network_.has_servers_list());
}

bool Replica::wants_a_server() const {
  return !steers() || (!book_.orders().empty() && !may_free_robots());
}

Hearing Replica::count_echoes(Instant now) {
  // No promise rests on a retired relay, or its silence would shrink that promise in secret.
  const auto counts = [&](const std::string& name) {
    return members_.others().contains(name) && !members_.is_retired(name);
  };
  Hearing hearing{.misses_one = misses_a_relay(), .are_listed = members_.are_listed()};
  std::uint32_t ever_heard = 1;
  hearing.members += std::ranges::count_if(std::views::keys(members_.others()), counts);
  for (auto& [name, peer] : peers_) {
    if (peer.newest.sent > peer.counted.sent && version_of(peer.newest.mark.digest()) &&
        network_.is_cleared(peer.newest.link)) {
      peer.counted = peer.newest;
      has_peers_list_ = true;
    }
    if (peer.counted.sent == Instant::min() || !counts(name)) continue;
    hearing.roll = std::max(hearing.roll, ++ever_heard);
    if (peer.counted.sent <= now - kEchoLasts) continue;
    ++hearing.heard;
    const wire::OrderMark& theirs = peer.counted.mark;
    if (theirs.members() != 0 && theirs.members() != peer.members_taken &&
        theirs.members() != members_news_.order_news().members().digest()) {
      continue;
    }
    ++hearing.known;
    hearing.unbroken += theirs.was_sure() ? 1 : 0;
    if (!theirs.sure() || !theirs.was_sure()) continue;
    hearing.vouched = true;
    hearing.roll = std::max(hearing.roll, theirs.roll() == 0 ? kWholeRoll : theirs.roll());
  }
  return hearing;
}

bool Replica::is_witnessed(Instant now) {
  for (const Peer& peer : std::views::values(peers_)) {
    if (!peer.is_here(now)) continue;
    const bool is_known = version_of(peer.mark.digest()).has_value();
    if (is_known && peer.mark.sure()) return true;
    if (!is_known && quiet_since_ != kNever) quiet_since_ = now;
  }
  return quiet_since_ < now - kWitnessesWait && (has_witness_ || (book_.empty() && !has_trace_));
}

void Replica::review(Instant now) {
  reviewed_ = now;
  const bool was_sure = is_sure();
  if (!may_yet_be_dialled()) certainty_.review(count_echoes(now), gives_orders());
  trusts_ = trusts_ || options_.catch_up == CatchUp::kAlone ||
            (options_.catch_up == CatchUp::kAnyone && (certainty_.sure() || is_witnessed(now)));
  const bool members_changed = members_.take_change();
  if (std::exchange(promised_, must_hear()) != must_hear() || members_changed) publish_members();
  if (members_changed || is_sure() != was_sure) publish();
  if (members_changed) save();
  if (is_sure() && may_save_ && !aside_.empty()) take_aside(now);
  const bool has_settled = settle(now);
  const bool wants_echoes = confirmer_.is_busy() && confirmer_.review(now, count_votes(now));
  has_settled || wants_echoes ? greet_peers() : mesh_.set_order_mark(mark());
}

void Replica::maintain(Instant now) {
  // The last process may have been killed before its sync, so its file is saved again.
  if (!std::exchange(may_save_, true)) save();
  if (now >= next_look_at_seeds_ || !steers()) {
    next_look_at_seeds_ = now + kSeedsPeriod;
    members_.set_seeds(mesh_.seeds());
  }
  if (network_.has_servers_list()) lift_void_orders(now);
  if (now >= found_by_) members_.on_all_dialled();
  for (const auto& [name, peer] : peers_) {
    if (!peer.is_here(now)) members_.on_silence(name);
  }
  review(now);
  for (Peer& peer : std::views::values(peers_)) serve_peer(now, peer);
}

std::vector<std::string> Replica::awaited(Instant now) const {
  std::set<std::string> names;
  if (misses_a_relay()) names = members_.strangers();
  for (const std::string& name : std::views::keys(members_.others())) {
    const auto peer = peers_.find(name);
    if (peer == peers_.end() || peer->second.counted.sent <= now - kEchoLasts) names.insert(name);
  }
  return {names.begin(), names.end()};
}

Votes Replica::count_votes(Instant now) const {
  Votes all{{name_, {promised_, 0, version_of(settled_).value_or(0), now}}};
  for (const auto& [name, must_hear] : members_.others()) {
    if (const auto found = peers_.find(name); found != peers_.end()) {
      const Peer& peer = found->second;
      const BookVersion saved = peer.is_here(now) ? version_of(peer.saved).value_or(0) : 0;
      all[name] = {must_hear, peer.boot, saved, peer.echoed};
    } else {
      all[name] = {promised_ == kUnbound ? kUnbound : must_hear};
    }
  }
  return all;
}

Confirmation Replica::confirmation(Instant now, BookVersion version) {
  if (version <= this->version()) confirmer_.want(version);
  review(now);
  const Votes votes = count_votes(now);
  Confirmation confirmation;
  std::vector<std::string> unready;
  std::vector<std::string> lacking;
  bool any_two_will_do = votes.size() <= 3;
  for (const auto& [name, vote] : votes) {
    Holder& holder = confirmation.holders.emplace_back();
    holder.set_name(name);
    for (const wire::RelayAddress& relay : mesh_.directory().directory().relays()) {
      if (relay.name() == name) holder.set_address(relay.address());
    }
    const auto peer = peers_.find(name);
    const bool is_here = peer != peers_.end() && peer->second.is_here(now);
    if (is_here && peer->second.mark.sure() && !peer->second.mark.has_was_sure()) {
      holder.set_state(Holder::TOO_OLD);
    } else if (is_here || name == name_) {
      confirmer_.describe(vote.saved, version, holder);
      if (vote.must_hear == 0) unready.push_back(name);
    }
    if (!holder.on_disk()) lacking.push_back(name);
    any_two_will_do &= vote.must_hear >= std::max<std::size_t>(votes.size() - 1, 1);
  }
  const auto has_it = [&](const auto& one) { return std::ranges::count(lacking, one.first) == 0; };
  if (!unready.empty()) {
    confirmation.refuse(fmt::format(
        "it confirms nothing, since [{}] would steer through an order after losing a disk. Copy "
        "there a keyring that lists an operator, and list the other relays in `relays` there, each "
        "by its own address",
        fmt::join(unready, ", ")));
  } else if (!any_two_will_do && !are_enough(votes, has_it)) {
    confirmation.refuse(fmt::format(
        "it counts no copy as saved until more of [{}] have one. Start them, or name them in "
        "`retired` if they are gone for good",
        fmt::join(lacking, ", ")));
  }
  return confirmation;
}

}  // namespace leash::relay
