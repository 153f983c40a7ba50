// A few nodes on a network in memory, in virtual time. Every datagram takes kHop.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <string>

#include "wire/network.h"

namespace leash::rig {

inline constexpr Duration kHop = 1ms;

class ShapedLink;
class Switchboard;

// One node's place on the network. Its name is also its address.
class Port final : public wire::Network {
 public:
  Port(Switchboard& board, wire::Identity identity)
      : board_(board), identity_(std::move(identity)) {}

  void plug(wire::Node& node) { node_ = &node; }
  // As in wire::Identity.
  void set_site(const std::string& site) { identity_.site = site; }
  // The node dies, with no word to anyone.
  void unplug() { node_ = nullptr; }
  // Datagrams for this node wait until then, and come all at once.
  void hold_until(Instant time) { held_until_ = time; }
  // What it sends to that peer, or to any, first crosses this link.
  void send_over(ShapedLink& link, const std::string& peer = {}) { shaped_[peer] = &link; }

  [[nodiscard]] std::uint64_t received() const { return received_; }

  [[nodiscard]] bool is_name(const std::string& host) const override;
  std::vector<std::string> look_up(const std::string& host, Duration max_age) override;
  LinkId dial(const std::string& address) override { return dial_at({}, address); }
  LinkId dial_at(const std::string& site, const std::string& address) override;
  void close(LinkId link) override { links_.erase(link); }
  void send(LinkId link, std::string_view bytes) override;

 private:
  friend class Switchboard;

  void arrive(LinkId link, std::string datagram);
  void shake_hands(LinkId link, const std::string& address, bool between_hubs);

  Switchboard& board_;
  wire::Identity identity_;
  wire::Node* node_ = nullptr;
  std::map<LinkId, Port*> links_;  // The far end is null until the handshake is done.
  std::map<std::string, ShapedLink*> shaped_;
  // DTLS drops a packet that 64 later ones have overtaken.
  struct Numbers {
    std::uint64_t sent = 0;
    std::uint64_t newest = 0;
  };
  std::map<LinkId, Numbers> numbers_;
  Instant held_until_;
  std::uint64_t received_ = 0;
};

class Switchboard {
 public:
  Port& add(const std::string& name, wire::Role role) {
    return ports_.emplace_back(*this, wire::Identity{name, role});
  }

  [[nodiscard]] Instant now() const { return now_; }
  void after(Duration delay, std::function<void()> event) {
    events_.emplace(now_ + delay, std::move(event));
  }
  void run_for(Duration time) {
    run_until([] { return false; }, time);
  }
  // False if `limit` passed first.
  bool run_until(const std::function<bool()>& done, Duration limit = 10s);

  std::map<std::string, std::vector<std::string>> dns;

 private:
  friend class Port;

  Instant now_{1000s};
  std::deque<Port> ports_;
  std::multimap<Instant, std::function<void()>> events_;
  std::uint64_t links_ = 0;
};

}  // namespace leash::rig
