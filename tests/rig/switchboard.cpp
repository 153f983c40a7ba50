#include "rig/switchboard.h"

#include <algorithm>
#include <utility>

#include "rig/shaped_link.h"

namespace leash::rig {

bool Port::is_name(const std::string& host) const { return board_.dns.contains(host); }

std::vector<std::string> Port::look_up(const std::string& host, Duration /*max_age*/) {
  return is_name(host) ? board_.dns.at(host) : std::vector{host};
}

LinkId Port::dial_at(const std::string& site, const std::string& address) {
  const LinkId link{++board_.links_};
  links_[link] = nullptr;
  board_.after(4 * kHop, [=, this] { shake_hands(link, address, site == wire::kEstate); });
  return link;
}

void Port::shake_hands(LinkId link, const std::string& address, bool between_hubs) {
  if (node_ == nullptr || !links_.contains(link)) return;
  const auto far = std::ranges::find_if(board_.ports_, [&](const Port& port) {
    return port.node_ != nullptr && port.identity_.name == address;
  });
  if (far == board_.ports_.end()) {
    return board_.after(100ms, [=, this] { shake_hands(link, address, between_hubs); });
  }
  const auto seen = [&](wire::Identity identity) {
    if (between_hubs) identity.site = wire::kEstate;
    return identity;
  };
  links_[link] = &*far;
  if (&*far != this) {
    far->links_[link] = this;
    far->node_->on_link_up(board_.now(), link, seen(identity_));
  }
  node_->on_link_up(board_.now(), link, seen(far->identity_));
}

void Port::send(LinkId link, std::string_view bytes) {
  const auto found = links_.find(link);
  if (found == links_.end() || found->second == nullptr) return;
  Port& far = *found->second;
  auto shaped = shaped_.find(far.identity_.name);
  if (shaped == shaped_.end()) shaped = shaped_.find({});
  for (std::size_t at = 0; at < bytes.size(); at += wire::kMaxDatagramBytes) {
    std::string datagram(bytes.substr(at, wire::kMaxDatagramBytes));
    if (shaped == shaped_.end()) {
      far.arrive(link, std::move(datagram));
      continue;
    }
    Numbers& numbers = numbers_[link];
    shaped->second->carry(link, datagram.size(), [&, link, datagram, number = ++numbers.sent] {
      numbers.newest = std::max(numbers.newest, number);
      if (number + 64 > numbers.newest) far.arrive(link, datagram);
    });
  }
}

void Port::arrive(LinkId link, std::string datagram) {
  board_.after(std::max(kHop, held_until_ - board_.now()),
               [this, link, datagram = std::move(datagram)] {
                 if (node_ == nullptr || !links_.contains(link)) return;
                 ++received_;
                 node_->on_datagram(board_.now(), link, datagram);
               });
}

bool Switchboard::run_until(const std::function<bool()>& done, Duration limit) {
  const Instant end = now_ + limit;
  while (!done()) {
    Instant next = events_.empty() ? kNever : events_.begin()->first;
    wire::Node* woken = nullptr;
    for (const Port& port : ports_) {
      if (port.node_ == nullptr || port.node_->next_timer() >= next) continue;
      woken = port.node_;
      next = woken->next_timer();
    }
    now_ = std::clamp(next, now_, end);
    if (next > end) return false;
    if (woken != nullptr) {
      woken->on_timer(now_);
    } else {
      events_.extract(events_.begin()).mapped()();
    }
  }
  return true;
}

}  // namespace leash::rig
