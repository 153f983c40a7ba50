#include "relay/orders/replica.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace leash::relay {
namespace {

using Holder = wire::OrderReport::Holder;

constexpr std::size_t kDigestsKept = 256;
constexpr int kMostEditions = 4;
constexpr Duration kPeerSilence = 3s;
// Time for the relays, and then for all robots and servers that are running, to speak.
constexpr Duration kWitnessesWait = 2s;
constexpr Duration kTimeToBeFound = 3s;
constexpr Duration kRetiredAfter = 24h;

}  // namespace

bool Replica::Peer::is_here(Instant now) const {
  return link != LinkId{} && now - heard < kPeerSilence;
}

Replica::Replica(Instant now, std::string name, OrderOptions options, Mesh& mesh, bool has_seeds)
    : name_(std::move(name)),
      options_(std::move(options)),
      mesh_(mesh),
      found_by_(now + kTimeToBeFound),
      has_seeds_(has_seeds) {
  const wire::Kept kept = std::exchange(options_.kept, {});
  history_.merge(kept.history());
  for (const wire::Kept::Site& site : kept.sites()) take(now, site.edition());
  steers_ = book_.empty() && options_.catch_up != CatchUp::kRelays;
  publish();
}

void Replica::give(Instant now, const wire::Order& order) {
  began_here_ |= book_.empty();
  if (book_.give(order)) on_change(now);
  review(now);
}

void Replica::lift(Instant now, const wire::History::Entry& entry) {
  // Another relay's book may have brought the lift first.
  const auto& entries = history_.message().entries();
  const bool is_told = std::ranges::any_of(entries, [&](const wire::History::Entry& told) {
    return orders::id_of(told.order()) == orders::id_of(entry.order());
  });
  const bool is_news = !is_told && history_.add(entry);
  if (book_.lift(entry.order().id())) {
    on_change(now);
  } else if (is_news) {
    save();
  }
}

void Replica::take(Instant now, const wire::Edition& edition) {
  // Once it is sure, only a relay's own word counts, or retired ones would never be forgotten.
  for (const std::string& relay : edition.relays()) {
    const bool wanted = !sure_ && options_.catch_up != CatchUp::kAlone && relay != name_;
    if (wanted && peers_.size() < wire::kMaxRelays) peers_[relay];
  }
  if (book_.merge(edition.book())) on_change(now);
}

void Replica::on_change(Instant now) {
  ++version_;
  digests_.push_front(book_.digest());
  if (digests_.size() > kDigestsKept) digests_.pop_back();
  std::erase_if(arrivals_, [&](const auto& entry) { return book_.is_lifted(entry.first); });
  for (const wire::Order& order : book_.orders()) {
    arrivals_.try_emplace(orders::id_of(order), Arrival{version_, now});
  }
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
  std::set<std::string> names{name_};
  for (const std::string& name : std::views::keys(peers_)) names.insert(name);
  edition.mutable_relays()->Add(names.begin(), names.end());
  edition.set_sure(sure_);
  return edition;
}

wire::OrderMark Replica::mark() const {
  wire::OrderMark mark;
  mark.set_digest(book_.digest());
  mark.set_sure(sure_);
  mark.set_saved(saved_);
  mark.set_history(history_.digest());
  return mark;
}

void Replica::publish() {
  ++editions_;
  edition_.Clear();
  wire::SealedEdition& sealed = *edition_.mutable_order_news()->add_editions();
  sealed.set_edition(edition().SerializeAsString());
  sealed.set_seal(options_.seal(sealed.edition()));
  mesh_.set_order_mark(mark());
}

void Replica::save() {
  *history_news_.mutable_order_news()->mutable_history() = history_.message();
  mesh_.set_order_mark(mark());
  if (book_.empty() || !started_) return;
  wire::Kept kept;
  *kept.add_sites()->mutable_edition() = edition();
  *kept.mutable_history() = history_.message();
  options_.save(kept, book_.digest());
}

void Replica::on_saved(std::uint64_t digest, const Result<>& saved) {
  saved_ = saved ? digest : 0;
  disk_trouble_ = saved ? "" : saved.error().message;
  tell_peers();
}

void Replica::tell_peers() {
  wire::Envelope message;
  mesh_.set_order_mark(*message.mutable_order_news()->mutable_mark() = mark());
  for (const Peer& peer : std::views::values(peers_)) {
    wire::Channel* channel = mesh_.channel(peer.link);
    if (channel != nullptr && peer.speaks) channel->send(message);
  }
}

std::optional<BookVersion> Replica::version_of(std::uint64_t digest) const {
  if (digest == 0) return 0;
  const auto found = std::ranges::find(digests_, digest);
  if (found == digests_.end()) return {};
  return version_ - (found - digests_.begin());
}

void Replica::on_peer(Instant now, LinkId link, const wire::OrderMark* mark) {
  const std::string& name = mesh_.name_at(link);
  if (name == name_ || (peers_.size() >= wire::kMaxRelays && !peers_.contains(name))) return;
  const auto [entry, is_new] = peers_.try_emplace(name);
  Peer& peer = entry->second;
  peer.link = link;
  peer.heard = now;
  peer.mark = mark != nullptr ? *mark : wire::OrderMark();
  peer.speaks = mark != nullptr;
  if (is_new) {
    publish();
    save();
  }
  serve_peer(now, peer);
  review(now);
}

void Replica::on_peer_news(Instant now, LinkId link, const wire::OrderNews& news) {
  for (const wire::SealedEdition& sealed : news.editions()) {
    if (wire::Edition edition; edition.ParseFromString(sealed.edition())) take(now, edition);
  }
  if (news.has_history() && history_.merge(news.history())) save();
  if (news.has_mark()) return on_peer(now, link, &news.mark());
  review(now);
}

void Replica::serve_peer(Instant now, Peer& peer) {
  wire::Channel* channel = mesh_.channel(peer.link);
  if (channel == nullptr || !peer.speaks || !peer.is_here(now)) return;
  peer.feed.serve(now, peer.mark.digest() != book_.digest(), edition_, *channel);
  // An operator tells each relay of a lift, so the history seldom has to follow the book.
  const bool lacks_history =
      peer.mark.digest() == book_.digest() && peer.mark.history() != history_.digest();
  peer.history_feed.serve(now, lacks_history && history_.digest() != 0, history_news_, *channel);
}

bool Replica::on_mark(OrderParty& party, const wire::OrderMark& mark) {
  const std::optional<BookVersion> version = version_of(mark.digest());
  const BookVersion has = std::max(version, version_of(mark.covers())).value_or(0);
  party.speaks = true;
  party.sure = mark.sure();
  party.may_know_more = !version && party.taken != mark.digest();
  party.has = std::max(party.has, has);
  has_witness_ |= mark.sure() && version > BookVersion{0};
  return party.has == has;
}

void Replica::on_server_heard(Instant now, const OrderParty& server) {
  if (server.may_know_more || quiet_since_ == kNever) quiet_since_ = now;
}

void Replica::on_news(Instant now, OrderParty& party, const wire::OrderNews& news) {
  if (news.editions().empty() || news.editions_size() > kMostEditions) return;
  if (std::exchange(party.taken, news.mark().digest()) == news.mark().digest()) return;
  for (const wire::SealedEdition& sealed : news.editions()) {
    wire::Edition edition;
    if (options_.is_genuine(sealed) && edition.ParseFromString(sealed.edition()))
      take(now, edition);
  }
  review(now);
}

void Replica::on_server_news(Instant now, OrderParty& server, const wire::OrderNews& news) {
  on_news(now, server, news);
  on_mark(server, news.mark());
  has_trace_ |= !news.editions().empty() && !options_.is_genuine(news.editions(0));
  review(now);
}

void Replica::serve(Instant now, OrderParty& party, wire::Channel& channel) {
  // Each link gets each edition once, for its seal and its relays' names.
  const bool is_owed =
      !book_.empty() && (party.edition_sent != editions_ || (sure_ && !party.sure));
  const bool behind = party.may_know_more || party.has != version_ || is_owed;
  if (party.feed.serve(now, party.speaks && behind, edition_, channel))
    party.edition_sent = editions_;
}

void Replica::review(Instant now) {
  if (sure_) return;
  bool vouched = false;
  bool behind = false;
  bool heard_all = mesh_.unanswered_seeds().empty();
  for (const Peer& peer : std::views::values(peers_)) {
    const bool is_heard = peer.is_here(now);
    const bool is_known = is_heard && version_of(peer.mark.digest()).has_value();
    vouched |= is_known && peer.mark.sure();
    heard_all &= is_known;
    behind |= is_heard && !is_known;
  }
  if (behind && quiet_since_ != kNever) quiet_since_ = now;
  const bool strict = options_.catch_up == CatchUp::kRelays;
  const bool alone = options_.catch_up == CatchUp::kAlone || (heard_all && peers_.empty());
  const bool needs_nobody = alone || ((book_.empty() || began_here_) && !strict && !has_trace_);
  const bool waited = quiet_since_ < now - kWitnessesWait;
  sure_ = vouched || (heard_all && !peers_.empty()) ||
          (waited && (needs_nobody || (has_witness_ && !strict)));
  steers_ = sure_ || (needs_nobody && !behind);
  if (sure_) publish();
}

bool Replica::knows_the_orders(Instant now) const { return steers_ && (sure_ || now >= found_by_); }

// A relay that is alone forgets nobody, or it would come to confirm orders from one disk.
void Replica::forget_old_peers(Instant now) {
  for (Peer& peer : std::views::values(peers_)) peer.heard = std::min(peer.heard, now);
  const auto is_here = [&](const Peer& peer) { return peer.is_here(now); };
  const auto is_retired = [&](const auto& entry) {
    return options_.catch_up == CatchUp::kAlone
               ? !is_here(entry.second)
               : now - entry.second.heard > kRetiredAfter &&
                     std::ranges::any_of(std::views::values(peers_), is_here);
  };
  if (std::erase_if(peers_, is_retired) == 0) return;
  publish();
  save();
}

void Replica::maintain(Instant now) {
  // The last process may have been killed before its sync, so its file is saved again.
  if (!std::exchange(started_, true)) save();
  forget_old_peers(now);
  for (Peer& peer : std::views::values(peers_)) serve_peer(now, peer);
  review(now);
}

std::vector<Holder> Replica::holders(Instant now, BookVersion version) const {
  std::map<std::string, Holder> all;
  const auto state_of = [&](std::uint64_t saved) {
    return version_of(saved) >= version ? Holder::SAVED : Holder::UNSAVED;
  };
  // With no `relays` in its config, it learns of the others only when they dial it.
  const bool may_not_be_alone =
      !has_seeds_ && peers_.empty() && now < found_by_ && options_.catch_up != CatchUp::kAlone;
  all[name_].set_state(may_not_be_alone ? Holder::UNSAVED : state_of(saved_));
  bool all_here = true;
  for (const auto& [name, peer] : peers_) {
    const bool is_here = peer.is_here(now);
    const Holder::State state = peer.speaks ? state_of(peer.mark.saved()) : Holder::TOO_OLD;
    all[name].set_state(is_here ? state : Holder::UNHEARD);
    all_here &= is_here;
  }
  // Otherwise these are likely the same relays again.
  if (all_here && options_.catch_up != CatchUp::kAlone) {
    for (const std::string& seed : mesh_.unanswered_seeds()) all[seed];
  }
  for (const wire::RelayAddress& relay : mesh_.directory().directory().relays()) {
    all[relay.name()].set_address(relay.address());
  }
  std::vector<Holder> holders;
  for (auto& [name, holder] : all) holders.emplace_back(std::move(holder)).set_name(name);
  return holders;
}

}  // namespace leash::relay
