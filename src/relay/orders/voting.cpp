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
  if (is_voter()) heard.insert(hubs_.address());
  for (const Peer& peer : std::views::values(peers_)) {
    if (peer.echoed <= now - kEchoLasts || !votes(peer)) continue;
    heard.insert(peer.last.address());
    if (peer.was_sure) unbroken.insert(peer.last.address());
  }
  unbroken.erase(hubs_.address());
  const auto hears = static_cast<std::uint32_t>(heard.size());
  certainty_.review({.members = static_cast<std::uint32_t>(voters_.size()),
                     .heard = hears,
                     .known = hears,
                     .unbroken = static_cast<std::uint32_t>(unbroken.size()),
                     .is_member = is_voter()},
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
  if (confirmer_.is_busy() && confirmer_.review(now, count_votes(now))) next_round_ = now;
  const bool is_time = now >= next_round_;
  if (is_time) next_round_ = now + kTallyPeriod;
  tell_hubs(now, is_time || has_changed, is_time && (confirmer_.is_busy() || !certainty_.sure()));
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

Votes Voting::count_votes(Instant now) const {
  const auto half = static_cast<std::uint32_t>((voters_.size() + 1) / 2);
  Votes all;
  for (const std::string& address : std::views::keys(voters_)) all[address] = {half};
  if (is_voter()) all[hubs_.address()] = {half, boot_, settled_, now};
  for (const auto& [boot, peer] : peers_) {
    if (votes(peer) && peer.echoed > all.at(peer.last.address()).echoed)
      all.at(peer.last.address()) = {half, boot, peer.last.saved(), peer.echoed};
  }
  return all;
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
  if (version <= books_.version()) confirmer_.want(version);
  review(now);
  std::map<std::string, Holder> holders;
  const auto add = [&](const std::string& name, const std::string& address) -> Holder& {
    Holder& holder = holders[name];
    holder.set_name(name);
    holder.set_address(address);
    return holder;
  };
  for (const auto& [address, name] : voters_) add(name, address);
  confirmer_.describe(settled_, version, add(name_, hubs_.address()));
  for (const Peer& peer : std::views::values(peers_)) {
    if (!every_hub && !votes(peer)) continue;
    Holder& holder = add(peer.name, peer.last.address());
    if (agrees(peer) && now < peer.heard + kEchoLasts && !holder.on_disk())
      confirmer_.describe(peer.last.saved(), version, holder);
  }
  Confirmation confirmation;
  for (Holder& holder : std::views::values(holders))
    confirmation.holders.push_back(std::move(holder));
  if (const auto silent = awaited(now); 2 * silent.size() >= voters_.size()) {
    confirmation.refuse(
        fmt::format("it confirms nothing until it hears more of [{}]", fmt::join(silent, ", ")));
  }
  return confirmation;
}

}  // namespace leash::relay
