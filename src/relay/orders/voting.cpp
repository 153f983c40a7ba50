#include "relay/orders/voting.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/random.h"
#include "wire/stamp.h"

namespace leash::relay {
namespace {

using Holder = wire::OrderReport::Holder;

constexpr Duration kTallyPeriod = 200ms;
constexpr Duration kRecheckLasts = 1s;
// By then a silent hub has stopped steering, and its robots' leases are over.
constexpr Duration kSilentHubIsNamedFor = 10s;
constexpr std::size_t kBooksInATally = 64 << 10;
constexpr std::size_t kMostUnsaved = 256;

}  // namespace

Voting::Voting(Instant now, const std::string& name, const std::vector<std::string>& voters,
               bool trusts, const EstateOrderOptions& options, EstateBooks& books, Mesh& hubs,
               const wire::Network& network, std::uint64_t boot)
    : name_(name),
      trusts_(trusts),
      options_(options),
      books_(books),
      hubs_(hubs),
      network_(network),
      boot_(boot),
      started_(now),
      reviewed_(now),
      next_round_(now) {
  for (const std::string& address : voters)
    voters_[address] = address == hubs.address() ? name : address;
  for (const std::string& address : std::views::keys(voters_))
    digest_ = stable_hash(address, digest_);
}

bool Voting::on_news(Instant now, LinkId link, const wire::OrderNews& news) {
  wire::Tally tally;
  if (news.editions_size() != 1 || !tally.ParseFromString(news.editions(0).edition())) return false;
  if (tally.boot() == boot_) return true;
  weigh_echoes(now);
  const auto [entry, is_new] = peers_.try_emplace(tally.boot());
  Peer& peer = entry->second;
  peer.name = hubs_.name_at(link);
  peer.heard = now;
  peer.is_due |= is_new || tally.asks() || tally.has_books();
  take_books(peer, tally);
  tally.clear_books();
  const Instant sent = wire::to_instant(tally.heard_us());
  if (tally.heard_boot() != boot_) {
    tally.clear_taken();
    tally.clear_saved();
  } else if (peer.taken >= tally.version() && sent > peer.echoed && sent <= now &&
             network_.is_cleared(link)) {
    peer.echoed = sent;
    peer.was_sure = tally.was_sure();
  }
  // It may have forgotten this hub, so what it has taken may fall.
  if (is_new || tally.sent_us() >= peer.last.sent_us()) {
    peer.is_due |= tally.taken() != peer.last.taken() && tally.taken() < books_.version();
    peer.last = std::move(tally);
  }
  if (votes(peer)) voters_[peer.last.address()] = peer.name;
  review(now);
  return true;
}

void Voting::take_books(Peer& peer, const wire::Tally& tally) {
  books_.merge(tally.books());
  if (tally.after() > peer.taken || tally.up_to() <= peer.taken) return;
  peer.taken = tally.up_to();
  if (peer.unsaved.size() == kMostUnsaved) peer.unsaved.erase(std::prev(peer.unsaved.end()));
  peer.unsaved[books_.version()] = peer.taken;
}

void Voting::weigh_echoes(Instant now) {
  std::set<std::string_view> heard;
  std::set<std::string_view> unbroken;
  const auto count = [&](const std::string& voter, bool was_sure) {
    heard.insert(voter);
    if (was_sure) unbroken.insert(voter);
  };
  if (is_voter()) count(hubs_.address(), certainty_.was_sure());
  for (const Peer& peer : std::views::values(peers_)) {
    if (peer.echoed > now - kEchoLasts && votes(peer)) count(peer.last.address(), peer.was_sure);
  }
  const auto hears = static_cast<std::uint32_t>(heard.size());
  // One voter's word is too little: an order may be confirmed after it, and another voter wiped.
  certainty_.review({.members = static_cast<std::uint32_t>(voters_.size()),
                     .heard = hears,
                     .known = hears,
                     .unbroken = 0,
                     .vouched = 2 * unbroken.size() >= voters_.size()},
                    true);
}

void Voting::review(Instant now) {
  if (!is_hub()) return;
  reviewed_ = now;
  std::erase_if(peers_,
                [&](const auto& entry) { return now - entry.second.heard > kSilentHubIsNamedFor; });
  weigh_echoes(now);
  const bool has_changed = std::exchange(announced_, books_.version()) != books_.version();
  if (has_changed) recent_.emplace_back(now, books_.version());
  save(now);
  settle(now);
  recheck(now);
  const bool is_time = now >= next_round_;
  if (is_time) next_round_ = now + kTallyPeriod;
  tell_hubs(now, is_time || has_changed, is_time && (recheck_ || !certainty_.sure()));
}

// One write at a time, since each holds every site's book.
void Voting::save(Instant now) {
  if (written_ == books_.version() || writing_since_ != kNever) return;
  wire::Kept kept;
  written_ = books_.pack(0, SIZE_MAX, kept);
  writing_since_ = now;
  options_.save(kept, written_);
}

void Voting::on_saved(BookVersion version, const Result<>& saved) {
  if (version == written_) writing_since_ = kNever;
  if (saved) saved_ = version;
  disk_trouble_ = saved ? "" : saved.error().message;
}

std::string Voting::disk_trouble() const {
  return writing_since_ < reviewed_ - kSaveHangsAfter ? "its disk does not answer" : disk_trouble_;
}

// A hub that lacks a change may still steer on an echo from here, even one of the last boot.
void Voting::settle(Instant now) {
  for (; !recent_.empty() && now >= recent_.front().first + kEchoIsOver; recent_.pop_front())
    aged_ = recent_.front().second;
  BookVersion settled = now < started_ + kEchoIsOver ? 0 : saved_;
  for (const Peer& peer : std::views::values(peers_)) {
    if (now < peer.heard + kEchoIsOver)
      settled = std::min(settled, std::max(aged_, peer.last.taken()));
  }
  settled_ = std::max(settled_, settled);
  for (Peer& peer : std::views::values(peers_)) {
    const auto rest = peer.unsaved.upper_bound(settled_);
    if (rest == peer.unsaved.begin()) continue;
    peer.saved = std::prev(rest)->second;
    peer.unsaved.erase(peer.unsaved.begin(), rest);
    peer.is_due = true;
  }
}

BookVersion Voting::of_majority(BookVersion own, const auto& of_peer) const {
  std::map<std::string_view, BookVersion> reached;
  if (is_voter()) reached[hubs_.address()] = own;
  for (const Peer& peer : std::views::values(peers_)) {
    if (!votes(peer)) continue;
    BookVersion& version = reached[peer.last.address()];
    version = std::max<BookVersion>(version, of_peer(peer));
  }
  std::vector<BookVersion> versions(voters_.size());
  std::ranges::copy(std::views::values(reached), versions.begin());
  std::ranges::sort(versions, std::greater());
  return versions[voters_.size() / 2];
}

// A voter may be wiped just after it has told of a save. So saves count only from voters that echo
// again, in the same boot, once all of those saves are known. Then all stood at one moment.
void Voting::recheck(Instant now) {
  if (!recheck_ || now > recheck_->began + kRecheckLasts) {
    recheck_.reset();
    const auto has_saved = [&](const Peer& peer) {
      return now < peer.heard + kEchoLasts ? peer.last.saved() : 0;
    };
    if (wanted_ <= confirmed_ || of_majority(settled_, has_saved) <= confirmed_) return;
    recheck_ = {now, settled_};
    for (Peer& peer : std::views::values(peers_)) peer.pledged = peer.last.saved();
    next_round_ = now;
  }
  const BookVersion stood = of_majority(recheck_->pledged, [&](const Peer& peer) {
    return peer.echoed >= recheck_->began ? peer.pledged : 0;
  });
  if (stood <= confirmed_) return;
  confirmed_ = stood;
  recheck_.reset();
}

void Voting::tell_hubs(Instant now, bool all, bool asks) {
  if (!all && std::ranges::none_of(std::views::values(peers_), &Peer::is_due)) return;
  std::map<std::string_view, Peer*> latest;
  for (Peer& peer : std::views::values(peers_)) {
    Peer*& known = latest[peer.name];
    if (known == nullptr || known->heard < peer.heard) known = &peer;
  }
  for (const wire::RelayAddress& hub : hubs_.directory().directory().relays()) {
    Peer* peer = latest[hub.name()];
    const bool is_due = all || (peer != nullptr && peer->is_due);
    if (is_due && (is_voter() || voters_.contains(hub.address())))
      tell(now, hub.name(), peer, asks);
  }
  for (Peer& peer : std::views::values(peers_)) peer.is_due = false;
}

void Voting::tell(Instant now, const std::string& hub, Peer* peer, bool asks) {
  wire::Channel* channel = hubs_.channel_to(hub);
  if (channel == nullptr) return;
  wire::Courier& courier = hubs_.courier(channel->link());
  wire::Tally tally;
  tally.set_boot(boot_);
  tally.set_address(hubs_.address());
  tally.set_voters(digest_);
  tally.set_sent_us(wire::to_wire(now));
  tally.set_asks(asks);
  tally.set_was_sure(certainty_.was_sure());
  tally.set_version(books_.version());
  if (peer != nullptr) {
    tally.set_heard_boot(peer->last.boot());
    tally.set_heard_us(peer->last.sent_us());
    tally.set_taken(peer->taken);
    tally.set_saved(peer->saved);
  }
  if (peer != nullptr && peer->last.taken() < books_.version() && !courier.busy()) {
    tally.set_after(peer->last.taken());
    tally.set_up_to(books_.pack(tally.after(), kBooksInATally, *tally.mutable_books()));
  }
  wire::Envelope message;
  message.mutable_order_news()->add_editions()->set_edition(tally.SerializeAsString());
  wire::send_repeatable(now, *channel, courier, message);
}

std::vector<std::string> Voting::awaited(Instant now) const {
  std::map<std::string, std::string> silent = voters_;
  silent.erase(hubs_.address());
  for (const Peer& peer : std::views::values(peers_)) {
    if (peer.echoed > now - kEchoLasts && votes(peer)) silent.erase(peer.last.address());
  }
  const auto names = std::views::values(silent);
  return {names.begin(), names.end()};
}

Confirmation Voting::confirmation(Instant now, BookVersion version, bool every_hub) {
  if (version <= books_.version()) wanted_ = std::max(wanted_, version);
  review(now);
  std::map<std::string, Holder> holders;
  const auto add = [&](const std::string& name, const std::string& address, Holder::State state) {
    Holder& holder = holders[name];
    holder.set_name(name);
    holder.set_address(address);
    holder.set_state(std::max(holder.state(), state));
  };
  // A command takes any two that have saved for proof, so none is shown until there are enough.
  const auto state_of = [&](BookVersion saved) {
    return std::min(saved, confirmed_) >= version ? Holder::SAVED : Holder::UNSAVED;
  };
  for (const auto& [address, name] : voters_) add(name, address, Holder::UNHEARD);
  add(name_, hubs_.address(), state_of(settled_));
  for (const Peer& peer : std::views::values(peers_)) {
    if (!every_hub && !votes(peer)) continue;
    const bool is_here = agrees(peer) && now < peer.heard + kEchoLasts;
    add(peer.name, peer.last.address(), is_here ? state_of(peer.last.saved()) : Holder::UNHEARD);
  }
  Confirmation confirmation;
  for (Holder& holder : std::views::values(holders))
    confirmation.holders.push_back(std::move(holder));
  if (const auto silent = awaited(now); 2 * silent.size() >= voters_.size()) {
    confirmation.obstacle =
        fmt::format("it confirms nothing until it hears more of [{}]", fmt::join(silent, ", "));
  }
  return confirmation;
}

}  // namespace leash::relay
